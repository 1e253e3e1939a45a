package scalar

// A parallel scan evaluates copies of a statement's expressions, and merges the states of its aggregates.

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

// CopyExpression returns an equal expression that one other goroutine may evaluate under WithWarningList during
// the current statement. It returns nil if root is volatile, or has a node of another package, such as a subquery.
func CopyExpression(root sql.Expression) sql.Expression { return new(copier).copyTree(root) }

// ReplaceParameters is CopyExpression for use after the statement. It reads nothing that a concurrent execution of a cached plan writes.
func ReplaceParameters(root sql.Expression, getReplacement func(*Parameter) sql.Expression) sql.Expression {
	return (&copier{getReplacement: getReplacement}).copyTree(root)
}

type copier struct {
	// getReplacement is nil for a copy within the statement.
	getReplacement func(*Parameter) sql.Expression
	hasFailed      bool
}

func (state *copier) copyTree(root sql.Expression) sql.Expression {
	if copied := state.copyNode(root); !state.hasFailed {
		return copied
	}
	return nil
}

func (state *copier) copyNode(source sql.Expression) sql.Expression {
	switch node := source.(type) {
	case *expression.GetField, *expression.Literal, *expression.UserVar:
	case *Parameter:
		if state.getReplacement != nil {
			return state.getReplacement(node)
		}
	case *expression.And:
		return expression.NewAnd(state.copyNode(node.LeftChild), state.copyNode(node.RightChild))
	case *expression.Or:
		return expression.NewOr(state.copyNode(node.LeftChild), state.copyNode(node.RightChild))
	case *expression.Not:
		return expression.NewNot(state.copyNode(node.Child))
	case *expression.IsNull:
		return expression.NewIsNull(state.copyNode(node.Child))
	case *RowList:
		return makeRowList(state.copyNode(node.Expression))
	case unrounded:
		return unrounded{state.copyNode(node.call).(*call)}
	case *call:
		state.hasFailed = state.hasFailed || node.function.isVolatile
		// An execution writes lastPattern.
		return &call{name: node.name, function: node.function, operands: state.copyOperands(node.operands), classes: node.classes, shared: node.shared, result: node.result}
	case *comparison:
		copied := comparison{
			operator: node.operator, results: node.results, rules: node.rules, isConstantList: node.isConstantList,
			operands: state.copyOperands(node.operands), mixedConstants: state.copyOperands(node.mixedConstants),
		}
		if state.getReplacement == nil {
			copied.otherBound, copied.statementID, copied.constants = node.otherBound, node.statementID, slices.Clone(node.constants)
		}
		if node.upperBound != nil {
			copied.upperBound = state.copyNode(node.upperBound).(*comparison)
		}
		return &copied
	default:
		state.hasFailed = true
	}
	return source
}

func (state *copier) copyOperands(operands []operand) []operand {
	operands = slices.Clone(operands)
	for index := range operands {
		operands[index].source = state.copyNode(operands[index].source)
	}
	return operands
}

// WarningList receives warnings in place of a session, which is not safe for concurrent use.
type WarningList struct {
	Warnings []*sql.Warning
	maxCount int
}

type warningListKey struct{}

// WithWarningList returns a context whose evaluations add to the list as many warnings as the session has room for.
func WithWarningList(ctx *sql.Context) (*sql.Context, *WarningList) {
	list := &WarningList{maxCount: maxWarningCount - int(ctx.WarningCount())}
	return ctx.WithContext(context.WithValue(ctx.Context, warningListKey{}, list)), list
}

// AddToSession reports the warnings.
func (list *WarningList) AddToSession(session sql.Session) {
	for index := 0; index < len(list.Warnings) && session.WarningCount() < maxWarningCount; index++ {
		session.Warn(list.Warnings[index])
	}
}

// IsStepFunction reports whether condition, which reads one column, only compares that with constants in the column's order.
func IsStepFunction(condition sql.Expression) bool {
	switch node := condition.(type) {
	case *expression.And, *expression.Or, *expression.Not:
		return !slices.ContainsFunc(node.Children(), func(child sql.Expression) bool { return !IsStepFunction(child) })
	case *expression.IsNull:
		_, isColumn := node.Child.(*expression.GetField)
		return isColumn
	case *comparison:
		column, rule := &node.operands[0], node.rules[0]
		if _, isColumn := column.source.(*expression.GetField); !isColumn || !node.isConstantList || rule != (comparator{domain: rule.domain}) {
			return false
		}
		// The other combinations reject some values of the column.
		switch column.kind {
		case kindSigned, kindUnsigned, kindFloat, kindDouble:
			return rule.domain == kindDecimal || rule.domain == kindDouble
		case kindDecimal:
			return rule.domain == kindDecimal
		default:
			return column.kind.hasDate() && rule.domain.hasDate()
		}
	}
	return false
}

// FindStep takes a condition for which IsStepFunction holds, and a row whose column is not NULL. The step does not
// decrease as the column's value increases, and rows with equal steps have equal results.
func FindStep(ctx *sql.Context, condition sql.Expression, row sql.Row) (step int, err error) {
	bound, isComparison := condition.(*comparison)
	if !isComparison {
		for _, child := range condition.Children() {
			childStep, childErr := FindStep(ctx, child, row)
			step, err = step+childStep, cmp.Or(err, childErr)
		}
		return step, err
	}
	state, column, rule := &evaluation{ctx: ctx}, &bound.operands[0], bound.rules[0]
	value := rule.convertOperand(state, state.evaluateOperand(column, row), column)
	if bound.searchConstants(state, value); state.err != nil {
		return 0, state.err
	}
	// checkFoldedConstant may reject zero.
	if number, isDecimal := value.(*apd.Decimal); isDecimal {
		step = number.Sign()
	}
	if len(bound.constants) >= minSortedElementCount {
		position, isFound := slices.BinarySearchFunc(bound.constants, value, func(left, right any) int { return rule.compareValues(state, left, right) })
		return step + 2*position + selectValue(isFound, 1, 0), state.err
	}
	for _, element := range bound.constants {
		step += rule.compareValues(state, value, element)
	}
	return step, state.err
}

// FindTruncatedColumn returns the column of which value is the date or the year, or nil. If two rows have equal values, so have all between them in that column.
func FindTruncatedColumn(value sql.Expression) sql.Expression {
	if bound, isCall := value.(*call); isCall && (bound.name == "date" || bound.name == "year" || bound.name == "cast to date") && bound.operands[0].kind.hasDate() {
		if column, isColumn := bound.operands[0].source.(*expression.GetField); isColumn {
			return column
		}
	}
	return nil
}

// MergeableBuffer is the buffer of an Aggregate for which IsMergeable holds.
type MergeableBuffer interface {
	sql.AggregationBuffer
	// SetPosition precedes Update. MIN and MAX return the value with the least position among equal ones.
	SetPosition(position uint64)
	// MergeBuffer adds the rows of a buffer of the same aggregate, or of a copy.
	MergeBuffer(other MergeableBuffer) error
	// AddSum adds valueCount values to a SUM or an AVG. Their sum is the 128-bit integer (high, low) divided by 10^scale.
	AddSum(valueCount, high int64, low uint64, scale int) error
}

// IsMergeable reports whether the result is independent of the order of the rows, given their positions.
func (bound *Aggregate) IsMergeable(hasQuotient bool) bool {
	switch bound.name {
	case "sum", "avg":
		return bound.result.kind == kindDecimal && (!bound.RoundsEachStep || !hasQuotient && bound.operands[0].scale < maxScale)
	case "min", "max", "bit_and", "bit_or", "bit_xor":
		return bound.result.kind != kindJSON && !bound.operands[0].keepsScale
	}
	return false
}

// CopyAggregate is CopyExpression for an aggregate.
func (bound *Aggregate) CopyAggregate() *Aggregate {
	copied := *bound
	if copied.call, _ = CopyExpression(bound.call).(*call); copied.call == nil {
		return nil
	}
	return &copied
}

func (state *accumulator) SetPosition(position uint64) { state.rowPosition = position }

func (state *accumulator) MergeBuffer(other MergeableBuffer) error {
	added := other.(*accumulator)
	switch state.valueCount += added.valueCount; {
	case added.valueCount == 0:
	case state.name == "sum" || state.name == "avg":
		state.addToTotal(&added.total)
		state.addToTotal(added.partial.makeDecimal())
	case state.name == "min" || state.name == "max":
		state.keepExtremum(added.value, added.extremumPosition)
	default:
		state.aggregate.definition.addValue(state, added.value)
	}
	return state.err
}

func (state *accumulator) AddSum(valueCount, high int64, low uint64, scale int) error {
	var lowPart apd.BigInt
	sum := apd.Decimal{Exponent: int32(-scale), Negative: high < 0}
	sum.Coeff.Lsh(sum.Coeff.SetInt64(high), 64)
	sum.Coeff.Abs(sum.Coeff.Add(&sum.Coeff, lowPart.SetUint64(low)))
	state.valueCount += valueCount
	state.addToTotal(&sum)
	return state.err
}

func (state *accumulator) addToTotal(addend *apd.Decimal) {
	_, err := apd.BaseContext.Add(&state.total, &state.total, addend)
	state.setError(err)
}
