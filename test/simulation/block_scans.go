package simulation

import (
	"context"
	"fmt"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/rpc/pb"
)

// compareBlockScans checks that a scan whose leaders were confirmed in batches equals a later one, at the same
// timestamp, with a read index round for each range.
func (gateway *gateway) compareBlockScans(ctx context.Context) error {
	timestamp, err := gateway.kv.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	actual, err := gateway.scanRowVersions(ctx, timestamp, nil)
	if err != nil {
		return err
	}
	// The first window of a scan has one range, which is never confirmed in a batch.
	expected, err := gateway.scanRowVersions(ctx, timestamp, kvclient.ErrStopScan)
	if err == nil && !slices.Equal(actual, expected) {
		gateway.world.reportViolation("a block scan at timestamp=%d has the versions %v (expected %v)", timestamp, actual, expected)
	}
	return err
}

// scanRowVersions returns the id and the writer of each row. Its callback returns chunkResult after each chunk.
func (gateway *gateway) scanRowVersions(ctx context.Context, timestamp uint64, chunkResult error) (versions []string, err error) {
	world := gateway.world
	fieldIndexes := rowcodec.ListFieldIndexes(world.codec, []uint32{writerColumn})
	options := kvclient.ScanOptions{Span: keys.MakeKeyspaceSpan(world.table.KeyspaceId), Timestamp: timestamp, FieldIndexes: fieldIndexes}
	for err == nil && !options.Span.IsEmpty() {
		var reachedKey []byte
		reachedKey, err = gateway.kv.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) error {
			for _, rowBlock := range chunk.Blocks {
				var rows block.Rows
				requireNoError(entries.DecodeRowBlock(&rows, rowBlock))
				for index := range rows.Len() {
					versions = append(versions, fmt.Sprintf("%d:%x", getRowID(rows.Keys.At(index)), rows.Fields[0].At(index)))
				}
			}
			return chunkResult
		})
		options.Span = &pb.Span{StartKey: reachedKey, EndKey: options.Span.EndKey}
	}
	// The rows of a chunk have no order.
	slices.Sort(versions)
	return versions, err
}

func (world *world) countConfirmedSpans(request *pb.ScanBlocksRequest) {
	for _, span := range request.Spans {
		if span.Confirmation != nil {
			world.statistics.ConfirmedSpanCount++
		}
	}
}
