package query

import (
	"cmp"
	"fmt"
	"regexp"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// zonedTimePattern matches a time with a zone. Its groups are the local time, and the signed hours and the minutes of the offset.
var zonedTimePattern = regexp.MustCompile(`(?i)^(.*:\d\d(?:\.\d*)?)\s*(?:Z|UTC|GMT|([+-](?:0\d|1[0-4]))(?::?([0-5]\d))?(?: UTC)?)\s*$`)

// evaluateAsOf changes table, which must be a copy. A statement that is only described uses the current table if the time is a parameter.
func (binder *binder) evaluateAsOf(table *ast.AliasedTableExpr) {
	syntax := sqlparse.GetAsOfExpression(table)
	if syntax == nil {
		return
	}
	text, hasValue := binder.evaluatePastTime(syntax, &ast.ConvertType{Type: "char"})
	if !hasValue {
		checkError(sqlparse.SetAsOfTime(table, nil))
		return
	}
	zone := scalar.GetTimeZone(binder.ctx)
	if parts := zonedTimePattern.FindStringSubmatch(fmt.Sprint(text)); parts != nil {
		offset := requireValue(time.ParseDuration(cmp.Or(parts[2], "0") + "h" + cmp.Or(parts[3], "0") + "m"))
		syntax, zone = ast.NewStrVal([]byte(parts[1])), time.FixedZone("", int(offset.Seconds()))
	}
	value, _ := binder.evaluatePastTime(syntax, &ast.ConvertType{Type: "datetime", Length: ast.NewIntVal([]byte("6"))})
	instant, isTime := value.(time.Time)
	if !isTime {
		checkError(sqlerror.WrongArguments.New("AS OF %.80s is not a date and time with an optional offset such as +02:00", ast.String(syntax)))
	}
	checkError(sqlparse.SetAsOfTime(table, new(scalar.ConvertToUniversal(instant, zone))))
}

// evaluatePastTime casts syntax to target. value is nil after a warning, since that may stand for an ignored zone. hasValue is false for an unbound parameter.
func (binder *binder) evaluatePastTime(syntax ast.Expr, target *ast.ConvertType) (value any, hasValue bool) {
	hasValue = true
	ctx, warnings := scalar.WithWarningList(binder.ctx)
	bound := requireValue(scalar.Bind(ctx, &ast.ConvertExpr{Name: "cast", Expr: syntax, Type: target}, func(node ast.Expr) (sql.Expression, error) {
		resolved := binder.resolveNode(&scope{block: &block{}, clause: fromClause}, node)
		if _, isUnbound := resolved.(*expression.BindVar); isUnbound {
			hasValue = false
		}
		return resolved, nil
	}))
	if !hasValue {
		return nil, false
	}
	if value = requireValue(bound.Eval(ctx, nil)); len(warnings.Warnings) > 0 {
		return nil, true
	}
	return value, true
}
