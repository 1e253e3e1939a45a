package segment

import (
	"slices"
	"sync"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/rpc/pb"
)

// Cursor reads the rows of one table. It reads and decodes a column only when it is used, and once per
// block. It is not safe for concurrent use.
type Cursor struct {
	blocks blockLoader
	// columns holds those of the loaded block. One that is not yet decoded is empty.
	columns []block.Vector
	row     int

	span                       *pb.Span
	pendingBlocks, pendingRows interval

	encoded, groupPayloads []byte
	projected              block.Layout
	projectedRows          block.Rows
}

var cursorPool = sync.Pool{New: func() any { return new(Cursor) }}

// OpenCursor returns a cursor at no row. The caller must close it.
func (reader *Reader) OpenCursor() *Cursor {
	cursor := cursorPool.Get().(*Cursor)
	cursor.blocks.reset(reader)
	cursor.pendingBlocks, cursor.pendingRows = interval{}, interval{}
	return cursor
}

// Close invalidates the cursor and all bytes that it has returned.
func (cursor *Cursor) Close() {
	cursor.blocks.reader, cursor.span = nil, nil
	cursorPool.Put(cursor)
}

// SetCacheOnly lets the reads of blocks fail with ErrNotCached.
func (cursor *Cursor) SetCacheOnly(isCacheOnly bool) { cursor.blocks.isCacheOnly = isCacheOnly }

// GetReader returns the cursor's table.
func (cursor *Cursor) GetReader() *Reader { return cursor.blocks.reader }

func (cursor *Cursor) loadBlock(index int) error {
	if index == cursor.blocks.index {
		return nil
	}
	err := cursor.blocks.loadBlock(index)
	columnCount := len(cursor.blocks.layout.Columns)
	cursor.columns = slices.Grow(cursor.columns[:0], columnCount)[:columnCount]
	for column := range cursor.columns {
		cursor.columns[column].Reset()
	}
	return err
}

func (cursor *Cursor) decodeColumn(column int) (*block.Vector, error) {
	if column < len(cursor.columns) && cursor.columns[column].Len() > 0 {
		return &cursor.columns[column], nil
	}
	var err error
	if cursor.blocks.reader.isGroupColumn(column) {
		err = cursor.blocks.decodeGroupColumn(&cursor.columns[column], column)
	} else if err = cursor.blocks.loadColumn(column); err != nil {
		return nil, err
	} else {
		err = cursor.blocks.layout.DecodeColumn(&cursor.columns[column], column)
	}
	if err != nil {
		cursor.columns[column].Reset()
	}
	return &cursor.columns[column], err
}

// ReadKeys returns the keys of a block. They are valid until the cursor moves to another.
func (cursor *Cursor) ReadKeys(index int) (*block.Vector, error) {
	if err := cursor.loadBlock(index); err != nil {
		return nil, err
	}
	return cursor.decodeColumn(0)
}

// StartSpan moves before the first row of span in scan order. All later reads may read ahead within span.
func (cursor *Cursor) StartSpan(span *pb.Span, pattern AccessPattern) {
	cursor.span, cursor.pendingRows = span, interval{}
	cursor.pendingBlocks.first, cursor.pendingBlocks.end = cursor.blocks.reader.FindBlocks(span)
	cursor.blocks.setPattern(cursor.pendingBlocks, pattern)
}

// PrefetchFields starts the first reads of a span of a column table concurrently. Call it after StartSpan.
func (cursor *Cursor) PrefetchFields(fieldIndexes []uint32) {
	if reader := cursor.blocks.reader; reader.isColumnTable {
		reader.PrefetchFields(cursor.pendingBlocks.first, cursor.pendingBlocks.end, fieldIndexes)
	}
}

// Next moves to the next row of the span. Any other movement in between invalidates the span.
func (cursor *Cursor) Next() (isValid bool, err error) {
	isReverse := cursor.blocks.pattern == ReverseScan
	for cursor.pendingRows.isEmpty() {
		if cursor.pendingBlocks.isEmpty() {
			return false, nil
		}
		blockKeys, err := cursor.ReadKeys(cursor.pendingBlocks.popIndex(isReverse))
		if err != nil {
			return false, err
		}
		cursor.pendingRows.first, cursor.pendingRows.end = FindRows(blockKeys, cursor.span)
	}
	cursor.row = cursor.pendingRows.popIndex(isReverse)
	return true, nil
}

// GetKey returns the key of the current row. It is valid until the cursor moves.
func (cursor *Cursor) GetKey() []byte { return cursor.columns[0].At(cursor.row) }

// MergeKey moves to the row of key and merges it, if it exists. It reads nothing for a key between blocks.
func (cursor *Cursor) MergeKey(row *packedrow.Row, key []byte) error {
	reader := cursor.blocks.reader
	index, isFound := reader.FindBlock(key)
	if !isFound {
		return nil
	}
	// A lookup of no field tests for a duplicate, which rarely exists.
	if row.IsKeyOnly() && index != cursor.blocks.index {
		if mayContain, err := cursor.blocks.mayContainKey(key); !mayContain {
			return err
		}
	}
	// Most keys that are sought in a patch file are absent, or have no long field.
	if reader.columnTable != nil && !row.HasProjection() && !cursor.blocks.isCacheOnly && index != cursor.blocks.index {
		reader.prefetchRowBlock(index, 1)
	}
	blockKeys, err := cursor.ReadKeys(index)
	if err != nil {
		return err
	}
	if cursor.row, isFound = blockKeys.Search(key); !isFound {
		return nil
	}
	return cursor.MergeRow(row)
}

// MergeRow merges the current row into row.
func (cursor *Cursor) MergeRow(row *packedrow.Row) error {
	reader := cursor.blocks.reader
	if reader.isPacked {
		heads, err := cursor.decodeColumn(headColumn)
		if err != nil {
			return err
		}
		return row.MergePacked(heads.At(cursor.row), cursor)
	}
	row.Kind = packedrow.Whole
	for column := 1; column < len(cursor.columns); column++ {
		field := column - 1
		if reader.isColumnTable {
			field = reader.columnFields[field]
		}
		if row.IsMissing(field) {
			values, err := cursor.decodeColumn(column)
			if err != nil {
				return err
			}
			row.SetField(field, values.At(cursor.row))
		}
	}
	return nil
}

// AppendNarrowTuple appends the current row of a narrow file to destination as a tuple. In any other file it does nothing.
func (cursor *Cursor) AppendNarrowTuple(destination []byte) (_ []byte, isNarrow bool, err error) {
	if reader := cursor.blocks.reader; reader.isPacked || reader.isColumnTable {
		return destination, false, nil
	}
	for column := 1; column < len(cursor.columns); column++ {
		if cursor.columns[column].Len() == 0 {
			if _, err := cursor.decodeColumn(column); err != nil {
				return nil, true, err
			}
		}
		destination = keys.AppendField(destination, cursor.columns[column].At(cursor.row))
	}
	return destination, true, nil
}

// ReadGroup implements packedrow.GroupSource.
func (cursor *Cursor) ReadGroup(group int) ([]byte, error) {
	values, err := cursor.decodeColumn(headColumn + 1 + group)
	if err != nil {
		return nil, err
	}
	return values.At(cursor.row), nil
}

// ReadProjectedBlocks calls visit with the keys and the given fields of each of the blocks [first, end).
// The bytes are valid during the call. It decodes only packed rows and groups.
func (cursor *Cursor) ReadProjectedBlocks(first, end int, fieldIndexes []uint32, visit func(index int, encoded []byte) error) error {
	projectBlock := func() error { return cursor.copyColumns(fieldIndexes) }
	if cursor.blocks.reader.isPacked {
		var row packedrow.Row
		row.SetProjection(fieldIndexes)
		projectBlock = func() error { return cursor.unpackColumns(&row, fieldIndexes) }
	}
	for index := first; index < end; index++ {
		err := cursor.loadBlock(index)
		if err == nil {
			err = projectBlock()
		}
		if err == nil {
			err = visit(index, cursor.encoded)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (cursor *Cursor) copyColumns(fieldIndexes []uint32) error {
	layout, projected := &cursor.blocks.layout, &cursor.projected
	projected.RowCount, projected.Columns = layout.RowCount, projected.Columns[:0]
	cursor.groupPayloads = cursor.groupPayloads[:0]
	for position := range 1 + len(fieldIndexes) {
		column := 0
		if position > 0 {
			column = cursor.blocks.reader.findColumn(fieldIndexes[position-1])
		}
		if column >= len(layout.Columns) {
			// The block is older than the field.
			projected.Columns = append(projected.Columns, block.MakeNullColumn(layout.RowCount))
			continue
		}
		if cursor.blocks.reader.isGroupColumn(column) {
			values, err := cursor.decodeColumn(column)
			if err != nil {
				return err
			}
			var encoded block.Column
			cursor.groupPayloads, encoded = block.AppendColumnPayload(cursor.groupPayloads, values)
			projected.Columns = append(projected.Columns, encoded)
			continue
		}
		err := cursor.blocks.loadColumn(column)
		if err == nil {
			err = layout.VerifyColumn(column)
		}
		if err != nil {
			return err
		}
		projected.Columns = append(projected.Columns, layout.Columns[column])
	}
	cursor.encoded = projected.Append(cursor.encoded[:0])
	return nil
}

func (cursor *Cursor) unpackColumns(row *packedrow.Row, fieldIndexes []uint32) error {
	blockKeys, err := cursor.decodeColumn(0)
	if err != nil {
		return err
	}
	cursor.projectedRows.Reset()
	var fields [][]byte
	for cursor.row = range blockKeys.Len() {
		row.Reset()
		if err = cursor.MergeRow(row); err != nil {
			return err
		}
		fields = row.SelectFields(fields[:0], fieldIndexes)
		cursor.projectedRows.AppendRow(blockKeys.At(cursor.row), fields)
	}
	cursor.encoded = block.Encode(cursor.encoded[:0], &cursor.projectedRows)
	return nil
}
