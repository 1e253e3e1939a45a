package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"rangefill/internal/backfill/entries"
	"rangefill/internal/backfill/queue"
	"rangefill/internal/backfill/sortrun"
	"rangefill/internal/block"
	"rangefill/internal/faults"
	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
)

const (
	mergeBatchEntryCount = 8192
	// maxCachedSliceCount limits the manifest entries that a merge holds.
	maxCachedSliceCount = 32 << 10
	minExtentBytes      = 1 << 10
)

// mergeOutput receives the merged entries of one checkpoint at a time.
type mergeOutput interface {
	// reset starts the output of entries within the partitions [firstPartition, endPartition).
	reset(firstPartition, endPartition int)
	addKeys(keys *block.Vector) error
	// getSizeBytes returns the memory that the output takes.
	getSizeBytes() uint64
	// write makes the entries, which are all those of span, durable and completes work.
	write(ctx context.Context, span *pb.Span, entryCount uint64, work *checkpoint) error
}

// merge reads a subtask's remaining partitions from a set of runs, one window of partitions at a time.
type merge struct {
	*execution
	output mergeOutput
	files  []runFile
	// entriesPerRow converts between the row limit and entries.
	entriesPerRow uint64
	// manifests[i] holds the slices of files[i], from firstCached or the file's first partition.
	manifests              [][]sortrun.Slice
	firstCached, endCached int

	// The fields below describe the current window.
	readers []*sliceReader
	// isStreaming is true if the slices do not fit in memory.
	isStreaming bool
	// expected is the sum over the manifests; merged covers the entries that the merger has returned.
	expected, merged sortrun.Digest
}

func (task *execution) newMerge(runs []queue.Run, output mergeOutput) *merge {
	result := &merge{execution: task, output: output, entriesPerRow: uint64(len(task.job.Indexes))}
	for _, run := range runs {
		for _, part := range run.Record.Parts {
			result.files = append(result.files, runFile{RunPart: part, runKey: run.Key})
		}
	}
	return result
}

// runMerge merges until the claim ends.
func (merge *merge) runMerge(ctx context.Context) error {
	for {
		first := merge.plan.FindPartition(merge.subtask.NextKey)
		var end int
		err := merge.worker.fetchLimit.runTransfer(ctx, merge.worker.Runtime, func() error {
			if err := merge.loadManifests(ctx, first); err != nil {
				return err
			}
			end = merge.chooseWindowEnd(first)
			return merge.openWindow(ctx, first, end)
		})
		if err != nil {
			return err
		}
		if err := merge.skipCommittedEntries(first); err != nil {
			return err
		}
		for isWindowDone := false; !isWindowDone; {
			var err error
			if isWindowDone, err = merge.commitNextEntries(ctx, first, end); err != nil {
				return err
			}
		}
	}
}

// loadManifests makes the manifest cache start at or before partition, and include it.
func (merge *merge) loadManifests(ctx context.Context, partition int) error {
	if partition < merge.endCached {
		return nil
	}
	endPartition, _ := slices.BinarySearchFunc(merge.plan.PartitionKeys, merge.subtask.Span.EndKey, bytes.Compare)
	fileCount := 1
	for _, file := range merge.files {
		if int(file.FirstPartition) <= partition && partition < int(file.EndPartition) {
			fileCount++
		}
	}
	endPartition = min(endPartition, partition+maxCachedSliceCount/fileCount+1)
	extents := make([]*extent, len(merge.files))
	for index, file := range merge.files {
		first, end := max(partition, int(file.FirstPartition)), min(endPartition, int(file.EndPartition))
		if first < end {
			extents[index] = &extent{file: file}
			extents[index].offset, extents[index].length = sortrun.LocateManifest(first-int(file.FirstPartition), end-int(file.FirstPartition))
		}
	}
	if err := merge.fetchExtents(ctx, slices.DeleteFunc(slices.Clone(extents), func(current *extent) bool { return current == nil }), nil); err != nil {
		return err
	}
	merge.manifests = make([][]sortrun.Slice, len(merge.files))
	for index, current := range extents {
		if current == nil {
			continue
		}
		var err error
		if merge.manifests[index], err = sortrun.DecodeManifest(current.data); err != nil {
			merge.markCopyBad(current.file.FileName, current.storeID, err)
			return err
		}
	}
	merge.firstCached, merge.endCached = partition, endPartition
	merge.finishStage("manifest")
	return nil
}

// getSlices returns the cached slices of one file within the partitions [first, end).
func (merge *merge) getSlices(fileIndex, first, end int) []sortrun.Slice {
	manifest := merge.manifests[fileIndex]
	start := max(merge.firstCached, int(merge.files[fileIndex].FirstPartition))
	clip := func(partition int) int { return min(max(partition-start, 0), len(manifest)) }
	return manifest[clip(first):clip(end)]
}

// chooseWindowEnd returns the end of the window that starts at first. An ingest takes one partition,
// which lies in one range. A combine takes as many whole partitions as fit in one checkpoint.
func (merge *merge) chooseWindowEnd(first int) int {
	if merge.kind == pb.SubtaskKind_SUBTASK_KIND_INGEST || !bytes.Equal(merge.subtask.NextKey, merge.plan.PartitionKeys[first]) {
		return first + 1
	}
	var entryCount, sizeBytes uint64
	for end := first; end < merge.endCached; end++ {
		for index := range merge.files {
			for _, slice := range merge.getSlices(index, end, end+1) {
				entryCount += slice.RowCount
				sizeBytes += slice.Length
			}
		}
		if entryCount > merge.job.Plan.CheckpointRowLimit || sizeBytes > merge.getMemoryLimit() {
			return max(end, first+1)
		}
	}
	return merge.endCached
}

func (merge *merge) getMemoryLimit() uint64 {
	return entries.GetMergeBytes(merge.slotBytes)
}

// openWindow fetches the slices of the partitions [first, end), or as much of each as fits in memory.
func (merge *merge) openWindow(ctx context.Context, first, end int) error {
	if err := faults.Reach(ctx, "worker."+queue.FormatKind(merge.kind)+".before_fetch"); err != nil {
		return err
	}
	merge.readers, merge.expected, merge.merged = nil, sortrun.Digest{}, sortrun.Digest{}
	var extents []*extent
	var sources []io.Reader
	for index, file := range merge.files {
		reader := &sliceReader{context: ctx, task: merge.execution, extent: extent{file: file}}
		for position, slice := range merge.getSlices(index, first, end) {
			if position == 0 {
				reader.offset = slice.Offset
			}
			reader.endOffset = slice.Offset + slice.Length
			merge.expected.Add(slice.Digest)
		}
		if reader.length = reader.endOffset - reader.offset; reader.length > 0 {
			merge.readers, extents, sources = append(merge.readers, reader), append(extents, &reader.extent), append(sources, reader)
		}
	}
	share := float64(merge.getMemoryLimit()) / float64(sumLengths(extents))
	if merge.isStreaming = share < 1; merge.isStreaming {
		for _, current := range extents {
			current.length = min(current.length, max(uint64(share*float64(current.length)), minExtentBytes))
		}
	}
	buffers, sizeBytes := merge.buffers, int(sumLengths(extents))
	if cap(buffers.file) < sizeBytes {
		buffers.file = make([]byte, sizeBytes+sizeBytes/4)
	}
	buffers.file = buffers.file[:sizeBytes]
	if err := merge.fetchExtents(ctx, extents, buffers.file); err != nil {
		return err
	}
	for _, reader := range merge.readers {
		reader.unread = reader.data
	}
	buffers.merger.Reset(sources)
	buffers.keys.Reset()
	merge.finishStage("fetch")
	return nil
}

// peekEntries makes buffers.keys hold the next entries of the window, or returns io.EOF. Entries
// that a previous call left there come first.
func (merge *merge) peekEntries(maxCount uint64) (*block.Vector, error) {
	buffers := merge.buffers
	if buffers.keys.Len() > 0 {
		return &buffers.keys, nil
	}
	err := buffers.merger.Next(&buffers.keys, int(min(maxCount, mergeBatchEntryCount)))
	if sourceErr, isSourceError := errors.AsType[*sortrun.SourceError](err); isSourceError && errors.Is(err, block.ErrCorrupt) {
		reader := merge.readers[sourceErr.SourceIndex]
		merge.markCopyBad(reader.file.FileName, reader.storeID, err)
	}
	return &buffers.keys, err
}

// takeEntries consumes the first count peeked entries and returns them. They are valid until the
// next call of peekEntries or takeEntries.
func (merge *merge) takeEntries(count int) *block.Vector {
	peeked, taken := &merge.buffers.keys, &merge.buffers.rows.Keys
	*peeked, *taken = *taken, *peeked
	peeked.Reset()
	if count < taken.Len() {
		var prefix block.Vector
		prefix.AppendRange(taken, 0, count)
		peeked.AppendRange(taken, count, taken.Len())
		taken = &prefix
	}
	merge.merged.AddKeys(taken)
	return taken
}

// skipCommittedEntries passes the entries below next_key when a checkpoint ended inside a partition.
//
// If a run was recomputed since then, the skipped entries may differ from the committed ones. That
// is harmless: two scans differ only in entries that have a newer version in delta.
func (merge *merge) skipCommittedEntries(partition int) error {
	subtask := merge.subtask
	if bytes.Equal(subtask.NextKey, merge.plan.PartitionKeys[partition]) {
		return nil
	}
	for {
		peeked, err := merge.peekEntries(mergeBatchEntryCount)
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		count, _ := peeked.Search(subtask.NextKey)
		isLastBatch := count < peeked.Len()
		if merge.takeEntries(count); isLastBatch {
			break
		}
	}
	if subtask.PartitionDigest.EqualVT(convertDigest(merge.expected)) && !subtask.MergedDigest.EqualVT(convertDigest(merge.merged)) {
		return fmt.Errorf("%w: partition %d has the digest %+v below next_key (expected %v)", errDefect, partition, merge.merged, subtask.MergedDigest)
	}
	// Skipping is not work that a crash could lose, and must not use up the checkpoint's time.
	merge.startCheckpoint()
	return nil
}

func convertDigest(digest sortrun.Digest) *pb.EntryDigest {
	return &pb.EntryDigest{EntryCount: digest.RowCount, Checksum: digest.Checksum}
}

// commitNextEntries merges, writes and commits one checkpoint of the window [first, end).
func (merge *merge) commitNextEntries(ctx context.Context, first, end int) (isWindowDone bool, err error) {
	merge.output.reset(first, end)
	span := &pb.Span{StartKey: merge.subtask.NextKey}
	previousCount := merge.merged.RowCount
	fill := func() (err error) {
		span.EndKey, err = merge.fillOutput(ctx, end-first == 1)
		return err
	}
	// A merge that may wait for the row limit or for a store must not keep others from computing.
	if merge.isStreaming || merge.isRowLimited() {
		err = fill()
	} else {
		err = merge.worker.computeLimit.runLimited(ctx, fill)
	}
	if err != nil {
		return false, err
	}
	merge.finishStage("merge")
	entryCount := merge.merged.RowCount - previousCount
	work := checkpoint{rowCount: entryCount / merge.entriesPerRow}
	var mergedDigest, partitionDigest *pb.EntryDigest
	if isWindowDone = merge.merged.RowCount >= merge.expected.RowCount; isWindowDone {
		if err := merge.verifyWindow(first, end); err != nil {
			return false, err
		}
		span.EndKey = merge.subtask.Span.EndKey
		if end < len(merge.plan.PartitionKeys) && span.ContainsKey(merge.plan.PartitionKeys[end]) {
			span.EndKey = merge.plan.PartitionKeys[end]
		}
	} else {
		mergedDigest, partitionDigest = convertDigest(merge.merged), convertDigest(merge.expected)
	}
	if work.nextKey = span.EndKey; !span.IsEmpty() {
		if err := merge.output.write(ctx, span, entryCount, &work); err != nil {
			return false, err
		}
	}
	recordOutput := work.update
	work.update = func(subtask *pb.Subtask) {
		subtask.MergedDigest, subtask.PartitionDigest = mergedDigest, partitionDigest
		if recordOutput != nil {
			recordOutput(subtask)
		}
	}
	return isWindowDone, merge.commitCheckpoint(ctx, work)
}

// fillOutput adds entries until the window ends or, if isCutAllowed, a checkpoint is needed. It
// returns the smallest key above the entries that have been added or committed.
func (merge *merge) fillOutput(ctx context.Context, isCutAllowed bool) ([]byte, error) {
	nextKey := merge.subtask.NextKey
	// The batch size in bytes stays small for long keys too.
	batchEntryCount := max(merge.getMemoryLimit()/8*merge.entriesPerRow/max(merge.job.Plan.EntryBytesPerRow, 1), 1)
	var grantedCount uint64
	defer func() { merge.returnRows(grantedCount / merge.entriesPerRow) }()
	for allowance := merge.job.Plan.CheckpointRowLimit; merge.merged.RowCount < merge.expected.RowCount; {
		maxCount := min(allowance, merge.expected.RowCount-merge.merged.RowCount, batchEntryCount, mergeBatchEntryCount)
		if isCutAllowed {
			if allowance == 0 || merge.output.getSizeBytes() >= merge.getMemoryLimit() && allowance < merge.job.Plan.CheckpointRowLimit {
				break
			}
			if grantedCount == 0 {
				rowCount, err := merge.acquireRows(ctx, (maxCount+merge.entriesPerRow-1)/merge.entriesPerRow)
				if grantedCount = rowCount * merge.entriesPerRow; err != nil || grantedCount == 0 {
					return nextKey, err
				}
			}
			maxCount = min(maxCount, grantedCount)
		}
		peeked, err := merge.peekEntries(maxCount)
		if err == io.EOF {
			return nil, fmt.Errorf("%w: the slices end after %d entries (expected %d)", errDefect, merge.merged.RowCount, merge.expected.RowCount)
		} else if err != nil {
			return nil, err
		}
		taken := merge.takeEntries(min(peeked.Len(), int(maxCount)))
		if err := merge.output.addKeys(taken); err != nil {
			return nil, fmt.Errorf("%w: %w", errDefect, err)
		}
		nextKey = keys.MakeSuccessor(taken.At(taken.Len() - 1))
		allowance -= uint64(taken.Len())
		grantedCount -= min(grantedCount, uint64(taken.Len()))
	}
	return nextKey, nil
}

// verifyWindow checks that the merged entries are exactly those that the manifests describe.
func (merge *merge) verifyWindow(first, end int) error {
	_, err := merge.peekEntries(1)
	if err != nil && err != io.EOF {
		return err
	}
	if err == nil || merge.merged != merge.expected {
		return fmt.Errorf("%w: partitions [%d, %d) have the digest %+v and has_more_entries=%t (expected %+v)",
			errDefect, first, end, merge.merged, err == nil, merge.expected)
	}
	return nil
}
