package query

// MySQL declares a column of EXCEPT or INTERSECT as NOT NULL although one operand may have NULL in it.
// It then compares an earlier row's value in the place of that NULL.

import (
	"slices"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// isDeclaredNullable reports true only if MySQL gives value a type that allows NULL.
func (layout *rowLayout) isDeclaredNullable(value sql.Expression) bool {
	return scalar.IsDeclaredNullable(layout.ctx, value, func(leaf sql.Expression) bool {
		switch leaf.(type) {
		case *expression.GetField, *expression.Literal:
			return leaf.IsNullable(layout.ctx) && !layout.notNullSlots.Contains(getFieldSlot(leaf))
		}
		_, isSubquery := leaf.(*scalarSubquery)
		return isSubquery
	})
}

// nullCheck rejects a row with such a NULL that equals a row of the other operand in the remaining columns.
type nullCheck struct {
	notNullKeys, otherKeys []sortKey
	// rightRows and rightRowsWithNull count the values of otherKeys.
	rightRows, rightRowsWithNull keySet
}

// isResultNullable is isDeclaredNullable for the column at index of a set operation.
func (layout *rowLayout) isResultNullable(operands []setOperand, index int) (isNullable bool) {
	for _, operand := range operands {
		switch isOperandNullable := layout.isDeclaredNullable(operand.outputs[index].makeField()); operand.kind {
		case ast.UnionStr:
			isNullable = isNullable || isOperandNullable
		case ast.IntersectStr:
			isNullable = isNullable && isOperandNullable
		}
	}
	return isNullable
}

// makeNullCheck takes the operands up to the one after the EXCEPT or INTERSECT.
func (planner *planner) makeNullCheck(operands []setOperand, keys []sortKey) (check nullCheck) {
	for index, key := range keys {
		if slices.ContainsFunc(operands, func(operand setOperand) bool { return operand.outputs[index].Nullable }) && !planner.isResultNullable(operands, index) {
			check.notNullKeys = append(check.notNullKeys, key)
		} else {
			check.otherKeys = append(check.otherKeys, key)
		}
	}
	return check
}

func (check *nullCheck) hasNull(row sql.Row) bool {
	return slices.ContainsFunc(check.notNullKeys, func(key sortKey) bool { return row[getFieldSlot(key.value)] == nil })
}

func (check *nullCheck) addRightRow(ctx *sql.Context, row sql.Row) (err error) {
	if len(check.notNullKeys) > 0 {
		_, err = check.rightRows.addCount(ctx, check.otherKeys, row, 1)
	}
	if err == nil && check.hasNull(row) {
		_, err = check.rightRowsWithNull.addCount(ctx, check.otherKeys, row, 1)
	}
	return err
}

func (check *nullCheck) checkLeftRow(ctx *sql.Context, row sql.Row) error {
	candidates := &check.rightRowsWithNull
	if check.hasNull(row) {
		candidates = &check.rightRows
	}
	if len(candidates.counts) == 0 {
		return nil
	}
	if count, err := candidates.addCount(ctx, check.otherKeys, row, -1); count == 0 {
		return err
	}
	return sqlerror.NewNotSupported("NULL in a column of EXCEPT or INTERSECT that is NOT NULL in the other operand; exclude it with IS NOT NULL")
}
