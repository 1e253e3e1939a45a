package sqltable

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/hash"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"rangefill/internal/gateway/sqlerror"
)

// updateTarget is a table that an UPDATE assigns to, whose columns start at offset in the source's rows.
type updateTarget struct {
	table  *Table
	offset int
	// rowKeysByHash holds the matched rows by the engine's hash. It is nil without a join.
	rowKeysByHash map[uint64]string
}

// checkHashCollision fails if oldRow has the hash of another matched row. The engine updates a joined
// row once per hash, so it would skip oldRow. ('a\0', 'b') and ('a', '\0b') have the same hash.
func (target updateTarget) checkHashCollision(ctx *sql.Context, oldRow sql.Row, rowKey []byte) error {
	rowHash, err := hash.HashOf(ctx, nil, oldRow)
	if err != nil {
		return err
	}
	if otherKey, isPresent := target.rowKeysByHash[rowHash]; isPresent && otherKey != string(rowKey) {
		return sqlerror.NewNotSupported("a multi-table UPDATE of two rows of %s with the same hash, such as rows that differ only in the position of a NUL byte; use a single-table UPDATE", target.table.Name())
	}
	target.rowKeysByHash[rowHash] = string(rowKey)
	return nil
}

// unchangedRowLocker records the rows that an UPDATE matches and leaves as they are. The engine
// does not pass those to the editor, so they would not conflict with a concurrent writer.
type unchangedRowLocker struct {
	sql.RowIter
	columns sql.Schema
	targets []updateTarget
}

// LockUnchangedRows wraps the rows of source, each of which is an old row followed by a new one.
func LockUnchangedRows(ctx *sql.Context, source *plan.UpdateSource, rows sql.RowIter) (sql.RowIter, error) {
	columns, err := source.GetChildSchema(ctx)
	if err != nil {
		return nil, err
	}
	locker := &unchangedRowLocker{RowIter: rows, columns: columns}
	isAssigned := func(name string) bool {
		return slices.ContainsFunc(source.UpdateExprs.ExplicitUpdateExprs(), func(assignment sql.Expression) bool {
			field, isField := assignment.Children()[0].(*expression.GetField)
			return isField && strings.EqualFold(field.Table(), name)
		})
	}
	transform.InspectWithOpaque(ctx, source.Child, func(_ *sql.Context, node sql.Node) bool {
		named, isLeaf := node.(plan.TableIdNode)
		if !isLeaf || !isAssigned(named.Name()) {
			return !isLeaf
		}
		updatable, _ := plan.GetUpdatable(node)
		if table, isStored := updatable.(*Table); isStored {
			// Without a join, the columns have the table's name and not its alias.
			offset := slices.IndexFunc(columns, func(column *sql.Column) bool { return strings.EqualFold(column.Source, named.Name()) })
			target := updateTarget{table: table, offset: max(offset, 0)}
			if len(columns) > len(table.schema.columnIndexes) {
				target.rowKeysByHash = map[uint64]string{}
			}
			locker.targets = append(locker.targets, target)
		}
		return false
	})
	return locker, nil
}

func (locker *unchangedRowLocker) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := locker.RowIter.Next(ctx)
	if err != nil {
		return nil, err
	}
	for _, target := range locker.targets {
		schema := target.table.schema
		start, end := target.offset, target.offset+len(schema.columnIndexes)
		oldRow, newRow := row[start:end], row[len(row)/2:][start:end]
		isUnchanged, err := oldRow.Equals(ctx, newRow, locker.columns[start:end])
		if err != nil {
			return nil, err
		}
		// An outer join supplies a row of NULLs where the table has no match.
		if !isUnchanged && target.rowKeysByHash == nil || oldRow[schema.Descriptor.PrimaryKey[0].ColumnIndex] == nil {
			continue
		}
		statement := target.table.session.GetStatement()
		rowKey, _, err := statement.getEditor(schema).encodeRow(ctx, oldRow, schema.Codec.RestoreFields)
		if err == nil && target.rowKeysByHash != nil {
			err = target.checkHashCollision(ctx, oldRow, rowKey)
		}
		if err == nil && isUnchanged {
			err = statement.requireLease(ctx, schema, true)
		}
		if err != nil {
			return nil, err
		}
		if isUnchanged {
			statement.lockedRowKeys = append(statement.lockedRowKeys, rowKey)
		}
	}
	return row, nil
}

// markSubqueryTables sets isInSubquery for the tables below node that an UPDATE cannot assign to.
func markSubqueryTables(ctx *sql.Context, node sql.Node, isInSubquery bool) {
	switch node := node.(type) {
	case *plan.SubqueryAlias, *plan.Distinct:
		isInSubquery = true
	case sql.TableNode:
		if table, isStored := node.UnderlyingTable().(*Table); isStored {
			table.isInSubquery = isInSubquery
		}
	}
	if owner, hasExpressions := node.(sql.Expressioner); hasExpressions {
		for _, root := range owner.Expressions() {
			transform.InspectExpr(ctx, root, func(ctx *sql.Context, current sql.Expression) bool {
				if subquery, isSubquery := current.(*plan.Subquery); isSubquery {
					markSubqueryTables(ctx, subquery.Query, true)
				}
				return false
			})
		}
	}
	for _, child := range node.Children() {
		markSubqueryTables(ctx, child, isInSubquery)
	}
}

// projectExactTypes does for a projection what Table.Schema does for a table. The planner adds one to
// restore the column order of a join, and the engine would skip a change from 'a' to 'A' under its types.
func projectExactTypes(ctx *sql.Context, source *plan.UpdateSource) (sql.Node, error) {
	hasProjection := false
	transform.InspectWithOpaque(ctx, source.Child, func(_ *sql.Context, node sql.Node) bool {
		_, isProjection := node.(*plan.Project)
		hasProjection = hasProjection || isProjection
		return !hasProjection
	})
	if !hasProjection {
		return source, nil
	}
	var fields []sql.Expression
	for index, column := range source.Child.Schema(ctx) {
		exactType, err := makeExactType(column.Type)
		if err != nil {
			return nil, err
		}
		fields = append(fields, expression.NewGetFieldWithTable(index, 0, exactType, column.DatabaseSource, column.Source, column.Name, column.Nullable))
	}
	return source.WithChildren(ctx, plan.NewProject(ctx, fields, source.Child))
}
