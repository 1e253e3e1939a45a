package segment

// A group of the row table that holds one field is contiguous, so the column table scans it in place. Each of that
// table's blocks covers whole blocks of the row table, whose parts in the group's region it joins into one column.

import (
	"encoding/binary"
	"fmt"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/packedrow"
)

// addGroupColumns appends the groups of a row table to the columns of its column table. part is the groupFieldsPart, or nil.
func (reader *Reader) addGroupColumns(part []byte) (isValid bool) {
	if part == nil {
		return true
	}
	const fieldIndexBytes = 4
	table := reader.columnTable
	table.rowTable, table.groupCount = reader, len(reader.regions)-1
	if len(part) != fieldIndexBytes*table.groupCount {
		return false
	}
	for group, source := range reader.regions[1:] {
		offsets := make([]uint32, len(table.rowCounts))
		for index, rowCount := range table.rowCounts {
			rowBlock, isAligned := slices.BinarySearch(reader.rowCounts, rowCount)
			if !isAligned {
				return false
			}
			offsets[index] = source.offsets[rowBlock]
		}
		table.regions = append(table.regions, region{offsets: offsets})
		table.columnFields = append(table.columnFields, int(binary.BigEndian.Uint32(part[fieldIndexBytes*group:])))
	}
	for index, columnCount := range table.columnCounts {
		if int(columnCount) != len(table.regions)-table.groupCount {
			return false
		}
		table.columnCounts[index] = uint32(len(table.regions))
	}
	return true
}

// isGroupColumn relies on each column of a column table having a region of its own.
func (reader *Reader) isGroupColumn(column int) bool {
	return len(reader.regions)-reader.groupCount <= column && column < len(reader.regions)
}

// decodeGroupColumn replaces the contents of values with a column of the loaded block, for which isGroupColumn holds.
func (loader *blockLoader) decodeGroupColumn(values *block.Vector, column int) error {
	data, err := loader.readBlock(column, loader.index)
	if err != nil {
		return err
	}
	table, layout := loader.reader, &loader.regionLayout
	rowCounts := table.rowTable.rowCounts
	source := &table.rowTable.regions[len(table.rowTable.regions)-(len(table.regions)-column)]
	values.Reset()
	for rowBlock, _ := slices.BinarySearch(rowCounts, table.rowCounts[loader.index]); rowCounts[rowBlock] < table.rowCounts[loader.index+1]; rowBlock++ {
		length := source.measureBlocks(rowBlock, rowBlock+1)
		if err := layout.Parse(data[:length]); err != nil {
			return err
		}
		if layout.RowCount != int(rowCounts[rowBlock+1]-rowCounts[rowBlock]) || len(layout.Columns) != 1 {
			return fmt.Errorf("%w: block=%d of a group: row_count=%d or the %d columns differ from the index", block.ErrCorrupt, rowBlock, layout.RowCount, len(layout.Columns))
		}
		if err := layout.DecodeColumn(&loader.groupValues, 0); err != nil {
			return err
		}
		for row := range layout.RowCount {
			field, err := packedrow.UnpackOnlyField(loader.groupValues.At(row))
			if err != nil {
				return err
			}
			values.Append(field)
		}
		data = data[length:]
	}
	return nil
}
