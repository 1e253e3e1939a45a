package scalar

// MySQL derives too narrow a type for a few expressions, and so truncates their values if its plan writes
// them to a temporary table. The expressions in this file reject those values.

import (
	"fmt"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

// NewStoredValue returns source as an item that MySQL may write to a temporary table.
func NewStoredValue(ctx *sql.Context, source sql.Expression) sql.Expression {
	bound, isCall := source.(*call)
	if isCall && bound.name == "/" {
		return NewStoredQuotient(ctx, source, bound.operands[0].source)
	} else if !isCall || bound.name != "replace" {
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

// getDeclaredLength returns the characters of an argument's string type in MySQL, or else of its value.
func (in *invocation) getDeclaredLength(index int) int {
	return max(findTypeLength(in.ctx, &in.operands[index]), utf8.RuneCountInString(in.getText(index)))
}

// findTypeLength returns the characters of an operand's string type in MySQL, or 0 if its value decides them.
func findTypeLength(ctx *sql.Context, described *operand) int {
	if described.isCallOf("left", "right", "substring") {
		inner := described.source.(*call)
		length := findTypeLength(ctx, &inner.operands[0])
		for index := 1; index < len(inner.operands); index++ {
			switch count, isConstant := evaluateConstant(ctx, &inner.operands[index], classInteger).(int64); {
			case isConstant && inner.name == "substring" && index == 1:
				length = min(length, selectValue(count < 0, 0, length+1)-int(count))
			case isConstant:
				length = min(length, int(count))
			}
		}
		return length
	}
	if textType, isText := described.valueType.(sql.StringType); isText && (!described.isConstant || described.isCallOf("cast to char")) {
		return int(min(textType.MaxCharacterLength(), MaxStringBytes))
	}
	return 0
}

// NewStoredQuotient takes a quotient or an average of dividend. If that is a choice between signed and
// unsigned integers, MySQL counts one of the unsigned digits as a sign.
func NewStoredQuotient(ctx *sql.Context, quotient, dividend sql.Expression) sql.Expression {
	choice, isCall := dividend.(*call)
	if !isCall || choice.result.kind != kindSigned || controlFunctions[choice.name] == nil || !containsKind(choice.operands, func(group kind) bool { return group == kindUnsigned }) {
		return quotient
	}
	digitCount := 0
	for index, branch := range choice.operands {
		if choice.classes[index] == classAny && !branch.isConstant {
			digitCount = max(digitCount, branch.digitCount-selectValue(branch.kind == kindUnsigned, 1, 0))
		}
	}
	return newInternalCall(ctx, "stored quotient", defineFunction("x", nil, func(in *invocation) any {
		if number, isDecimal := in.values[0].(*apd.Decimal); isDecimal && int(number.NumDigits())+int(number.Exponent) > digitCount {
			return in.rejectValue("storing the quotient %s of %s in a derived, grouped or windowed table; CAST that operand to SIGNED", number, dividend)
		}
		return in.values[0]
	}).setSyntax("%s"), quotient.Type(ctx), quotient)
}

// NewMergedValue returns field, which holds the value of original, as an operand. If MySQL merges a derived
// table, it evaluates original itself, and so does not convert constants to its type as to a column's.
func NewMergedValue(ctx *sql.Context, field, original sql.Expression) sql.Expression {
	from := describeOperand(ctx, original)
	if from.kind == kindText && (from.keepsScale && from.choiceKinds&(1<<kindJSON) != 0 || from.choosesMergedJSON()) {
		merged := newInternalCall(ctx, mergedJSONChoiceName, mergedValue, from.valueType, field)
		merged.result.hasParameterBytes = from.hasParameterBytes
		return merged
	}
	if !from.kind.isTemporal() && from.kind != kindHex && !from.hasParameterBytes && (!from.kind.isInteger() || from.digitCount < 19) && (from.kind != kindDecimal || !from.keepsScale) {
		return field
	}
	merged := newInternalCall(ctx, "merged value", mergedValue, from.valueType, field)
	merged.result.kind, merged.result.keepsScale, merged.operands[0].keepsScale = from.kind, from.keepsScale, from.keepsScale
	merged.result.hasParameterBytes = from.hasParameterBytes
	return merged
}

// mergedJSONChoiceName names the text of an IF or a CASE with a JSON branch. As a number, MySQL reads the element instead of that text.
const mergedJSONChoiceName = "merged JSON choice"

// jsonNumberPattern matches the texts of the JSON elements that are 0 as a text, and may be another number as an element.
var jsonNumberPattern = regexp.MustCompile(`^(true$|"(\s|\\.)*[-+.\d])`)

// choosesMergedJSON reports whether the operand is such a text, or an IF or a CASE with one as a branch.
func (described operand) choosesMergedJSON() bool {
	choice, isCall := described.source.(*call)
	return isCall && (choice.name == mergedJSONChoiceName || described.keepsScale && slices.ContainsFunc(choice.listOperands(classAny), operand.choosesMergedJSON))
}

var mergedValue = defineFunction("x", nil, getFirstArgument).setSyntax("%s")

// NewLengthCheck returns source, which fails if it is longer than declared, a text literal or column.
func NewLengthCheck(ctx *sql.Context, source, declared sql.Expression, columnName string) sql.Expression {
	described := describeOperand(ctx, declared)
	if described.kind != kindText {
		return source
	}
	maxLength := int(described.valueType.(sql.StringType).MaxCharacterLength())
	if literal, isLiteral := declared.(*expression.Literal); isLiteral {
		maxLength = utf8.RuneCountInString(fmt.Sprint(literal.Value()))
	}
	return newInternalCall(ctx, "length check", defineFunction("x", nil, func(in *invocation) any {
		text := in.getText(0)
		if utf8.RuneCountInString(text) > maxLength {
			return in.setError(codeDataTooLong.New("Data too long for column '%s': expected at most %d characters; CAST it in the first SELECT", columnName, maxLength))
		}
		return text
	}).setSyntax("%s"), source.Type(ctx), source)
}

// NewRangeCheck returns source, an integer, which fails if it is outside of -2^magnitudeBits to 2^magnitudeBits-1.
func NewRangeCheck(ctx *sql.Context, source sql.Expression, magnitudeBits int, columnName string) sql.Expression {
	return newInternalCall(ctx, "range check", defineFunction("x", nil, func(in *invocation) any {
		if number, _ := readInteger(in.values[0]); (number.magnitude-selectValue[uint64](number.isNegative, 1, 0))>>magnitudeBits != 0 {
			return in.setError(codeColumnOutOfRange.New("Out of range value for column '%s': %v; CAST it to SIGNED in the first SELECT", columnName, in.values[0]))
		}
		return in.values[0]
	}).setSyntax("%s"), source.Type(ctx), source)
}
