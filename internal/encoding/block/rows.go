package block

import "rangefill/internal/encoding/keys"

// Rows is a batch of rows by column. All vectors have the same length. The zero value is empty.
type Rows struct {
	Keys   Vector
	Fields []Vector
}

// Len returns the number of rows.
func (rows *Rows) Len() int { return rows.Keys.Len() }

// GetSizeBytes returns the summed length of keys and fields.
func (rows *Rows) GetSizeBytes() int {
	sizeBytes := rows.Keys.GetSizeBytes()
	for index := range rows.Fields {
		sizeBytes += rows.Fields[index].GetSizeBytes()
	}
	return sizeBytes
}

// MeasureRange is GetSizeBytes for the rows [from, to).
func (rows *Rows) MeasureRange(from, to int) int {
	sizeBytes := len(rows.Keys.getBytes(from, to))
	for index := range rows.Fields {
		sizeBytes += len(rows.Fields[index].getBytes(from, to))
	}
	return sizeBytes
}

// Reset removes all rows and fields, and keeps the buffers.
func (rows *Rows) Reset() {
	rows.Keys.Reset()
	rows.Fields = rows.Fields[:0]
}

// AppendRow copies one row. Rows with fewer fields than the widest row are padded with NULLs.
func (rows *Rows) AppendRow(key []byte, fields [][]byte) {
	for len(rows.Fields) < len(fields) {
		field := rows.addField()
		for range rows.Len() {
			field.Append(nil)
		}
	}
	for index, field := range fields {
		rows.Fields[index].Append(field)
	}
	for index := len(fields); index < len(rows.Fields); index++ {
		rows.Fields[index].Append(nil)
	}
	rows.Keys.Append(key)
}

// AppendRange copies the rows [from, to) of source. Unless rows is empty, both have the same number of fields.
func (rows *Rows) AppendRange(source *Rows, from, to int) {
	for len(rows.Fields) < len(source.Fields) {
		rows.addField()
	}
	rows.Keys.AppendRange(&source.Keys, from, to)
	for index := range source.Fields {
		rows.Fields[index].AppendRange(&source.Fields[index], from, to)
	}
}

// addField appends an empty vector to Fields, reusing the buffers of an earlier one.
func (rows *Rows) addField() *Vector {
	if len(rows.Fields) < cap(rows.Fields) {
		rows.Fields = rows.Fields[:len(rows.Fields)+1]
	} else {
		rows.Fields = append(rows.Fields, Vector{})
	}
	field := &rows.Fields[len(rows.Fields)-1]
	field.Reset()
	return field
}

// AppendTuple appends the fields of one row to destination as a tuple.
func (rows *Rows) AppendTuple(destination []byte, row int) []byte {
	for index := range rows.Fields {
		destination = keys.AppendField(destination, rows.Fields[index].At(row))
	}
	return destination
}

// RemoveRows deletes the rows at the given positions, which must ascend strictly and be below Len.
func (rows *Rows) RemoveRows(positions []uint32) {
	if len(positions) == 0 {
		return
	}
	rows.Keys.removeValues(positions)
	for index := range rows.Fields {
		rows.Fields[index].removeValues(positions)
	}
}
