package scalar

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// typedValue carries the type of a value through the engine's SET, which would guess one from the Go type.
type typedValue struct {
	value     any
	valueType sql.Type
}

// variableSource evaluates to a typedValue.
type variableSource struct{ sql.Expression }

func (source variableSource) Children() []sql.Expression { return []sql.Expression{source.Expression} }

func (variableSource) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return variableSource{children[0]}, nil
}

func (source variableSource) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := NewUnrounded(source.Expression).Eval(ctx, row)
	return typedValue{value, source.Type(ctx)}, err
}

// ConvertForVariable returns a value as a user variable holds it: a number or a string.
func ConvertForVariable(ctx *sql.Context, value any, valueType sql.Type) (any, sql.Type, error) {
	if typed, isTyped := value.(typedValue); isTyped {
		value, valueType = typed.value, typed.valueType
	}
	from := describeType(valueType)
	if _, isSetting := valueType.(sql.SystemVariableType); isSetting {
		from = describeType(types.ApproximateTypeFromValue(value))
		from.collation = ctx.GetCollation()
	}
	to := from
	switch number, isDecimal := value.(*apd.Decimal); {
	case isDecimal:
		scale := min(max(-int(number.Exponent), 0), maxScale)
		value, to = roundDecimal(number, scale, apd.RoundHalfUp), describeType(makeDecimalType(from.digitCount, scale))
	case from.kind.isInteger():
		to = describeType(makeIntegerType(from.kind != kindSigned))
	case from.kind == kindFloat:
		to = describeType(types.Float64)
	case from.kind >= kindText:
		to = describeType(makeStringType(from.collation))
	}
	state := evaluation{ctx: ctx}
	value = state.convertToType(value, &from, &to)
	return value, to.valueType, state.err
}
