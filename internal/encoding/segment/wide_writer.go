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
	// Fields get regions of their own, each at the cost of one read per row, while the copies exceed 1/copyDivisor of the
	// fields' bytes. A field with less than 1/uncopiedDivisor of them is never worth that read.
	copyDivisor     = 4
	uncopiedDivisor = 16
	// headBytesPerField is about what a packed row adds to the encoded size of a field.
	headBytesPerField = 2
	// maxPatchHeadFieldBytes limits the fields in the head of a patch file, which every scan reads.
	maxPatchHeadFieldBytes = 64
)

// wideLayout assigns the fields of a wide file to its tables.
type wideLayout struct {
	locations []packedrow.Location
	// copiedFields ascend. groupFields holds the only field of each group.
	copiedFields, groupFields []int
}

// chooseLayout lets a scan of any field read at most twice its bytes. The widest fields are stored once: each in a
// group of its own, or the first in the head if it is half of that. All others are copied. See journal/wide-rows.md.
func chooseLayout(fieldBytes []int, rowCount int) wideLayout {
	order, totalBytes := make([]int, len(fieldBytes)), 0
	for field, sizeBytes := range fieldBytes {
		order[field] = field
		totalBytes += sizeBytes
	}
	slices.SortStableFunc(order, func(left, right int) int { return cmp.Compare(fieldBytes[right], fieldBytes[left]) })
	uncopiedCount, copiedBytes := 0, totalBytes
	for _, field := range order[:min(len(order), packedrow.GroupCount)] {
		if copiedBytes <= totalBytes/copyDivisor || fieldBytes[field] <= max(maxNarrowBytes*rowCount, totalBytes/uncopiedDivisor) {
			break
		}
		uncopiedCount, copiedBytes = uncopiedCount+1, copiedBytes-fieldBytes[field]
	}
	layout := wideLayout{
		locations:   slices.Repeat([]packedrow.Location{packedrow.InHead}, len(fieldBytes)),
		groupFields: order[:uncopiedCount], copiedFields: order[uncopiedCount:],
	}
	if uncopiedCount > 0 && fieldBytes[order[0]] >= copiedBytes+headBytesPerField*len(fieldBytes)*rowCount {
		layout.groupFields = layout.groupFields[1:]
	}
	for group, field := range layout.groupFields {
		layout.locations[field] = packedrow.Location(group)
	}
	slices.Sort(layout.copiedFields)
	return layout
}

// encodeWideFile converts the narrow table, whose blocks are all finished.
func (writer *Writer) encodeWideFile() []byte {
	source, rowTable, columnTable := &writer.table, &writer.rowTable, &writer.columnTable
	fieldBytes, rowCount, sizeBytes := source.columnBytes[1:], writer.rowCount, writer.GetSizeBytes()
	layout := chooseLayout(fieldBytes, rowCount)
	rowTable.reset(len(layout.groupFields))
	columnTable.reset(len(layout.copiedFields))
	columnTable.isColumnTable = true
	rowTable.firstRegion = slices.Grow(rowTable.firstRegion, sizeBytes+sizeBytes/3)
	for group, field := range layout.groupFields {
		rowTable.otherRegions[group] = slices.Grow(rowTable.otherRegions[group], fieldBytes[field]+fieldBytes[field]/8)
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
			columns = append(append(columns[:0], packer.Head), packer.Groups[:len(layout.groupFields)]...)
			rowTable.addRow(rows.Keys.At(row), columns, maxPackedBlockBytes)
			columns = columns[:0]
			for _, field := range layout.copiedFields {
				columns = append(columns, fields[field])
			}
			for _, field := range layout.groupFields {
				columnTable.pendingBytes += len(fields[field])
			}
			// The column table reads a group from whole blocks of the row table.
			if columnTable.addRow(rows.Keys.At(row), columns, maxColumnBlockBytes); columnTable.pending.Len() == 0 && len(layout.groupFields) > 0 {
				rowTable.endBlock()
			}
		}
	}
	parts := trailerParts{propertiesPart: binary.AppendVarint(nil, 0)}
	for field, sizeBytes := range fieldBytes {
		value := 2 * uint64(sizeBytes/rowCount)
		if _, isCopied := slices.BinarySearch(layout.copiedFields, field); isCopied {
			value++
		}
		parts[propertiesPart] = binary.AppendUvarint(parts[propertiesPart], value)
	}
	for group := 0; group < len(layout.groupFields) && !writer.OmitsGroupFields; group++ {
		parts[groupFieldsPart] = binary.BigEndian.AppendUint32(parts[groupFieldsPart], uint32(layout.groupFields[group]))
	}
	var file, columnData []byte
	file, parts[rowIndexPart] = rowTable.finish()
	columnData, parts[columnIndexPart] = columnTable.finish()
	file, parts[keyFilterPart] = writer.appendKeyFilter(append(file, columnData...))
	rowTable.firstRegion = appendTrailer(file, parts)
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
	return appendTrailer(file, trailerParts{rowIndexPart: index, propertiesPart: binary.AppendVarint(nil, rowCountChange)})
}
