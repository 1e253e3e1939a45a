package kvclient

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func TestScanBlocksDeliversOnlyTheRowsOfItsParts(t *testing.T) {
	var parts []*pb.Span
	var expectedKeys [][]byte
	// Some parts are adjacent.
	for first, length := 3, 1; first+length < fakeRowCount; first, length = first+length+length%4*length/2, length+3 {
		parts = append(parts, &pb.Span{StartKey: makeRowKey(first), EndKey: makeRowKey(first + length)})
		expectedKeys = append(expectedKeys, listRowKeys()[first:first+length]...)
	}
	runSeeds(t, func(t *testing.T, cluster *fakeCluster, client *Client) {
		cluster.lossPercent = 5
		for _, rowLimit := range []uint64{0, 37} {
			var scanned []byte
			for span := keys.MakeKeyspaceSpan(fakeKeyspaceID); !span.IsEmpty(); {
				options := ScanOptions{Span: span, RowLimit: rowLimit}
				for _, part := range parts {
					if part.Overlaps(span) {
						options.Parts = append(options.Parts, part.Intersect(span))
					}
				}
				reachedKey, err := client.ScanBlocks(t.Context(), options, func(chunk *pb.ScanChunk) error {
					scanned = append(scanned, chunk.Blocks[0].Data...)
					return nil
				})
				require.NoError(t, err)
				precedingCount, _ := slices.BinarySearchFunc(expectedKeys, reachedKey, bytes.Compare)
				require.Equal(t, bytes.Join(expectedKeys[:precedingCount], nil), scanned)
				span = &pb.Span{StartKey: reachedKey, EndKey: span.EndKey}
			}
		}
	})
}
