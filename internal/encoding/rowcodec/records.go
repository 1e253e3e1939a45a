package rowcodec

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
)

// KeyLengthBytes is the length of the last part of a row's sort record.
const KeyLengthBytes = 2

// RecordLayout describes the sort records of the rows of a new keyspace, in which column i has field i. A record is the row's key,
// the tuple of TupleColumns, the fields of WordColumns, a trailer and the key's length. Keys are prefix-free, so records are ordered by key.
type RecordLayout struct {
	WordColumns, TupleColumns []int
	table                     *Table
	trailerBytes              int
}

// IsWord reports whether every stored field of the column has FixedFieldBytes, and is not generated.
func (column *Column) IsWord() bool {
	descriptor := column.Descriptor
	return column.width == FixedFieldBytes && !descriptor.IsNullable && !descriptor.IsGenerated() && descriptor.MissingValue == nil
}

// MakeRecordLayout returns the layout whose trailers have trailerBytes.
func (table *Table) MakeRecordLayout(trailerBytes int) RecordLayout {
	layout := RecordLayout{table: table, trailerBytes: trailerBytes}
	for columnIndex, column := range table.Columns {
		if column.IsWord() {
			layout.WordColumns = append(layout.WordColumns, columnIndex)
		} else {
			layout.TupleColumns = append(layout.TupleColumns, columnIndex)
		}
	}
	return layout
}

// GetRecordKey takes the record of a row.
func GetRecordKey(record []byte) []byte {
	return record[:binary.BigEndian.Uint16(record[len(record)-KeyLengthBytes:])]
}

// GetSuffixBytes returns the length of what follows the tuple in a record.
func (layout RecordLayout) GetSuffixBytes() int {
	return FixedFieldBytes*len(layout.WordColumns) + layout.trailerBytes + KeyLengthBytes
}

// FinishRecords appends the records of which joined has all parts but the key's length. It overwrites keyLengths.
func FinishRecords(records *block.Vector, joined *block.Concatenation, rowKeys, keyLengths *block.Vector) {
	keyLengths.Reset()
	lengths := keyLengths.ExtendUniform(rowKeys.Len(), KeyLengthBytes)
	for row := range rowKeys.Len() {
		binary.BigEndian.PutUint16(lengths[KeyLengthBytes*row:], uint16(len(rowKeys.At(row))))
	}
	joined.AddVector(keyLengths, 0)
	joined.AppendValues(records, rowKeys.Len(), math.MaxInt)
}

// DecodeRows replaces the contents of rows with the stored fields of records.
func (layout RecordLayout) DecodeRows(rows *block.Rows, records *block.Vector) (err error) {
	rows.Keys.Reset()
	rows.Fields = slices.Grow(rows.Fields[:0], len(layout.table.Columns))[:len(layout.table.Columns)]
	for column := range rows.Fields {
		rows.Fields[column].Reset()
	}
	var outputs, fields [][]byte
	for _, column := range layout.WordColumns {
		outputs = append(outputs, rows.Fields[column].ExtendUniform(records.Len(), FixedFieldBytes))
	}
	for row := range records.Len() {
		record := records.At(row)
		key, tupleEnd := GetRecordKey(record), len(record)-layout.GetSuffixBytes()
		rows.Keys.Append(key)
		for position, output := range outputs {
			binary.LittleEndian.PutUint64(output[FixedFieldBytes*row:], binary.LittleEndian.Uint64(record[tupleEnd+FixedFieldBytes*position:]))
		}
		if len(layout.TupleColumns) == 0 {
			continue
		}
		if fields, err = keys.SplitTuple(fields[:0], record[len(key):tupleEnd]); err != nil {
			return err
		}
		for position, column := range layout.TupleColumns {
			rows.Fields[column].Append(fields[position])
		}
	}
	return nil
}

// RecordEncoder computes records without a trailer from columns. It is not safe for concurrent use.
type RecordEncoder struct {
	// RowKeys are those of the last AppendRecords.
	RowKeys block.Vector

	layout             RecordLayout
	columns            []block.Vector
	tuples, keyLengths block.Vector
	tuple              []byte
	joined             block.Concatenation
}

// NewRecordEncoder returns an encoder for MakeRecordLayout(0).
func (table *Table) NewRecordEncoder() *RecordEncoder {
	return &RecordEncoder{layout: table.MakeRecordLayout(0)}
}

// AppendRecords takes one vector per column of the table. It fails as AppendRowKey does, or for a row above keys.MaxRestoredValueBytes.
func (encoder *RecordEncoder) AppendRecords(records *block.Vector, columns []*block.Vector) error {
	layout, joined := encoder.layout, &encoder.joined
	if err := encoder.computeRowKeys(columns); err != nil {
		return err
	}
	joined.Reset()
	if joined.AddVector(&encoder.RowKeys, 0); len(layout.TupleColumns) > 0 {
		if err := encoder.computeTuples(); err != nil {
			return err
		}
		joined.AddVector(&encoder.tuples, 0)
	}
	for _, columnIndex := range layout.WordColumns {
		if _, width, isUniform := columns[columnIndex].GetUniform(); !isUniform || width != FixedFieldBytes {
			return fmt.Errorf("corrupt field of column %s: expected %d bytes", layout.table.Columns[columnIndex].Descriptor.Name, FixedFieldBytes)
		}
		joined.AddVector(columns[columnIndex], 0)
	}
	FinishRecords(records, joined, &encoder.RowKeys, &encoder.keyLengths)
	return nil
}

func (encoder *RecordEncoder) computeRowKeys(columns []*block.Vector) error {
	encoder.RowKeys.Reset()
	encoder.columns = encoder.columns[:0]
	for _, values := range columns {
		encoder.columns = append(encoder.columns, *values)
	}
	if encoder.layout.table.AppendRowKeys(&encoder.RowKeys, encoder.columns) {
		return nil
	}
	fields := make([][]byte, len(columns))
	for row := range columns[0].Len() {
		for columnIndex, values := range columns {
			fields[columnIndex] = values.At(row)
		}
		rowKey, err := encoder.layout.table.AppendRowKey(nil, fields)
		if err != nil {
			return err
		}
		encoder.RowKeys.Append(rowKey)
	}
	return nil
}

func (encoder *RecordEncoder) computeTuples() error {
	layout, table := encoder.layout, encoder.layout.table
	encoder.tuples.Reset()
	for row := range encoder.RowKeys.Len() {
		tuple := encoder.tuple[:0]
		for _, columnIndex := range layout.TupleColumns {
			tuple = keys.AppendField(tuple, table.Columns[columnIndex].getStoredField(encoder.columns[columnIndex].At(row)))
		}
		if err := table.checkTupleSize(len(tuple)+(1+FixedFieldBytes)*len(layout.WordColumns), keys.MaxRestoredValueBytes); err != nil {
			return err
		}
		encoder.tuple = tuple
		encoder.tuples.Append(tuple)
	}
	return nil
}
