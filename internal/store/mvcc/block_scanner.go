package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
)

// A chunk ends at the first of these limits.
const (
	maxChunkBaseRowCount  = 64 << 10
	maxChunkBaseBytes     = 1 << 20
	maxChunkDeltaKeyCount = 8192
	maxChunkDeltaBytes    = 1 << 20
)

// BlockScanner reads projected rows as blocks, one span after another. Base blocks are copied
// without decoding. The keys of a block are decoded if a change replaces one of its rows or a bound cuts
// it, and its projected fields if a patch changes one of them.
// Its buffers are reused, so it should be pooled. The zero value is ready for Start.
type BlockScanner struct {
	fieldIndexes []uint32
	// position is the first key that no chunk has covered.
	position, endKey []byte
	// segments are the clipped, visible segments that end after position.
	segments []*pb.Segment
	// prefetchedCount is the number of leading segments whose reads have started.
	prefetchedCount int
	delta           *deltaCursor
	base            segmentCursors
	row             packedrow.Row

	// output backs the blocks of all chunks since ResetOutput.
	output       []byte
	deltaRows    block.Rows
	shadowedKeys block.Vector
	// consumedKeyCount is the number of shadowedKeys before the current base block.
	consumedKeyCount int
	blockKeys        block.Vector
	fields           [][]byte
}

// Start begins a span. Unless it fails, the caller must call Finish while view is open.
func (scanner *BlockScanner) Start(engine *Engine, view View, span *pb.Span, timestamp uint64, fieldIndexes []uint32) (err error) {
	if err := checkRead(view.State, span, timestamp); err != nil {
		return err
	}
	scanner.fieldIndexes = fieldIndexes
	scanner.position, scanner.endKey = span.StartKey, span.EndKey
	scanner.segments, scanner.prefetchedCount = listVisibleSegments(view.State, span, timestamp), 0
	fields := projection{isPartial: true, fieldIndexes: fieldIndexes}
	scanner.base, scanner.row = engine.makeSegmentCursors(fields), fields.makeRow()
	scanner.delta, err = openDeltaCursor(view, span, timestamp, false)
	return err
}

// Finish ends the span. Its chunks stay valid.
func (scanner *BlockScanner) Finish() {
	scanner.delta.close()
	scanner.base.close()
	scanner.delta, scanner.segments = nil, nil
}

// IsDone reports whether the chunks have covered the span, or the last one had locks.
func (scanner *BlockScanner) IsDone() bool {
	return bytes.Equal(scanner.position, scanner.endKey)
}

// GetOutputBytes returns the size of the blocks returned since ResetOutput.
func (scanner *BlockScanner) GetOutputBytes() int { return len(scanner.output) }

// ResetOutput invalidates the blocks of all returned chunks.
func (scanner *BlockScanner) ResetOutput() { scanner.output = scanner.output[:0] }

// ReadChunk returns the next chunk, with at most rowLimit rows. rowLimit must be positive.
func (scanner *BlockScanner) ReadChunk(rowLimit uint64) (*pb.ScanChunk, error) {
	if delta := scanner.delta; delta.isValid && delta.record.isLock && bytes.Equal(delta.key, scanner.position) {
		scanner.position = scanner.endKey
		return &pb.ScanChunk{Locks: delta.collectLocks(maxScanKeyCount)}, nil
	}
	if scanner.prefetchedCount == 0 && len(scanner.segments) > 0 {
		scanner.prefetchedCount = scanner.base.rows.engine.prefetchScan(scanner.segments, scanner.fieldIndexes, rowLimit)
	}
	limit := int(min(rowLimit, maxChunkBaseRowCount+maxChunkDeltaKeyCount))
	outputBytes := len(scanner.output)
	rebuild := func(endKey []byte, baseRowLimit int) (*pb.ScanChunk, error) {
		scanner.output = scanner.output[:outputBytes]
		scanner.delta.seek(scanner.position)
		return scanner.buildChunk(endKey, baseRowLimit, limit)
	}
	chunk, err := scanner.buildChunk(scanner.endKey, limit, limit)
	if err == nil && chunk.RowCount > rowLimit {
		chunk, err = rebuild(chunk.EndKey, limit-scanner.deltaRows.Len())
	}
	if err == nil && chunk.RowCount > rowLimit {
		// Only one base block is left, so the keys are few.
		var endKey []byte
		if endKey, err = findKeyAt(chunk, limit); err == nil {
			chunk, err = rebuild(endKey, 1)
		}
	}
	if err != nil {
		return nil, err
	}
	scanner.position = chunk.EndKey
	if len(scanner.segments) > 0 && bytes.Compare(scanner.segments[0].Span.EndKey, scanner.position) <= 0 {
		scanner.segments, scanner.prefetchedCount = scanner.segments[1:], scanner.prefetchedCount-1
	}
	return chunk, nil
}

// findKeyAt returns the key at index in the sorted rows of chunk.
func findKeyAt(chunk *pb.ScanChunk, index int) ([]byte, error) {
	var sortedKeys [][]byte
	for _, rowBlock := range chunk.Blocks {
		var rows block.Rows
		if err := block.DecodeKeys(&rows.Keys, rowBlock.Data); err != nil {
			return nil, err
		}
		rows.RemoveRows(rowBlock.ExcludedRows)
		for row := range rows.Len() {
			sortedKeys = append(sortedKeys, rows.Keys.At(row))
		}
	}
	slices.SortFunc(sortedKeys, bytes.Compare)
	return sortedKeys[index], nil
}

// buildChunk covers keys from position to at most endKey, within at most one segment.
func (scanner *BlockScanner) buildChunk(endKey []byte, baseRowLimit, deltaKeyLimit int) (*pb.ScanChunk, error) {
	chunk := &pb.ScanChunk{EndKey: endKey}
	if len(scanner.segments) == 0 {
		scanner.base.setSegment(nil)
		return chunk, scanner.addChanges(chunk, nil, deltaKeyLimit)
	}
	part := scanner.segments[0]
	makeBaseSpan := func() *pb.Span {
		return part.Span.Intersect(&pb.Span{StartKey: scanner.position, EndKey: chunk.EndKey})
	}
	scanner.base.setSegment(part)
	if _, err := scanner.base.rows.openFile(); err != nil {
		return nil, err
	}
	reader := scanner.base.rows.cursor.GetReader()
	chunk.EndKey = scanner.findBaseEnd(reader, makeBaseSpan(), baseRowLimit)
	if err := scanner.startBaseSpan(makeBaseSpan()); err != nil {
		return nil, err
	}
	if err := scanner.addChanges(chunk, part, deltaKeyLimit); err != nil {
		return nil, err
	}
	return chunk, classifyFileError(part.File, scanner.addBase(chunk, reader, makeBaseSpan()))
}

// findBaseEnd returns the end of the whole blocks of span that fit a chunk. One block always fits.
func (scanner *BlockScanner) findBaseEnd(reader *segment.Reader, span *pb.Span, rowLimit int) []byte {
	first, end := reader.FindBlocks(span)
	blockCount := max(1, sort.Search(end-first, func(index int) bool {
		rowCount, sizeBytes := reader.MeasureProjection(first, first+index+1, scanner.fieldIndexes)
		return rowCount > int64(min(rowLimit, maxChunkBaseRowCount)) || sizeBytes > maxChunkBaseBytes
	}))
	if first+blockCount >= end {
		return span.EndKey
	}
	return reader.GetBlock(first + blockCount).FirstKey
}

// addChanges adds, as one block, the rows below chunk.EndKey that delta or the patch file of part has
// changed, and records their keys. part may be nil. It lowers chunk.EndKey to a lock or to the key past a limit.
func (scanner *BlockScanner) addChanges(chunk *pb.ScanChunk, part *pb.Segment, keyLimit int) (err error) {
	patches, rows := &scanner.base.patches, &scanner.deltaRows
	rows.Reset()
	scanner.shadowedKeys.Reset()
	for keyCount, sizeBytes := 0, 0; err == nil && scanner.delta.err == nil; {
		key, isPatched := patches.getKey(), patches.isValid
		var delta *deltaCursor
		if scanner.delta.isValid {
			if order := bytes.Compare(scanner.delta.key, key); key == nil || order <= 0 {
				delta, key, isPatched = scanner.delta, scanner.delta.key, order == 0
			}
		}
		if key == nil || bytes.Compare(key, chunk.EndKey) >= 0 {
			break
		}
		if delta != nil && delta.record.isLock || keyCount == min(keyLimit, maxChunkDeltaKeyCount) || sizeBytes >= maxChunkDeltaBytes {
			chunk.EndKey = bytes.Clone(key)
			break
		}
		var isChanged bool
		if isChanged, err = scanner.addChange(key, part, delta, isPatched); isChanged {
			keyCount, sizeBytes = keyCount+1, sizeBytes+len(key)+scanner.row.GetSizeBytes()
		}
		if err == nil && delta != nil {
			delta.next()
		}
		if err == nil && isPatched {
			err = patches.next()
		}
	}
	if rows.Len() > 0 {
		start := len(scanner.output)
		scanner.output = block.Encode(scanner.output, rows)
		chunk.Blocks = append(chunk.Blocks, &pb.RowBlock{Data: scanner.output[start:]})
		chunk.RowCount += uint64(rows.Len())
	}
	return errors.Join(err, scanner.delta.err)
}

// startBaseSpan starts the reads of the projected columns of span, and moves to its first patch.
func (scanner *BlockScanner) startBaseSpan(span *pb.Span) error {
	if span.IsEmpty() {
		return nil
	}
	scanner.base.rows.cursor.StartSpan(span, segment.BulkScan)
	scanner.base.rows.cursor.PrefetchFields(scanner.fieldIndexes)
	return scanner.base.patches.startSpan(span, segment.BulkScan)
}

// addChange resolves a key. It returns false, and reads nothing from the main file, if the projected
// fields are as that file has them. delta is nil if it lacks the key.
func (scanner *BlockScanner) addChange(key []byte, part *pb.Segment, delta *deltaCursor, isPatched bool) (isChanged bool, err error) {
	row := &scanner.row
	row.Reset()
	isInSegment := part != nil && (isPatched || bytes.Compare(key, part.Span.StartKey) >= 0)
	isChanged = true
	err = resolveRow(row, delta, part.GetTimestamp(), func() error {
		if !isInSegment {
			return nil
		}
		if isPatched {
			if err := scanner.base.patches.mergeRow(row); err != nil {
				return err
			}
		}
		hasOlderVersions := delta != nil && !delta.isPastKey && !isCompacted(part)
		if isChanged = row.Kind != packedrow.Patch || len(row.Fields) > 0 || hasOlderVersions; !isChanged {
			return nil
		}
		return scanner.base.rows.mergeKey(row, key)
	})
	if err != nil || !isChanged {
		return false, err
	}
	if isInSegment {
		scanner.shadowedKeys.Append(key)
	}
	if row.Kind == packedrow.Whole {
		scanner.fields = appendProjectedRow(&scanner.deltaRows, scanner.fields, key, row, scanner.fieldIndexes)
	}
	return true, nil
}

func (scanner *BlockScanner) addBase(chunk *pb.ScanChunk, reader *segment.Reader, span *pb.Span) error {
	if span.IsEmpty() {
		return nil
	}
	first, end := reader.FindBlocks(span)
	rowBlocks := make([]pb.RowBlock, end-first)
	chunk.Blocks = slices.Grow(chunk.Blocks, end-first)
	_, sizeBytes := reader.MeasureProjection(first, end, scanner.fieldIndexes)
	scanner.consumedKeyCount, scanner.output = 0, slices.Grow(scanner.output, int(min(sizeBytes, maxChunkBaseBytes)))
	return scanner.base.rows.cursor.ReadProjectedBlocks(first, end, scanner.fieldIndexes, func(index int, encoded []byte) error {
		info, rowBlock := reader.GetBlock(index), &rowBlocks[index-first]
		if !isBlockWithin(info, span) || scanner.hasShadowedKey(info) {
			if err := block.DecodeKeys(&scanner.blockKeys, encoded); err != nil {
				return err
			}
			rowBlock.ExcludedRows = scanner.listExcludedRows(span, info)
		}
		if rowCount := info.RowCount - len(rowBlock.ExcludedRows); rowCount > 0 {
			start := len(scanner.output)
			scanner.output = append(scanner.output, encoded...)
			rowBlock.Data = scanner.output[start:]
			chunk.Blocks = append(chunk.Blocks, rowBlock)
			chunk.RowCount += uint64(rowCount)
		}
		return nil
	})
}

func (scanner *BlockScanner) hasShadowedKey(info segment.BlockInfo) bool {
	return scanner.consumedKeyCount < scanner.shadowedKeys.Len() && bytes.Compare(scanner.shadowedKeys.At(scanner.consumedKeyCount), info.LastKey) <= 0
}

// listExcludedRows returns the rows of blockKeys that are outside span or shadowed, and consumes
// the shadowed keys up to the block's last key.
func (scanner *BlockScanner) listExcludedRows(span *pb.Span, info segment.BlockInfo) (excluded []uint32) {
	first, end := segment.FindRows(&scanner.blockKeys, span)
	for row := range first {
		excluded = append(excluded, uint32(row))
	}
	for row := first; scanner.hasShadowedKey(info); scanner.consumedKeyCount++ {
		key := scanner.shadowedKeys.At(scanner.consumedKeyCount)
		// In a table that is written through SQL, the next row is usually the shadowed one.
		isFound := row < end && bytes.Equal(scanner.blockKeys.At(row), key)
		if !isFound {
			row, isFound = scanner.blockKeys.Search(key)
		}
		if isFound {
			excluded, row = append(excluded, uint32(row)), row+1
		}
	}
	for row := end; row < scanner.blockKeys.Len(); row++ {
		excluded = append(excluded, uint32(row))
	}
	return excluded
}

// appendProjectedRow appends key and the given fields of a whole row to rows. It reuses and returns buffer.
func appendProjectedRow(rows *block.Rows, buffer [][]byte, key []byte, row *packedrow.Row, fieldIndexes []uint32) [][]byte {
	fields := row.SelectFields(buffer[:0], fieldIndexes)
	rows.AppendRow(key, fields)
	return fields
}

func isBlockWithin(info segment.BlockInfo, span *pb.Span) bool {
	return span.ContainsKey(info.FirstKey) && span.ContainsKey(info.LastKey)
}
