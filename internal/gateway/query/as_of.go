package query

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// evaluateAsOf changes table, which must be a copy. A statement that is only described uses the current table if the time is a parameter.
func (binder *binder) evaluateAsOf(table *ast.AliasedTableExpr) {
	syntax := sqlparse.GetAsOfExpression(table)
	if syntax == nil {
		return
	}
	hasUnboundParameter := false
	converted := &ast.ConvertExpr{Name: "cast", Expr: syntax, Type: &ast.ConvertType{Type: "datetime", Length: ast.NewIntVal([]byte("6"))}}
	bound := requireValue(scalar.Bind(binder.ctx, converted, func(node ast.Expr) (sql.Expression, error) {
		resolved := binder.resolveNode(&scope{block: &block{}, clause: fromClause}, node)
		if _, isUnbound := resolved.(*expression.BindVar); isUnbound {
			hasUnboundParameter = true
		}
		return resolved, nil
	}))
	if hasUnboundParameter {
		checkError(sqlparse.SetAsOfTime(table, nil))
		return
	}
	instant, isTime := requireValue(bound.Eval(binder.ctx, nil)).(time.Time)
	if !isTime {
		checkError(sqlerror.WrongArguments.New("AS OF %.80s is not a date and time", ast.String(syntax)))
	}
	checkError(sqlparse.SetAsOfTime(table, new(scalar.ConvertToUniversal(instant, scalar.GetTimeZone(binder.ctx)))))
}
