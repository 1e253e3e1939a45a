package scalar

import (
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

func (described operand) isCallOf(names ...string) bool {
	inner, isCall := described.source.(*call)
	return isCall && slices.Contains(names, inner.name)
}

// checkComposition rejects a call whose result in MySQL depends on the function that computes an operand,
// and not only on the operand's type and value. TestNestedExpressions finds these.
func checkComposition(ctx *sql.Context, bound *call) error {
	for _, described := range bound.operands {
		if inner, isCall := described.source.(*call); isCall && dependsOnFunction(ctx, bound, inner) {
			return sqlerror.NewNotSupported("%s as an operand of %s; CAST that operand", inner, bound.name)
		}
	}
	return nil
}

func dependsOnFunction(ctx *sql.Context, outer, inner *call) bool {
	isFractionalUnixTime := inner.name == "unix_timestamp" && inner.result.scale > 0
	switch outer.name {
	case "coalesce", "ifnull", "if", "case", "greatest", "least":
		return slices.ContainsFunc(outer.operands, func(other operand) bool {
			return inner.name == "year" && (other.kind == kindFloat || other.kind == kindUnsigned && other.digitCount >= 19) ||
				isFractionalUnixTime && other.kind == kindDecimal && other.scale > inner.result.scale
		})
	case "timediff":
		return inner.name == "convert_tz" && inner.operands[0].kind == kindDate
	case "md5", "sha1", "sha2":
		return (inner.name == "least" || inner.name == "greatest") && inner.result.kind == kindText
	case "cast to signed", "cast to unsigned":
		return isFractionalUnixTime || roundsChosenOperand(inner)
	case "div", "cast to decimal":
		return roundsChosenOperand(inner) || describeOperand(ctx, inner).isMixedExtremum()
	}
	return false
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

// NewStoredValue returns source as an item that MySQL may write to a temporary table. It rejects a
// result of REPLACE that is longer than the type that MySQL derives for it, and so would be truncated.
func NewStoredValue(source sql.Expression) sql.Expression {
	bound, isCall := source.(*call)
	if !isCall || bound.name != "replace" {
		return source
	}
	checked := *bound
	checked.function = defineFunction(bound.function.parameters, nil, func(in *invocation) any {
		result := computeReplacement(in)
		if text, _ := result.(string); utf8.RuneCountInString(text) > in.getDeclaredLength(0)*max(in.getDeclaredLength(2)-1, 1) {
			return in.rejectValue("storing the result %.64q of %s in a derived or grouped table; CAST its first argument to a longer CHAR", text, in.call)
		}
		return result
	})
	return &checked
}

// getDeclaredLength returns the characters of an argument's string type, or else of its value.
func (in *invocation) getDeclaredLength(index int) int {
	described := &in.operands[index]
	if textType, isText := described.valueType.(sql.StringType); isText && (!described.isConstant || described.isCallOf("cast to char")) {
		return int(min(textType.MaxCharacterLength(), MaxStringBytes))
	}
	return utf8.RuneCountInString(in.getText(index))
}
