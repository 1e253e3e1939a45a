package sqltable

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/sqlengine/scalar"
)

// newIndexListing returns the result of SHOW INDEX. The engine's own omits order and visibility.
func newIndexListing(ctx *sql.Context, schema *Schema) sql.Table {
	columns := getIndexListingColumns(ctx)
	return NewVirtualTable(schema.Descriptor.Database, schema.Descriptor.Name, columns, func(*sql.Context) ([]sql.Row, error) { return listKeyParts(schema), nil })
}

func getIndexListingColumns(ctx *sql.Context) sql.Schema {
	return MakeCaseInsensitive(new(plan.ShowIndexes).Schema(ctx), "Index_type", "Index_comment", "Expression")
}

// MakeCaseInsensitive returns a copy of the columns of a SHOW whose text ignores letter case, except in exemptNames.
func MakeCaseInsensitive(columns sql.Schema, exemptNames ...string) sql.Schema {
	columns = columns.Copy()
	for _, column := range columns {
		if text, isText := column.Type.(sql.StringType); isText && !slices.Contains(exemptNames, column.Name) {
			column.Type = types.MustCreateString(text.Type(), text.MaxCharacterLength(), scalar.IdentifierCollation)
		}
	}
	return columns
}

// InformationSchema is the engine's information_schema, with table sizes and a statistics table that agrees with SHOW INDEX.
type InformationSchema struct{ sql.Database }

// GetTableInsensitive implements sql.Database.
func (database InformationSchema) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	table, isFound, err := database.Database.GetTableInsensitive(ctx, name)
	if isFound && strings.EqualFold(name, information_schema.StatisticsTableName) {
		table = &information_schema.InformationSchemaTable{TableName: table.Name(), TableSchema: table.Schema(ctx), Reader: readStatistics}
	} else if isFound && strings.EqualFold(name, information_schema.TablesTableName) {
		table = addTableSizes(table.(*information_schema.InformationSchemaTable))
	}
	return table, isFound, err
}

func readStatistics(ctx *sql.Context, engineCatalog sql.Catalog) (sql.RowIter, error) {
	var rows []sql.Row
	tables, err := listStoredTables(ctx, engineCatalog.AllDatabases(ctx))
	for _, table := range tables {
		for _, row := range listKeyParts(table.schema) {
			rows = append(rows, slices.Concat(sql.Row{"def", table.Database()}, row[:2], sql.Row{table.Database()}, row[2:]))
		}
	}
	return sql.RowsToRowIter(rows...), err
}

// listKeyParts returns the rows of SHOW INDEX.
func listKeyParts(schema *Schema) (rows []sql.Row) {
	for _, key := range schema.GetDeclaredKeys() {
		status := selectValue(slices.ContainsFunc(key.GetDeclaredParts(), (*rowcodec.KeyPart).IsOutdated), "outdated", "")
		status = cmp.Or(schema.Descriptor.FindUnverifiedIndex(key.Descriptor).FormatState(), status)
		for position, part := range key.GetDeclaredParts() {
			var columnName, expression, prefixLength any = part.Column.Descriptor.Name, nil, nil
			if part.IsExpression() {
				columnName, expression = nil, part.Descriptor.Expression
			}
			if part.Descriptor.PrefixLength != 0 {
				prefixLength = int64(part.Descriptor.PrefixLength)
			}
			rows = append(rows, sql.Row{
				schema.Descriptor.Name, selectValue[int32](key.Descriptor.IsUnique, 0, 1), key.Descriptor.Name, uint32(position + 1),
				columnName, selectValue(part.Descriptor.IsDescending, "D", "A"), int64(0), prefixLength, nil,
				selectValue(part.Column.Descriptor.IsNullable, "YES", ""), "BTREE", status, key.Descriptor.Comment,
				selectValue(key.Descriptor.IsInvisible, "NO", "YES"), expression,
			})
		}
	}
	return rows
}

func selectValue[Value any](condition bool, ifTrue, ifFalse Value) Value {
	if condition {
		return ifTrue
	}
	return ifFalse
}
