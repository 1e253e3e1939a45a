package kvclient

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestDecodeResponseMatchesGeneratedCode(t *testing.T) {
	expected := &pb.KVResponse{RequestId: 7, Pairs: []*pb.KeyValue{{}, {Key: []byte("k")}}, RemainingSpan: &pb.Span{StartKey: []byte("z")}}
	for length := range 2 * maxSlabPairCount {
		expected.Pairs = append(expected.Pairs, &pb.KeyValue{Key: []byte{byte(length)}, Value: bytes.Repeat([]byte("v"), length)})
	}
	frame, err := expected.MarshalVT()
	require.NoError(t, err)
	_, err = decodeResponse(frame[:len(frame)/2])
	require.Error(t, err)
	actual, err := decodeResponse(frame)
	require.NoError(t, err)
	// The connection reuses its buffer.
	clear(frame)
	require.True(t, expected.EqualVT(actual))
}
