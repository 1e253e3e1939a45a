package worker

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/backfill/queue"
	"rangefill/internal/block"
	"rangefill/internal/metakv"
	"rangefill/internal/rpc/pb"
)

// runCombine merges adjacent runs into one run with larger slices. Each checkpoint writes a part with
// the next partitions, and the last one replaces the input runs.
func (task *execution) runCombine(ctx context.Context) error {
	inputSpan := task.subtask.InputSpan
	inputs := slices.DeleteFunc(slices.Clone(task.getRuns()), func(run queue.Run) bool { return !run.Record.Span.Overlaps(inputSpan) })
	if len(inputs) <= queue.MaxCombineWidth && queue.AreRunsTiling(inputs, inputSpan) {
		return task.newMerge(inputs, &combineOutput{task: task, inputs: inputs}).runMerge(ctx)
	}
	// An input was lost. The subtask ends without output, and the owner plans again after the rescan.
	return task.commitCheckpoint(ctx, checkpoint{
		nextKey:    task.subtask.Span.EndKey,
		update:     func(subtask *pb.Subtask) { subtask.OutputParts = nil },
		operations: []metakv.Operation{task.markObsolete(task.subtask.OutputParts)},
	})
}

func (task *execution) markObsolete(parts []*pb.RunPart) metakv.Operation {
	return metakv.Put(queue.MakeObsoleteKey(task.id.jobID, task.makeRunName()), queue.Encode(&pb.Run{Parts: parts}))
}

type combineOutput struct {
	task   *execution
	inputs []queue.Run
	part   *pb.RunPart
	// keyBytes is the unencoded size of the part's entries, an upper bound for the file's.
	keyBytes uint64
}

func (output *combineOutput) reset(window *window) {
	buffers, firstPartition, endPartition := output.task.buffers, window.firstPartition, window.endPartition
	buffers.run.Reset(buffers.runFile, output.task.plan.PartitionKeys[firstPartition+1:endPartition])
	output.part, output.keyBytes = &pb.RunPart{FirstPartition: uint32(firstPartition), EndPartition: uint32(endPartition)}, 0
}

func (output *combineOutput) addKeys(keys *block.Vector) error {
	output.task.buffers.run.AddKeys(keys)
	output.keyBytes += uint64(keys.GetSizeBytes())
	return nil
}

func (output *combineOutput) getSizeBytes() uint64 { return output.keyBytes }

func (output *combineOutput) write(ctx context.Context, span *pb.Span, entryCount uint64, work *checkpoint) error {
	task := output.task
	parts := slices.Clone(task.subtask.OutputParts)
	task.buffers.runFile, _ = task.buffers.run.Finish()
	if entryCount > 0 {
		output.part.FileName = task.makeRunName()
		if err := task.writeRun(ctx, output.part, task.buffers.runFile, entryCount); err != nil {
			return err
		}
		parts = append(parts, output.part)
	}
	if !bytes.Equal(span.EndKey, task.subtask.Span.EndKey) {
		work.update = func(subtask *pb.Subtask) { subtask.OutputParts = parts }
		return nil
	}
	work.update = func(subtask *pb.Subtask) { subtask.OutputParts = nil }
	var inputParts []*pb.RunPart
	for _, input := range output.inputs {
		work.conditions = append(work.conditions, metakv.RequireModifiedAt(input.Key, input.ModRevision))
		work.operations = append(work.operations, metakv.Delete(input.Key))
		inputParts = append(inputParts, input.Record.Parts...)
	}
	combined := &pb.Run{Span: task.subtask.InputSpan, Parts: parts}
	work.operations = append(work.operations,
		metakv.Put(queue.MakeRunKey(task.id.jobID, task.makeRunName()), queue.Encode(combined)), task.markObsolete(inputParts))
	return nil
}
