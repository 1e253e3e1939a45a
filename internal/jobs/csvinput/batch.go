package csvinput

import (
	"encoding/binary"
	"errors"
	"math"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/simd"
)

// A batch fits in the L1 cache.
const maxBatchBytes = 12 << 10

// rowBatch holds rows whose keys, entries and records are yet to be computed, one column at a time.
type rowBatch struct {
	// rows.Fields has one vector per column of the table, of which only those of the key columns are filled.
	rows, view block.Rows
	// words holds the word columns and the location of each row.
	tuples, words                  block.Vector
	keyLengths, locations, entries block.Vector
	tuple                          []byte
	joined                         block.Concatenation
}

// addRow returns the size of the row's fields as one tuple.
func (batch *rowBatch) addRow(schema *Schema, converter *rowConverter) (sizeBytes int, err error) {
	tuple, storedFields := batch.tuple[:0], schema.codec.ListStoredFields(converter.fields)
	for _, column := range schema.TupleColumns {
		tuple = keys.AppendField(tuple, storedFields[column])
	}
	if sizeBytes = len(tuple) + (1+wordBytes)*len(schema.WordColumns); sizeBytes > keys.MaxValueBytes {
		return 0, &rowcodec.SizeError{Subject: "row of table " + schema.codec.Descriptor.Name, SizeBytes: sizeBytes, LimitBytes: keys.MaxValueBytes}
	}
	if len(tuple) > 0 {
		if batch.tuples.Append(tuple); len(tuple) < LargeRecordBytes {
			batch.tuple = tuple
		}
	}
	for _, column := range schema.TupleColumns {
		if schema.isKeyColumn[column] {
			batch.rows.Fields[column].Append(converter.fields[column])
		}
	}
	words := batch.words.ExtendUniform(1, len(converter.words)+locationBytes)
	binary.BigEndian.PutUint64(words[copy(words, converter.words):], converter.location)
	return sizeBytes, nil
}

func (batch *rowBatch) isFull() bool {
	return batch.tuples.GetSizeBytes()+batch.words.GetSizeBytes() >= maxBatchBytes
}

// flushRecords empties the batch into output. It fails with the location of the first row that has no valid key or entry.
func (batch *rowBatch) flushRecords(schema *Schema, output Output) (errorLocation uint64, err error) {
	if batch.words.Len() == 0 {
		return 0, nil
	}
	for position, column := range schema.WordColumns {
		if schema.isKeyColumn[column] {
			batch.extractWords(&batch.rows.Fields[column], position)
		}
	}
	batch.extractWords(&batch.locations, len(schema.WordColumns))
	err = batch.appendRows(schema, output.GetRecords(0))
	for position := 0; position < len(schema.indexes) && err == nil; position++ {
		err = batch.appendEntries(schema.indexes[position], output.GetRecords(position+1))
	}
	if err != nil {
		errorLocation, err = batch.findBadRow(schema, err)
	}
	batch.rows.Keys.Reset()
	batch.tuples.Reset()
	batch.words.Reset()
	for column := range batch.rows.Fields {
		batch.rows.Fields[column].Reset()
	}
	return errorLocation, err
}

// extractWords replaces the contents of destination with one word of each row.
func (batch *rowBatch) extractWords(destination *block.Vector, position int) {
	data, width, _ := batch.words.GetUniform()
	destination.Reset()
	simd.CopyStrided(destination.ExtendUniform(batch.words.Len(), wordBytes), wordBytes, data[wordBytes*position:], width, wordBytes)
}

func (batch *rowBatch) appendRows(schema *Schema, records *block.Vector) error {
	rowKeys, joined := &batch.rows.Keys, &batch.joined
	if !schema.codec.AppendRowKeys(rowKeys, batch.rows.Fields) {
		return errors.New("a primary key is invalid")
	}
	joined.Reset()
	if joined.AddVector(rowKeys, 0); len(schema.TupleColumns) > 0 {
		joined.AddVector(&batch.tuples, 0)
	}
	joined.AddVector(&batch.words, 0)
	rowcodec.FinishRecords(records, joined, rowKeys, &batch.keyLengths)
	return nil
}

func (batch *rowBatch) appendEntries(index *rowcodec.IndexEncoder, records *block.Vector) error {
	batch.view = block.Rows{Keys: batch.rows.Keys, Fields: batch.view.Fields[:0]}
	for _, column := range index.GetColumnIndexes() {
		batch.view.Fields = append(batch.view.Fields, batch.rows.Fields[column])
	}
	if !index.Descriptor.IsUnique {
		return index.AppendEntries(records, &batch.view)
	}
	batch.entries.Reset()
	if err := index.AppendEntries(&batch.entries, &batch.view); err != nil {
		return err
	}
	batch.joined.Reset()
	batch.joined.AddVector(&batch.entries, 0)
	batch.joined.AddVector(&batch.locations, 0)
	batch.joined.AppendValues(records, batch.rows.Len(), math.MaxInt)
	return nil
}

func (batch *rowBatch) findBadRow(schema *Schema, batchErr error) (location uint64, err error) {
	fields := make([][]byte, len(batch.rows.Fields))
	for row := range batch.words.Len() {
		for column, isKeyColumn := range schema.isKeyColumn {
			if isKeyColumn {
				fields[column] = batch.rows.Fields[column].At(row)
			}
		}
		rowKey, err := schema.codec.AppendRowKey(nil, fields)
		for position := 0; position < len(schema.indexes) && err == nil; position++ {
			_, err = schema.indexes[position].AppendNewEntry(nil, rowKey, fields)
		}
		if err != nil {
			return binary.BigEndian.Uint64(batch.locations.At(row)), err
		}
	}
	return binary.BigEndian.Uint64(batch.locations.At(0)), batchErr
}
