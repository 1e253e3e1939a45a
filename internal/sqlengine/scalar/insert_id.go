package scalar

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
)

// insertIDAssignment is LAST_INSERT_ID with an argument. The engine's function limits that to a signed BIGINT.
type insertIDAssignment struct {
	*function.LastInsertId
	argument operand
}

func newLastInsertID(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
	bound, err := function.NewLastInsertId(ctx, arguments...)
	if err != nil || len(arguments) == 0 {
		return bound, err
	}
	return &insertIDAssignment{bound.(*function.LastInsertId), describeOperand(ctx, arguments[0])}, nil
}

// WithChildren implements sql.Expression.
func (*insertIDAssignment) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return newLastInsertID(ctx, children...)
}

// Eval implements sql.Expression.
func (assignment *insertIDAssignment) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	state := evaluation{ctx: ctx}
	value := state.evaluateOperand(&assignment.argument, row)
	if value == nil {
		return nil, state.err
	}
	insertID := state.convertToInteger(value, &assignment.argument).getBits()
	if state.err == nil {
		ctx.GetLastQueryInfo().LastInsertId.Store(int64(insertID))
	}
	return insertID, state.err
}
