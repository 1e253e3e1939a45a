package pipeline

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// maxCachedSliceCount limits the manifest entries that a merge holds.
	maxCachedSliceCount = 32 << 10
	minExtentBytes      = 4 << 10
)

// window is the part of a subtask that is fetched together: whole strides of partitions, or a part of one.
type window struct {
	span                         *pb.Span
	firstPartition, endPartition int
	readers                      []*sliceReader
	// isStreaming is true if the slices do not fit in memory.
	isStreaming bool
	bufferBytes int
	// expected is the sum over the readers, which may exceed span. merged covers what they have returned.
	expected, merged sortrun.Digest
}

// sliceReader streams the adjacent slices of one run file. Its extent is the last one fetched.
type sliceReader struct {
	extent
	slice sortrun.Slice
	// unread lies within buffer.
	buffer, unread []byte
	refill         func() error
}

// Read implements io.Reader.
func (reader *sliceReader) Read(destination []byte) (int, error) {
	if len(reader.unread) == 0 {
		if reader.countUnfetchedBytes() == 0 {
			return 0, io.EOF
		}
		if err := reader.refill(); err != nil {
			return 0, fmt.Errorf("read run %s: %w", reader.file.FileName, err)
		}
	}
	count := copy(destination, reader.unread)
	reader.unread = reader.unread[count:]
	return count, nil
}

func (reader *sliceReader) countUnfetchedBytes() uint64 {
	return reader.slice.Offset + reader.slice.Length - reader.offset - reader.length
}

// loadManifests makes the manifest cache start at or before partition, and include it. For an ingest,
// the same requests bring the partition's slices, as far as they fit in memory and in one checkpoint.
func (merge *merge) loadManifests(ctx context.Context, partition int) error {
	buffers, plan := merge.buffers, merge.Job.Plan
	prefetchBytes := min(merge.getMemoryLimit()*3/2, min(plan.CheckpointRowLimit, merge.SlotBytes)*plan.RunBytesPerRow/merge.entriesPerRow)
	if expectedBytes := min(plan.EstimatedRowCount*plan.RunBytesPerRow/uint64(len(merge.Plan.PartitionKeys)), merge.getMemoryLimit()); uint64(cap(buffers.file)) < expectedBytes*2/3 {
		buffers.file = make([]byte, expectedBytes)
	}
	merge.memory, merge.prefetched = &prefetchMemory{buffer: buffers.file[:cap(buffers.file)]}, make([]extent, len(merge.files))
	if partition < merge.endCached {
		return nil
	}
	endPartition, _ := slices.BinarySearchFunc(merge.Plan.PartitionKeys, merge.Subtask.Span.EndKey, bytes.Compare)
	sliceCount := 1
	for _, file := range merge.files {
		from, to := file.findSlices(partition, partition+merge.stride)
		sliceCount += to - from
	}
	endPartition = min(endPartition, partition+(maxCachedSliceCount/sliceCount+1)*merge.stride)
	var prefetch *prefetchMemory
	if merge.Subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_INGEST && merge.Subtask.GetRemainingSpan().ContainsSpan(merge.Plan.GetPartitionSpan(partition)) {
		prefetch, endPartition = merge.memory, partition+1
		prefetch.bytesPerExtent = prefetchBytes / uint64(sliceCount)
	}
	extents := make([]*extent, len(merge.files))
	for index, file := range merge.files {
		if from, to := file.findSlices(partition, endPartition); from < to {
			extents[index] = &extent{file: file, prefetch: prefetch}
			extents[index].offset, extents[index].length = sortrun.LocateManifest(from, to)
		}
	}
	if err := merge.fetchExtents(ctx, slices.DeleteFunc(slices.Clone(extents), func(current *extent) bool { return current == nil })); err != nil {
		return err
	}
	var corruption error
	merge.manifests = make([][]sortrun.Slice, len(merge.files))
	for index, current := range extents {
		if current == nil {
			continue
		}
		merge.prefetched[index] = *current
		var err error
		if merge.manifests[index], err = sortrun.DecodeManifest(current.data); err != nil {
			merge.markCopyBad(current.file.FileName, current.storeID, err)
			corruption = err
		}
	}
	if corruption != nil {
		return corruption
	}
	merge.firstCached, merge.endCached = partition, endPartition
	merge.FinishStage("manifest")
	return nil
}

// getSlices returns the cached slices of one file within the partitions [first, end).
func (merge *merge) getSlices(fileIndex, first, end int) []sortrun.Slice {
	start, _ := merge.files[fileIndex].findSlices(merge.firstCached, merge.endCached)
	from, to := merge.files[fileIndex].findSlices(first, end)
	return merge.manifests[fileIndex][from-start : to-start]
}

// chooseWindowEnd returns the end of the window that starts at first. An ingest takes one partition,
// which lies in one range. A combine takes as many whole strides as fit in one checkpoint.
func (merge *merge) chooseWindowEnd(first int) int {
	minEnd := min(first+merge.stride, merge.endCached)
	if merge.Subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_INGEST || !bytes.Equal(merge.Subtask.NextKey, merge.Plan.PartitionKeys[first]) {
		return minEnd
	}
	var entryCount, sizeBytes uint64
	for end := first; end < merge.endCached; end += merge.stride {
		for index := range merge.files {
			for _, slice := range merge.getSlices(index, end, end+merge.stride) {
				entryCount += slice.RowCount
				sizeBytes += slice.Length
			}
		}
		if entryCount > merge.Job.Plan.CheckpointRowLimit || sizeBytes > merge.getMemoryLimit() {
			return max(end, minEnd)
		}
	}
	return merge.endCached
}

func (merge *merge) getMemoryLimit() uint64 {
	return sizing.GetMergeBytes(merge.SlotBytes)
}

// openWindow starts the window at the subtask's next key, and fetches as much of it as fits in memory.
func (merge *merge) openWindow(ctx context.Context) error {
	first := merge.Plan.FindPartition(merge.Subtask.NextKey) / merge.stride * merge.stride
	if err := merge.loadManifests(ctx, first); err != nil {
		return err
	}
	if err := faults.Reach(ctx, "worker."+queue.FormatKind(merge.Subtask.Kind)+".before_fetch"); err != nil {
		return err
	}
	end := merge.chooseWindowEnd(first)
	partitions := &pb.Span{StartKey: merge.Plan.PartitionKeys[first], EndKey: merge.Plan.GetPartitionSpan(end - 1).EndKey}
	if merge.Subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_COMBINE && end < len(merge.Plan.PartitionKeys) {
		// A combine continues in the next index.
		partitions.EndKey = merge.Plan.PartitionKeys[end]
	}
	merge.window = window{span: partitions.Intersect(merge.Subtask.GetRemainingSpan()), firstPartition: first, endPartition: end}
	window := &merge.window
	refill := func() error { return merge.refillReaders(ctx) }
	for index, file := range merge.files {
		if slice := sortrun.JoinSlices(merge.getSlices(index, first, end)); slice.Length > 0 {
			fetched := extent{file: file, offset: slice.Offset, length: uint64(len(merge.prefetched[index].followed)), storeID: merge.prefetched[index].storeID}
			window.readers = append(window.readers, &sliceReader{extent: fetched, slice: slice, unread: merge.prefetched[index].followed, refill: refill})
		}
	}
	if merge.Subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_INGEST && window.span.ContainsSpan(partitions) {
		if err := merge.splitLargePartition(ctx); err != nil {
			return err
		}
		window.span = window.span.Intersect(merge.Subtask.Span)
	}
	if !window.span.ContainsSpan(partitions) {
		err := merge.visitSeekIndexes(ctx, func(reader *sliceReader, index *sortrun.SeekIndex) {
			reader.slice = index.ClipSlice(window.span.StartKey, window.span.EndKey)
			reader.offset, reader.length, reader.unread = reader.slice.Offset, 0, nil
		})
		if err != nil {
			return err
		}
	}
	merge.assignBuffers()
	if err := refill(); err != nil {
		return err
	}
	sources := make([]io.Reader, len(window.readers))
	for index, reader := range window.readers {
		sources[index] = reader
		window.expected.Add(reader.slice.Digest)
	}
	merge.buffers.merger.Reset(sources)
	merge.FinishStage("fetch")
	return nil
}

// visitSeekIndexes calls visit for each reader whose slice has a seek index, which is valid during the call.
func (merge *merge) visitSeekIndexes(ctx context.Context, visit func(*sliceReader, *sortrun.SeekIndex)) error {
	readers := slices.DeleteFunc(slices.Clone(merge.window.readers), func(reader *sliceReader) bool { return reader.slice.IndexLength == 0 })
	var index sortrun.SeekIndex
	for len(readers) > 0 {
		var extents []*extent
		for sizeBytes := uint64(0); len(extents) < len(readers) && sizeBytes < merge.getMemoryLimit(); {
			reader := readers[len(extents)]
			extents = append(extents, &extent{file: reader.file, offset: reader.slice.IndexOffset, length: reader.slice.IndexLength})
			sizeBytes += reader.slice.IndexLength
		}
		if err := merge.fetchExtents(ctx, extents); err != nil {
			return err
		}
		for position, fetched := range extents {
			if err := index.Decode(readers[position].slice, fetched.data); err != nil {
				merge.markCopyBad(fetched.file.FileName, fetched.storeID, err)
				return err
			}
			visit(readers[position], &index)
		}
		readers = readers[len(extents):]
	}
	return nil
}

// assignBuffers divides the remaining memory among the readers, in proportion to what they have yet to fetch.
// Together they fetch at most one checkpoint's entries ahead, since a crash loses them.
func (merge *merge) assignBuffers() {
	window, memory, limitBytes := &merge.window, merge.memory, merge.getMemoryLimit()
	var totalBytes, entryCount uint64
	for _, reader := range window.readers {
		entryCount += reader.slice.RowCount
		totalBytes += reader.countUnfetchedBytes()
	}
	freeBytes := max(limitBytes-min(memory.usedBytes.Load(), limitBytes), limitBytes/2)
	share := min(float64(freeBytes)/float64(totalBytes), float64(merge.Job.Plan.CheckpointRowLimit)/float64(entryCount), 1)
	for _, reader := range window.readers {
		unfetchedBytes := reader.countUnfetchedBytes()
		reader.buffer = memory.allocateBytes(min(unfetchedBytes, max(uint64(share*float64(unfetchedBytes)), minExtentBytes)))[:0]
	}
	window.isStreaming, window.bufferBytes = share < 1, int(min(memory.usedBytes.Load(), limitBytes))
	if window.bufferBytes > len(memory.buffer) {
		merge.buffers.file = make([]byte, window.bufferBytes+window.bufferBytes/4)
	}
}

// refillReaders fills all buffers that are at least half empty, so that the readers of a streaming
// merge share their round trips.
func (merge *merge) refillReaders(ctx context.Context) error {
	var extents []*extent
	for _, reader := range merge.window.readers {
		unfetchedBytes := reader.countUnfetchedBytes()
		if unfetchedBytes == 0 || 2*len(reader.unread) > cap(reader.buffer) {
			continue
		}
		kept := append(reader.buffer, reader.unread...)
		reader.offset += reader.length
		reader.length = min(unfetchedBytes, uint64(cap(kept)-len(kept)))
		reader.unread = kept[:len(kept)+int(reader.length)]
		reader.data = reader.unread[len(kept):]
		extents = append(extents, &reader.extent)
	}
	return merge.fetchExtents(ctx, extents)
}
