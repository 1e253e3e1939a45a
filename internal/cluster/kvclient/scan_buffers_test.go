package kvclient

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestReleasedChunkLeavesOtherChunksIntact(t *testing.T) {
	decodeResponse := func(filler string) (expected, actual *pb.ScanBlocksResponse) {
		blocks := []*pb.RowBlock{{Data: bytes.Repeat([]byte(filler), 300), ExcludedRows: []uint32{1, 2}}, {}, {Data: []byte("last")}}
		expected = &pb.ScanBlocksResponse{Chunks: []*pb.ScanChunk{
			{EndKey: []byte(filler), Blocks: blocks, RowCount: 7}, {SpanIndex: 1, Blocks: blocks},
			{SpanIndex: 2, Locks: []*pb.Lock{{Key: []byte(filler)}}, Error: &pb.Error{Message: filler}},
		}}
		encoded, err := expected.MarshalVT()
		require.NoError(t, err)
		response := &pooledScanResponse{new(pb.ScanBlocksResponse)}
		require.NoError(t, response.UnmarshalVT(encoded))
		require.Error(t, (&pooledScanResponse{new(pb.ScanBlocksResponse)}).UnmarshalVT(encoded[:len(encoded)-1]))
		clear(encoded)
		return expected, response.ScanBlocksResponse
	}
	expected, actual := decodeResponse("a")
	require.True(t, expected.EqualVT(actual))
	releaseBlocks(actual.Chunks[0])
	decodeResponse("b")
	expected.Chunks[0].Blocks = nil
	require.True(t, expected.EqualVT(actual))
}
