package pipeline

import (
	"context"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// runIngest merges the subtask's partitions from all runs into the base of their keyspace.
func (task *execution) runIngest(ctx context.Context) error {
	runs := task.getRuns()
	if !queue.AreRunsIngestible(runs, task.Job.SourceSpan) {
		return worker.ErrInputChanged
	}
	return task.newMerge(runs, ingestOutput{task}).runMerge(ctx)
}

// getRuns returns the job's current runs in row key order.
func (task *execution) getRuns() []queue.Run {
	mirror := task.Mirror
	mirror.Lock()
	defer mirror.Unlock()
	if job := mirror.GetState().GetJob(task.Job.Id); job != nil {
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
	return output.task.target.WriteRecords(&output.task.buffers.segment, keys)
}

func (output ingestOutput) getSizeBytes() uint64 {
	return uint64(output.task.buffers.segment.GetSizeBytes())
}

func (output ingestOutput) write(ctx context.Context, span *pb.Span, entryCount uint64, work *worker.Checkpoint) error {
	work.Update = func(subtask *pb.Subtask) { subtask.Counters.IngestedEntryCount += entryCount }
	return IngestSegment(ctx, output.task.Execution, span, &output.task.buffers.segment)
}

// IngestSegment replaces the base of span with the rows of writer, also if it has none: a predecessor may have left some in span.
func IngestSegment(ctx context.Context, task *worker.Execution, span *pb.Span, writer *segment.Writer) error {
	file := kvclient.SegmentFile{Span: span, RowCount: uint64(writer.GetRowCount())}
	if file.RowCount > 0 {
		writer.OmitsGroupFields = !task.KV.Gate.IsEnabled(clusterversion.GroupFields)
		file.Data = writer.Finish()
	} else if faults.IsDisabled(faults.SpanReplacement) {
		return nil
	}
	if err := faults.Reach(ctx, "worker.ingest.before_ingest"); err != nil {
		return err
	}
	options := kvclient.IngestOptions{Claim: task.Claim, JobID: task.Job.Id, Timestamp: task.Job.BarrierTimestamp, ForwardsUploads: task.ShouldForwardUploads(ctx)}
	if err := task.Limits.Write.RunTransfer(ctx, task.Runtime, func() error { return task.KV.IngestFiles(ctx, options, file) }); err != nil {
		return err
	}
	task.FinishStage("write")
	return nil
}
