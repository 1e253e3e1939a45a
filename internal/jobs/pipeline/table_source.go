package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

// minChunkLimitBytes lets the entries of an ordinary chunk fit, however small the slot.
const minChunkLimitBytes = 8 << 20

// RowEncoder turns the rows of a table into records.
type RowEncoder interface {
	// GetFieldIndexes returns the columns to read.
	GetFieldIndexes() []uint32
	// SplitRows yields rows in batches whose records fit in memory.
	SplitRows(rows *block.Rows) iter.Seq[*block.Rows]
	// AppendEntries appends one record per row and target keyspace.
	AppendEntries(records *block.Vector, rows *block.Rows) error
}

// TableSource is the Source for a live table. Its positions are row keys, or those of scan groups.
//
// Each read has its own timestamp, above the barrier timestamp. Any row that changed since the
// barrier has newer versions of its records in delta, so it does not matter which version is read.
type TableSource struct {
	Encoder RowEncoder
	// ReadsOneSnapshot makes all reads use the barrier timestamp, which the owner must hold.
	ReadsOneSnapshot bool
}

// ReadRows implements Source.
func (source TableSource) ReadRows(ctx context.Context, span *pb.Span, rowLimit uint64, run *Run) (reachedKey []byte, err error) {
	rowSpans, endPosition, positionPrefix := []*pb.Span{span}, span.EndKey, []byte(nil)
	if run.task.Job.ScanGroupCount > 0 {
		if rowSpans, endPosition, err = run.task.loadGroupSpans(ctx, span); err != nil {
			return nil, err
		}
		positionPrefix = span.StartKey[:groupIndexBytes]
	}
	parts := listScanParts(rowSpans, run.task.Job.ShardEndKeys)
	if len(parts) == 0 {
		return endPosition, nil
	}
	if reachedKey, err = source.scanParts(ctx, parts, rowLimit, run); bytes.Equal(reachedKey, parts[len(parts)-1].EndKey) {
		return endPosition, err
	}
	return slices.Concat(positionPrefix, reachedKey), err
}

// scanParts is ReadRows for ascending spans of row keys.
func (source TableSource) scanParts(ctx context.Context, parts []*pb.Span, rowLimit uint64, run *Run) (reachedKey []byte, err error) {
	task := run.task
	options := kvclient.ScanOptions{
		Span: &pb.Span{StartKey: parts[0].StartKey, EndKey: parts[len(parts)-1].EndKey}, Parts: parts,
		FieldIndexes: source.Encoder.GetFieldIndexes(), RowLimit: min(rowLimit, cmp.Or(task.maxScanRowCount, rowLimit)), JobID: task.Job.Id,
	}
	if source.ReadsOneSnapshot {
		options.Timestamp = task.Job.BarrierTimestamp
	} else if options.Timestamp, err = task.KV.GetTimestamp(ctx); err != nil {
		return nil, err
	}
	options.Duration = task.GetTimeUntilCheckpoint()
	reachedKey, err = task.KV.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) error {
		if err := source.encodeChunk(ctx, chunk, run); err != nil || !run.IsFull() {
			return err
		}
		return kvclient.ErrStopScan
	})
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT && !source.ReadsOneSnapshot {
		return reachedKey, nil
	}
	return reachedKey, err
}

// encodeChunk fails if the entries exceed the slot, because a checkpoint cannot end within a chunk. The next attempt reads fewer rows at once.
func (source TableSource) encodeChunk(ctx context.Context, chunk *pb.ScanChunk, run *Run) error {
	task, rowCount := run.task, uint64(0)
	rows, builder := &task.buffers.rows, &task.buffers.builder
	maxBytes := max(int(task.SlotBytes), builder.GetMemoryBytes()+minChunkLimitBytes)
	for _, rowBlock := range chunk.Blocks {
		if err := entries.DecodeRowBlock(rows, rowBlock); err != nil {
			return err
		}
		for batch := range source.Encoder.SplitRows(rows) {
			if builder.GetMemoryBytes() > maxBytes {
				task.maxScanRowCount = max(rowCount/4, 1)
				return fmt.Errorf("the entries exceed max_bytes=%d after %d of a chunk's %d rows", maxBytes, rowCount, chunk.RowCount)
			}
			if err := cmp.Or(source.Encoder.AppendEntries(run.GetRecords(), batch), ctx.Err()); err != nil {
				return err
			}
			run.FinishRows(batch.Len())
			rowCount += uint64(batch.Len())
		}
	}
	if rowCount != chunk.RowCount {
		return fmt.Errorf("%w: a scan chunk has %d rows (expected %d)", worker.ErrDefect, rowCount, chunk.RowCount)
	}
	return nil
}
