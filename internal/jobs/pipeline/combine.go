package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// runCombine merges adjacent runs into one run with a slice per partition. Each checkpoint writes a part with
// the next partitions, and the last one replaces the input runs.
func (task *execution) runCombine(ctx context.Context) error {
	inputSpan := task.Subtask.InputSpan
	inputs := slices.DeleteFunc(slices.Clone(task.getRuns()), func(run queue.Run) bool { return !run.Record.Span.Overlaps(inputSpan) })
	if len(inputs) <= queue.MaxCombineWidth && queue.AreRunsTiling(inputs, inputSpan) {
		return task.newMerge(inputs, &combineOutput{task: task, inputs: inputs}).runMerge(ctx)
	}
	// An input was lost. The subtask ends without output, and the owner plans again after the rescan.
	work := worker.Checkpoint{NextKey: task.Subtask.Span.EndKey}
	parts, err := task.takeOutputParts(ctx, &work)
	if err != nil {
		return err
	}
	work.Operations = append(work.Operations, task.markObsolete(parts))
	return task.commitCheckpoint(ctx, work)
}

// takeOutputParts returns the parts of all earlier checkpoints, and has work delete their records.
func (task *execution) takeOutputParts(ctx context.Context, work *worker.Checkpoint) ([]*pb.RunPart, error) {
	prefix := queue.MakePartsPrefix(task.Job.Id, task.Subtask.Id)
	records, _, err := task.Metadata.List(ctx, prefix)
	parts := slices.Clone(task.Subtask.OutputParts)
	for _, record := range records {
		part := &pb.RunPart{}
		parts, err = append(parts, part), cmp.Or(err, part.UnmarshalVT(record.Value))
	}
	work.Update = func(subtask *pb.Subtask) { subtask.OutputParts = nil }
	work.Operations = append(work.Operations, metakv.DeletePrefix(prefix))
	return parts, err
}

func (task *execution) markObsolete(parts []*pb.RunPart) metakv.Operation {
	return metakv.Put(queue.MakeObsoleteKey(task.Job.Id, task.makeRunName()), queue.Encode(&pb.Run{Parts: parts}))
}

type combineOutput struct {
	task   *execution
	inputs []queue.Run
	part   *pb.RunPart
	// keyBytes is the unencoded size of the part's entries, an upper bound for the file's.
	keyBytes uint64
}

func (output *combineOutput) reset(window *window) {
	task := output.task
	firstPartition, endPartition := task.Plan.FindPartition(task.Subtask.NextKey), window.endPartition
	task.buffers.run.Reset(task.buffers.runFile, task.Plan.PartitionKeys[firstPartition+1:endPartition])
	output.part, output.keyBytes = &pb.RunPart{FirstPartition: uint32(firstPartition), EndPartition: uint32(endPartition)}, 0
}

func (output *combineOutput) addKeys(keys *block.Vector) error {
	output.task.buffers.run.AddKeys(keys)
	output.keyBytes += uint64(keys.GetSizeBytes())
	return nil
}

func (output *combineOutput) getSizeBytes() uint64 { return output.keyBytes }

func (output *combineOutput) write(ctx context.Context, span *pb.Span, entryCount uint64, work *worker.Checkpoint) error {
	task := output.task
	var parts []*pb.RunPart
	task.buffers.runFile = task.buffers.run.Finish().Data
	if entryCount > 0 {
		output.part.FileName = task.makeRunName()
		output.part.EndPartition = min(output.part.EndPartition, uint32(task.Plan.FindPartition(span.EndKey)+1))
		upload := partUpload{part: output.part, data: task.buffers.runFile, entryCount: entryCount}
		// The parts share their stores, because the loss of any part loses the run.
		upload.placement.Seed = queue.MakePartsPrefix(task.Job.Id, task.Subtask.Id)
		if err := faults.Reach(ctx, "worker.combine.before_write_run"); err != nil {
			return err
		}
		if err := task.writePart(ctx, upload); err != nil {
			return err
		}
		task.FinishStage("write")
		parts = append(parts, output.part)
	}
	if !bytes.Equal(span.EndKey, task.Subtask.Span.EndKey) {
		for _, part := range parts {
			work.Operations = append(work.Operations, metakv.Put(queue.MakePartsPrefix(task.Job.Id, task.Subtask.Id)+part.FileName, queue.Encode(part)))
		}
		return nil
	}
	earlierParts, err := task.takeOutputParts(ctx, work)
	if err != nil {
		return err
	}
	var inputParts []*pb.RunPart
	for _, input := range output.inputs {
		work.Conditions = append(work.Conditions, metakv.RequireModifiedAt(input.Key, input.ModRevision))
		work.Operations = append(work.Operations, metakv.Delete(input.Key))
		inputParts = append(inputParts, input.Record.Parts...)
	}
	combined := &pb.Run{Span: task.Subtask.InputSpan, Parts: append(earlierParts, parts...)}
	work.Operations = append(work.Operations,
		metakv.Put(queue.MakeRunKey(task.Job.Id, task.makeRunName()), queue.Encode(combined)), task.markObsolete(inputParts))
	return nil
}
