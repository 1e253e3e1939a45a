package introspection

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
)

// correctParentKeys corrects referential_constraints, in which the engine names any unique key whose last column is a referenced one.
func correctParentKeys(ctx *sql.Context, catalog sql.Catalog, iterator sql.RowIter, fields sql.Schema) (sql.RowIter, error) {
	rows, err := sql.RowIterToRows(ctx, iterator)
	for position := 0; position < len(rows) && err == nil; position++ {
		row := rows[position]
		getName := func(field string) string { return row[fields.IndexOfColName(field)].(string) }
		row[fields.IndexOfColName("unique_constraint_name")], err = findParentKey(ctx, catalog, getName("constraint_schema"), getName("table_name"), getName("constraint_name"))
		if sql.ErrTableNotFound.Is(err) {
			err = nil
		}
	}
	return sql.RowsToRowIter(rows...), err
}

// findParentKey returns the name of the first unique key with the referenced columns in their order, or nil.
func findParentKey(ctx *sql.Context, catalog sql.Catalog, database, tableName, constraintName string) (any, error) {
	table, _, err := catalog.Table(ctx, database, tableName)
	child, isStored := table.(*sqltable.Table)
	if err != nil || !isStored {
		return nil, err
	}
	constraints, err := child.GetDeclaredForeignKeys(ctx)
	position := slices.IndexFunc(constraints, func(constraint sql.ForeignKeyConstraint) bool { return constraint.Name == constraintName })
	if err != nil || position < 0 {
		return nil, err
	}
	constraint := constraints[position]
	table, _, err = catalog.Table(ctx, constraint.ParentDatabase, constraint.ParentTable)
	parent, isStored := table.(*sqltable.Table)
	if err != nil || !isStored {
		return nil, err
	}
	indexes, err := parent.GetIndexes(ctx)
	for _, index := range indexes {
		if index.IsUnique() && slices.EqualFunc(index.Expressions(), constraint.ParentColumns, func(part, column string) bool { return strings.EqualFold(part, index.Table()+"."+column) }) {
			return index.ID(), nil
		}
	}
	return nil, err
}
