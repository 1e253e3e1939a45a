package ddl

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

// checkExpressionsEnabled refuses the stored expressions of definition that a release of an earlier cluster version may be unable to evaluate.
func (change *Change) checkExpressionsEnabled(ctx *sql.Context, definition *pb.Table) error {
	var texts []string
	for _, column := range definition.Columns {
		texts = append(texts, column.DefaultExpression, column.GenerationExpression)
	}
	for _, check := range definition.Checks {
		texts = append(texts, check.Expression)
	}
	for _, index := range definition.Indexes {
		for _, part := range index.Parts {
			texts = append(texts, part.Expression)
		}
	}
	switch {
	case slices.ContainsFunc(texts, sqlparse.HasReturningCall):
		return change.RequireFeature(ctx, clusterversion.TypedJSONValues)
	case slices.ContainsFunc(definition.Columns, mayHaveUnicodeClassDefault):
		return change.RequireFeature(ctx, clusterversion.UnicodeClassDefaults)
	case slices.ContainsFunc(texts, func(text string) bool { return mayHaveJSONRange(definition, text) }):
		return change.RequireFeature(ctx, clusterversion.JSONRanges)
	}
	return nil
}

func mayHaveUnicodeClassDefault(column *pb.Column) bool {
	text := strings.ToLower(column.DefaultExpression)
	return hasDefaultExpression(column) && strings.Contains(text, `\`) && (strings.Contains(text, "regexp") || strings.Contains(text, "rlike"))
}

// mayHaveJSONRange is false only if no BETWEEN of the stored expression text, which may be empty, has a JSON value.
func mayHaveJSONRange(table *pb.Table, text string) (mayHave bool) {
	if text == "" {
		return false
	}
	tree, _ := sqlparse.ParseStoredExpression(text)
	_ = sqlparse.Walk(func(node ast.SQLNode) (bool, error) {
		if between, isBetween := node.(*ast.RangeCond); isBetween {
			mayHave = mayHave || strings.Contains(strings.ToLower(ast.String(between.Left)), "json") ||
				slices.ContainsFunc(sqlparse.ListColumnNames(between.Left), func(name *ast.ColName) bool {
					columnIndex := table.FindColumn(name.Name.String())
					return columnIndex >= 0 && table.Columns[columnIndex].Kind == pb.ColumnKind_COLUMN_KIND_JSON
				})
		}
		return true, nil
	}, tree)
	return mayHave
}
