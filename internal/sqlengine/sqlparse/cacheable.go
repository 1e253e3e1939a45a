package sqlparse

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

var (
	cacheableAggregates = []string{"count", "sum", "min", "max"}
	// The expressions for LIKE and REGEXP keep their first pattern.
	cacheableComparisons = []string{
		ast.EqualStr, ast.NotEqualStr, ast.NullSafeEqualStr, ast.LessThanStr, ast.LessEqualStr, ast.GreaterThanStr, ast.GreaterEqualStr,
		ast.InStr, ast.NotInStr,
	}
)

// isCacheable lists the syntax whose plan keeps no state, needs no disposal and folds no value that can change, such
// as NOW() or a variable.
func isCacheable(node ast.SQLNode) bool {
	switch node := node.(type) {
	case *ast.Select:
		return len(node.Window) == 0
	case *ast.Insert:
		_, isQuery := node.Rows.(ast.SelectStatement)
		return !isQuery
	case *ast.ColName:
		return !strings.HasPrefix(node.Name.String(), "@")
	case *ast.FuncExpr:
		return node.Over == nil && !node.Distinct && slices.Contains(cacheableAggregates, node.Name.Lowered())
	case *ast.ComparisonExpr:
		return slices.Contains(cacheableComparisons, node.Operator)
	case *ast.With:
		return node == nil
	case *ast.Into:
		return node == nil
	case *ast.Over:
		return node == nil
	case *ast.Update, *ast.Delete, ast.Comments, ast.SelectExprs, *ast.AliasedExpr, *ast.StarExpr, ast.TableExprs, *ast.AliasedTableExpr,
		ast.TableName, ast.TableNames, ast.TableIdent, *ast.AsOf, *ast.IndexHints, ast.ColIdent, ast.Columns, *ast.Where, ast.GroupBy,
		ast.OrderBy, *ast.Order, *ast.Limit, ast.Values, *ast.AliasedValues, ast.ValTuple, ast.Exprs, ast.OnDup, *ast.ValuesFuncExpr,
		ast.AssignmentExprs, *ast.AssignmentExpr, *ast.SQLVal, *ast.NullVal, ast.BoolVal, *ast.AndExpr, *ast.OrExpr, *ast.NotExpr,
		*ast.ParenExpr, *ast.RangeCond, *ast.IsExpr, *ast.BinaryExpr, *ast.UnaryExpr:
		return true
	}
	return false
}

func (statement *Statement) recordLimitParameters(limit *ast.Limit) {
	if limit == nil {
		return
	}
	for _, count := range []ast.Expr{limit.Rowcount, limit.Offset} {
		if value, ok := count.(*ast.SQLVal); ok && value.Type == ast.ValArg {
			statement.LimitParameters = append(statement.LimitParameters, strings.TrimPrefix(string(value.Val), ":"))
		}
	}
}
