package query

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// includeZeroDate extends a conjunct of WHERE that applies IS NULL to a NOT NULL column of type DATE or
// DATETIME. In MySQL, it also matches 0000-00-00.
func (binder *binder) includeZeroDate(names *scope, conjunct ast.Expr) ast.Expr {
	var tested ast.Expr
	switch node := removeParentheses(conjunct).(type) {
	case *ast.IsExpr:
		if node.Operator == ast.IsNullStr {
			tested = node.Expr
		}
	case *ast.FuncExpr:
		if node.Name.Lowered() == "isnull" && len(node.Exprs) == 1 {
			tested = getArguments(node.Exprs)[0]
		}
	}
	name, isName := removeParentheses(tested).(*ast.ColName)
	if !isName || names.clause != whereClause {
		return conjunct
	}
	for _, candidate := range names.findCandidates(name) {
		if wireType := candidate.Type.Type(); wireType != sqltypes.Date && wireType != sqltypes.Datetime {
			continue
		}
		for _, read := range binder.tables {
			if index := slices.Index(read.columns, candidate); index >= 0 && read.table != nil && !read.table.Schema(binder.ctx)[index].Nullable {
				zeroDate := InjectExpression(expression.NewLiteral(types.ZeroTime, candidate.Type))
				return &ast.OrExpr{Left: conjunct, Right: &ast.ComparisonExpr{Left: name, Operator: ast.EqualStr, Right: zeroDate}}
			}
		}
	}
	return conjunct
}
