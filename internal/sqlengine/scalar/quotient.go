package scalar

// These expressions let package query decide where a quotient is rounded to the scale of its type.

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/sqlerror"
)

// unrounded is a decimal with the digits beyond the scale of its type.
type unrounded struct{ *call }

func (source unrounded) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return source.computeValue(ctx, row)
}

// NewUnrounded returns source with the extra digits that MySQL passes from a quotient to an enclosing
// expression. Whatever holds the value must be read through NewConversion, which rounds a final result.
func NewUnrounded(source sql.Expression) sql.Expression {
	if bound, isCall := source.(*call); isCall && bound.result.kind == kindDecimal {
		return unrounded{bound}
	}
	return source
}

// branchRounded is an IF or a CASE whose value is rounded to the scale of the chosen branch.
type branchRounded struct{ *call }

func (source branchRounded) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	in := invocation{evaluation: evaluation{ctx: ctx}, call: source.call, row: row}
	branch := in.findPrintedOperand(&in.operands[in.chooseBranch()])
	value := in.convertToType(in.evaluateOperand(branch, row), branch, &in.result)
	if number, isDecimal := value.(*apd.Decimal); isDecimal {
		value = in.result.roundToScale(number)
	}
	return value, in.err
}

// NewBranchRounded returns source as MySQL sends it to a client: a quotient under IF or CASE has the digits of its own type.
func NewBranchRounded(source sql.Expression) sql.Expression {
	if bound, isCall := source.(*call); isCall && bound.result.keepsScale && bound.result.kind == kindDecimal {
		return branchRounded{bound}
	}
	return source
}

// NewPadded returns source as a temporary table holds it: an IF or a CASE has all digits of its type.
func NewPadded(source sql.Expression) sql.Expression {
	bound, isCall := source.(*call)
	if !isCall || !bound.result.keepsScale || bound.result.kind != kindDecimal {
		return source
	}
	padded := *bound
	padded.result.keepsScale = false
	return &padded
}

// branchChecked is an IF or a CASE of which it is unknown whether MySQL rounds it as branchRounded does.
type branchChecked struct{ *call }

func (source branchChecked) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	stored, err := source.call.Eval(ctx, row)
	if stored == nil || err != nil {
		return nil, err
	}
	sent, err := branchRounded(source).Eval(ctx, row)
	if err == nil && sent.(*apd.Decimal).Cmp(stored.(*apd.Decimal)) != 0 {
		err = sqlerror.NewNotSupported("%s in a derived table or under DISTINCT, where a quotient has fewer digits than another branch; ROUND the quotient", source)
	}
	return sent, err
}

// NewBranchChecked returns source, which is not volatile, and rejects the values that NewBranchRounded changes.
func NewBranchChecked(source sql.Expression) sql.Expression {
	if rounded, hasBranches := NewBranchRounded(source).(branchRounded); hasBranches {
		return branchChecked(rounded)
	}
	return source
}

// NewPaddedAndChecked combines NewPadded and NewBranchChecked.
func NewPaddedAndChecked(source sql.Expression) sql.Expression {
	if _, hasBranches := NewBranchRounded(source).(branchRounded); hasBranches {
		return branchChecked{NewPadded(source).(*call)}
	}
	return source
}

// NewAgreement returns the value of two conditions between which MySQL's plan chooses. It fails with
// rejection for a row on which they differ.
func NewAgreement(ctx *sql.Context, first, second sql.Expression, rejection error) sql.Expression {
	function := defineFunction("ll", returnBoolean, func(in *invocation) any {
		result := in.evaluateArgument(0)
		if result != in.evaluateArgument(1) {
			return in.setError(rejection)
		}
		return result
	})
	return newInternalCall(ctx, "agreement", function.markLazy().setSyntax("(%s AND %s)"), types.Boolean, first, second)
}
