package sqlexec

import (
	"slices"
	"strings"

	"rangefill/internal/gateway/introspection"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// countingWriter counts the rows of a result.
type countingWriter struct {
	ResultWriter
	rowCount int64
}

func (writer *countingWriter) WriteRow(ctx *sql.Context, row sql.Row) error {
	writer.rowCount++
	return writer.ResultWriter.WriteRow(ctx, row)
}

// patternWriter appends the pattern of LIKE to the name of the first column.
type patternWriter struct {
	ResultWriter
	pattern string
}

func (writer patternWriter) StartRows(ctx *sql.Context, columns sql.Schema) {
	columns = slices.Clone(columns)
	columns[0] = new(*columns[0])
	columns[0].Name += " (" + writer.pattern + ")"
	writer.ResultWriter.StartRows(ctx, columns)
}

// addPatternWriter wraps writer if show is SHOW TABLES or SHOW DATABASES with LIKE.
func addPatternWriter(show *ast.Show, writer ResultWriter) ResultWriter {
	filter := show.Filter
	if show.ShowTablesOpt != nil {
		filter = show.ShowTablesOpt.Filter
	}
	if filter == nil || filter.Filter != nil || !slices.Contains([]string{"tables", "databases"}, strings.ToLower(show.Type)) {
		return writer
	}
	// Package sqlparse replaces an empty pattern with NUL.
	return patternWriter{writer, strings.TrimSuffix(filter.Like, "\x00")}
}

// runShow is runPlan that also sets FOUND_ROWS() for the types of SHOW that MySQL runs as a SELECT.
func (session *Session) runShow(ctx *sql.Context, show *ast.Show, node sql.Node, flags *sql.QueryFlags, writer ResultWriter) (types.OkResult, error) {
	counter := &countingWriter{ResultWriter: addPatternWriter(show, writer)}
	result, err := session.runPlan(ctx, node, flags, counter)
	if introspection.IsListing(show) && err == nil {
		ctx.GetLastQueryInfo().FoundRows.Store(counter.rowCount)
	}
	return result, err
}
