package worker

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"rangefill/internal/backfill/entries"
	"rangefill/internal/block"
	"rangefill/internal/faults"
	"rangefill/internal/keys"
	"rangefill/internal/kvclient"
	"rangefill/internal/rowcodec"
	"rangefill/internal/rpc/pb"
)

// runValidate searches the subtask's span of a unique index for adjacent entries with equal columns.
//
// No transaction can add a duplicate any more, so a duplicate that remains exists at every
// timestamp from now on. Each checkpoint therefore reads at its own timestamp.
func (task *execution) runValidate(ctx context.Context) error {
	keyspaceID := keys.GetKeyspaceID(task.subtask.Span.StartKey)
	position := slices.IndexFunc(task.job.Indexes, func(index *pb.Index) bool { return index.KeyspaceId == keyspaceID })
	encoder, err := rowcodec.NewIndexEncoder(task.job.Plan.Table, task.job.Indexes[position])
	if err != nil {
		return fmt.Errorf("%w: %w", errDefect, err)
	}
	for {
		if err := faults.Reach(ctx, "worker.validate.before_read"); err != nil {
			return err
		}
		finder := &duplicateFinder{encoder: encoder, buffers: task.buffers}
		nextKey, err := task.validateNextEntries(ctx, finder)
		if err != nil {
			return err
		}
		task.finishStage("read")
		err = task.commitCheckpoint(ctx, checkpoint{nextKey: nextKey, rowCount: finder.entryCount, update: func(subtask *pb.Subtask) {
			subtask.Counters.ValidatedEntryCount += finder.entryCount
		}})
		if err != nil {
			return err
		}
	}
}

// validateNextEntries checks that no entry below nextKey has a later duplicate.
func (task *execution) validateNextEntries(ctx context.Context, finder *duplicateFinder) (nextKey []byte, err error) {
	client := task.worker.KV
	timestamp, err := client.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	options := kvclient.ScanOptions{Span: task.subtask.GetRemainingSpan(), Timestamp: timestamp, RowLimit: task.job.Plan.CheckpointRowLimit}
	nextKey, err = client.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) error {
		if err := finder.checkChunk(chunk); err != nil || !task.isCheckpointDue() {
			return err
		}
		return kvclient.ErrStopScan
	})
	if err != nil || len(finder.previousPrefix) == 0 {
		return nextKey, err
	}
	// The duplicate of the last entry may lie in the next checkpoint or subtask.
	options.Span, options.RowLimit = &pb.Span{StartKey: nextKey, EndKey: keys.MakePrefixEnd(finder.previousPrefix)}, 1
	for entryCount := finder.entryCount; err == nil && finder.entryCount == entryCount && !options.Span.IsEmpty(); {
		var reachedKey []byte
		reachedKey, err = client.ScanBlocks(ctx, options, finder.checkChunk)
		options.Span = &pb.Span{StartKey: reachedKey, EndKey: options.Span.EndKey}
	}
	return nextKey, err
}

type duplicateFinder struct {
	encoder *rowcodec.IndexEncoder
	buffers *slotBuffers
	// previousPrefix is the unique prefix of the last entry, or empty if that has a NULL.
	previousPrefix []byte
	entryCount     uint64
}

func (finder *duplicateFinder) checkChunk(chunk *pb.ScanChunk) error {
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
	if isSorted {
		return finder.checkEntries(sorter.GetKeys())
	}
	var err error
	sorter.VisitSorted(func(sorted *block.Vector) {
		if err == nil {
			err = finder.checkEntries(sorted)
		}
	})
	return err
}

func (finder *duplicateFinder) checkEntries(sorted *block.Vector) error {
	previous := finder.previousPrefix
	for index := range sorted.Len() {
		prefix, hasNull := finder.encoder.GetUniquePrefix(sorted.At(index))
		if hasNull {
			prefix = nil
		} else if bytes.Equal(prefix, previous) {
			return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_DUPLICATE_KEY, "%s", finder.encoder.FormatDuplicate(sorted.At(index)))
		}
		previous = prefix
	}
	finder.previousPrefix = append(finder.previousPrefix[:0], previous...)
	finder.entryCount += uint64(sorted.Len())
	return nil
}
