package scalarv1

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Greatest and Least compare integers, decimals and times in their own types, and text under its collation.
// The engine's functions pass numbers through a float64, compare text as bytes, and return 0 for a time and a string.
var (
	Greatest = makeExtremum("greatest", function.NewGreatest, 1)
	Least    = makeExtremum("least", function.NewLeast, -1)
)

func makeExtremum(name string, newCall func(*sql.Context, ...sql.Expression) (sql.Expression, error), winningOrder int) sql.Function {
	return sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
		call, err := newCall(ctx, arguments...)
		if err != nil || !call.Resolved() {
			return call, err
		}
		if resultType := chooseExtremumType(ctx, arguments); resultType != nil {
			return &exactExtremum{call, resultType, winningOrder}, nil
		}
		return call, nil
	}}
}

// chooseExtremumType returns nil for the arguments that are left to the engine.
func chooseExtremumType(ctx *sql.Context, arguments []sql.Expression) sql.Type {
	var argumentTypes []sql.Type
	var scale uint8
	for _, argument := range arguments {
		argumentTypes = append(argumentTypes, argument.Type(ctx))
		if decimalType, isDecimal := argument.Type(ctx).(sql.DecimalType); isDecimal {
			scale = max(scale, decimalType.Scale())
		}
	}
	areAll := func(isAccepted func(sql.Type) bool) bool {
		return !slices.ContainsFunc(argumentTypes, func(current sql.Type) bool { return !isAccepted(current) })
	}
	switch {
	case areAll(func(current sql.Type) bool { return types.IsInteger(current) && current != types.Uint64 }):
		return types.Int64
	case areAll(func(current sql.Type) bool { return types.IsInteger(current) || types.IsDecimal(current) }):
		return types.MustCreateColumnDecimalType(types.DecimalTypeMaxPrecision, scale)
	case slices.ContainsFunc(argumentTypes, types.IsTime) && areAll(func(current sql.Type) bool { return types.IsTime(current) || types.IsTextOnly(current) }):
		return types.DatetimeMaxPrecision
	case areAll(types.IsTextOnly):
		return types.CreateLongText(resolveCollation(ctx, arguments))
	}
	return nil
}

func resolveCollation(ctx *sql.Context, arguments []sql.Expression) sql.CollationID {
	collation, coercibility := sql.GetCoercibility(ctx, arguments[0])
	for _, argument := range arguments[1:] {
		nextCollation, nextCoercibility := sql.GetCoercibility(ctx, argument)
		collation, coercibility = sql.ResolveCoercibility(collation, coercibility, nextCollation, nextCoercibility)
	}
	return collation
}

type exactExtremum struct {
	sql.Expression
	resultType   sql.Type
	winningOrder int
}

func (call *exactExtremum) Type(*sql.Context) sql.Type { return call.resultType }

func (call *exactExtremum) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, call.Expression)
}

func (call *exactExtremum) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed, err := call.Expression.WithChildren(ctx, children...)
	return &exactExtremum{changed, call.resultType, call.winningOrder}, err
}

func (call *exactExtremum) Eval(ctx *sql.Context, row sql.Row) (extremum any, err error) {
	for _, argument := range call.Children() {
		value, err := argument.Eval(ctx, row)
		if err != nil || value == nil {
			return nil, err
		}
		if value, _, err = call.resultType.Convert(ctx, value); err != nil {
			return nil, err
		}
		order := call.winningOrder
		if extremum != nil {
			if order, err = call.resultType.Compare(ctx, value, extremum); err != nil {
				return nil, err
			}
		}
		if order == call.winningOrder {
			extremum = value
		}
	}
	return extremum, nil
}
