package sqlplan

import (
	"fmt"
	"slices"

	"rangefill/internal/sqlengine/scalar"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// subqueryMembership is left IN (SELECT ...). The engine would round left to the type of the subquery,
// and ignore collations and NULLs in rows.
type subqueryMembership struct {
	left     sql.Expression
	subquery *plan.Subquery

	// The expressions below are evaluated on a pair: the values of left, followed by a row of the subquery.
	equality          sql.Expression
	leftKey, rightKey *equalityKey
	// cachedRows is nil unless the subquery is uncorrelated and has run.
	cachedRows *subqueryRows
}

type subqueryRows struct {
	all, withNull []sql.Row
	// byKey holds the rows that have no NULL.
	byKey map[string][]sql.Row
}

// operandField is a column of a pair, with the collation and the coercibility of its source.
type operandField struct {
	*expression.GetField
	source sql.Expression
}

func (field operandField) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, field.source)
}

func (membership *subqueryMembership) buildEquality(ctx *sql.Context) error {
	operands, columns := splitRow(membership.left), membership.subquery.Query.Schema(ctx)
	operandTypes, isRow := membership.left.Type(ctx).(types.TupleType)
	if isRow && len(operands) == 1 {
		// left is a subquery that returns a row.
		operands = nil
		for index, operandType := range operandTypes {
			operands = append(operands, expression.NewGetField(index, operandType, "", true))
		}
	}
	if len(operands) != len(columns) {
		return sql.ErrInvalidOperandColumns.New(len(operands), len(columns))
	}
	var lefts, rights, equalities []sql.Expression
	for index, operand := range operands {
		var left sql.Expression = expression.NewGetField(index, operand.Type(ctx), "", true)
		right := expression.NewGetField(len(columns)+index, columns[index].Type, "", true)
		if types.IsTextOnly(operand.Type(ctx)) && types.IsTextOnly(right.Type(ctx)) {
			left = operandField{left.(*expression.GetField), operand}
		}
		equality, err := scalar.NewCall(ctx, "=", left, right)
		if err != nil {
			return err
		}
		leftSide, rightSide, _ := scalar.SplitEquality(equality)
		lefts, rights, equalities = append(lefts, leftSide), append(rights, rightSide), append(equalities, equality)
	}
	membership.equality = expression.JoinAnd(equalities...)
	membership.leftKey, membership.rightKey = newEqualityKeys(ctx, lefts, rights)
	return nil
}

func makeRow(value any) sql.Row {
	if values, isRow := value.([]any); isRow {
		return values
	}
	if values, isRow := value.(sql.Row); isRow {
		return values
	}
	return sql.Row{value}
}

func (membership *subqueryMembership) readRows(ctx *sql.Context, outerRow sql.Row) (*subqueryRows, error) {
	if membership.cachedRows != nil {
		return membership.cachedRows, nil
	}
	values, err := membership.subquery.EvalMultiple(ctx, outerRow)
	if err != nil {
		return nil, err
	}
	rows := &subqueryRows{byKey: map[string][]sql.Row{}}
	for _, value := range values {
		row := makeRow(value)
		if rows.all = append(rows.all, row); slices.Contains(row, nil) {
			// One scalar NULL has the effect of any number.
			if len(row) > 1 || len(rows.withNull) == 0 {
				rows.withNull = append(rows.withNull, row)
			}
			continue
		}
		key, err := membership.rightKey.encodeRow(ctx, slices.Concat(row, row))
		if err != nil {
			return nil, err
		}
		rows.byKey[string(key)] = append(rows.byKey[string(key)], row)
	}
	if membership.subquery.CanCacheResults() {
		membership.cachedRows = rows
	}
	return rows, nil
}

func (membership *subqueryMembership) Eval(ctx *sql.Context, outerRow sql.Row) (any, error) {
	if membership.equality == nil {
		if err := membership.buildEquality(ctx); err != nil {
			return nil, err
		}
	}
	value, err := membership.left.Eval(ctx, outerRow)
	if err != nil {
		return nil, err
	}
	left := makeRow(value)
	if value == nil {
		left = make(sql.Row, len(membership.leftKey.Tuple))
	}
	rows, err := membership.readRows(ctx, outerRow)
	if err != nil {
		return nil, err
	}
	if slices.Contains(left, nil) {
		return membership.findMatch(ctx, left, rows.all)
	}
	key, err := membership.leftKey.encodeRow(ctx, left)
	if err != nil {
		return nil, err
	}
	if result, err := membership.findMatch(ctx, left, rows.byKey[string(key)]); result != false || err != nil {
		return result, err
	}
	return membership.findMatch(ctx, left, rows.withNull)
}

// findMatch returns the first result of comparing left with a candidate that is not false, or false.
func (membership *subqueryMembership) findMatch(ctx *sql.Context, left sql.Row, candidates []sql.Row) (any, error) {
	for _, candidate := range candidates {
		if result, err := membership.equality.Eval(ctx, slices.Concat(left, candidate)); result != false || err != nil {
			return result, err
		}
	}
	return false, nil
}

func (membership *subqueryMembership) String() string {
	return fmt.Sprintf("(%s IN %s)", membership.left, membership.subquery)
}

func (membership *subqueryMembership) Resolved() bool { return membership.subquery.Resolved() }

func (*subqueryMembership) Type(*sql.Context) sql.Type { return types.Boolean }

func (*subqueryMembership) IsNullable(*sql.Context) bool { return true }

func (membership *subqueryMembership) Children() []sql.Expression {
	return []sql.Expression{membership.left, membership.subquery}
}

func (membership *subqueryMembership) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	subquery, isSubquery := children[1].(*plan.Subquery)
	if !isSubquery {
		return nil, sql.ErrInvalidChildType.New(membership, children[1], membership.subquery)
	}
	return &subqueryMembership{left: children[0], subquery: subquery}, nil
}

// cachedExistence evaluates the embedded uncorrelated EXISTS once, instead of for each row.
type cachedExistence struct {
	sql.Expression
	result any
}

func (existence *cachedExistence) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if existence.result == nil {
		result, err := existence.Expression.Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		existence.result = result
	}
	return existence.result, nil
}

func (existence *cachedExistence) Children() []sql.Expression {
	return []sql.Expression{existence.Expression}
}

func (*cachedExistence) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &cachedExistence{Expression: children[0]}, nil
}
