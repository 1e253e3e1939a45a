package segment

import (
	"cmp"
	"encoding/binary"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/packedrow"
)

const (
	// headColumn follows the keys in a packed table, and precedes the groups.
	headColumn = 1
	// maxPackedBlockBytes is what a point read fetches. Smaller blocks would enlarge the index, which
	// most point reads of a large store fetch too.
	maxPackedBlockBytes = 14 << 10
	maxColumnBlockBytes = 1 << 20
	// The column table may take 1/copyDivisor of the fields' bytes, or minCopyBytesPerRow if that is more.
	copyDivisor        = 10
	minCopyBytesPerRow = 32
	// maxPatchHeadFieldBytes limits the fields in the head of a patch file, which every scan reads.
	maxPatchHeadFieldBytes = 64
)

// wideLayout assigns the fields of a wide file to its tables.
type wideLayout struct {
	locations  []packedrow.Location
	groupCount int
	// copiedFields ascend.
	copiedFields []int
}

// chooseLayout copies the narrowest fields. If that leaves a short one out, the long fields get their own
// region: a second read for every row, but a scan of that field skips them. See journal/wide-rows.md.
func chooseLayout(fieldBytes []int, rowCount int) wideLayout {
	layout := wideLayout{locations: slices.Repeat([]packedrow.Location{packedrow.InHead}, len(fieldBytes))}
	order, totalBytes := make([]int, len(fieldBytes)), 0
	for field, sizeBytes := range fieldBytes {
		order[field] = field
		totalBytes += sizeBytes
	}
	slices.SortStableFunc(order, func(left, right int) int { return cmp.Compare(fieldBytes[left], fieldBytes[right]) })
	remainingBytes := max(totalBytes/copyDivisor, minCopyBytesPerRow*rowCount)
	areLongFieldsSeparate := totalBytes > maxPackedBlockBytes*rowCount
	for _, field := range order {
		isShort := fieldBytes[field] <= maxNarrowBytes*rowCount
		remainingBytes -= fieldBytes[field]
		switch {
		case isShort && remainingBytes >= 0:
			layout.copiedFields = append(layout.copiedFields, field)
		case isShort:
			areLongFieldsSeparate = true
		case areLongFieldsSeparate:
			layout.locations[field], layout.groupCount = 0, 1
		}
	}
	slices.Sort(layout.copiedFields)
	return layout
}

// encodeWideFile converts the narrow table, whose blocks are all finished.
func (writer *Writer) encodeWideFile() []byte {
	source, rowTable, columnTable := &writer.table, &writer.rowTable, &writer.columnTable
	fieldBytes, rowCount, sizeBytes := source.columnBytes[1:], writer.rowCount, writer.GetSizeBytes()
	layout := chooseLayout(fieldBytes, rowCount)
	rowTable.reset(layout.groupCount)
	columnTable.reset(len(layout.copiedFields))
	columnTable.isColumnTable = true
	if rowTable.firstRegion = slices.Grow(rowTable.firstRegion, sizeBytes+sizeBytes/4); layout.groupCount > 0 {
		rowTable.otherRegions[layout.groupCount-1] = slices.Grow(rowTable.otherRegions[layout.groupCount-1], sizeBytes)
	}
	var rows block.Rows
	var packer packedrow.Packer
	fields, columns := make([][]byte, len(fieldBytes)), [][]byte{}
	for encoded := range source.listBlocks {
		if err := block.Decode(&rows, encoded); err != nil {
			panic(err)
		}
		clear(fields)
		for row := range rows.Len() {
			for field := range rows.Fields {
				fields[field] = rows.Fields[field].At(row)
			}
			packer.PackRow(packedrow.Whole, fields[:len(rows.Fields)], func(field int) packedrow.Location { return layout.locations[field] })
			columns = append(append(columns[:0], packer.Head), packer.Groups[:layout.groupCount]...)
			rowTable.addRow(rows.Keys.At(row), columns, maxPackedBlockBytes)
			columns = columns[:0]
			for _, field := range layout.copiedFields {
				columns = append(columns, fields[field])
			}
			columnTable.addRow(rows.Keys.At(row), columns, maxColumnBlockBytes)
		}
	}
	properties := binary.AppendVarint(nil, 0)
	for field, sizeBytes := range fieldBytes {
		value := 2 * uint64(sizeBytes/rowCount)
		if slices.Contains(layout.copiedFields, field) {
			value++
		}
		properties = binary.AppendUvarint(properties, value)
	}
	file, rowIndex := rowTable.finish()
	columnData, columnIndex := columnTable.finish()
	file, filter := writer.appendKeyFilter(append(file, columnData...))
	rowTable.firstRegion = appendTrailer(file, [...][]byte{rowIndexPart: rowIndex, columnIndexPart: columnIndex, propertiesPart: properties, keyFilterPart: filter})
	return rowTable.firstRegion
}

// PatchWriter builds a patch file in memory. The zero value is ready to use.
type PatchWriter struct {
	table  tableWriter
	packer packedrow.Packer
}

// Add copies a patch, a whole row or a deletion. The keys must ascend strictly.
func (writer *PatchWriter) Add(key []byte, row *packedrow.Row) {
	if writer.table.otherRegions == nil {
		writer.table.reset(1)
	}
	writer.packer.PackRow(row.Kind, row.Fields, func(field int) packedrow.Location {
		switch {
		case row.Kind == packedrow.Deletion || !row.IsSet(field):
			return packedrow.Omitted
		case len(row.Fields[field]) <= maxPatchHeadFieldBytes:
			return packedrow.InHead
		default:
			return 0
		}
	})
	writer.table.addRow(key, [][]byte{writer.packer.Head, writer.packer.Groups[0]}, maxPackedBlockBytes)
}

// Finish returns the file, or nil if it has no rows. rowCountChange becomes Reader.RowCountChange.
func (writer *PatchWriter) Finish(rowCountChange int64) []byte {
	file, index := writer.table.finish()
	if len(file) == 0 {
		return nil
	}
	return appendTrailer(file, [...][]byte{rowIndexPart: index, propertiesPart: binary.AppendVarint(nil, rowCountChange), keyFilterPart: nil})
}
