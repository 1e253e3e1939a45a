package sqlexec

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
)

// selectFloatFormat returns a writer that keeps all digits of a FLOAT if the query has SQL_NO_CACHE,
// with which dump programs read rows.
func selectFloatFormat(query ast.SelectStatement, writer ResultWriter) ResultWriter {
	if selection, isSelect := query.(*ast.Select); isSelect && selection.QueryOpts.SQLNoCache {
		return exactFloatWriter{writer}
	}
	return writer
}

type exactFloatWriter struct{ ResultWriter }

func (writer exactFloatWriter) WriteRow(ctx *sql.Context, row sql.Row) error {
	row = slices.Clone(row)
	for index, value := range row {
		if number, isFloat := value.(float32); isFloat {
			row[index] = scalar.ExactFloat(number)
		}
	}
	return writer.ResultWriter.WriteRow(ctx, row)
}
