package sqltable

// The engine passes DECIMAL, JSON and binary values by reference, so a function can change a row in
// place. A write therefore takes nothing from the engine's old row but its identity: old keys, old
// entries and unassigned columns all come from the stored bytes.

import (
	"bytes"
	"context"
	"maps"
	"weak"

	"rangefill/internal/keys"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
)

// minPruneLength is the size of readLog.keyFields below which unreachable values are not removed.
const minPruneLength = 1 << 14

// storedRow is a row as the transaction holds it. The zero value is no row.
type storedRow struct {
	key, tuple []byte
}

// readLog maps the rows that an UPDATE or DELETE has read back to their stored bytes. Its memory is
// proportional to the rows that the engine still holds.
type readLog struct {
	// lastRows holds the newest row of each table, which saves a statement that neither sorts nor joins a second read.
	lastRows []storedRow
	// keyFields maps each primary-key value that is passed by reference to its stored field.
	keyFields   map[valueReference][]byte
	pruneLength int
}

// valueReference is zero for a value that cannot be changed in place.
type valueReference struct {
	decimal weak.Pointer[apd.Decimal]
	binary  weak.Pointer[byte]
}

func makeReference(value any) (reference valueReference) {
	if number, isDecimal := value.(*apd.Decimal); isDecimal {
		reference.decimal = weak.Make(number)
	} else if data, _ := value.([]byte); len(data) > 0 {
		reference.binary = weak.Make(&data[0])
	}
	return reference
}

// recordTuple is called for each row that a reader takes from the table.
func (statement *Statement) recordTuple(rowKey, tuple []byte) {
	if !statement.IsWrite || statement.IsInsert {
		return
	}
	log := &statement.reads
	for index, last := range log.lastRows {
		if keys.GetKeyspaceID(last.key) == keys.GetKeyspaceID(rowKey) {
			log.lastRows[index] = storedRow{rowKey, tuple}
			return
		}
	}
	log.lastRows = append(log.lastRows, storedRow{rowKey, tuple})
}

// decodeRow is Schema.decodeRow for a row that a reader passes to the engine.
func (statement *Statement) decodeRow(schema *Schema, fields [][]byte, columnIndexes []int) (sql.Row, error) {
	row, err := schema.decodeRow(fields, columnIndexes)
	if err != nil || !statement.IsWrite || statement.IsInsert {
		return row, err
	}
	for position, columnIndex := range columnIndexes {
		if !schema.Columns.Schema[columnIndex].PrimaryKey {
			continue
		}
		if reference := makeReference(row[position]); reference != (valueReference{}) {
			statement.reads.addKeyField(reference, bytes.Clone(fields[columnIndex]))
		}
	}
	return row, nil
}

func (log *readLog) addKeyField(reference valueReference, field []byte) {
	if log.keyFields == nil {
		log.keyFields = map[valueReference][]byte{}
	}
	if len(log.keyFields) > max(log.pruneLength, minPruneLength) {
		maps.DeleteFunc(log.keyFields, func(held valueReference, _ []byte) bool {
			return held.decimal.Value() == nil && held.binary.Value() == nil
		})
		log.pruneLength = 2 * len(log.keyFields)
	}
	log.keyFields[reference] = field
}

// identifyRow returns the key of a row that a reader has returned, with its tuple if that is known.
func (log *readLog) identifyRow(ctx context.Context, schema *Schema, row sql.Row) (stored storedRow, err error) {
	fields := make([][]byte, len(row))
	for _, part := range schema.Descriptor.PrimaryKey {
		value := row[part.ColumnIndex]
		if value == nil {
			// An outer join supplies a row of NULLs where the table has no match.
			return storedRow{}, nil
		}
		field, isLogged := log.keyFields[makeReference(value)]
		if !isLogged {
			if field, err = schema.Codec.Columns[part.ColumnIndex].AppendConvertedField(ctx, nil, value); err != nil {
				return storedRow{}, err
			}
		}
		fields[part.ColumnIndex] = field
	}
	stored.key, err = schema.Codec.AppendRowKey(make([]byte, 0, 16), fields)
	for _, last := range log.lastRows {
		if bytes.Equal(last.key, stored.key) {
			stored.tuple = last.tuple
		}
	}
	return stored, err
}
