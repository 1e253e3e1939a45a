package sqltable

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/sqlerror"
)

// Inserter is one execution of an INSERT or a REPLACE. Rows are indexed by column.
type Inserter struct {
	*editor
	affectedRowCount uint64
	hasChangedRow    bool
	// firstGeneratedID is that of an inserted row, or 0. lastID is the AUTO_INCREMENT value of the last row.
	firstGeneratedID, lastID uint64
	values                   valueInterval
	conflicts                conflictInterval
}

// InsertOptions describes how a statement inserts its rows.
type InsertOptions struct {
	IsReplace bool
	Check     RowCheck
	// UpdateDuplicate is ON DUPLICATE KEY UPDATE, or nil. It returns the existing row with new AssignedColumns.
	UpdateDuplicate func(ctx *sql.Context, existing sql.Row) (sql.Row, error)
	AssignedColumns AssignedColumns
}

// StartInsert returns the statement's inserter. rowCount is the number of rows of VALUES, or 0 for a query.
func (table *Table) StartInsert(rowCount int) *Inserter {
	statement := table.session.GetStatement()
	statement.inserter.conflicts.firstSize = uint64(rowCount)
	statement.inserter.editor = statement.getEditor(table.schema)
	return &statement.inserter
}

// SearchesDuplicates reports whether InsertRow reads the table, so that PrefetchDuplicates saves round trips.
func (inserter *Inserter) SearchesDuplicates() bool { return inserter.statement.HandlesDuplicates }

// PrefetchDuplicates is given the rows of the next calls of InsertRow.
func (inserter *Inserter) PrefetchDuplicates(ctx *sql.Context, rows []sql.Row) error {
	return inserter.statement.recordError(inserter.prefetchDuplicates(ctx, rows))
}

// GetResult follows the rules of mysql_insert_id() and mysql_affected_rows().
// isQueryUpsert is set for INSERT ... SELECT ... ON DUPLICATE KEY UPDATE, which reports no explicit or existing id.
func (inserter *Inserter) GetResult(ctx *sql.Context, isQueryUpsert bool) types.OkResult {
	result, lastInsertID := types.OkResult{RowsAffected: inserter.affectedRowCount}, &ctx.GetLastQueryInfo().LastInsertId
	switch {
	case inserter.firstGeneratedID != 0:
		result.InsertID = inserter.firstGeneratedID
		lastInsertID.Store(int64(result.InsertID))
	case inserter.statement.hasSetInsertID:
		result.InsertID = uint64(lastInsertID.Load())
	case inserter.hasChangedRow && !isQueryUpsert:
		result.InsertID = inserter.lastID
	}
	return result
}

// InsertRow sets the generated values in row, and stores it.
func (inserter *Inserter) InsertRow(ctx *sql.Context, row sql.Row, options *InsertOptions) error {
	schema, statement := inserter.schema, inserter.statement
	isGenerated, err := inserter.generateValues(ctx, row)
	if err == nil {
		err = options.Check(ctx)
	}
	if err != nil {
		return statement.ignoreViolation(ctx, err)
	}
	fields, err := schema.Codec.EncodeFields(ctx, row)
	if err != nil {
		return err
	}
	inserter.lastID = schema.getInsertID(fields)
	inserter.conflicts.addRow(inserter.lastID, isGenerated)
	for err == nil {
		var change *rowChange
		switch change, err = inserter.changeRow(ctx, nil, nil, fields); {
		case err == nil:
			if change.isGenerated = isGenerated; isGenerated && inserter.firstGeneratedID == 0 {
				inserter.firstGeneratedID = inserter.lastID
			}
			inserter.skipInsertedValue(ctx, row)
			inserter.affectedRowCount, inserter.hasChangedRow = inserter.affectedRowCount+1, true
			return nil
		case inserter.duplicate == nil:
		case isGenerated && schema.getInsertID(inserter.duplicate) == inserter.lastID:
			return statement.recordError(ErrGeneratedValueTaken)
		case options.IsReplace:
			if schema.countsReplacedRow(inserter.duplicate, fields) {
				inserter.affectedRowCount++
			}
			err = inserter.replaceDuplicate(ctx, nil, nil, false)
		case options.UpdateDuplicate != nil:
			if err := inserter.recordPassedKeys(ctx, fields, isGenerated); err != nil {
				return err
			}
			if err := inserter.checkUpsertTarget(ctx, fields); err != nil {
				return err
			}
			return statement.ignoreViolation(ctx, inserter.updateDuplicate(ctx, options, isGenerated))
		}
	}
	return statement.ignoreViolation(ctx, err)
}

// countsReplacedRow is false where MySQL turns a REPLACE into an update that changes nothing.
func (schema *Schema) countsReplacedRow(before, after [][]byte) bool {
	uniqueKeys := slices.DeleteFunc(slices.Clone(schema.GetDeclaredKeys()), func(key *accesspath.Key) bool { return !key.Descriptor.IsUnique })
	columnCount := len(after) - selectValue(schema.hasRowID, 1, 0)
	return len(uniqueKeys) > 1 || schema.mayBeReferenced || !slices.EqualFunc(before[:columnCount], after[:columnCount], keys.IsEqualField)
}

// generateValues sets the row id and the AUTO_INCREMENT column, and reports whether it generated the latter.
func (inserter *Inserter) generateValues(ctx *sql.Context, row sql.Row) (isGenerated bool, err error) {
	schema, statement := inserter.schema, inserter.statement
	cluster, index := statement.transaction.cluster, schema.generatedColumn
	if last := len(row) - 1; schema.hasRowID {
		row[last], err = cluster.getSequence(schema, last).takeValues(ctx, schema, 0, 1)
	}
	if err != nil || !inserter.NeedsGeneratedValue(ctx, row) {
		return false, statement.recordError(err)
	}
	columnType := schema.Codec.Columns[index].Type
	value, err := inserter.peekGeneratedValue(ctx)
	if err != nil {
		return false, statement.recordError(err)
	}
	converted, inRange, err := columnType.Convert(ctx, value)
	if row[index] = converted; inRange != sql.InRange {
		err = sql.ErrValueOutOfRange.New(value, columnType)
	}
	return true, err
}

// updateDuplicate applies ON DUPLICATE KEY UPDATE. isGenerated means that the statement generated lastID.
func (inserter *Inserter) updateDuplicate(ctx *sql.Context, options *InsertOptions, isGenerated bool) error {
	schema := inserter.schema
	previousID := schema.getInsertID(inserter.duplicate)
	values, err := schema.decodeRow(inserter.duplicate, schema.columnIndexes)
	if err == nil {
		values, err = options.UpdateDuplicate(ctx, values)
	}
	if err != nil {
		return err
	}
	after, isChanged, err := schema.assignFields(ctx, inserter.duplicate, values, options.AssignedColumns.Indexes)
	if err == nil && isChanged {
		err = options.Check(ctx)
	}
	if err != nil {
		return err
	}
	storesGeneratedID := isGenerated && schema.getInsertID(after) == inserter.lastID
	if id := schema.getInsertID(after); isGenerated && !storesGeneratedID && inserter.conflicts.containsID(id) &&
		slices.Contains(options.AssignedColumns.Indexes, schema.generatedColumn) && (id != previousID || inserter.hasStoredDuplicateID()) {
		return inserter.statement.recordError(sqlerror.AutoIncrementConflict.New("Auto-increment value in UPDATE conflicts with internally generated values"))
	}
	if err := inserter.replaceDuplicate(ctx, after, options.AssignedColumns.OverwrittenIndexes, storesGeneratedID); err != nil {
		if storesGeneratedID && inserter.duplicate != nil && schema.getInsertID(inserter.duplicate) == inserter.lastID {
			return inserter.statement.recordError(ErrGeneratedValueTaken)
		}
		return err
	}
	if schema.getInsertID(after) != previousID {
		inserter.skipUpdatedValue(ctx, values)
	}
	if inserter.lastID = schema.getInsertID(after); isChanged {
		inserter.affectedRowCount, inserter.hasChangedRow = inserter.affectedRowCount+2, true
	} else if countsFoundRows(ctx) {
		inserter.affectedRowCount++
	}
	return nil
}

// hasStoredDuplicateID reports whether this statement has stored the AUTO_INCREMENT value of duplicate.
func (inserter *Inserter) hasStoredDuplicateID() bool {
	rowKey, err := inserter.schema.Codec.AppendRowKey(nil, inserter.duplicate)
	change := inserter.byRowKey[string(rowKey)]
	return err == nil && change != nil && (change.before == nil || inserter.schema.getInsertID(change.before) != inserter.schema.getInsertID(inserter.duplicate))
}

func (inserter *Inserter) replaceDuplicate(ctx *sql.Context, after [][]byte, overwrittenIndexes []int, isGenerated bool) error {
	rowKey, err := inserter.schema.Codec.AppendRowKey(nil, inserter.duplicate)
	if err != nil {
		return err
	}
	inserter.recordUpsertedRow(rowKey)
	inserter.statement.recordOverwrite(inserter.schema, rowKey, overwrittenIndexes)
	// The duplicate may be a row of this statement that keeps its generated value.
	if previous := inserter.byRowKey[string(rowKey)]; after != nil && previous != nil && previous.isGenerated {
		isGenerated = isGenerated || inserter.schema.getInsertID(after) == inserter.schema.getInsertID(inserter.duplicate)
	}
	change, err := inserter.changeRow(ctx, rowKey, inserter.duplicate, after)
	if err == nil {
		change.isGenerated = isGenerated
	}
	return err
}

// getInsertID returns the AUTO_INCREMENT column as an OK packet holds it, or 0.
func (schema *Schema) getInsertID(fields [][]byte) uint64 {
	if schema.generatedColumn < 0 {
		return 0
	}
	value, _ := schema.Codec.Columns[schema.generatedColumn].DecodeField(fields[schema.generatedColumn])
	if unsigned, isUnsigned := value.(uint64); isUnsigned {
		return unsigned
	}
	converted, _, _ := types.Int64.Convert(context.Background(), value)
	signed, _ := converted.(int64)
	return uint64(signed)
}

// InsertIDArgument is the argument of LAST_INSERT_ID, whose evaluation changes the statement's insert id.
type InsertIDArgument struct{ sql.Expression }

// Children implements sql.Expression.
func (argument InsertIDArgument) Children() []sql.Expression {
	return []sql.Expression{argument.Expression}
}

// WithChildren implements sql.Expression.
func (InsertIDArgument) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return InsertIDArgument{children[0]}, nil
}

// Eval implements sql.Expression.
func (argument InsertIDArgument) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	getStatement(ctx).hasSetInsertID = true
	value, err := argument.Expression.Eval(ctx, row)
	if value == nil {
		ctx.GetLastQueryInfo().LastInsertId.Store(0)
	}
	return value, err
}
