package sqltable

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/sqlerror"
)

const precheckBatchSize = 256

// IsLargeInterval reports whether a failure after taking valueCount AUTO_INCREMENT values would leave a larger gap than a block does.
func (inserter *Inserter) IsLargeInterval(valueCount int) bool {
	schema := inserter.schema
	return valueCount > maxLostValueCount && uint64(valueCount) > schema.getMaxValue(schema.generatedColumn)/remainingValueDivisor
}

// CheckDuplicates returns error 1062 if rows would violate a unique key, whatever their generated values. It takes no value.
func (inserter *Inserter) CheckDuplicates(ctx *sql.Context, rows []sql.Row) error {
	schema := inserter.schema
	checkedKeys := slices.DeleteFunc(slices.Clone(schema.publicKeys), func(key *accesspath.Key) bool {
		if hasInexactUniqueness(key) {
			// Only applyChanges distinguishes its true duplicates.
			return true
		}
		if key.Encoder == nil {
			return schema.hasRowID || schema.hasGeneratedKeyPart()
		}
		return !key.Descriptor.IsUnique || slices.Contains(key.Encoder.GetColumnIndexes(), uint32(schema.generatedColumn))
	})
	if len(checkedKeys) == 0 {
		return nil
	}
	check := duplicateCheck{editor: editor{statement: inserter.statement, schema: schema}, checkedKeys: checkedKeys, isAdded: map[string]bool{}}
	defer check.memory.ReleaseAll(ctx)
	for batch := range slices.Chunk(rows, precheckBatchSize) {
		batch = slices.Clone(batch)
		for index := range batch {
			batch[index] = batch[index].Copy()
			batch[index][schema.generatedColumn] = schema.Codec.Columns[schema.generatedColumn].Type.Zero()
			if schema.hasRowID {
				batch[index][len(schema.Codec.Columns)-1] = uint64(0)
			}
		}
		if err := check.prefetchDuplicates(ctx, batch); err != nil {
			return inserter.statement.recordError(err)
		}
		for _, row := range batch {
			if err := check.addRow(ctx, row); err != nil {
				return err
			}
		}
	}
	return nil
}

// duplicateCheck is the state of CheckDuplicates. Its editor has no changes.
type duplicateCheck struct {
	editor
	checkedKeys []*accesspath.Key
	// isAdded holds the row keys and unique values of the earlier rows.
	isAdded map[string]bool
}

func (check *duplicateCheck) addRow(ctx *sql.Context, row sql.Row) error {
	fields, err := check.schema.Codec.EncodeFields(ctx, row)
	if err != nil {
		return err
	}
	rowKey, err := check.schema.Codec.AppendRowKey(nil, fields)
	if err != nil {
		return err
	}
	for _, key := range check.checkedKeys {
		value := rowKey
		if key.Encoder != nil {
			if value, err = getUniquePrefix(ctx, key, rowKey, fields); err != nil {
				return err
			} else if value == nil {
				continue
			}
		}
		existing, err := check.findConflictingRow(ctx, key, nil, rowKey, fields)
		if err != nil {
			return check.statement.recordError(err)
		}
		if existing != nil || check.isAdded[string(value)] {
			return check.makeDuplicateError(key, rowKey, fields)
		}
		check.isAdded[string(value)] = true
		if err := check.memory.AddBytes(ctx, int64(len(value)+rowOverheadBytes)); err != nil {
			return err
		}
	}
	return nil
}

// makeDuplicateError returns error 1062 for a row whose entry in key has already been encoded without an error.
func (editor *editor) makeDuplicateError(key *accesspath.Key, rowKey []byte, fields [][]byte) error {
	if key.Encoder == nil {
		return editor.makePrimaryKeyError(&rowChange{after: fields})
	}
	entry, _ := key.Encoder.AppendEntry(nil, rowKey, fields)
	return sqlerror.DuplicateEntry.New("%s", key.Encoder.FormatDuplicate(entry))
}
