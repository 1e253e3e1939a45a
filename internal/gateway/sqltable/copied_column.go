package sqltable

import (
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/ddltext"
	"rangefill/internal/rpc/pb"
)

// CopiedColumn is a column of the table that CREATE TABLE ... SELECT creates.
type CopiedColumn struct {
	Name, Definition string
	// LacksDefault is pb.Column.LacksDefault, which Definition cannot express.
	LacksDefault bool
}

// FormatCopiedColumn returns the definition that CREATE TABLE ... SELECT derives for selected, which shows the column originalName.
func (schema *Schema) FormatCopiedColumn(ctx *sql.Context, originalName string, selected *sql.Column) (CopiedColumn, error) {
	index := schema.Columns.IndexOfColName(originalName)
	if index < 0 {
		return CopiedColumn{}, fmt.Errorf("%w: table %s has lost the column %s", catalog.ErrSchemaChanged, schema.Descriptor.Name, originalName)
	}
	copied := schema.Descriptor.Columns[index].CloneVT()
	// An outer join makes a NOT NULL column nullable, but gives it no default.
	requiresValue := copied.LacksDefault || !copied.IsNullable
	copied.Name, copied.IsNullable, copied.GenerationExpression = selected.Name, selected.Nullable, ""
	if copied.IsAutoIncrement {
		copied.IsAutoIncrement, copied.DefaultExpression = false, "0"
	}
	// A table without a collation makes the column name its own.
	printer := ddltext.NewPrinter(ctx, schema.Codec)
	printer.Collation = sql.Collation_Unspecified
	definition := printer.FormatColumn(index, copied)
	lacksDefault := requiresValue && copied.IsNullable && copied.DefaultExpression == "" && copied.Kind != pb.ColumnKind_COLUMN_KIND_ENUM
	return CopiedColumn{copied.Name, definition, lacksDefault}, errors.Join(printer.ClauseErrors...)
}
