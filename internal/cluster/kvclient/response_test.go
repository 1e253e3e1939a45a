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

// FuzzDecodeResponse compares with the generated decoder, which may accept more malformed input.
func FuzzDecodeResponse(f *testing.F) {
	seed, err := (&pb.KVResponse{RequestId: 7, Pairs: []*pb.KeyValue{{}, {Key: []byte("k"), Value: []byte("v")}}, Locks: []*pb.Lock{{StartTimestamp: 1}}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, frame []byte) {
		actual, err := decodeResponse(frame)
		if expected := new(pb.KVResponse); err == nil && expected.UnmarshalVT(frame) == nil {
			require.True(t, expected.EqualVT(actual), "actual=%v, expected=%v", actual, expected)
		}
	})
}
