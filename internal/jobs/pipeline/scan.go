package pipeline

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// Run collects the records of one checkpoint of a scan, in any order.
type Run struct {
	// UpdateSubtask, if a Source sets it, records further results of the rows in the checkpoint.
	UpdateSubtask func(subtask *pb.Subtask)

	task                *execution
	sortBytes, rowCount uint64
}

// GetRecords returns the vector to which a Source appends records. It calls FinishRows after every small batch.
func (run *Run) GetRecords() *block.Vector { return run.task.buffers.builder.GetKeys() }

// FinishRows follows the records of rowCount rows.
func (run *Run) FinishRows(rowCount int) {
	run.task.buffers.builder.SortFullBatch()
	run.rowCount += uint64(rowCount)
}

// IsFull reports whether the records fill the slot's memory. They may be longer than those of the sample.
func (run *Run) IsFull() bool {
	return uint64(run.task.buffers.builder.GetMemoryBytes()) >= run.sortBytes
}

// runScan turns the rows of the subtask's span into one run per checkpoint.
func (task *execution) runScan(ctx context.Context) error {
	for {
		startKey := task.Subtask.NextKey
		nextKey, rows, err := task.readRows(ctx)
		if err != nil {
			return err
		}
		task.FinishStage("read")
		readDuration, rowCount := task.GetCheckpointAge(), rows.rowCount
		var runBytes uint64
		work := worker.Checkpoint{NextKey: nextKey, RowCount: rowCount, Update: func(subtask *pb.Subtask) {
			subtask.LastReadMicroseconds = uint64(readDuration.Microseconds())
			if task.Job.Plan.EstimatedWriteSeconds > 0 {
				subtask.LastRunBytes = runBytes
			}
			rows.UpdateSubtask(subtask)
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
				for _, part := range run.Parts {
					runBytes += part.SizeBytes
				}
			}
			work.Operations = []metakv.Operation{metakv.Put(queue.MakeRunKey(task.Job.Id, name), queue.Encode(run))}
		}
		if err := task.commitCheckpoint(ctx, work); err != nil {
			return err
		}
	}
}

// readRows fills the builder with the records of one checkpoint's rows, which end before nextKey.
func (task *execution) readRows(ctx context.Context) (nextKey []byte, run *Run, err error) {
	rowLimit, sortBytes := sizing.GetRunCapacity(task.SlotBytes, task.Job.Plan)
	rowLimit = min(rowLimit, task.Job.Plan.CheckpointRowLimit)
	run = &Run{UpdateSubtask: func(*pb.Subtask) {}, task: task, sortBytes: sortBytes}
	task.buffers.builder.KeepsRawBatches = sizing.CanKeepRawBatches(task.SlotBytes, task.Job.Plan)
	task.buffers.builder.Reset()

	if factor := task.Job.Plan.ScanIntervalFactor; factor > 1 {
		task.PostponeCheckpoint(time.Duration(factor-1) * task.GetTimeUntilCheckpoint())
	}
	span := task.Subtask.GetRemainingSpan()
	for !span.IsEmpty() && run.rowCount < rowLimit && !run.IsFull() {
		grant, err := task.AcquireRows(ctx, rowLimit-run.rowCount)
		if err != nil {
			return nil, nil, err
		}
		if grant == 0 {
			break
		}
		if err := faults.Reach(ctx, "worker.scan.before_read"); err != nil {
			return nil, nil, err
		}
		grantEnd := run.rowCount + grant
		reachedKey, err := task.source.ReadRows(ctx, span, grant, run)
		if err != nil {
			return nil, nil, err
		}
		task.ReturnRows(grantEnd - min(run.rowCount, grantEnd))
		if bytes.Equal(reachedKey, span.StartKey) {
			if run.rowCount > 0 {
				break
			}
			return nil, nil, fmt.Errorf("scan of %s with row_limit=%d made no progress", span.FormatHex(), grant)
		}
		span = &pb.Span{StartKey: reachedKey, EndKey: span.EndKey}
	}
	return span.StartKey, run, nil
}

// sortAndWriteRun uploads each stripe while it sorts the next ones.
func (task *execution) sortAndWriteRun(ctx context.Context, name string) ([]*pb.RunPart, error) {
	if err := faults.Reach(ctx, "worker.scan.before_sort"); err != nil {
		return nil, err
	}
	buffers, checker := task.buffers, task.target.NewChecker()
	buffers.builder.OnSorted = checker.AddRecords
	writer := task.newStripeWriter(ctx, name, task.getPartitionsPerSlice())
	defer writer.cancelUploads()
	var last sortrun.Stripe
	err := task.Limits.Cores.RunUnit(ctx, func() error {
		boundaries := selectSliceBoundaries(task.Plan, writer.partitionsPerSlice)
		last, buffers.file = buffers.builder.EncodeStripes(buffers.file, boundaries, writer.stripeLength, &buffers.merger, writer.startUpload)
		return nil
	})
	if err == nil {
		err = checker.CheckRecords(ctx)
	}
	if err != nil {
		return nil, err
	}
	if entryCount := writer.entryCount + last.RowCount; entryCount != uint64(buffers.builder.Len()) {
		return nil, fmt.Errorf("%w: a run has %d entries (expected %d)", worker.ErrDefect, entryCount, buffers.builder.Len())
	}
	task.FinishStage("sort")
	defer task.FinishStage("write")
	writer.startUpload(last)
	return writer.parts, writer.uploads.Wait()
}

// getPartitionsPerSlice reads the current plan, which the owner may have changed since the claim.
func (task *execution) getPartitionsPerSlice() (partitionCount uint32) {
	task.Mirror.ReadState(func(state *queue.State) {
		if job := state.GetJob(task.Job.Id); job != nil {
			partitionCount = job.Record.Plan.GetPartitionsPerSlice()
		}
	})
	return partitionCount
}

// selectSliceBoundaries returns the first key of every slice of a scan's run but the first.
func selectSliceBoundaries(plan *queue.Plan, partitionsPerSlice uint32) (boundaries [][]byte) {
	stride := int(partitionsPerSlice)
	if stride == 0 {
		return plan.PartitionKeys[1:]
	}
	for partition := stride; partition < len(plan.PartitionKeys); partition += stride {
		boundaries = append(boundaries, plan.PartitionKeys[partition])
	}
	return boundaries
}
