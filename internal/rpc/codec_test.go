package rpc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"rangefill/internal/rpc/pb"
)

func TestDataMessagesDecodeAtEveryFrameBoundary(t *testing.T) {
	data := bytes.Repeat([]byte("abc"), 50)
	for expected, hasOnlyData := range map[proto.Message]bool{
		&pb.PutFileRequest{Data: data}: true, &pb.PutFileRequest{Data: data, JobId: 1}: false, &pb.PutFileRequest{Data: data, IsVolatile: true}: false,
		&pb.ReadFilesResponse{Data: data}: true, &pb.ReadFilesResponse{Data: data, FailedExtentIndex: 1}: false,
	} {
		encoded, err := proto.Marshal(expected)
		require.NoError(t, err)
		for offset := range encoded {
			frames, actual := mem.BufferSlice{mem.SliceBuffer(encoded[:offset]), mem.SliceBuffer(encoded[offset:])}, expected.ProtoReflect().New().Interface()
			require.NoError(t, codec{}.Unmarshal(frames, actual))
			require.True(t, proto.Equal(expected, actual), "offset=%d", offset)
			require.Equal(t, hasOnlyData && offset >= 3, decodeOnlyData(frames, actual.(dataCarrier)))
		}
	}
}
