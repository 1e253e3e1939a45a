package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/threads"
	"rangefill/internal/rpc/pb"
)

const mergeBatchEntryCount = 8192

// mergeOutput receives the merged entries of one checkpoint at a time.
type mergeOutput interface {
	// reset starts the output of entries within a window.
	reset(window *window)
	addKeys(keys *block.Vector) error
	// getSizeBytes returns the memory that the output takes.
	getSizeBytes() uint64
	// write makes the entries, which are all those of span, durable and completes work.
	write(ctx context.Context, span *pb.Span, entryCount uint64, work *worker.Checkpoint) error
}

// merge reads a subtask's remaining partitions from a set of runs, one window of partitions at a time.
type merge struct {
	*execution
	output mergeOutput
	files  []runFile
	// entriesPerRow converts between the row limit and entries.
	entriesPerRow uint64
	// stride is the most partitions in one slice of files. Every window starts at a multiple of it.
	stride int
	// manifests[i] holds the slices of files[i] in the partitions [firstCached, endCached).
	manifests              [][]sortrun.Slice
	firstCached, endCached int
	// prefetched[i] may hold the slice of files[i] for the window that is being opened.
	prefetched []extent
	memory     *prefetchMemory

	window  window
	checker Checker
}

func (task *execution) newMerge(runs []queue.Run, output mergeOutput) *merge {
	result := &merge{execution: task, output: output, stride: 1, entriesPerRow: task.Job.CountTargets(), checker: task.target.NewChecker()}
	task.runRevisions = make(map[string]int64, len(runs))
	firstPartition := task.Plan.FindPartition(task.Subtask.NextKey)
	endPartition, _ := slices.BinarySearchFunc(task.Plan.PartitionKeys, task.Subtask.Span.EndKey, bytes.Compare)
	for _, run := range runs {
		task.runRevisions[run.Key] = run.ModRevision
		for _, part := range run.Record.Parts {
			if int(part.EndPartition) <= firstPartition || int(part.FirstPartition) >= endPartition {
				continue
			}
			result.files = append(result.files, runFile{RunPart: part, runKey: run.Key})
			result.stride = max(result.stride, int(part.PartitionsPerSlice))
		}
	}
	return result
}

// runMerge merges until the claim ends.
func (merge *merge) runMerge(ctx context.Context) error {
	for {
		fetchStart := merge.Runtime.GetUptime()
		if err := merge.Limits.Fetch.RunTransfer(ctx, merge.Runtime, func() error { return merge.openWindow(ctx) }); err != nil {
			return err
		}
		// Otherwise a slow fetch would leave no time to merge before the claim yields.
		merge.PostponeCheckpoint(merge.Runtime.GetUptime() - fetchStart)
		// A split of the subtask inside the window needs a narrower one.
		for span := merge.window.span; span.ContainsKey(merge.Subtask.NextKey) && merge.Subtask.Span.ContainsSpan(span); {
			if err := merge.commitNextEntries(ctx); err != nil {
				return err
			}
		}
	}
}

// commitNextEntries merges, writes and commits one checkpoint of the window.
func (merge *merge) commitNextEntries(ctx context.Context) (err error) {
	merge.output.reset(&merge.window)
	span := &pb.Span{StartKey: merge.Subtask.NextKey}
	var entryCount uint64
	fill := func() (err error) {
		span.EndKey, entryCount, err = merge.fillOutput(ctx)
		return err
	}
	// A merge that may wait for the row limit or for a store must not keep others from computing.
	if merge.window.isStreaming || merge.IsRowLimited() {
		err = fill()
	} else {
		err = merge.Limits.Cores.RunUnit(ctx, fill)
	}
	if errors.Is(err, worker.ErrDefect) && !bytes.Equal(span.StartKey, merge.window.span.StartKey) {
		// The wrong entries may be among the committed ones, which another execution would not read again.
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "%s subtask %d: %v", queue.FormatKind(merge.Subtask.Kind), merge.Subtask.Id, err)
	}
	if err == nil {
		err = merge.checker.CheckRecords(ctx)
	}
	if err != nil {
		return err
	}
	merge.FinishStage("merge")
	work := worker.Checkpoint{NextKey: span.EndKey, RowCount: entryCount / merge.entriesPerRow}
	if !span.IsEmpty() {
		if err := merge.output.write(ctx, span, entryCount, &work); err != nil {
			return err
		}
	}
	return merge.commitCheckpoint(ctx, work)
}

// fillOutput adds entries until the window ends or, in a window of one stride, a checkpoint is
// needed. Every entry below nextKey has then been added or committed.
func (merge *merge) fillOutput(ctx context.Context) (nextKey []byte, entryCount uint64, err error) {
	window, entryLimit := &merge.window, merge.Job.Plan.CheckpointRowLimit
	nextKey = merge.Subtask.NextKey
	// The batch size in bytes stays small for long keys too.
	batchEntryCount := max(merge.getMemoryLimit()/8*merge.entriesPerRow/max(merge.Job.Plan.EntryBytesPerRow, 1), 1)
	var grantedCount uint64
	defer func() { merge.ReturnRows(grantedCount / merge.entriesPerRow) }()
	for window.merged.RowCount < window.expected.RowCount {
		maxCount := min(entryLimit-entryCount, window.expected.RowCount-window.merged.RowCount, batchEntryCount, mergeBatchEntryCount)
		if window.endPartition-window.firstPartition <= merge.stride {
			if entryCount == entryLimit || entryCount > 0 && merge.output.getSizeBytes() >= merge.getMemoryLimit() {
				return nextKey, entryCount, merge.verifyPrefix(nextKey)
			}
			if grantedCount == 0 {
				rowCount, err := merge.AcquireRows(ctx, (maxCount+merge.entriesPerRow-1)/merge.entriesPerRow)
				if err != nil {
					return nil, 0, err
				}
				if grantedCount = rowCount * merge.entriesPerRow; grantedCount == 0 {
					return nextKey, entryCount, merge.verifyPrefix(nextKey)
				}
			}
			maxCount = min(maxCount, grantedCount)
		}
		merged, err := merge.readEntries(int(maxCount))
		if err != nil {
			return nil, 0, err
		}
		if merged.Len() == 0 {
			continue
		}
		threads.YieldCore()
		merge.checker.AddRecords(merged)
		if err := merge.output.addKeys(merged); err != nil {
			// A segment rejects a repeated key, which the checker describes.
			return nil, 0, cmp.Or(merge.checker.CheckRecords(ctx), fmt.Errorf("%w: %w", worker.ErrDefect, err))
		}
		if nextKey, err = merge.findKeyAfter(ctx, merged.At(merged.Len()-1)); err != nil {
			return nil, 0, err
		}
		entryCount += uint64(merged.Len())
		grantedCount -= min(grantedCount, uint64(merged.Len()))
	}
	return window.span.EndKey, entryCount, merge.verifyWindow()
}

// findKeyAfter returns a key at which a checkpoint can end after the last merged record. It must separate both the
// records and their keys. The successor of a key precedes its record's payload, so only the next record's key does.
func (merge *merge) findKeyAfter(ctx context.Context, record []byte) ([]byte, error) {
	key := merge.target.GetKey(record)
	if len(key) == len(record) {
		return keys.MakeSuccessor(key), nil
	}
	next, err := merge.buffers.merger.PeekKey()
	if err == io.EOF || err == nil && !merge.window.span.ContainsKey(next) {
		return merge.window.span.EndKey, nil
	} else if err != nil {
		merge.markCorruptSource(err)
		return nil, err
	}
	if nextKey := merge.target.GetKey(next); !bytes.Equal(nextKey, key) {
		return bytes.Clone(nextKey), nil
	}
	var repeated block.Vector
	repeated.Append(next)
	merge.checker.AddRecords(&repeated)
	return nil, cmp.Or[error](merge.checker.CheckRecords(ctx), pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_DUPLICATE_KEY, "two records have the key %.64x", key))
}

func (merge *merge) markCorruptSource(err error) {
	if sourceErr, isSourceError := errors.AsType[*sortrun.SourceError](err); isSourceError && errors.Is(err, block.ErrCorrupt) {
		reader := merge.window.readers[sourceErr.SourceIndex]
		merge.markCopyBad(reader.file.FileName, reader.storeID, err)
	}
}

// readEntries merges up to maxCount entries, and returns those within the window's span. They are
// valid until the next call.
//
// If a run was recomputed since the last checkpoint, the entries below the span may differ from the
// committed ones. That is harmless: two scans differ only in entries that have a newer version in delta.
func (merge *merge) readEntries(maxCount int) (*block.Vector, error) {
	window, merged := &merge.window, &merge.buffers.keys
	err := merge.buffers.merger.Next(merged, maxCount)
	merge.markCorruptSource(err)
	if err == io.EOF && window.merged.RowCount < window.expected.RowCount {
		return nil, fmt.Errorf("%w: the slices end after %d entries (expected %d)", worker.ErrDefect, window.merged.RowCount, window.expected.RowCount)
	} else if err != nil {
		return nil, err
	}
	window.merged.AddKeys(merged)
	from, _ := merged.Search(window.span.StartKey)
	to, _ := merged.Search(window.span.EndKey)
	if to-from == merged.Len() {
		return merged, nil
	}
	clipped := &merge.buffers.rows.Keys
	clipped.Reset()
	clipped.AppendRange(merged, from, to)
	return clipped, nil
}

// verifyPrefix checks a checkpoint that ends within the window, because a successor skips its entries.
func (merge *merge) verifyPrefix(nextKey []byte) error {
	if bytes.Equal(nextKey, merge.Subtask.NextKey) {
		return nil
	}
	if err := merge.buffers.merger.VerifyPrefix(merge.window.merged, nextKey); err != nil {
		return fmt.Errorf("%w: %w", worker.ErrDefect, err)
	}
	return nil
}

// verifyWindow checks that the merged entries are exactly those that the runs describe.
func (merge *merge) verifyWindow() error {
	_, err := merge.readEntries(1)
	if err != nil && err != io.EOF {
		return err
	}
	if window := &merge.window; window.merged != window.expected {
		return fmt.Errorf("%w: the entries of %s have the digest %+v (expected %+v)", worker.ErrDefect, window.span.FormatHex(), window.merged, window.expected)
	}
	return nil
}
