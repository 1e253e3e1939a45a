package pipeline

// The rows above a shard's last key at the barrier timestamp are written by transactions that maintain the targets. A scan
// omits them, so appends cannot prolong it.

import (
	"bytes"
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// maxShardEndKeyBytes bounds the size of a job's record. A longer end key is rounded up.
	maxShardEndKeyBytes = 64
	// maxEndSearchDuration limits the serial search through deleted rows and empty ranges, which the scan reads in parallel.
	maxEndSearchDuration = 100 * time.Millisecond
)

// StartTableSubtasks is StartSubtasks for a TableSource.
func StartTableSubtasks(ctx context.Context, driver *owner.Driver, table *pb.Table, barrierTimestamp uint64) error {
	endKeys := make([][]byte, max(table.ShardCount, 1))
	err := driver.RunWithWaitReason(ctx, "the table's last range is unavailable or locked by a transaction", func() error {
		group, ctx := concurrency.NewGroup(ctx, driver.Runtime, len(endKeys))
		for shardIndex := range uint32(len(endKeys)) {
			group.Go(func() (err error) {
				endKeys[shardIndex], err = findEndKey(ctx, driver.KV, keys.MakeShardSpan(table.KeyspaceId, shardIndex, table.ShardCount), barrierTimestamp)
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
	for shardIndex, endKey := range endKeys {
		if endKey == nil {
			continue
		}
		if span.EndKey = endKey; len(endKey) > maxShardEndKeyBytes {
			endKey = keys.MakeSpanEnd(endKey[:maxShardEndKeyBytes])
		}
		if table.ShardCount > 0 {
			shardEndKeys[shardIndex] = endKey
		}
	}
	scan := divideScan(driver, span)
	scan.shardEndKeys = shardEndKeys
	if err := scan.groupByHost(ctx, driver); err != nil {
		return err
	}
	return scan.startSubtasks(ctx, driver, barrierTimestamp)
}

// findEndKey returns a key from which span has no row at timestamp, or nil if it has found the whole span empty.
func findEndKey(ctx context.Context, kv *kvclient.Client, span *pb.Span, timestamp uint64) ([]byte, error) {
	for deadline := kv.GetRuntime().GetUptime() + maxEndSearchDuration; ; {
		pairs, unreadSpan, err := kv.ScanPage(ctx, &pb.ScanRequest{Timestamp: timestamp, Span: span, RowLimit: 1, IsReverse: true, IsKeysOnly: true})
		switch span = unreadSpan; {
		case len(pairs) > 0:
			return keys.MakeSuccessor(pairs[0].Key), nil
		case err != nil || span.IsEmpty():
			return nil, err
		case kv.GetRuntime().GetUptime() >= deadline:
			return span.EndKey, nil
		}
	}
}

// SuperviseTableSubtasks is SuperviseSubtasks for a TableSource.
func SuperviseTableSubtasks(ctx context.Context, driver *owner.Driver) error {
	return SuperviseSubtasks(ctx, driver, func(ctx context.Context, scan *pb.Subtask, minRowCount uint64) ([]byte, uint64) {
		if driver.Job.ScanGroupCount > 0 {
			// A group has at most the rows of a planned subtask.
			return nil, 0
		}
		return sizing.BisectKeys(ctx, driver.KV, scan.GetRemainingSpan(), minRowCount)
	})
}

// listScanParts returns the parts of the spans that are below the end keys of their shards.
func listScanParts(spans []*pb.Span, shardEndKeys [][]byte) (parts []*pb.Span) {
	for _, span := range spans {
		for !span.IsEmpty() {
			part := findNextScanSpan(span, shardEndKeys)
			if part == nil {
				break
			}
			parts, span = append(parts, part), &pb.Span{StartKey: part.EndKey, EndKey: span.EndKey}
		}
	}
	return parts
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
