package mvcc

import (
	"bytes"
	"slices"
	"sync"

	"rangefill/internal/block"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/segment"
	"rangefill/internal/store/rangestate"
)

var rowsPool = sync.Pool{New: func() any { return new(block.Rows) }}

// decodeBlock replaces the contents of rows with a block's keys and, unless isKeysOnly, its fields.
func decodeBlock(reader *segment.Reader, index int, isKeysOnly bool, rows *block.Rows) error {
	decode := func(_ int, encoded []byte) error { return block.Decode(rows, encoded) }
	if isKeysOnly {
		return reader.ReadProjectedBlocks(index, index+1, nil, decode)
	}
	return reader.ReadBlocks(index, index+1, decode)
}

// findRows returns the positions [first, end) of the keys within span.
func findRows(keys *block.Vector, span *pb.Span) (first, end int) {
	first, _ = keys.Search(span.StartKey)
	end, _ = keys.Search(span.EndKey)
	return first, max(first, end)
}

func isBlockWithin(info segment.BlockInfo, span *pb.Span) bool {
	return span.ContainsKey(info.FirstKey) && span.ContainsKey(info.LastKey)
}

// interval is the not yet visited indexes [first, end).
type interval struct{ first, end int }

func (indexes *interval) isEmpty() bool { return indexes.first >= indexes.end }

func (indexes *interval) popIndex(isReverse bool) int {
	if isReverse {
		indexes.end--
		return indexes.end
	}
	indexes.first++
	return indexes.first - 1
}

// baseCursor visits the base rows of a span. After a failure isValid is false and err is set.
type baseCursor struct {
	engine                *Engine
	isReverse, isKeysOnly bool
	// pendingSegments are clipped and in scan order.
	pendingSegments            []*pb.Segment
	pendingBlocks, pendingRows interval
	rows                       *block.Rows

	isValid bool
	segment *pb.Segment
	row     int
	err     error
}

// openBaseCursor returns a cursor at the first row in scan order.
func (engine *Engine) openBaseCursor(state *pb.RangeState, request *pb.ScanRequest) *baseCursor {
	segments := listVisibleSegments(state, request.Span, request.Timestamp)
	if request.IsReverse {
		slices.Reverse(segments)
	}
	cursor := &baseCursor{
		engine: engine, isReverse: request.IsReverse, isKeysOnly: request.IsKeysOnly,
		pendingSegments: segments, rows: rowsPool.Get().(*block.Rows),
	}
	cursor.next()
	return cursor
}

func listVisibleSegments(state *pb.RangeState, span *pb.Span, timestamp uint64) []*pb.Segment {
	return slices.DeleteFunc(rangestate.ClipSegments(state, span), func(part *pb.Segment) bool { return !isVisible(part, timestamp) })
}

func (cursor *baseCursor) close() {
	rowsPool.Put(cursor.rows)
}

func (cursor *baseCursor) getKey() []byte { return cursor.rows.Keys.At(cursor.row) }

func (cursor *baseCursor) next() {
	for cursor.err == nil {
		switch {
		case !cursor.pendingRows.isEmpty():
			cursor.isValid, cursor.row = true, cursor.pendingRows.popIndex(cursor.isReverse)
			return
		case !cursor.pendingBlocks.isEmpty():
			cursor.err = cursor.engine.useFile(cursor.segment.File, cursor.loadNextBlock)
		case len(cursor.pendingSegments) > 0:
			cursor.segment, cursor.pendingSegments = cursor.pendingSegments[0], cursor.pendingSegments[1:]
			cursor.err = cursor.engine.useFile(cursor.segment.File, func(reader *segment.Reader) error {
				cursor.pendingBlocks.first, cursor.pendingBlocks.end = reader.FindBlocks(cursor.segment.Span)
				return nil
			})
		default:
			cursor.isValid = false
			return
		}
	}
	cursor.isValid = false
}

func (cursor *baseCursor) loadNextBlock(reader *segment.Reader) error {
	if err := decodeBlock(reader, cursor.pendingBlocks.popIndex(cursor.isReverse), cursor.isKeysOnly, cursor.rows); err != nil {
		return err
	}
	cursor.pendingRows.first, cursor.pendingRows.end = findRows(&cursor.rows.Keys, cursor.segment.Span)
	return nil
}

// baseLookup reads base rows by key. It decodes a block once for consecutive keys that fall into it.
type baseLookup struct {
	engine *Engine
	// nextKey is the key of the following call, or the current key if there is none.
	nextKey []byte
	// rows holds a block of file, unless file is nil.
	file *pb.FileReference
	rows *block.Rows
}

func (lookup *baseLookup) close() {
	if lookup.rows != nil {
		rowsPool.Put(lookup.rows)
	}
}

func (lookup *baseLookup) getTuple(file *pb.FileReference, key []byte) (tuple []byte, isFound bool, err error) {
	if lookup.file != file || !isKeyWithin(key, lookup.rows.Keys.At(0), lookup.rows.Keys.At(lookup.rows.Len()-1)) {
		lookup.file = nil
		err = lookup.engine.useFile(file, func(reader *segment.Reader) (err error) {
			if index, isShared := lookup.findSharedBlock(reader, key); isShared {
				return lookup.loadBlock(file, reader, index)
			}
			tuple, isFound, err = reader.Get(key)
			return err
		})
		if err != nil || lookup.file == nil {
			return tuple, isFound, err
		}
	}
	if row, isFound := lookup.rows.Keys.Search(key); isFound {
		return lookup.rows.AppendTuple([]byte{}, row), true, nil
	}
	return nil, false, nil
}

// findSharedBlock returns the block that holds both key and a greater nextKey.
func (lookup *baseLookup) findSharedBlock(reader *segment.Reader, key []byte) (index int, isShared bool) {
	if bytes.Compare(key, lookup.nextKey) >= 0 {
		return 0, false
	}
	first, end := reader.FindBlocks(&pb.Span{StartKey: key, EndKey: lookup.nextKey})
	return first, first < end && isKeyWithin(lookup.nextKey, key, reader.GetBlock(first).LastKey)
}

func (lookup *baseLookup) loadBlock(file *pb.FileReference, reader *segment.Reader, index int) error {
	if lookup.rows == nil {
		lookup.rows = rowsPool.Get().(*block.Rows)
	}
	err := decodeBlock(reader, index, false, lookup.rows)
	if err == nil && lookup.rows.Len() > 0 {
		lookup.file = file
	}
	return err
}

func isKeyWithin(key, firstKey, lastKey []byte) bool {
	return bytes.Compare(key, firstKey) >= 0 && bytes.Compare(key, lastKey) <= 0
}

// baseProbe tests keys for presence in base. It keeps the keys of the last block that it read.
type baseProbe struct {
	engine *Engine
	file   *pb.FileReference
	rows   block.Rows
}

// containsKey accepts a nil segment. Otherwise key must be within the segment's span.
func (probe *baseProbe) containsKey(part *pb.Segment, key []byte) (bool, error) {
	if part.GetFile() == nil {
		return false, nil
	}
	keys := &probe.rows.Keys
	if probe.file != part.File || !isKeyWithin(key, keys.At(0), keys.At(keys.Len()-1)) {
		probe.file = nil
		err := probe.engine.useFile(part.File, func(reader *segment.Reader) error {
			first, end := reader.FindBlocks(&pb.Span{StartKey: key, EndKey: append(key[:len(key):len(key)], 0)})
			if first == end {
				return nil
			}
			err := decodeBlock(reader, first, true, &probe.rows)
			if err == nil && keys.Len() > 0 {
				probe.file = part.File
			}
			return err
		})
		if probe.file == nil {
			return false, err
		}
	}
	_, isFound := keys.Search(key)
	return isFound, nil
}
