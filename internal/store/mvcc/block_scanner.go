package mvcc

import (
	"bytes"
	"slices"
	"sort"

	"rangefill/internal/block"
	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/segment"
)

// A chunk ends at the first of these limits.
const (
	maxChunkBaseRowCount  = 64 << 10
	maxChunkBaseBytes     = 1 << 20
	maxChunkDeltaKeyCount = 8192
	maxChunkDeltaBytes    = 1 << 20
)

// BlockScanner reads projected rows as blocks, one span after another. Base blocks are copied
// without decoding; only the keys of a block that delta shadows or a bound cuts are decoded.
// Its buffers are reused, so it should be pooled. The zero value is ready for Start.
type BlockScanner struct {
	engine       *Engine
	fieldIndexes []uint32
	// position is the first key that no chunk has covered.
	position, endKey []byte
	// segments are the clipped, visible segments that end after position.
	segments []*pb.Segment
	delta    *deltaCursor
	probe    baseProbe

	// output backs the blocks of all chunks since ResetOutput.
	output       []byte
	deltaRows    block.Rows
	shadowedKeys block.Vector
	blockKeys    block.Vector
	projector    projector
}

// Start begins a span. Unless it fails, the caller must call Finish while view is open.
func (scanner *BlockScanner) Start(engine *Engine, view View, span *pb.Span, timestamp uint64, fieldIndexes []uint32) (err error) {
	if err := checkRead(view.State, span, timestamp); err != nil {
		return err
	}
	scanner.engine, scanner.fieldIndexes = engine, fieldIndexes
	scanner.position, scanner.endKey = span.StartKey, span.EndKey
	scanner.segments = listVisibleSegments(view.State, span, timestamp)
	scanner.probe.engine, scanner.probe.file = engine, nil
	scanner.delta, err = openDeltaCursor(view.Reader, span, timestamp, false)
	return err
}

// Finish ends the span. Its chunks stay valid.
func (scanner *BlockScanner) Finish() {
	scanner.delta.close()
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
		scanner.segments = scanner.segments[1:]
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
		return chunk, scanner.addDelta(chunk, nil, deltaKeyLimit)
	}
	part := scanner.segments[0]
	makeBaseSpan := func() *pb.Span {
		return part.Span.Intersect(&pb.Span{StartKey: scanner.position, EndKey: chunk.EndKey})
	}
	return chunk, scanner.engine.useFile(part.File, func(reader *segment.Reader) error {
		chunk.EndKey = findBaseEnd(reader, makeBaseSpan(), baseRowLimit)
		if err := scanner.addDelta(chunk, part, deltaKeyLimit); err != nil {
			return err
		}
		return scanner.addBase(chunk, reader, makeBaseSpan())
	})
}

// findBaseEnd returns the end of the whole blocks of span that fit a chunk. One block always fits.
func findBaseEnd(reader *segment.Reader, span *pb.Span, rowLimit int) []byte {
	first, end := reader.FindBlocks(span)
	blockCount := max(1, sort.Search(end-first, func(index int) bool {
		rowCount, sizeBytes := reader.MeasureBlocks(first, first+index+1)
		return rowCount > int64(min(rowLimit, maxChunkBaseRowCount)) || sizeBytes > maxChunkBaseBytes
	}))
	if first+blockCount >= end {
		return span.EndKey
	}
	return reader.GetBlock(first + blockCount).FirstKey
}

// addDelta adds the delta rows below chunk.EndKey as one block and records the keys that shadow
// rows of part, which may be nil. It lowers chunk.EndKey to a lock or to the key past a limit.
func (scanner *BlockScanner) addDelta(chunk *pb.ScanChunk, part *pb.Segment, keyLimit int) error {
	delta, rows := scanner.delta, &scanner.deltaRows
	rows.Reset()
	scanner.shadowedKeys.Reset()
	keyLimit, sizeBytes := min(keyLimit, maxChunkDeltaKeyCount), 0
	for keyCount := 0; delta.isValid && bytes.Compare(delta.key, chunk.EndKey) < 0; keyCount++ {
		if delta.record.isLock || keyCount == keyLimit || sizeBytes >= maxChunkDeltaBytes {
			chunk.EndKey = bytes.Clone(delta.key)
			break
		}
		isShadowedByBase, err := scanner.compareWithBase(part)
		if err == nil && !isShadowedByBase && delta.record.operation == pb.Operation_OPERATION_PUT {
			var rowBytes int
			rowBytes, err = scanner.projector.appendRow(rows, delta.key, delta.record.value, scanner.fieldIndexes)
			sizeBytes += rowBytes
		}
		if err != nil {
			return err
		}
		delta.next()
	}
	if rows.Len() > 0 {
		start := len(scanner.output)
		scanner.output = block.Encode(scanner.output, rows)
		chunk.Blocks = append(chunk.Blocks, &pb.RowBlock{Data: scanner.output[start:]})
		chunk.RowCount += uint64(rows.Len())
	}
	return delta.err
}

// compareWithBase records the delta cursor's key if its version is newer than part.
func (scanner *BlockScanner) compareWithBase(part *pb.Segment) (isShadowedByBase bool, err error) {
	delta := scanner.delta
	switch {
	case part == nil || bytes.Compare(delta.key, part.Span.StartKey) < 0:
		return false, nil
	case delta.timestamp > part.Timestamp:
		scanner.shadowedKeys.Append(delta.key)
		return false, nil
	default:
		return scanner.probe.containsKey(part, delta.key)
	}
}

func (scanner *BlockScanner) addBase(chunk *pb.ScanChunk, reader *segment.Reader, span *pb.Span) error {
	if span.IsEmpty() {
		return nil
	}
	first, end := reader.FindBlocks(span)
	rowBlocks := make([]pb.RowBlock, end-first)
	chunk.Blocks = slices.Grow(chunk.Blocks, end-first)
	shadowed := interval{end: scanner.shadowedKeys.Len()}
	return reader.ReadProjectedBlocks(first, end, scanner.fieldIndexes, func(index int, encoded []byte) error {
		info, rowBlock := reader.GetBlock(index), &rowBlocks[index-first]
		if !isBlockWithin(info, span) || scanner.hasShadowedKey(shadowed, info) {
			if err := block.DecodeKeys(&scanner.blockKeys, encoded); err != nil {
				return err
			}
			rowBlock.ExcludedRows = scanner.listExcludedRows(span, info, &shadowed)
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

func (scanner *BlockScanner) hasShadowedKey(shadowed interval, info segment.BlockInfo) bool {
	return !shadowed.isEmpty() && bytes.Compare(scanner.shadowedKeys.At(shadowed.first), info.LastKey) <= 0
}

// listExcludedRows returns the rows of blockKeys that are outside span or shadowed, and consumes
// the shadowed keys up to the block's last key.
func (scanner *BlockScanner) listExcludedRows(span *pb.Span, info segment.BlockInfo, shadowed *interval) (excluded []uint32) {
	first, end := findRows(&scanner.blockKeys, span)
	for row := range first {
		excluded = append(excluded, uint32(row))
	}
	for row := first; scanner.hasShadowedKey(*shadowed, info); {
		key := scanner.shadowedKeys.At(shadowed.popIndex(false))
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

// projector selects fields of tuples.
type projector struct {
	fields, selected [][]byte
}

// appendRow appends key and the selected fields of tuple to rows, and returns their size.
func (buffers *projector) appendRow(rows *block.Rows, key, tuple []byte, fieldIndexes []uint32) (sizeBytes int, err error) {
	buffers.selected = buffers.selected[:0]
	if len(fieldIndexes) > 0 {
		if buffers.fields, err = keys.SplitTuple(buffers.fields[:0], tuple); err != nil {
			return 0, err
		}
	}
	for _, index := range fieldIndexes {
		if int(index) >= len(buffers.fields) {
			return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "key=%x: field_index=%d (expected < %d)", key, index, len(buffers.fields))
		}
		buffers.selected = append(buffers.selected, buffers.fields[index])
		sizeBytes += len(buffers.fields[index])
	}
	rows.AppendRow(key, buffers.selected)
	return sizeBytes + len(key), nil
}
