package pipeline

// The rows above a shard's last key at the barrier timestamp are written by transactions that maintain the targets. A scan
// omits them, so appends cannot prolong it.

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// maxShardEndKeyBytes bounds the size of a job's record. The end after a longer key is rounded up.
const maxShardEndKeyBytes = 64

// StartTableSubtasks is StartSubtasks for a TableSource.
func StartTableSubtasks(ctx context.Context, driver *owner.Driver, table *pb.Table, barrierTimestamp uint64) error {
	lastKeys := make([][]byte, max(table.ShardCount, 1))
	err := driver.RunWithWaitReason(ctx, "the table's last range is unavailable or locked by a transaction", func() error {
		group, ctx := concurrency.NewGroup(ctx, driver.Runtime, len(lastKeys))
		for shardIndex := range uint32(len(lastKeys)) {
			group.Go(func() (err error) {
				lastKeys[shardIndex], err = driver.KV.GetLastKey(ctx, keys.MakeShardSpan(table.KeyspaceId, shardIndex, table.ShardCount), barrierTimestamp)
				return err
			})
		}
		return group.Wait()
	})
	if err != nil {
		return err
	}
	span, shardEndKeys := keys.MakeKeyspaceSpan(table.KeyspaceId), make([][]byte, table.ShardCount)
	span.EndKey = span.StartKey
	for shardIndex, lastKey := range lastKeys {
		if lastKey == nil {
			continue
		}
		if span.EndKey = keys.MakeSuccessor(lastKey); table.ShardCount > 0 {
			shardEndKeys[shardIndex] = keys.MakeSpanEnd(lastKey[:min(len(lastKey), maxShardEndKeyBytes)])
		}
	}
	return startBoundedSubtasks(ctx, driver, span, shardEndKeys, barrierTimestamp)
}

// SuperviseTableSubtasks is SuperviseSubtasks for a TableSource.
func SuperviseTableSubtasks(ctx context.Context, driver *owner.Driver) error {
	return SuperviseSubtasks(ctx, driver, func(ctx context.Context, scan *pb.Subtask, minRowCount uint64) ([]byte, uint64) {
		return sizing.BisectKeys(ctx, driver.KV, scan.GetRemainingSpan(), minRowCount)
	})
}

// findNextScanSpan returns the first part of span that is below the end key of its shard, or nil.
func findNextScanSpan(span *pb.Span, shardEndKeys [][]byte) *pb.Span {
	shardCount := uint32(len(shardEndKeys))
	if shardCount == 0 {
		return span
	}
	for shardIndex := keys.FindShard(span.StartKey, shardCount); shardIndex < shardCount; shardIndex++ {
		next := keys.MakeShardSpan(keys.GetKeyspaceID(span.StartKey), shardIndex, shardCount)
		next.StartKey = slices.MaxFunc([][]byte{next.StartKey, span.StartKey}, bytes.Compare)
		if next.EndKey = slices.MinFunc([][]byte{shardEndKeys[shardIndex], span.EndKey}, bytes.Compare); bytes.Compare(next.StartKey, next.EndKey) < 0 {
			return next
		}
	}
	return nil
}
