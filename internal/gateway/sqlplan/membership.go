package sqlplan

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlnumeric"
)

// minHashedElementCount is the length from which hashing a list costs less than searching it.
const minHashedElementCount = 8

// OptimizeFilters replaces the long lists of constants and the comparisons of integers in the filters
// of a finished plan. The engine would compare each row with each element of a list, unless all are
// literals that it can hash without a collation.
func OptimizeFilters(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if filter, isFilter := node.(*plan.Filter); isFilter {
			if predicate, isChanged := optimizePredicate(ctx, filter.Expression); isChanged {
				optimized, err := filter.WithExpressions(ctx, predicate)
				return optimized, transform.NewTree, err
			}
		}
		return node, transform.SameTree, nil
	})
}

func optimizePredicate(ctx *sql.Context, predicate sql.Expression) (_ sql.Expression, isChanged bool) {
	if test := newMembershipTest(ctx, predicate); test != nil {
		return test, true
	}
	if comparison := sqlnumeric.NewIntegerComparison(ctx, predicate); comparison != nil {
		return comparison, true
	}
	switch predicate.(type) {
	case *expression.And, *expression.Not:
		operands := predicate.Children()
		for index, operand := range operands {
			if optimized, isOptimized := optimizePredicate(ctx, operand); isOptimized {
				operands[index], isChanged = optimized, true
			}
		}
		if optimized, err := predicate.WithChildren(ctx, operands...); isChanged && err == nil {
			return optimized, true
		}
	}
	return predicate, false
}

// membershipTest evaluates the embedded IN list, or disjunction of equalities, of one column with
// constants. It leaves to that expression all values but integers and strings.
type membershipTest struct {
	sql.Expression
	column   sql.Expression
	elements []sql.Expression

	// The fields below describe the elements in the statement that statementID names.
	statementID uint64
	// keys is nil if an element has no key.
	keys    map[any]bool
	hasNull bool
}

// newMembershipTest returns nil if predicate is not such a list.
func newMembershipTest(ctx *sql.Context, predicate sql.Expression) *membershipTest {
	test := &membershipTest{Expression: predicate}
	switch predicate := predicate.(type) {
	case *expression.InTuple:
		test.column = predicate.Left()
		test.elements, _ = predicate.Right().(expression.Tuple)
	case *expression.Or:
		for _, disjunct := range expression.SplitDisjunction(predicate) {
			equality, isEquality := disjunct.(*expression.Equals)
			if !isEquality || test.column != nil && !isSameColumn(test.column, equality.Left()) {
				return nil
			}
			test.column, test.elements = equality.Left(), append(test.elements, equality.Right())
		}
	}
	isVariable := func(element sql.Expression) bool {
		_, isConstant := removeNormalization(element).(interface{ Value() any })
		return !isConstant
	}
	if len(test.elements) < minHashedElementCount || !isSameColumn(test.column, test.column) || slices.ContainsFunc(test.elements, isVariable) {
		return nil
	}
	if columnType := test.column.Type(ctx); !types.IsInteger(columnType) && !types.IsDecimal(columnType) && !types.IsTextOnly(columnType) {
		return nil
	}
	return test
}

func removeNormalization(operand sql.Expression) sql.Expression {
	if normalized, isNormalized := operand.(*accesspath.Normalized); isNormalized {
		return normalized.Child
	}
	return operand
}

func isSameColumn(left, right sql.Expression) bool {
	leftField, isLeftField := removeNormalization(left).(*expression.GetField)
	rightField, isRightField := removeNormalization(right).(*expression.GetField)
	return isLeftField && isRightField && leftField.Index() == rightField.Index()
}

// makeKey returns a key that equal values share, or nil. A string is a number only if it spells an integer.
func (test *membershipTest) makeKey(ctx *sql.Context, value any) any {
	text, isText := value.(string)
	if columnType := test.column.Type(ctx); types.IsTextOnly(columnType) {
		if digest, err := digestValue(value, columnType); isText && err == nil {
			return digest
		}
		return nil
	}
	switch number := value.(type) {
	case int64:
		return value
	case int32:
		return int64(number)
	case int, int8, int16, uint8, uint16, uint32, uint64:
		text = fmt.Sprint(value)
	}
	if number, err := strconv.ParseInt(text, 10, 64); err == nil {
		return number
	}
	if number, err := strconv.ParseUint(text, 10, 64); err == nil {
		return number
	}
	return nil
}

// GetPredicate implements accesspath.Equivalent.
func (test *membershipTest) GetPredicate() sql.Expression { return test.Expression }

func (test *membershipTest) hashElements(ctx *sql.Context) {
	test.statementID, test.keys, test.hasNull = ctx.Pid(), make(map[any]bool, len(test.elements)), false
	for _, element := range test.elements {
		value, err := element.Eval(ctx, nil)
		key := test.makeKey(ctx, value)
		if err != nil || key == nil && value != nil {
			test.keys = nil
			return
		}
		test.keys[key], test.hasNull = true, test.hasNull || value == nil
	}
}

func (test *membershipTest) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if test.statementID != ctx.Pid() {
		test.hashElements(ctx)
	}
	value, err := test.column.Eval(ctx, row)
	if err != nil || value == nil {
		return nil, err
	}
	switch key := test.makeKey(ctx, value); {
	case key == nil || test.keys == nil:
		return test.Expression.Eval(ctx, row)
	case !test.keys[key] && test.hasNull:
		return nil, nil //nolint:nilnil // The SQL value NULL.
	default:
		return test.keys[key], nil
	}
}
