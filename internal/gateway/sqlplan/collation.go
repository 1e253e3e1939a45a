package sqlplan

import (
	"context"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/scalar"
)

// NormalizeEqualities normalizes the operands of equalities of text columns, and replaces the keys of hash
// joins, IN (SELECT ...) and uncorrelated EXISTS. It runs on the finished plan, because a join finds its index only by bare columns.
func NormalizeEqualities(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node := root.(type) {
	case *plan.InsertInto:
		if node.LiteralValueSource {
			return node, transform.SameTree, nil
		}
		source, identity, err := NormalizeEqualities(ctx, node.Source)
		return node.WithSource(source), identity, err
	case *plan.DescribeQuery:
		return node, transform.SameTree, nil
	}
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		lookup, isLookup := node.(*plan.HashLookup)
		if !isLookup {
			return transform.OneNodeExpressions(ctx, node, normalizeEquality)
		}
		return replaceHashKeys(ctx, lookup), transform.NewTree, nil
	})
}

func normalizeEquality(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch current := current.(type) {
	case *plan.Subquery:
		if query, isSame, err := NormalizeEqualities(ctx, current.Query); err != nil || !isSame {
			return current.WithQuery(query), transform.NewTree, err
		}
	case *plan.ExistsSubquery:
		if current.Query.CanCacheResults() {
			return &cachedExistence{Expression: current}, transform.NewTree, nil
		}
	case *plan.InSubquery:
		if subquery, isSubquery := current.RightChild.(*plan.Subquery); isSubquery {
			return &subqueryMembership{left: current.LeftChild, subquery: subquery}, transform.NewTree, nil
		}
	case *expression.Equals:
		if operands := current.Children(); normalizeStrings(ctx, operands) {
			return expression.NewEquals(operands[0], operands[1]), transform.NewTree, nil
		}
	}
	return current, transform.SameTree, nil
}

// findComparisonCollation returns the collation of one comparison, if all of its operands are strings.
func findComparisonCollation(ctx *sql.Context, operands []sql.Expression) (_ sql.CollationID, isText bool) {
	collation, coercibility := sql.Collation_binary, byte(math.MaxUint8)
	for _, operand := range operands {
		if operandType := operand.Type(ctx); types.IsTextOnly(operandType) {
			nextCollation, nextCoercibility := sql.GetCoercibility(ctx, operand)
			collation, coercibility = sql.ResolveCoercibility(collation, coercibility, nextCollation, nextCoercibility)
		} else if operandType != types.Null {
			return collation, false
		}
	}
	// The engine compares operands of one type under that type's collation.
	if firstType := operands[0].Type(ctx); types.TypesEqual(firstType, operands[1].Type(ctx)) {
		collation = scalar.GetTextCollation(firstType)
	}
	return collation, true
}

// normalizeStrings replaces the operands of one comparison if all are strings and its collation
// needs normalization.
func normalizeStrings(ctx *sql.Context, operands []sql.Expression) bool {
	collation, isText := findComparisonCollation(ctx, operands)
	if _, isNormalized := operands[0].(*accesspath.Normalized); isNormalized || !isText || !scalar.NeedsNormalization(collation) {
		return false
	}
	for index, operand := range operands {
		operands[index] = accesspath.Normalize(operand, collation)
	}
	return true
}

// normalizeKeys normalizes each operand under its own collation. It also descends into tuples.
func normalizeKeys(ctx *sql.Context, operands []sql.Expression) (_ []sql.Expression, isChanged bool) {
	operands = slices.Clone(operands)
	for index, operand := range operands {
		if tuple, isTuple := operand.(expression.Tuple); isTuple {
			elements, hasChangedElement := normalizeKeys(ctx, tuple)
			operands[index], isChanged = expression.Tuple(elements), isChanged || hasChangedElement
		} else if _, isNormalized := operand.(*accesspath.Normalized); !isNormalized && scalar.NeedsNormalization(scalar.GetTextCollation(operand.Type(ctx))) {
			operands[index], isChanged = accesspath.NormalizeKey(ctx, operand), true
		}
	}
	return operands, isChanged
}

func normalizeNodeKeys(ctx *sql.Context, node interface {
	sql.Node
	sql.Expressioner
},
) (sql.Node, transform.TreeIdentity, error) {
	keys, isChanged := normalizeKeys(ctx, node.Expressions())
	if !isChanged {
		return node, transform.SameTree, nil
	}
	normalized, err := node.WithExpressions(ctx, keys...)
	return normalized, transform.NewTree, err
}

func normalizeOrder(ctx *sql.Context, conditions sql.SortConditions) (_ sql.SortConditions, isChanged bool) {
	keys, isChanged := normalizeKeys(ctx, conditions.ToExpressions())
	return conditions.FromExpressions(ctx, keys...), isChanged
}

// correctExtremum returns MIN or MAX of text or an ENUM with an operand that compares normalized values, or nil.
func correctExtremum(ctx *sql.Context, call sql.Expression) sql.Expression {
	switch call.(type) {
	case *aggregation.Min, *aggregation.Max:
		operands := call.Children()
		if types.IsEnum(operands[0].Type(ctx)) {
			// The engine would compare positions in the list of members.
			corrected, _ := call.WithChildren(ctx, enumText{expression.NewEnumToString(operands[0])})
			return corrected
		}
		if text, isText := operands[0].Type(ctx).(sql.StringType); isText && scalar.NeedsNormalization(scalar.GetTextCollation(text)) {
			if _, isCorrected := text.(normalizingType); !isCorrected {
				operands[0] = &extremumOperand{operands[0], normalizingType{text}}
				corrected, _ := call.WithChildren(ctx, operands...)
				return corrected
			}
		}
	}
	return nil
}

// extremumOperand changes only the type of the embedded expression.
type extremumOperand struct {
	sql.Expression
	valueType normalizingType
}

func (operand *extremumOperand) Type(*sql.Context) sql.Type { return operand.valueType }

func (operand *extremumOperand) Children() []sql.Expression {
	return []sql.Expression{operand.Expression}
}

func (operand *extremumOperand) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &extremumOperand{children[0], operand.valueType}, nil
}

type normalizingType struct{ sql.StringType }

func (text normalizingType) Compare(ctx context.Context, left, right any) (int, error) {
	leftText, isLeftText := left.(string)
	rightText, isRightText := right.(string)
	if isLeftText && isRightText {
		left, right = scalar.NormalizeText(text.Collation(), leftText), scalar.NormalizeText(text.Collation(), rightText)
	}
	return text.StringType.Compare(ctx, left, right)
}

// columnCoercibility is the value of COERCIBILITY for a column.
const columnCoercibility = 2

// enumText is the member of an ENUM as text with the column's collation, which the engine would drop.
type enumText struct{ *expression.EnumToString }

func (text enumText) Type(ctx *sql.Context) sql.Type {
	return types.CreateText(text.Enum.Type(ctx).(sql.EnumType).Collation())
}

func (text enumText) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return text.Enum.Type(ctx).(sql.EnumType).Collation(), columnCoercibility
}

func (enumText) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return enumText{expression.NewEnumToString(children[0])}, nil
}

// String differs from the column's name, by which the engine would find an index for the comparison.
func (text enumText) String() string { return "text(" + text.Enum.String() + ")" }
