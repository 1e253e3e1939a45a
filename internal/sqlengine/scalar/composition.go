package scalar

import (
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"rangefill/internal/sqlengine/sqlerror"
)

func (described operand) isCallOf(names ...string) bool {
	inner, isCall := described.source.(*call)
	return isCall && slices.Contains(names, inner.name)
}

// checkComposition rejects a call whose result in MySQL depends on the function that computes an operand,
// and not only on the operand's type and value. TestNestedExpressions finds these.
func checkComposition(ctx *sql.Context, bound *call) error {
	if err := checkNullVariables(ctx, bound); err != nil {
		return err
	}
	for _, described := range bound.operands {
		if inner, isCall := described.source.(*call); isCall && (dependsOnFunction(bound, inner) || countsParameterBytes(bound, inner) || castsChosenFraction(bound, inner) && !isStoredDefinition(ctx)) {
			return sqlerror.NewNotSupported("%s as an operand of %s; CAST that operand", inner, bound.name)
		}
	}
	return nil
}

func dependsOnFunction(outer, inner *call) bool {
	isFractionalUnixTime := inner.name == "unix_timestamp" && inner.result.scale > 0
	switch outer.name {
	case "coalesce", "ifnull", "if", "case", "greatest", "least":
		return slices.ContainsFunc(outer.operands, func(other operand) bool {
			return inner.name == "year" && (other.kind == kindFloat || other.isColumn && other.kind.isInteger() && other.digitCount < 4 || other.kind == kindUnsigned && other.digitCount >= 19) ||
				isFractionalUnixTime && other.kind == kindDecimal && other.scale > inner.result.scale
		})
	case "/":
		return (inner.name == "abs" || inner.name == "negate") && inner.operands[0].kind.isTemporal()
	case "timediff":
		return inner.name == "convert_tz" && inner.operands[0].kind == kindDate
	case "md5", "sha1", "sha2":
		return (inner.name == "least" || inner.name == "greatest") && inner.result.kind == kindText
	case "cast to signed", "cast to unsigned":
		return isFractionalUnixTime || roundsChosenOperand(inner)
	case "div", "cast to decimal":
		return roundsChosenOperand(inner)
	}
	return false
}

// castsChosenFraction reports whether MySQL may round a half as a DECIMAL, although the result of an IF or the like is floating-point.
func castsChosenFraction(outer, choice *call) bool {
	return (outer.name == "cast to signed" || outer.name == "cast to unsigned") && choice.result.isChosen && (choice.result.kind == kindFloat || choice.result.kind == kindDouble) &&
		slices.ContainsFunc(choice.operands, func(branch operand) bool {
			return branch.kind == kindDecimal && branch.scale > 0 && !isWholeLiteral(branch)
		})
}

func isWholeLiteral(described operand) bool {
	literal, isLiteral := described.source.(*expression.Literal)
	if !isLiteral {
		return false
	}
	number, isDecimal := literal.Value().(*apd.Decimal)
	return isDecimal && roundDecimal(number, 0, apd.RoundDown).Cmp(number) == 0
}

// roundsChosenOperand reports whether an IF or the like has an exact operand with more digits than its floating-point result.
func roundsChosenOperand(choice *call) bool {
	return choice.result.isChosen && (choice.result.kind == kindFloat || choice.result.kind == kindDouble) &&
		slices.ContainsFunc(choice.operands, func(branch operand) bool { return branch.kind.isExact() && branch.digitCount > 15 })
}

// checkBitOperands rejects the operands that MySQL combines byte by byte.
func checkBitOperands(bound *call) error {
	if (bound.name == "&" || bound.name == "|" || bound.name == "^") && containsKind(bound.operands, func(group kind) bool { return group == kindBinary }) &&
		areAllKinds(bound.operands, func(group kind) bool { return group == kindBinary || group == kindHex }) {
		return sqlerror.NewNotSupported("the operator %s on binary strings; CAST them to UNSIGNED", bound.name)
	}
	return nil
}

// DifferOnlyInSpelling reports whether two calls differ only in string constants that the connection's collation considers equal.
func DifferOnlyInSpelling(ctx *sql.Context, left, right sql.Expression) (hasDifference bool) {
	var areSimilar func(left, right sql.Expression) bool
	areSimilar = func(left, right sql.Expression) bool {
		first, second := describeOperand(ctx, left), describeOperand(ctx, right)
		if bound, isCall := left.(*call); isCall {
			return second.isCallOf(bound.name) && slices.EqualFunc(left.Children(), right.Children(), areSimilar)
		}
		leftText, isLeftText := evaluateConstant(ctx, &first, classAny).(string)
		if rightText, isRightText := evaluateConstant(ctx, &second, classAny).(string); isLeftText && isRightText {
			hasDifference = hasDifference || leftText != rightText
			return getCollationRules(ctx.GetCollation()).CompareTexts(leftText, rightText) == 0
		}
		return left.String() == right.String()
	}
	isSimilar := areSimilar(left, right)
	return isSimilar && hasDifference
}
