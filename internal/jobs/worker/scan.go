package worker

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// minChunkLimitBytes lets the entries of an ordinary chunk fit, however small the slot.
const minChunkLimitBytes = 8 << 20

// runScan turns the rows of the subtask's span into one run per checkpoint.
func (task *execution) runScan(ctx context.Context) error {
	for {
		startKey := task.subtask.NextKey
		nextKey, rowCount, err := task.readRows(ctx)
		if err != nil {
			return err
		}
		task.finishStage("read")
		readDuration := max(task.stageStart.Sub(task.checkpointStart), 0)
		work := checkpoint{nextKey: nextKey, rowCount: rowCount, update: func(subtask *pb.Subtask) {
			subtask.LastReadMicroseconds = uint64(readDuration.Microseconds())
			if subtask.IsRescan {
				subtask.Counters.RescannedRowCount += rowCount
			} else {
				subtask.Counters.ScannedRowCount += rowCount
			}
		}}
		if run := (&pb.Run{Span: &pb.Span{StartKey: startKey, EndKey: nextKey}}); !run.Span.IsEmpty() {
			name := task.makeRunName()
			if rowCount > 0 {
				if run.Parts, err = task.sortAndWriteRun(ctx, name); err != nil {
					return err
				}
			}
			work.operations = []metakv.Operation{metakv.Put(queue.MakeRunKey(task.id.jobID, name), queue.Encode(run))}
		}
		if err := task.commitCheckpoint(ctx, work); err != nil {
			return err
		}
	}
}

// readRows fills the builder with the entries of one checkpoint's rows, which end before nextKey.
//
// Each read has its own timestamp, above the barrier timestamp. Any row that changed since the
// barrier has newer versions of its entries in delta, so it does not matter which version is read.
func (task *execution) readRows(ctx context.Context) (nextKey []byte, rowCount uint64, err error) {
	worker, builder, plan := task.worker, &task.buffers.builder, task.job.Plan
	rowLimit, sortBytes := entries.GetRunCapacity(task.slotBytes, plan)
	rowLimit = min(rowLimit, plan.CheckpointRowLimit)
	// The entries may be longer than those of the sample.
	isFull := func() bool { return uint64(builder.GetMemoryBytes()) >= sortBytes }
	builder.Reset()

	span := task.subtask.GetRemainingSpan()
	for !span.IsEmpty() && rowCount < rowLimit && !isFull() {
		grant, err := task.acquireRows(ctx, min(rowLimit-rowCount, cmp.Or(task.maxScanRowCount, rowLimit)))
		if err != nil {
			return nil, 0, err
		}
		if grant == 0 {
			break
		}
		if err := faults.Reach(ctx, "worker.scan.before_read"); err != nil {
			return nil, 0, err
		}
		timestamp, err := worker.KV.GetTimestamp(ctx)
		if err != nil {
			return nil, 0, err
		}
		options := kvclient.ScanOptions{Span: span, Timestamp: timestamp, FieldIndexes: task.encoder.GetFieldIndexes(), RowLimit: grant, JobID: task.id.jobID}
		options.Duration = max(task.checkpointInterval-worker.Runtime.Now().Sub(task.checkpointStart), time.Millisecond)
		reachedKey, err := worker.KV.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) error {
			chunkRowCount, err := task.encodeChunk(ctx, chunk)
			if err != nil {
				return err
			}
			rowCount += chunkRowCount
			grant -= chunkRowCount
			if isFull() {
				return kvclient.ErrStopScan
			}
			return nil
		})
		if err != nil && pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT {
			return nil, 0, err
		}
		task.returnRows(grant)
		if err == nil && bytes.Equal(reachedKey, span.StartKey) {
			if rowCount > 0 {
				break
			}
			return nil, 0, fmt.Errorf("scan of %s with row_limit=%d made no progress", span.FormatHex(), options.RowLimit)
		}
		span = &pb.Span{StartKey: reachedKey, EndKey: span.EndKey}
	}
	return span.StartKey, rowCount, nil
}

// encodeChunk fails if the entries exceed the slot, because a checkpoint cannot end within a chunk. The next attempt reads fewer rows at once.
func (task *execution) encodeChunk(ctx context.Context, chunk *pb.ScanChunk) (rowCount uint64, err error) {
	rows, builder := &task.buffers.rows, &task.buffers.builder
	maxBytes := max(int(task.slotBytes), builder.GetMemoryBytes()+minChunkLimitBytes)
	for _, rowBlock := range chunk.Blocks {
		if err := entries.DecodeRowBlock(rows, rowBlock); err != nil {
			return 0, err
		}
		for batch := range task.encoder.SplitRows(rows) {
			if builder.GetMemoryBytes() > maxBytes {
				task.maxScanRowCount = max(rowCount/4, 1)
				return 0, fmt.Errorf("the entries exceed max_bytes=%d after %d of a chunk's %d rows", maxBytes, rowCount, chunk.RowCount)
			}
			if err := cmp.Or(task.encoder.AppendEntries(builder.GetKeys(), batch), ctx.Err()); err != nil {
				return 0, err
			}
			builder.EncodeFullBatch()
			rowCount += uint64(batch.Len())
		}
	}
	if rowCount != chunk.RowCount {
		return 0, fmt.Errorf("%w: a scan chunk has %d rows (expected %d)", errDefect, rowCount, chunk.RowCount)
	}
	return rowCount, nil
}

func (task *execution) sortAndWriteRun(ctx context.Context, name string) ([]*pb.RunPart, error) {
	if err := faults.Reach(ctx, "worker.scan.before_sort"); err != nil {
		return nil, err
	}
	buffers := task.buffers
	var digest sortrun.Digest
	finder := task.encoder.NewDuplicateFinder()
	buffers.builder.OnSorted = finder.AddEntries
	err := task.worker.computeLimit.runLimited(ctx, func() error {
		buffers.file, digest = buffers.builder.EncodeRun(buffers.file, task.plan.PartitionKeys[1:], &buffers.merger)
		return nil
	})
	if err == nil {
		err = finder.ConfirmDuplicates(ctx, task.worker.KV)
	}
	if err != nil {
		return nil, err
	}
	if digest.RowCount != uint64(buffers.builder.Len()) {
		return nil, fmt.Errorf("%w: a run has %d entries (expected %d)", errDefect, digest.RowCount, buffers.builder.Len())
	}
	task.finishStage("sort")
	part := &pb.RunPart{FileName: name, EndPartition: uint32(len(task.plan.PartitionKeys))}
	return []*pb.RunPart{part}, task.worker.writeLimit.runTransfer(ctx, task.worker.Runtime, func() error {
		return task.writeRun(ctx, part, buffers.file, digest.RowCount)
	})
}
