package sqlexec

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
)

// dumpWriter sends each value as a text that restores it exactly.
type dumpWriter struct {
	ResultWriter
	columns    sql.Schema
	oldClauses *sqltable.OldClauseChecker
}

func newDumpWriter(ctx *sql.Context, writer ResultWriter, columns sql.Schema) dumpWriter {
	return dumpWriter{writer, columns, ctx.Session.(sqltable.Session).GetStatement().NewOldClauseChecker(columns)}
}

func (writer dumpWriter) WriteRow(ctx *sql.Context, row sql.Row) (err error) {
	if err := ctx.Session.(sqltable.Session).GetStatement().CheckDumpedRow(ctx, writer.columns, row); err != nil {
		return err
	}
	if err := writer.oldClauses.CheckRow(ctx, row); err != nil {
		return err
	}
	row = slices.Clone(row)
	for index, column := range writer.columns {
		if row[index], err = scalar.ConvertForDump(ctx, row[index], column.Type); err != nil {
			return err
		}
	}
	return writer.ResultWriter.WriteRow(ctx, row)
}
