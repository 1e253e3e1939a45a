package sqlplan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// CorrectComparisons rewrites the comparisons that the engine would evaluate wrongly.
func CorrectComparisons(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node := root.(type) {
	case *plan.InsertInto:
		if node.LiteralValueSource {
			return node, transform.SameTree, nil
		}
		source, identity, err := CorrectComparisons(ctx, node.Source)
		return node.WithSource(source), identity, err
	case *plan.DescribeQuery:
		query, identity, err := CorrectComparisons(ctx, node.Query())
		return node.WithQuery(query), identity, err
	}
	root, sortIdentity, err := transform.NodeWithOpaque(ctx, root, normalizeSortKeys)
	if err != nil {
		return nil, transform.SameTree, err
	}
	root, identity, err := transform.NodeExprsWithNodeWithOpaque(ctx, root,
		func(ctx *sql.Context, owner sql.Node, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			corrected, identity, err := correctComparison(ctx, current)
			switch owner.(type) {
			case *plan.GroupBy, *plan.Project, *plan.Having, *plan.Sort:
				if _, isSubquery := current.(*plan.Subquery); identity == transform.NewTree && err == nil && !isSubquery {
					corrected = &namedComparison{corrected, current.String()}
				}
			}
			return corrected, identity, err
		})
	return root, identity && sortIdentity, err
}

// namedComparison prints as the comparison that it corrects. The engine matches the expressions of
// a SELECT with those of its GROUP BY and its aggregates by their text.
type namedComparison struct {
	sql.Expression
	text string
}

func (named *namedComparison) String() string { return named.text }

func (named *namedComparison) Children() []sql.Expression { return []sql.Expression{named.Expression} }

func (named *namedComparison) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &namedComparison{children[0], named.text}, nil
}

func correctComparison(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch current := current.(type) {
	case *plan.Subquery:
		query, identity, err := CorrectComparisons(ctx, current.Query)
		return current.WithQuery(query), identity, err
	case *expression.Like:
		corrected := correctLike(ctx, current)
		return corrected, transform.TreeIdentity(corrected == current), nil
	case expression.Comparer, *expression.Between:
		if expanded, err := expandRowComparison(ctx, current); expanded != nil || err != nil {
			return expanded, transform.NewTree, err
		}
		corrected, err := correctOperands(ctx, current)
		if err != nil {
			return nil, transform.SameTree, err
		}
		corrected = preventUnsoundPlans(ctx, corrected)
		return corrected, transform.TreeIdentity(corrected == current), nil
	}
	return current, transform.SameTree, nil
}

func correctLike(ctx *sql.Context, like *expression.Like) sql.Expression {
	switch pattern := like.RightChild.(type) {
	case *expression.Literal:
		// Unless ESCAPE is given, the engine turns a pattern into a range without regard to escapes, and
		// one without wildcards into an equality, which may ignore trailing spaces.
		escaped := expression.NewLike(like.LeftChild, pattern, expression.NewLiteral(`\`, types.LongText))
		switch text, _ := pattern.Value().(string); {
		case like.Escape != nil:
		case strings.Contains(fmt.Sprint(pattern.Value()), `\`):
			return escaped
		case !strings.ContainsAny(text, "%_") && types.IsTextOnly(like.LeftChild.Type(ctx)) && types.IsTextOnly(pattern.Type(ctx)):
			return expression.NewAnd(makeDisjunction(ctx, like.LeftChild, expression.Tuple{pattern}), escaped)
		}
	case *expression.Binary:
		// LIKE BINARY would use the collation of the left side.
		if types.IsTextOnly(like.LeftChild.Type(ctx)) {
			return expression.NewLike(expression.NewBinary(like.LeftChild), pattern, like.Escape)
		}
	}
	return like
}

func normalizeSortKeys(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if sort, isSort := node.(*plan.Sort); isSort {
		return normalizeNodeKeys(ctx, sort)
	}
	return node, transform.SameTree, nil
}

// normalizeOperands normalizes the strings of one comparison under its collation. It leaves an
// equality of two columns to NormalizeEqualities.
func normalizeOperands(ctx *sql.Context, operands []sql.Expression, isRange bool) bool {
	return (isRange || !hasColumn(ctx, operands[0]) || !hasColumn(ctx, operands[1])) && normalizeStrings(ctx, operands)
}

func correctOperands(ctx *sql.Context, comparison sql.Expression) (sql.Expression, error) {
	isRange := true
	switch comparison.(type) {
	case *expression.Equals, *expression.NullSafeEquals:
		isRange = false
	case *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual, *expression.Between:
	default:
		return comparison, nil
	}
	operands := comparison.Children()
	corrected, isChanged := slices.Clone(operands), false
	for position := 1; position < len(operands); position++ {
		for _, pair := range [][2]int{{0, position}, {position, 0}} {
			if field, isField := corrected[pair[0]].(*expression.GetField); isField {
				corrected[pair[0]] = correctOperand(ctx, field, operands[pair[1]], isRange)
				isChanged = isChanged || corrected[pair[0]] != field
			}
		}
	}
	if !normalizeOperands(ctx, corrected, isRange) && !isChanged {
		return comparison, nil
	}
	return comparison.WithChildren(ctx, corrected...)
}

// correctOperand returns a column in the type in which MySQL compares it with other.
func correctOperand(ctx *sql.Context, operand, other sql.Expression, isRange bool) sql.Expression {
	field, isField := operand.(*expression.GetField)
	switch {
	case !isField:
	case needsDecimal(ctx, field.Type(ctx), other):
		return expression.NewGetFieldWithTable(field.Index(), int(field.TableId()), types.InternalDecimalType,
			field.Database(), field.Table(), field.Name(), field.IsNullable(ctx)).WithId(field.Id())
	case types.IsEnum(field.Type(ctx)) && types.IsTextOnly(other.Type(ctx)) && (isRange || hasColumn(ctx, other)):
		// The engine would compare positions in the list of members.
		return enumText{expression.NewEnumToString(field)}
	}
	return operand
}

// needsDecimal reports whether the engine would lose digits. It rounds to the scale of a DECIMAL
// column, and compares a BIGINT with a string, or with an integer of the other signedness, as float64.
func needsDecimal(ctx *sql.Context, columnType sql.Type, other sql.Expression) bool {
	kind, otherKind := columnType.Type(), other.Type(ctx).Type()
	switch kind {
	case sqltypes.Decimal:
		return !columnType.Equals(other.Type(ctx)) && (otherKind == sqltypes.Decimal || sqltypes.IsFloat(otherKind) || sqltypes.IsText(otherKind))
	case sqltypes.Int64, sqltypes.Uint64:
		return otherKind != kind && (otherKind == sqltypes.Int64 || otherKind == sqltypes.Uint64 || sqltypes.IsText(otherKind) && !hasColumn(ctx, other))
	}
	return false
}

// preventUnsoundPlans hides a comparison from the optimizations that would change its result.
func preventUnsoundPlans(ctx *sql.Context, comparison sql.Expression) sql.Expression {
	switch comparison := comparison.(type) {
	case *expression.InTuple:
		return correctList(ctx, comparison)
	case *expression.NullSafeEquals:
		// <=> ignores the collation, and the first lookup of a join on it returns every row that is not NULL.
		left, right := comparison.Left(), comparison.Right()
		if _, isRow := left.(expression.Tuple); !isRow && (hasColumn(ctx, left) && hasColumn(ctx, right) || types.IsTextOnly(left.Type(ctx))) {
			isEqual := preventUnsoundPlans(ctx, expression.NewEquals(left, right))
			return expression.NewOr(
				expression.JoinAnd(isEqual, expression.NewNot(expression.NewIsNull(left)), expression.NewNot(expression.NewIsNull(right))),
				expression.NewAnd(expression.NewIsNull(left), expression.NewIsNull(right)))
		}
	case *expression.Equals:
		// The key of a hash join would be computed without the columns that the subquery references.
		if hasCorrelatedSubquery(ctx, comparison) {
			return expression.WrapExpression(comparison)
		}
		// A lookup or hash join uses the collation of only one side.
		leftType, isLeftText := comparison.Left().Type(ctx).(sql.StringType)
		rightType, isRightText := comparison.Right().Type(ctx).(sql.StringType)
		if isLeftText && isRightText && leftType.Collation() != rightType.Collation() && hasColumn(ctx, comparison.Left()) && hasColumn(ctx, comparison.Right()) {
			return expression.WrapExpression(comparison)
		}
	}
	return comparison
}

// correctList keeps an IN list only where it is right. IN ignores the collation, and a hashed list
// converts every element to the type of the first.
func correctList(ctx *sql.Context, in *expression.InTuple) sql.Expression {
	list, isList := in.Right().(expression.Tuple)
	if !isList || !hasColumn(ctx, in.Left()) {
		return in
	}
	leftType := in.Left().Type(ctx)
	list = slices.Clone(list)
	for position, element := range list {
		if literal, ok := element.(*expression.Literal); ok && types.IsInteger(leftType) && types.IsInteger(literal.Type(ctx)) {
			if value, inRange, err := leftType.Convert(ctx, literal.Value()); err == nil && inRange == sql.InRange {
				list[position] = expression.NewLiteral(value, leftType)
			}
		}
	}
	if slices.ContainsFunc(list, func(element sql.Expression) bool { return !isHashable(ctx, in.Left(), element) }) {
		return makeDisjunction(ctx, in.Left(), list)
	}
	return expression.NewInTuple(in.Left(), list)
}

// makeDisjunction returns a balanced tree of equalities.
func makeDisjunction(ctx *sql.Context, left sql.Expression, list expression.Tuple) sql.Expression {
	if len(list) == 1 {
		if expanded, err := expandRowComparison(ctx, expression.NewEquals(left, list[0])); expanded != nil && err == nil {
			return expanded
		}
		operands := []sql.Expression{correctOperand(ctx, left, list[0], false), list[0]}
		normalizeOperands(ctx, operands, false)
		return expression.NewEquals(operands[0], operands[1])
	}
	return expression.NewOr(makeDisjunction(ctx, left, list[:len(list)/2]), makeDisjunction(ctx, left, list[len(list)/2:]))
}

func isHashable(ctx *sql.Context, left, element sql.Expression) bool {
	if leftRow, isRow := left.(expression.Tuple); isRow {
		elementRow, _ := element.(expression.Tuple)
		// The engine reports rows of different lengths. It takes a row with a NULL for unequal instead of unknown.
		return len(leftRow) != len(elementRow) ||
			slices.EqualFunc(leftRow, elementRow, func(left, element sql.Expression) bool {
				return !left.IsNullable(ctx) && isHashable(ctx, left, element)
			})
	}
	leftType, elementType := left.Type(ctx), element.Type(ctx)
	if text, isText := leftType.(sql.StringType); isText {
		return text.Collation() == sql.Collation_utf8mb4_0900_bin && types.IsTextOnly(elementType)
	}
	return types.IsInteger(leftType) && types.IsInteger(elementType) && types.IsUnsigned(leftType) == types.IsUnsigned(elementType)
}

func hasColumn(ctx *sql.Context, operand sql.Expression) bool {
	return transform.InspectExpr(ctx, operand, func(_ *sql.Context, node sql.Expression) bool {
		_, isColumn := node.(*expression.GetField)
		return isColumn
	})
}

func hasCorrelatedSubquery(ctx *sql.Context, operand sql.Expression) bool {
	return transform.InspectExpr(ctx, operand, func(_ *sql.Context, node sql.Expression) bool {
		subquery, isSubquery := node.(*plan.Subquery)
		return isSubquery && !subquery.Correlated().Empty()
	})
}
