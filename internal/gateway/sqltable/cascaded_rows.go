package sqltable

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
)

// CascadedRow is a stored row that the action of a foreign key has updated in this statement. Its values are indexed by column.
type CascadedRow struct {
	Before, After  sql.Row
	ChangedColumns []int
}

// VisitCascadedRows calls visit for each CascadedRow of the table, or only for stored unless that is nil.
func (table *Table) VisitCascadedRows(stored *StoredRow, visit func(CascadedRow) error) error {
	schema := table.schema
	editor := table.session.GetStatement().findEditor(schema.Descriptor)
	if editor == nil || !schema.mayBeReferenced {
		return nil
	}
	changes := editor.changes
	if stored != nil {
		changes = []*rowChange{editor.byRowKey[string(stored.key)]}
	}
	for _, change := range changes {
		if change == nil || !change.isCascaded || change.before == nil || change.after == nil {
			continue
		}
		before, beforeErr := schema.decodeRow(change.before, schema.columnIndexes)
		after, afterErr := schema.decodeRow(change.after, schema.columnIndexes)
		if err := cmp.Or(beforeErr, afterErr); err != nil {
			return err
		}
		row := CascadedRow{Before: before, After: after}
		for columnIndex, field := range change.before {
			if !isEqualField(field, change.after[columnIndex]) {
				row.ChangedColumns = append(row.ChangedColumns, columnIndex)
			}
		}
		if err := visit(row); err != nil {
			return err
		}
	}
	return nil
}

// DecodeStoredRow returns the values that a row had before the statement, indexed by column.
func (table *Table) DecodeStoredRow(stored *StoredRow) (sql.Row, error) {
	fields, err := table.schema.Codec.SplitTuple(nil, stored.key, stored.tuple)
	if err != nil {
		return nil, err
	}
	return table.schema.decodeRow(fields, table.schema.columnIndexes)
}
