package schemachange

import (
	"bytes"
	"context"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// ValidateUniqueness searches the subtask's span of a unique index for adjacent entries with equal columns.
//
// No transaction can add a duplicate any more, so a duplicate that remains exists at every
// timestamp from now on. Each checkpoint therefore reads at its own timestamp.
func ValidateUniqueness(ctx context.Context, task *worker.Execution, encoder *entries.Encoder) error {
	for {
		if err := faults.Reach(ctx, "worker.validate.before_read"); err != nil {
			return err
		}
		finder := &chunkValidator{DuplicateFinder: encoder.NewDuplicateFinder(), buffers: worker.GetSlotBuffers[validationBuffers](task)}
		nextKey, err := validateNextEntries(ctx, task, finder)
		if err != nil {
			return err
		}
		task.FinishStage("read")
		err = task.CommitCheckpoint(ctx, worker.Checkpoint{NextKey: nextKey, RowCount: finder.entryCount, Update: func(subtask *pb.Subtask) {
			subtask.Counters.ValidatedEntryCount += finder.entryCount
		}})
		if err != nil {
			return err
		}
	}
}

// validateNextEntries checks that no entry below nextKey has a later duplicate.
func validateNextEntries(ctx context.Context, task *worker.Execution, finder *chunkValidator) (nextKey []byte, err error) {
	client := task.KV
	timestamp, err := client.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	options := kvclient.ScanOptions{Span: task.Subtask.GetRemainingSpan(), Timestamp: timestamp, RowLimit: task.Job.Plan.CheckpointRowLimit}
	nextKey, err = client.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) error {
		if err := finder.checkChunk(chunk); err != nil || !task.IsCheckpointDue() {
			return err
		}
		return kvclient.ErrStopScan
	})
	if err != nil || len(finder.GetLastPrefix()) == 0 {
		return nextKey, err
	}
	// The duplicate of the last entry may lie in the next checkpoint or subtask.
	options.Span, options.RowLimit = &pb.Span{StartKey: nextKey, EndKey: keys.MakeSpanEnd(finder.GetLastPrefix())}, 1
	for entryCount := finder.entryCount; err == nil && finder.entryCount == entryCount && !options.Span.IsEmpty(); {
		var reachedKey []byte
		reachedKey, err = client.ScanBlocks(ctx, options, finder.checkChunk)
		options.Span = &pb.Span{StartKey: reachedKey, EndKey: options.Span.EndKey}
	}
	return nextKey, err
}

type validationBuffers struct {
	rows   block.Rows
	sorter sortrun.Sorter
}

// chunkValidator passes scanned entries to a finder in ascending order.
type chunkValidator struct {
	*entries.DuplicateFinder
	buffers    *validationBuffers
	entryCount uint64
}

func (finder *chunkValidator) checkChunk(chunk *pb.ScanChunk) error {
	rows, sorter := &finder.buffers.rows, &finder.buffers.sorter
	sorter.Reset()
	isSorted := true
	for _, rowBlock := range chunk.Blocks {
		if err := entries.DecodeRowBlock(rows, rowBlock); err != nil {
			return err
		}
		if count := sorter.Len(); count > 0 && rows.Len() > 0 && bytes.Compare(sorter.GetKeys().At(count-1), rows.Keys.At(0)) > 0 {
			isSorted = false
		}
		sorter.Add(&rows.Keys)
	}
	if finder.entryCount += uint64(sorter.Len()); isSorted {
		finder.AddEntries(sorter.GetKeys())
	} else {
		sorter.VisitSorted(finder.AddEntries)
	}
	return finder.ReportDuplicates()
}
