package sqltable

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// RowCheck evaluates a table's CHECK constraints on the values of a new row.
type RowCheck func(ctx *sql.Context) error

// countsFoundRows reports whether the client counts the rows that are matched but unchanged as affected.
func countsFoundRows(ctx *sql.Context) bool {
	return ctx.Client().Capabilities&mysql.CapabilityClientFoundRows != 0
}

// GetKey identifies the row among those of all tables.
func (stored *StoredRow) GetKey() string { return string(stored.key) }

// DeleteRow deletes a row unless the statement has already done so.
func (table *Table) DeleteRow(ctx *sql.Context, stored *StoredRow) (isDeleted bool, err error) {
	editor := table.session.GetStatement().getEditor(table.schema)
	var fields [][]byte
	switch change := editor.byRowKey[string(stored.key)]; {
	case change == nil:
		fields, err = table.schema.Codec.SplitTuple(nil, stored.key, stored.tuple)
	case change.isCascaded:
		fields = change.after
	default:
		return false, nil
	}
	if err == nil {
		_, err = editor.changeRow(ctx, stored.key, fields, nil)
	}
	return err == nil, err
}

// AssignedColumns describes the assignments of an UPDATE or an upsert.
type AssignedColumns struct {
	Indexes []int
	// OverwrittenIndexes are those with an assignment that is no increment.
	OverwrittenIndexes []int
}

// UpdateRow stores the assigned columns of values, which is indexed by column.
func (table *Table) UpdateRow(ctx *sql.Context, stored *StoredRow, values sql.Row, assigned AssignedColumns, check RowCheck) (isChanged bool, err error) {
	statement, schema := table.session.GetStatement(), table.schema
	before, err := schema.Codec.SplitTuple(make([][]byte, 0, len(values)), stored.key, stored.tuple)
	if err != nil {
		return false, err
	}
	statement.recordOverwrite(schema, stored.key, assigned.OverwrittenIndexes)
	after, isChanged, err := schema.assignFields(ctx, before, values, assigned.Indexes)
	if err != nil {
		return false, err
	}
	if isChanged {
		if err = check(ctx); err == nil {
			_, err = statement.getEditor(schema).changeRow(ctx, stored.key, before, after)
		}
		if err == nil {
			return true, nil
		}
		if err := statement.ignoreViolation(ctx, err); err != nil {
			return false, err
		}
	}
	// The row must still conflict with a concurrent writer.
	statement.addLockedRow(stored.key, txn.LockOptions{})
	statement.ignoreTargetGaps(schema)
	return false, statement.requireLease(ctx, schema, true)
}

// MakeUpdateResult returns the result of an UPDATE.
func (table *Table) MakeUpdateResult(ctx *sql.Context, counts plan.UpdateInfo) types.OkResult {
	counts.Warnings = int(ctx.WarningCount())
	result := types.OkResult{RowsAffected: uint64(selectValue(countsFoundRows(ctx), counts.Matched, counts.Updated)), Info: counts}
	ctx.GetLastQueryInfo().FoundRows.Store(int64(counts.Matched))
	if table.session.GetStatement().hasSetInsertID {
		result.InsertID = uint64(ctx.GetLastQueryInfo().LastInsertId.Load())
	}
	return result
}

func hasErrorCode(err error, code sqlerror.Code) bool {
	cause, isSQLError := errors.AsType[*mysql.SQLError](err)
	return isSQLError && cause.Num == int(code)
}

// ignoreViolation turns a violated key or CHECK constraint into a warning if the statement has IGNORE.
func (statement *Statement) ignoreViolation(ctx *sql.Context, err error) error {
	if statement.IsIgnoring && (sql.ErrCheckConstraintViolated.Is(err) || hasErrorCode(err, sqlerror.DuplicateEntry) || isForeignKeyViolation(err)) {
		addWarning(ctx, err)
		return nil
	}
	return err
}

func addWarning(ctx *sql.Context, ignored error) {
	ctx.Warn(sql.CastSQLError(ignored).Num, "%v", ignored)
}

// assignFields returns a copy of before that has the assigned columns of values. If that changes the
// row, it sets the unassigned ON UPDATE columns and the generated columns in the copy and in values.
func (schema *Schema) assignFields(ctx *sql.Context, before [][]byte, values sql.Row, assignedColumns []int) (after [][]byte, isChanged bool, err error) {
	after = slices.Clone(before)
	storedBytes := 0
	for position, index := range assignedColumns {
		column := schema.Codec.Columns[index]
		if column.Descriptor.IsGenerated() {
			continue
		}
		if after[index] = nil; values[index] != nil {
			if after[index], err = column.AppendField(ctx, nil, values[index]); err != nil {
				return nil, false, err
			}
		}
		// A column may be assigned several times. Short fields are not counted, which keeps that search rare.
		const minCountedFieldBytes = 4096
		if len(after[index]) >= minCountedFieldBytes && !slices.Contains(assignedColumns[:position], index) {
			if storedBytes, err = schema.Codec.AddStoredBytes(storedBytes, column, after[index]); err != nil {
				return nil, false, err
			}
		}
		isChanged = isChanged || !keys.IsEqualField(before[index], after[index])
	}
	for index, column := range schema.Codec.Columns {
		if !isChanged || column.Descriptor.OnUpdateExpression == "" || slices.Contains(assignedColumns, index) {
			continue
		}
		values[index] = scalar.GetCurrentTime(ctx, column.Type)
		if after[index], err = column.AppendField(ctx, nil, values[index]); err != nil {
			return nil, false, err
		}
	}
	if isChanged {
		err = schema.Codec.GenerateColumns(after, values)
	}
	return after, isChanged, err
}
