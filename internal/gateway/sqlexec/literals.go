package sqlexec

import (
	"fmt"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// The engine compares a signed with an unsigned integer, and an integer with a string, as float64.
// That is wrong from 2^53 on, which has largeDigitCount digits.
const (
	largeInteger    = 1 << 53
	largeDigitCount = 16
)

// hasLargeInteger reports whether a statement may have a literal that convertIntegerLiterals changes.
func hasLargeInteger(text string, bindings Bindings) bool {
	for _, binding := range bindings {
		switch value := binding.(*expression.Literal).Value().(type) {
		case int64:
			if value >= largeInteger {
				return true
			}
		case string:
			if len(value) < 2*largeDigitCount && hasLargeInteger(value, nil) {
				return true
			}
		}
	}
	digitCount := 0
	for index := 0; index < len(text) && digitCount < largeDigitCount; index++ {
		if digitCount++; text[index] < '0' || text[index] > '9' {
			digitCount = 0
		}
	}
	return digitCount == largeDigitCount
}

// convertIntegerLiterals gives a literal the type of the BIGINT with which it is compared, if that
// keeps its value, as MySQL does.
func convertIntegerLiterals(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node := root.(type) {
	case *plan.InsertInto:
		source, identity, err := convertIntegerLiterals(ctx, node.Source)
		return node.WithSource(source), identity, err
	case *plan.Values:
		return node, transform.SameTree, nil
	}
	return transform.NodeExprsWithOpaque(ctx, root, func(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		switch current := current.(type) {
		case *plan.Subquery:
			query, identity, err := convertIntegerLiterals(ctx, current.Query)
			return current.WithQuery(query), identity, err
		case expression.Comparer, *expression.Between:
			operands := current.Children()
			converted := make([]sql.Expression, len(operands))
			for position, operand := range operands {
				converted[position] = convertLiteral(operand, operands[1-min(position, 1)].Type(ctx))
			}
			result, err := current.WithChildren(ctx, converted...)
			return result, transform.NewTree, err
		}
		return current, transform.SameTree, nil
	})
}

func convertLiteral(operand sql.Expression, otherType sql.Type) sql.Expression {
	switch operand := operand.(type) {
	case expression.Tuple:
		converted := make(expression.Tuple, len(operand))
		for position, element := range operand {
			converted[position] = convertLiteral(element, otherType)
		}
		return converted
	case *expression.Literal:
		text := fmt.Sprint(operand.Value())
		if value, err := strconv.ParseUint(text, 10, 64); err == nil && otherType.Type() == sqltypes.Uint64 {
			return expression.NewLiteral(value, types.Uint64)
		}
		if value, err := strconv.ParseInt(text, 10, 64); err == nil && otherType.Type() == sqltypes.Int64 {
			return expression.NewLiteral(value, types.Int64)
		}
	}
	return operand
}
