package worker

import (
	"context"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// runIngest merges the subtask's partitions from all runs into the base of the index.
func (task *execution) runIngest(ctx context.Context) error {
	runs := task.getRuns()
	if !queue.AreRunsTiling(runs, task.job.TableSpan) {
		return errInputChanged
	}
	return task.newMerge(runs, ingestOutput{task}).runMerge(ctx)
}

// getRuns returns the job's current runs in row key order.
func (task *execution) getRuns() []queue.Run {
	mirror := task.worker.Mirror
	mirror.Lock()
	defer mirror.Unlock()
	if job := mirror.GetState().GetJob(task.id.jobID); job != nil {
		return job.GetRuns()
	}
	return nil
}

// ingestOutput writes one segment file per checkpoint.
type ingestOutput struct{ task *execution }

func (output ingestOutput) reset(window *window) {
	buffers := output.task.buffers
	buffers.segment.Reset()
	// A segment is denser than the slices that it is merged from.
	buffers.segment.Grow(window.bufferBytes)
}

func (output ingestOutput) addKeys(keys *block.Vector) error {
	return output.task.buffers.segment.AddKeys(keys)
}

func (output ingestOutput) getSizeBytes() uint64 {
	return uint64(output.task.buffers.segment.GetSizeBytes())
}

func (output ingestOutput) write(ctx context.Context, span *pb.Span, entryCount uint64, work *checkpoint) error {
	task := output.task
	work.update = func(subtask *pb.Subtask) { subtask.Counters.IngestedEntryCount += entryCount }
	// A span without entries is ingested too, because a predecessor may have left some in it.
	file := kvclient.SegmentFile{Span: span, RowCount: entryCount}
	if entryCount > 0 {
		file.Data = task.buffers.segment.Finish()
	} else if faults.IsDisabled(faults.SpanReplacement) {
		return nil
	}
	if err := faults.Reach(ctx, "worker.ingest.before_ingest"); err != nil {
		return err
	}
	options := kvclient.IngestOptions{Claim: task.claim, JobID: task.id.jobID, Timestamp: task.job.BarrierTimestamp}
	worker := task.worker
	if err := worker.writeLimit.runTransfer(ctx, worker.Runtime, func() error { return worker.KV.IngestFiles(ctx, options, file) }); err != nil {
		return err
	}
	task.finishStage("write")
	return nil
}
