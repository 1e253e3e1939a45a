package rowcodec

import (
	"fmt"
	"slices"

	"rangefill/internal/encoding/block"
)

// listStoredColumns returns the stored columns among columnIndexes, and those that the virtual ones read, in ascending order.
func listStoredColumns[Index int | uint32](table *Table, columnIndexes []Index) []Index {
	stored := append(make([]Index, 0, len(columnIndexes)), columnIndexes...)
	for _, computed := range SelectVirtualColumns(table, columnIndexes) {
		for _, columnIndex := range computed.columnIndexes {
			stored = append(stored, Index(columnIndex))
		}
	}
	slices.Sort(stored)
	return slices.DeleteFunc(slices.Compact(stored), func(columnIndex Index) bool { return table.Descriptor.Columns[columnIndex].IsVirtual })
}

// ListFieldIndexes returns the fields of a tuple on which the values of columnIndexes depend. The result is never nil.
func ListFieldIndexes[Index int | uint32](table *Table, columnIndexes []Index) []Index {
	indexes := listStoredColumns(table, columnIndexes)
	for position, columnIndex := range indexes {
		indexes[position] = Index(table.Descriptor.GetFieldIndex(int(columnIndex)))
	}
	return indexes
}

// Projection reads columns from the blocks of a scan. It is not safe for concurrent use.
type Projection struct {
	// FieldIndexes are the fields that the scan must request.
	FieldIndexes []uint32

	table                        *Table
	columnIndexes, storedColumns []uint32
	virtualColumns               VirtualColumns
	// vectors and buffers are indexed by column. An element of vectors is in the block or in buffers.
	vectors []*block.Vector
	buffers []block.Vector
	result  block.Rows
}

// NewProjection returns the projection of the columns columnIndexes.
func (table *Table) NewProjection(columnIndexes []uint32) *Projection {
	return &Projection{
		FieldIndexes: ListFieldIndexes(table, columnIndexes), table: table, columnIndexes: columnIndexes,
		storedColumns: listStoredColumns(table, columnIndexes), virtualColumns: SelectVirtualColumns(table, columnIndexes),
		vectors: make([]*block.Vector, len(table.Columns)), buffers: make([]block.Vector, len(table.Columns)),
	}
}

// DecodeColumns returns the rows of stored with one field per column of the projection. The result aliases stored,
// and is valid until the next call.
func (projection *Projection) DecodeColumns(stored *block.Rows) (*block.Rows, error) {
	if stored.Len() == 0 {
		return stored, nil
	}
	if len(stored.Fields) != len(projection.FieldIndexes) {
		return nil, fmt.Errorf("a block has field_count=%d, expected %d", len(stored.Fields), len(projection.FieldIndexes))
	}
	for position, columnIndex := range projection.storedColumns {
		column, values := projection.table.Columns[columnIndex], &stored.Fields[position]
		if projection.vectors[columnIndex] = values; column.Descriptor.MissingValue != nil {
			swapped := projection.resetBuffer(int(columnIndex))
			for row := range values.Len() {
				swapped.Append(column.swapMissingValue(values.At(row)))
			}
		}
	}
	if err := projection.restoreKeyFields(&stored.Keys); err != nil {
		return nil, err
	}
	if err := projection.computeVirtualColumns(&stored.Keys); err != nil {
		return nil, err
	}
	result := &projection.result
	result.Keys, result.Fields = stored.Keys, result.Fields[:0]
	for _, columnIndex := range projection.columnIndexes {
		result.Fields = append(result.Fields, *projection.vectors[columnIndex])
	}
	return result, nil
}

func (projection *Projection) resetBuffer(columnIndex int) *block.Vector {
	buffer := &projection.buffers[columnIndex]
	buffer.Reset()
	projection.vectors[columnIndex] = buffer
	return buffer
}

// NeedsKeys reports whether DecodeColumns reads the row keys.
func (projection *Projection) NeedsKeys() bool {
	return projection.HasVirtualColumn() || projection.hasKeyOnlyColumn()
}

// HasVirtualColumn reports whether DecodeColumns evaluates an expression.
func (projection *Projection) HasVirtualColumn() bool { return len(projection.virtualColumns) > 0 }

// tryKernels reports false unless kernels compute the virtual columns of all rows.
func (projection *Projection) tryKernels(rowKeys *block.Vector) bool {
	for _, computed := range projection.virtualColumns {
		current, err := computed.acquireEvaluator()
		if err != nil {
			return false
		}
		defer computed.evaluators.Put(current)
		if current.kernel == nil {
			return false
		}
		input := projectedRows{&block.Rows{Keys: *rowKeys}, slices.Compact(slices.Sorted(slices.Values(computed.columnIndexes)))}
		for _, columnIndex := range input.columnIndexes {
			input.Fields = append(input.Fields, *projection.vectors[columnIndex])
		}
		values := current.kernel(input)
		if values == nil || values.HasNull() && !computed.column.Descriptor.IsNullable {
			return false
		}
		projection.resetBuffer(computed.columnIndex).AppendRange(values, 0, values.Len())
	}
	return true
}

func (projection *Projection) computeVirtualColumns(rowKeys *block.Vector) error {
	if !projection.HasVirtualColumn() {
		return nil
	}
	if projection.tryKernels(rowKeys) {
		return nil
	}
	for _, computed := range projection.virtualColumns {
		projection.resetBuffer(computed.columnIndex)
	}
	fields := make([][]byte, len(projection.vectors))
	for row := range rowKeys.Len() {
		for _, columnIndex := range projection.storedColumns {
			fields[columnIndex] = projection.vectors[columnIndex].At(row)
		}
		if err := projection.virtualColumns.setFields(fields); err != nil {
			return fmt.Errorf("row %s: %w", projection.table.FormatRowKey(rowKeys.At(row)), err)
		}
		for _, computed := range projection.virtualColumns {
			projection.buffers[computed.columnIndex].Append(fields[computed.columnIndex])
		}
	}
	return nil
}
