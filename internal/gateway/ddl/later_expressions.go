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

// checkExpressionsEnabled refuses the stored expressions of definition that a release of cluster version 5 may be unable to evaluate.
func (change *Change) checkExpressionsEnabled(ctx *sql.Context, definition *pb.Table) error {
	var texts []string
	for _, column := range definition.Columns {
		text := strings.ToLower(column.DefaultExpression)
		if hasDefaultExpression(column) && strings.Contains(text, `\`) && (strings.Contains(text, "regexp") || strings.Contains(text, "rlike")) {
			return change.RequireFeature(ctx, clusterversion.UnicodeClassDefaults)
		}
		texts = append(texts, column.DefaultExpression)
	}
	for _, check := range definition.Checks {
		texts = append(texts, check.Expression)
	}
	for _, index := range definition.Indexes {
		for _, part := range index.Parts {
			texts = append(texts, part.Expression)
		}
	}
	if slices.ContainsFunc(texts, func(text string) bool { return mayHaveJSONRange(definition, text) }) {
		return change.RequireFeature(ctx, clusterversion.JSONRanges)
	}
	return nil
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
