package sqltable

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlnumeric"
)

// outOfRangeWarning is MySQL's ER_WARN_DATA_OUT_OF_RANGE.
const outOfRangeWarning = 1264

// assignedValue is a value on its way into a column. Left to the engine, an assignment would clamp
// or wrap a number that is out of range without an error, and JSON text would lose digits.
type assignedValue struct {
	sql.Expression
	columnType sql.Type
	isIgnoring bool
}

func (assigned assignedValue) Children() []sql.Expression {
	return []sql.Expression{assigned.Expression}
}

func (assigned assignedValue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	assigned.Expression = children[0]
	return assigned, nil
}

func (assigned assignedValue) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := assigned.Expression.Eval(ctx, row)
	if err != nil || value == nil {
		return nil, err
	}
	// The engine converts the result again, and reports every error of that.
	if types.IsJSON(assigned.columnType) {
		if text, isText := value.(string); isText {
			if document, err := sqlnumeric.ParseJSON(ctx, []byte(text)); err == nil {
				return document, nil
			}
		}
		return value, nil
	}
	clamped, inRange, err := assigned.columnType.Convert(ctx, value)
	if err != nil || inRange == sql.InRange {
		return value, nil //nolint:nilerr
	}
	err = sql.ErrValueOutOfRange.New(value, assigned.columnType)
	if !assigned.isIgnoring {
		return nil, err
	}
	ctx.Warn(outOfRangeWarning, "%v", err)
	if inRange == sql.Underflow && types.IsUnsigned(assigned.columnType) {
		return assigned.columnType.Zero(), nil
	}
	return clamped, nil
}

// CheckAssignments corrects how an analyzed INSERT or UPDATE converts values to its columns' types.
func CheckAssignments(ctx *sql.Context, root sql.Node) (sql.Node, error) {
	root, _, err := transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch write := node.(type) {
		case *plan.UpdateSource:
			checked, _, err := checkSetFields(ctx, write, write.Ignore)
			return checked, transform.NewTree, err
		case *plan.InsertInto:
			checked, _, err := checkSetFields(ctx, checkInsertedValues(ctx, write), write.Ignore)
			return checked, transform.NewTree, err
		}
		return node, transform.SameTree, nil
	})
	return root, err
}

func checkSetFields(ctx *sql.Context, node sql.Node, isIgnoring bool) (sql.Node, transform.TreeIdentity, error) {
	return transform.OneNodeExpressions(ctx, node, func(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if assignment, ok := current.(*expression.SetField); ok {
			if columnType := assignment.LeftChild.Type(ctx); types.IsInteger(columnType) || types.IsFloat(columnType) || types.IsJSON(columnType) {
				return expression.NewSetField(assignment.LeftChild, assignedValue{assignment.RightChild, columnType, isIgnoring}), transform.NewTree, nil
			}
		}
		return current, transform.SameTree, nil
	})
}

func checkInsertedValues(ctx *sql.Context, original *plan.InsertInto) *plan.InsertInto {
	insert, columns := *original, original.Destination.Schema(ctx)
	if source, ok := insert.Source.(*plan.Project); ok && len(source.Projections) == len(columns) {
		checked := *source
		checked.Projections = slices.Clone(source.Projections)
		for index, column := range columns {
			// Without IGNORE, an insert checks ranges itself.
			if types.IsJSON(column.Type) || insert.Ignore && types.IsUnsigned(column.Type) && !column.AutoIncrement {
				checked.Projections[index] = assignedValue{source.Projections[index], column.Type, insert.Ignore}
			}
		}
		insert.Source = &checked
	}
	return &insert
}
