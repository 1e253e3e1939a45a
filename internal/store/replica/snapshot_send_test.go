package replica

import (
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// endedStream is a gRPC stream whose receiver has returned.
type endedStream struct {
	response *pb.SnapshotResponse
	status   error
}

func (endedStream) Send(*pb.SnapshotChunk) error { return io.EOF }

func (stream endedStream) Recv() (*pb.SnapshotResponse, error) { return stream.response, stream.status }

func TestSnapshotSenderReportsErrorOfReceiver(t *testing.T) {
	rejection := pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "available_bytes=0")
	for stream, expectedError := range map[endedStream]error{
		{status: syscall.ENOSPC}:                           syscall.ENOSPC,
		{response: &pb.SnapshotResponse{Error: rejection}}: rejection,
		{response: &pb.SnapshotResponse{IsComplete: true}}: io.EOF,
	} {
		require.ErrorIs(t, sendSnapshotChunk(stream, &pb.SnapshotChunk{}), expectedError)
	}
}
