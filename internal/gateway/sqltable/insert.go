package sqltable

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// inserter receives the rows of the engine's INSERT operator. That calls Update or Delete only for the
// row that Insert has just reported as a duplicate, so their old rows are not used.
type inserter struct {
	*editor
	insert *plan.InsertInto
	// generatedValues holds the AUTO_INCREMENT values of the rows that Insert has yet to receive.
	generatedValues map[uint64]bool

	affectedRowCount uint64
	hasChangedRow    bool
	// firstGeneratedID is that of an inserted row, or 0. lastID is the AUTO_INCREMENT value of the last row.
	firstGeneratedID, lastID uint64
}

var (
	_ sql.InsertableTable    = (*Table)(nil)
	_ sql.UpdatableTable     = (*Table)(nil)
	_ sql.DeletableTable     = (*Table)(nil)
	_ sql.ReplaceableTable   = (*Table)(nil)
	_ sql.AutoIncrementTable = (*Table)(nil)
)

// Inserter implements sql.InsertableTable.
func (table *Table) Inserter(*sql.Context) sql.RowInserter { return table.getInserter() }

// Replacer implements sql.ReplaceableTable.
func (table *Table) Replacer(*sql.Context) sql.RowReplacer { return table.getInserter() }

// Updater implements sql.UpdatableTable, for ON DUPLICATE KEY UPDATE.
func (table *Table) Updater(*sql.Context) sql.RowUpdater { return table.getInserter() }

// Deleter implements sql.DeletableTable, which the engine requires to plan a DELETE.
func (table *Table) Deleter(*sql.Context) sql.RowDeleter { return table.getInserter() }

func (table *Table) getInserter() *inserter {
	statement := table.session.GetStatement()
	statement.inserter.editor = statement.getEditor(table.schema)
	return &statement.inserter
}

// executeInsert follows the rules of mysql_insert_id() and mysql_affected_rows().
func executeInsert(ctx *sql.Context, builder sql.NodeExecBuilder, node *plan.InsertInto) (types.OkResult, error) {
	statement, lastInsertID := getStatement(ctx), &ctx.GetLastQueryInfo().LastInsertId
	inserter := &statement.inserter
	inserter.insert = node
	err := consumeRows(ctx, builder, node, func(sql.Row) error { return nil })
	result := types.OkResult{RowsAffected: inserter.affectedRowCount}
	switch {
	case inserter.firstGeneratedID != 0:
		result.InsertID = inserter.firstGeneratedID
		lastInsertID.Store(int64(result.InsertID))
	case statement.hasSetInsertID:
		result.InsertID = uint64(lastInsertID.Load())
	case inserter.hasChangedRow:
		result.InsertID = inserter.lastID
	}
	return result, err
}

// The engine calls these methods inconsistently, so Statement.Apply decides what is kept. A failed
// edit changes nothing, which is all that IGNORE requires.
func (*inserter) StatementBegin(*sql.Context)              {}
func (*inserter) DiscardChanges(*sql.Context, error) error { return nil }
func (*inserter) StatementComplete(*sql.Context) error     { return nil }
func (*inserter) Close(*sql.Context) error                 { return nil }

func (inserter *inserter) Insert(ctx *sql.Context, row sql.Row) error {
	schema, statement := inserter.schema, inserter.statement
	if last := len(row) - 1; schema.hasRowID && row[last] == nil {
		rowID, err := statement.transaction.cluster.generateValue(ctx, schema.Descriptor, last)
		if err != nil {
			return statement.recordError(err)
		}
		row[last] = rowID
	}
	fields, err := schema.Codec.EncodeFields(ctx, row)
	if err != nil {
		return err
	}
	inserter.lastID = schema.getInsertID(fields)
	isGenerated := inserter.generatedValues[inserter.lastID]
	delete(inserter.generatedValues, inserter.lastID)
	change, err := inserter.changeRow(ctx, nil, nil, fields)
	if err != nil {
		if isGenerated && inserter.duplicate != nil && schema.getInsertID(inserter.duplicate) == inserter.lastID {
			return statement.recordError(ErrGeneratedValueTaken)
		}
		return err
	}
	if change.isGenerated = isGenerated; isGenerated && inserter.firstGeneratedID == 0 {
		inserter.firstGeneratedID = inserter.lastID
	}
	inserter.affectedRowCount, inserter.hasChangedRow = inserter.affectedRowCount+1, true
	return nil
}

func (inserter *inserter) Delete(ctx *sql.Context, _ sql.Row) error {
	inserter.affectedRowCount++
	return inserter.replaceDuplicate(ctx, nil)
}

func (inserter *inserter) Update(ctx *sql.Context, _, values sql.Row) error {
	var assignedColumns []int
	for _, assignment := range inserter.insert.OnDupExprs.ExplicitUpdateExprs() {
		assignedColumns = append(assignedColumns, inserter.schema.Columns.IndexOfColName(getAssignedField(assignment).Name()))
	}
	after, isChanged, err := inserter.schema.assignFields(ctx, inserter.duplicate, values, assignedColumns, inserter.insert.Ignore)
	if err == nil {
		err = inserter.replaceDuplicate(ctx, after)
	}
	if err != nil {
		return err
	}
	if inserter.lastID = inserter.schema.getInsertID(after); isChanged {
		inserter.affectedRowCount, inserter.hasChangedRow = inserter.affectedRowCount+2, true
	} else if countsFoundRows(ctx) {
		inserter.affectedRowCount++
	}
	return nil
}

func (inserter *inserter) replaceDuplicate(ctx *sql.Context, after [][]byte) error {
	rowKey, err := inserter.schema.Codec.AppendRowKey(nil, inserter.duplicate)
	if err == nil {
		_, err = inserter.changeRow(ctx, rowKey, inserter.duplicate, after)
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

// insertIDArgument is the argument of LAST_INSERT_ID, whose evaluation changes the statement's insert id.
type insertIDArgument struct{ sql.Expression }

func (argument insertIDArgument) Children() []sql.Expression {
	return []sql.Expression{argument.Expression}
}

func (insertIDArgument) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return insertIDArgument{children[0]}, nil
}

func (argument insertIDArgument) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	getStatement(ctx).hasSetInsertID = true
	value, err := argument.Expression.Eval(ctx, row)
	if value == nil {
		ctx.GetLastQueryInfo().LastInsertId.Store(0)
	}
	return value, err
}

func trackInsertIDs(ctx *sql.Context, root sql.Node) (_ sql.Node, err error) {
	if original, isInsert := root.(*plan.InsertInto); isInsert {
		// The engine would change LAST_INSERT_ID() after the first row, and only if that is a literal.
		insert := *original
		insert.FirstGeneratedAutoIncRowIdx, root = -1, &insert
		if insert.Source, err = trackInsertIDs(ctx, insert.Source); err != nil {
			return nil, err
		}
	}
	root, _, err = transform.NodeExprsWithOpaque(ctx, root, func(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		call, isCall := current.(sql.FunctionExpression)
		if !isCall || !strings.EqualFold(call.FunctionName(), "last_insert_id") || len(call.Children()) == 0 {
			return current, transform.SameTree, nil
		}
		tracked, err := call.WithChildren(ctx, insertIDArgument{call.Children()[0]})
		return tracked, transform.NewTree, err
	})
	return root, err
}
