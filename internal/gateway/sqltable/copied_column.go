package sqltable

import (
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/sqlengine/scalar"
)

// FormatCopiedColumn returns the definition that CREATE TABLE ... SELECT derives for selected, which shows the column originalName.
func (schema *Schema) FormatCopiedColumn(ctx *sql.Context, originalName string, selected *sql.Column) (string, error) {
	index := schema.Columns.IndexOfColName(originalName)
	if index < 0 {
		return "", fmt.Errorf("%w: table %s has lost the column %s", catalog.ErrSchemaChanged, schema.Descriptor.Name, originalName)
	}
	copied := schema.Descriptor.Columns[index].CloneVT()
	copied.Name, copied.IsNullable, copied.GenerationExpression = selected.Name, selected.Nullable, ""
	if copied.IsAutoIncrement {
		copied.IsAutoIncrement, copied.DefaultExpression = false, "0"
	}
	// A table without a collation makes the column name its own.
	printer := definitionPrinter{ctx: scalar.WithDefaultSettings(ctx), schema: &Schema{Descriptor: schema.Descriptor, Columns: schema.Columns}}
	definition := printer.formatColumn(copied, schema.Columns.Schema[index])
	return definition, errors.Join(printer.clauseErrors...)
}
