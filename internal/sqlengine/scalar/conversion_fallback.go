package scalar

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// conversionFallback evaluates fallback if the embedded expression fails with codeCannotConvert. Both have the same type.
type conversionFallback struct {
	sql.Expression
	fallback sql.Expression
}

// NewDefaultAssignment is NewAssignment for source, the default of column. Beside a column of a narrower character set, JSON_VALUE
// is converted to that set. For a row on which that fails, the result assigns what bindDefault returns under WithDefaultSettings,
// where the text stays utf8mb4.
func NewDefaultAssignment(ctx *sql.Context, source sql.Expression, column *sql.Column, bindDefault func(*sql.Context) (sql.Expression, error)) (sql.Expression, error) {
	assigned, err := NewAssignment(ctx, source, column.Name, column.Type)
	if err != nil || !transform.InspectExpr(ctx, source, isJSONValueCall) {
		return assigned, err
	}
	if fallback, err := bindDefault(WithDefaultSettings(ctx)); err == nil {
		if fallback, err = NewAssignment(ctx, fallback, column.Name, column.Type); err == nil {
			return conversionFallback{assigned, fallback}, nil
		}
	}
	return assigned, nil
}

func (bound conversionFallback) Children() []sql.Expression {
	return []sql.Expression{bound.Expression, bound.fallback}
}

func (conversionFallback) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return conversionFallback{children[0], children[1]}, nil
}

func (bound conversionFallback) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := bound.Expression.Eval(ctx, row)
	if err != nil && sql.CastSQLError(err).Num == int(codeCannotConvert) {
		return bound.fallback.Eval(ctx, row)
	}
	return value, err
}
