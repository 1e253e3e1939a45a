package csvinput

import (
	"encoding/binary"
	"math"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/rowcodec"
)

// A batch fits in the L1 cache.
const maxBatchBytes = 16 << 10

// rowBatch holds the indexed columns of rows whose entries are yet to be computed.
type rowBatch struct {
	// rows.Fields has one vector per column of the table.
	rows, view         block.Rows
	locations, entries block.Vector
	joined             block.Concatenation
	// sizeBytes counts the records of the rows.
	sizeBytes int
}

func (batch *rowBatch) addRow(schema *Schema, key []byte, fields [][]byte, location uint64) {
	batch.rows.Keys.Append(key)
	for _, column := range schema.indexedColumns {
		batch.rows.Fields[column].Append(fields[column])
	}
	binary.BigEndian.PutUint64(batch.locations.ExtendUniform(1, locationBytes), location)
}

// flushEntries empties the batch into output. It fails with the location of the first row that has no valid entry.
func (batch *rowBatch) flushEntries(schema *Schema, output Output) (errorLocation uint64, err error) {
	for position, index := range schema.indexes {
		if err = batch.appendEntries(index, output.GetRecords(position+1)); err != nil {
			errorLocation, err = batch.findBadRow(schema, err)
			break
		}
	}
	batch.rows.Keys.Reset()
	batch.locations.Reset()
	batch.sizeBytes = 0
	for _, column := range schema.indexedColumns {
		batch.rows.Fields[column].Reset()
	}
	return errorLocation, err
}

func (batch *rowBatch) appendEntries(index *rowcodec.IndexEncoder, records *block.Vector) error {
	batch.view = block.Rows{Keys: batch.rows.Keys, Fields: batch.view.Fields[:0]}
	for _, column := range index.GetColumnIndexes() {
		batch.view.Fields = append(batch.view.Fields, batch.rows.Fields[column])
	}
	if !index.Descriptor.IsUnique || batch.rows.Len() == 0 {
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
	for row := range batch.rows.Len() {
		for _, column := range schema.indexedColumns {
			fields[column] = batch.rows.Fields[column].At(row)
		}
		for _, index := range schema.indexes {
			if _, err := index.AppendEntry(nil, batch.rows.Keys.At(row), fields); err != nil {
				return binary.BigEndian.Uint64(batch.locations.At(row)), err
			}
		}
	}
	return binary.BigEndian.Uint64(batch.locations.At(0)), batchErr
}
