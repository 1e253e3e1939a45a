package simulation

// A scan skips the spans that earlier scans have found empty, and a read of single keys does not. See journal/empty-spans.md.

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"rangefill/internal/rpc/pb"
)

// compareScan reads a random span of the table at timestamp, by scan and by key.
func (gateway *gateway) compareScan(ctx context.Context, timestamp uint64) error {
	world := gateway.world
	firstID := world.random.IntN(world.getRowIDCount())
	endID := firstID + 1 + world.random.IntN(world.getRowIDCount()-firstID)
	request := &pb.ScanRequest{
		Timestamp: timestamp, Span: &pb.Span{StartKey: world.makeRowKey(firstID), EndKey: world.makeRowKey(endID)},
		IsReverse: world.drawChance(0.5), IsKeysOnly: true, ForcedListTimestamp: math.MaxUint64,
	}
	var scannedKeys, rowKeys [][]byte
	for !request.Span.IsEmpty() {
		pairs, remainingSpan, err := gateway.kv.ScanPage(ctx, request)
		if err != nil {
			return err
		}
		for _, pair := range pairs {
			scannedKeys = append(scannedKeys, pair.Key)
		}
		request.Span = remainingSpan
	}
	for rowID := firstID; rowID < endID; rowID++ {
		rowKeys = append(rowKeys, world.makeRowKey(rowID))
	}
	expected, err := gateway.kv.GetInPast(ctx, timestamp, math.MaxUint64, rowKeys)
	if err != nil {
		return err
	}
	slices.SortFunc(scannedKeys, bytes.Compare)
	if world.statistics.ComparedScanCount++; !slices.EqualFunc(scannedKeys, expected, func(key []byte, pair *pb.KeyValue) bool { return bytes.Equal(key, pair.Key) }) {
		world.reportViolation("a scan of the rows [%d, %d) at timestamp=%d has %d rows, expected %d", firstID, endID, timestamp, len(scannedKeys), len(expected))
	}
	return nil
}

// runComparedScans reads at the current timestamp, and at the recent ones, until the faults end.
func (gateway *gateway) runComparedScans(ctx context.Context) {
	const maxTimestampCount = 8
	world := gateway.world
	for timestamps := []uint64(nil); world.areFaultsActive && gateway.sleep(ctx, world.drawDuration(0, 20*time.Millisecond)) == nil; {
		timestamp, err := gateway.kv.GetTimestamp(ctx)
		if err != nil {
			continue
		}
		if timestamps = append(timestamps[max(len(timestamps)-maxTimestampCount, 0):], timestamp); world.drawChance(0.3) {
			timestamp = timestamps[world.random.IntN(len(timestamps))]
		}
		// No hold protects the timestamp from the safe point, so a read may fail.
		_ = gateway.compareScan(ctx, timestamp)
	}
}
