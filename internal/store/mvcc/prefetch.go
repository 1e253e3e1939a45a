package mvcc

// A segment that is not cached takes up to four reads that wait for each other: an index and blocks of
// each file. Prefetching reduces that to two rounds, also for several segments. It ignores failures,
// which the reads report. See journal/large-stores.md.

import (
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
)

// maxPrefetchedSegmentCount covers a range of the default size.
const maxPrefetchedSegmentCount = 8

// prefetchScan starts the reads of about rowLimit rows, and returns the positive number of segments that it covers.
func (engine *Engine) prefetchScan(segments []*pb.Segment, fieldIndexes []uint32, rowLimit uint64) (segmentCount int) {
	segments = segments[:min(len(segments), maxPrefetchedSegmentCount)]
	if rowLimit < maxChunkDeltaKeyCount {
		segments = segments[:1]
	}
	if len(segments) == 1 && segments[0].PatchFile == nil {
		return 1
	}
	for _, part := range segments {
		engine.files.PrefetchIndexes(part.File, part.PatchFile)
	}
	for rowCount := uint64(0); segmentCount < len(segments) && rowCount < rowLimit; segmentCount++ {
		part := segments[segmentCount]
		rowCount += engine.prefetchFile(part.File, part.Span, fieldIndexes)
		if part.PatchFile != nil {
			engine.prefetchFile(part.PatchFile, part.Span, fieldIndexes)
		}
	}
	return segmentCount
}

func (engine *Engine) prefetchFile(file *pb.FileReference, span *pb.Span, fieldIndexes []uint32) uint64 {
	var rowCount int64
	_ = engine.useFile(file, func(reader *segment.Reader) error {
		reader = reader.SelectFields(fieldIndexes)
		first, end := reader.FindBlocks(span)
		reader.PrefetchFields(first, end, fieldIndexes)
		rowCount, _ = reader.MeasureBlocks(first, end)
		return nil
	})
	return uint64(rowCount)
}

// prefetchRow lets the read of a row from the main file overlap with the lookup in the patch file.
func (cursors *segmentCursors) prefetchRow(key []byte) {
	rows := &cursors.rows
	if cursors.patches.handle == nil {
		rows.engine.files.PrefetchIndexes(cursors.patches.file)
	}
	if isOpen, _ := rows.openFile(); isOpen {
		rows.cursor.GetReader().PrefetchRow(key)
	}
}
