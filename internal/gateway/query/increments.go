package query

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// isIncrement reports whether bound, whose value has syntax, adds to its own column an amount that depends on no stored value.
// Such an assignment keeps every earlier change of the column.
func isIncrement(bound assignment, syntax ast.Expr) bool {
	// isColumnPlusAmount admits one stored column, so that one has the slot.
	return isColumnPlusAmount(syntax) && findSlots(bound.value).Contains(bound.slot)
}

func isColumnPlusAmount(syntax ast.Expr) bool {
	switch node := syntax.(type) {
	case *ast.ColName:
		return !isAmount(node)
	case *ast.ParenExpr:
		return isColumnPlusAmount(node.Expr)
	case *ast.FuncExpr:
		// ORMs write COALESCE(count, 0) + 1.
		if name := node.Name.Lowered(); name != "coalesce" && name != "ifnull" || len(node.Exprs) != 2 {
			return false
		}
		value, isValueExpression := node.Exprs[0].(*ast.AliasedExpr)
		fallback, isFallbackExpression := node.Exprs[1].(*ast.AliasedExpr)
		return isValueExpression && isFallbackExpression && isColumnPlusAmount(value.Expr) && isZero(fallback.Expr)
	case *ast.BinaryExpr:
		isSum := node.Operator == ast.PlusStr
		return (isSum || node.Operator == ast.MinusStr) && isAmount(node.Right) && isColumnPlusAmount(node.Left) ||
			isSum && isAmount(node.Left) && isColumnPlusAmount(node.Right)
	default:
		return false
	}
}

// isAmount accepts arithmetic on constants, parameters, variables and the values that an upsert would insert.
func isAmount(syntax ast.Expr) bool {
	switch node := syntax.(type) {
	case *ast.SQLVal, *ast.ValuesFuncExpr:
		return true
	case *ast.ColName:
		return strings.HasPrefix(node.Name.String(), "@")
	case *ast.ParenExpr:
		return isAmount(node.Expr)
	case *ast.UnaryExpr:
		return isAmount(node.Expr)
	case *ast.BinaryExpr:
		return isAmount(node.Left) && isAmount(node.Right)
	default:
		return false
	}
}

func isZero(syntax ast.Expr) bool {
	constant, isConstant := syntax.(*ast.SQLVal)
	return isConstant && constant.Type == ast.IntVal && string(constant.Val) == "0"
}
