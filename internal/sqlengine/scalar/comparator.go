package scalar

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"rangefill/internal/sqlengine/sqlerror"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// comparator is the domain in which MySQL compares two operands.
type comparator struct {
	// domain is kindDecimal for all exact numbers, or kindDouble, kindYear, kindText, kindDate, kindDatetime, kindTime or kindJSON.
	domain    kind
	collation sql.CollationID
	// droppedDigitCount is how many fractional digits the TIME column lacks with which a constant is compared.
	droppedDigitCount int
	// comparesBits is set where MySQL matches integers by their two's complement, such as -1 with 2^64-1.
	comparesBits bool
	// hasBitOperand makes a string with a fraction an error, which in MySQL it is only as a parameter of a write.
	hasBitOperand bool
	// rejectsFraction is set for a constant that MySQL rounds to the type of an integer column.
	rejectsFraction bool
	// rejectsLargeText is set for a string that MySQL compares exactly with a BIGINT column only if its plan makes that a constant.
	rejectsLargeText bool
	// resolvesTiesExactly is set by MarkJoinEquality.
	resolvesTiesExactly bool
	// tolerance is a result of findTolerance.
	tolerance float64
}

func chooseComparator(ctx *sql.Context, left, right *operand) (comparator, error) {
	for _, pair := range [][2]*operand{{left, right}, {right, left}} {
		if first, second := pair[0], pair[1]; first.kind.isTemporal() && second.kind.isNumber() && !second.isConstant && (!first.isColumn || !second.isColumn) ||
			first.kind.isString() && first.choiceKinds&temporalKinds != 0 && (second.kind.isNumber() || first.choiceKinds&numberKinds != 0 && second.kind.isTemporal()) {
			return comparator{}, sqlerror.NewNotSupported("comparing %s with %s, which mixes temporal values and numbers; CAST both to one type", first.source, second.source)
		}
		if pair[0].kind.hasDate() && pair[1].isCallOf("year") && !isStoredDefinition(ctx) {
			// MySQL converts that year to a date.
			return comparator{}, sqlerror.NewNotSupported("comparing the date %s with %s; apply YEAR to both", pair[0].source, pair[1].source)
		}
		if pair[0].isMixedExtremum() && pair[1].kind.isNumber() {
			return comparator{}, sqlerror.NewNotSupported("comparing %s with a number; CAST its operands to one type", pair[0].source)
		}
		if column, other := pair[0], pair[1]; column.isColumn && column.kind.isInteger() && other.kind == kindJSON && other.isConstant ||
			column.kind == kindTime && other.kind.isString() && !other.isConstant {
			return comparator{}, sqlerror.NewNotSupported("comparing the %s value %s with the %s value %s; CAST that to %[1]s", column.kind, column.source, other.kind, other.source)
		}
	}
	domain := chooseDomain(left, right)
	if domain == kindTime && (left.isColumn && right.isConstant || right.isColumn && left.isConstant) {
		return comparator{domain: domain, droppedDigitCount: maxFractionDigits - selectValue(left.isColumn, left, right).scale}, nil
	}
	if domain != kindText {
		return comparator{
			domain: domain, hasBitOperand: left.kind == kindBit || right.kind == kindBit,
			rejectsLargeText: left.isBigintColumn() && right.isSubquery() || right.isBigintColumn() && left.isSubquery(),
		}, nil
	}
	merged, err := mergeDerivations(ctx, *left, *right)
	return comparator{domain: domain, collation: merged.collation}, err
}

func (described operand) isBigintColumn() bool {
	return described.isColumn && described.kind.isInteger() && described.digitCount >= 19
}

func (described operand) isSubquery() bool {
	_, isSubquery := described.source.(interface{ GetColumnIDs() sql.ColSet })
	return isSubquery
}

func chooseDomain(left, right *operand) kind {
	if left.isConstant && !right.isConstant || left.kind == kindNull {
		left, right = right, left
	}
	if right.kind == kindNull {
		right = left
	}
	// A constant is converted to the type of a column.
	isConverted := left.isColumn && right.isConstant
	switch first, second := left.kind, right.kind; {
	case first == kindJSON || second == kindJSON:
		return kindJSON
	case first == kindTime && (second == kindTime || isConverted && !second.hasDate()):
		return kindTime
	case first == kindDate && isConverted && second.isNumber() && !right.isParameter():
		return kindDate
	case first.hasDate() && (!second.isNumber() || isConverted), second.hasDate() && !first.isNumber():
		return kindDatetime
	case !first.isNumber() && !second.isNumber():
		return kindText
	case first == kindYear && isConverted:
		return kindYear
	case first.isExact() && second.isExact(), first.isInteger() && isConverted && (second.isString() || left.digitCount >= 19),
		first == kindDecimal && second.isString() && right.isConstant && !left.isConstant:
		return kindDecimal
	}
	return kindDouble
}

func (rule comparator) getType() sql.Type {
	switch rule.domain {
	case kindText:
		return makeStringType(rule.collation)
	case kindDate, kindDatetime:
		return types.DatetimeMaxPrecision
	case kindTime:
		return types.Time
	case kindJSON:
		return types.JSON
	case kindDouble:
		return types.Float64
	}
	return types.InternalDecimalType
}

// convertOperand returns a value for compareValues, or nil if the comparison is NULL.
func (rule comparator) convertOperand(state *evaluation, value any, from *operand) any {
	if value == nil {
		return nil
	}
	if number, isDecimal := value.(*apd.Decimal); isDecimal && from.hasReturnedDigits {
		if value = state.readComparedDigits(number, from); value == nil {
			return nil
		}
	}
	if rule.rejectsFraction {
		if number := (&evaluation{ctx: state.ctx, isQuiet: true}).convertToDecimal(value, from); roundDecimal(number, 0, apd.RoundDown).Cmp(number) != 0 {
			return state.rejectValue("comparing an integer column with %s in a list of rows; write an integer", number)
		}
	}
	switch rule.domain {
	case kindDecimal:
		if _, isInteger := readInteger(value); isInteger {
			return value
		}
		if number, isDouble := value.(float64); isDouble && 1<<53 <= math.Abs(number) && math.Abs(number) <= 1<<64 {
			// MySQL compares such a literal exactly, and such a parameter approximately.
			return state.rejectValue("comparing a BIGINT with the DOUBLE %v; pass an integer or a string", number)
		}
		if from.isBlankIntegerLiteral(value) {
			return int64(0)
		}
		if text, _ := value.(string); rule.hasBitOperand && strings.Contains(text, ".") {
			return state.rejectValue("comparing a BIT with %.64q; write an integer", text)
		}
		return state.convertToDecimal(value, from)
	case kindYear:
		number := state.convertToDecimal(value, from)
		if whole, _ := roundToInteger(number, apd.RoundHalfUp); whole.makeDecimal().Cmp(number) != 0 || from.kind == kindText && countDigits(value.(string)) < max(len(value.(string)), 1) {
			return state.rejectValue("comparing a YEAR with %.64q; write an integer", fmt.Sprint(value))
		} else if from.isConstant && !whole.isNegative && (whole.magnitude < 100 || whole.magnitude > maxYear) && (whole.magnitude > 0 || from.kind.isString() && value != "0000") {
			// MySQL converts such a literal in another way than such a parameter.
			return state.rejectValue("comparing a YEAR with %.64q; write four digits", fmt.Sprint(value))
		}
		return number
	case kindDouble:
		if document, isDocument := value.(sql.JSONWrapper); isDocument && appendJSONKey(nil, state.unwrapDocument(document))[0] != jsonNumberTag {
			return state.rejectValue("the JSON value %.64s as a number in BETWEEN or FIELD; use ->>", state.convertToText(value, from))
		}
		number := state.convertToDouble(value, from)
		if text, _ := value.(string); from.comparedKind == kindYear && number < 100 && countDigits(text) > 0 && text != "0000" {
			return state.rejectValue("comparing a YEAR with %.64q; write four digits", text)
		}
		if rule.rejectsLargeText && from.kind.isString() && 1<<53 <= math.Abs(number) && math.Abs(number) <= 1<<64 {
			return state.rejectValue("comparing a BIGINT with the string %.64q of a subquery; CAST that to DECIMAL(20)", state.convertToText(value, from))
		}
		return number
	case kindText:
		if text, isText := value.(string); isText && from.collation == rule.collation && utf8.ValidString(text) {
			return value
		}
		text := state.convertToCollation(value, from, rule.collation)
		if rule.collation != sql.Collation_binary {
			state.checkText(text, from)
		}
		return text
	case kindJSON:
		return types.JSONDocument{Val: state.convertToJSONValue(value, from)}
	case kindTime:
		if span, status := state.readTime(value, from); span != roundTime(span, maxFractionDigits-rule.droppedDigitCount) {
			// MySQL rounds such a literal, but not such a parameter.
			return state.rejectValue("comparing a TIME column with %.64q, which has more fractional digits; CAST that to TIME", state.convertToText(value, from))
		} else if status == parseValid {
			return state.checkComparedTime(span, maxFractionDigits-rule.droppedDigitCount, value, from)
		}
	default:
		if _, isInstant := value.(time.Time); isInstant {
			if isZeroDate(value) && from.isSubquery() && from.rejectsZeroDate(state.ctx) {
				// MySQL parses the text of that result.
				return state.rejectValue("comparing the result 0000-00-00 of a subquery under NO_ZERO_DATE; exclude it in the subquery")
			}
			return value
		}
		if instant := state.convertComparedDatetime(value, from); instant != nil {
			if from.hasUnappliedOffset() {
				return state.removeOffset(instant.(time.Time), from)
			}
			if rule.domain == kindDate && from.kind.isString() && getTimeOfDay(instant.(time.Time)) != 0 {
				return state.rejectValue("comparing a DATE with the computed string %.64q, which has a time; CAST that to DATE or DATETIME", state.convertToText(value, from))
			}
			return selectValue[any](rule.domain == kindDate, truncateToDate(instant.(time.Time)), instant)
		}
		if from.readsInvalidAsZeroDate && nonDatePattern.MatchString(state.convertToText(value, from)) {
			return types.ZeroTime
		}
	}
	return state.rejectValue("comparing a %s with the invalid value %.64q; correct it, or CAST the other operand to CHAR", rule.domain, state.convertToText(value, from))
}

// checkText fails for text that is not UTF-8, whose invalid bytes would equal U+FFFD.
func (state *evaluation) checkText(text string, from *operand) {
	if !from.isInTable && !utf8.ValidString(text) {
		state.setError(codeCannotConvert.New("The string %.64q is not valid UTF-8; CAST it to BINARY", text))
	}
}

// compareValues orders two results of convertOperand that are not nil.
func (rule comparator) compareValues(state *evaluation, left, right any) int {
	switch rule.domain {
	case kindDouble:
		return selectValue(math.Abs(left.(float64)-right.(float64)) < rule.tolerance, 0, cmp.Compare(left.(float64), right.(float64)))
	case kindText:
		return state.compareText(rule.collation, left.(string), right.(string))
	case kindDate, kindDatetime:
		return left.(time.Time).Compare(right.(time.Time))
	case kindTime:
		return cmp.Compare(left.(types.Timespan), right.(types.Timespan))
	case kindJSON:
		return compareJSON(left.(types.JSONDocument).Val, right.(types.JSONDocument).Val)
	}
	leftInteger, isLeftInteger := readInteger(left)
	if rightInteger, isRightInteger := readInteger(right); isLeftInteger && isRightInteger {
		if rule.comparesBits && leftInteger != rightInteger && leftInteger.getBits() == rightInteger.getBits() {
			state.rejectValue("matching %v with %v in IN, CASE or FIELD; CAST both to DECIMAL", left, right)
		}
		return compareIntegers(leftInteger, rightInteger)
	}
	return state.convertToDecimal(left, nil).Cmp(state.convertToDecimal(right, nil))
}

// compareOperands returns false if the order is unknown.
func (rule comparator) compareOperands(state *evaluation, leftValue, rightValue any, left, right *operand) (order int, isKnown bool) {
	leftKey, rightKey := rule.convertOperand(state, leftValue, left), rule.convertOperand(state, rightValue, right)
	if leftKey == nil || rightKey == nil {
		return 0, false
	}
	if order = rule.compareValues(state, leftKey, rightKey); order == 0 && rule.resolvesTiesExactly {
		order = resolveTie(state.ctx, leftKey.(float64), leftValue, rightValue, left, right)
	}
	return order, true
}

// followsKeyOrder reports whether the rule orders an operand as a key on it does. For an equality,
// it is enough that the rule has the key's equal values.
func (rule comparator) followsKeyOrder(described *operand, isEquality bool) bool {
	switch group := described.kind; rule.domain {
	case kindText:
		return described.collation == rule.collation && (group == kindText || group == kindBinary || group == kindEnum && isEquality)
	case kindDate, kindDatetime:
		return group.hasDate()
	case kindTime:
		return group == kindTime
	default:
		return group.isNumber() && rule.domain != kindJSON && rule.tolerance == 0
	}
}

// makeOperandExpression returns an operand as a value of the rule's type.
func (rule comparator) makeOperandExpression(described operand) sql.Expression {
	if _, isCall := described.source.(*call); isCall && described.kind == kindDecimal {
		// The value is compared before it is rounded to its type.
		return &comparedOperand{described, rule}
	}
	if described.kind == kindText && rule.domain == kindText && described.collation == rule.collation ||
		rule.domain == kindDecimal && (described.kind == kindSigned || described.kind == kindUnsigned || described.kind == kindDecimal) ||
		rule.domain.hasDate() && described.kind.hasDate() || rule.domain == described.kind && rule.domain != kindText ||
		described.kind == kindBinary && rule.collation == sql.Collation_binary {
		return described.source
	}
	return &comparedOperand{described, rule}
}

// comparedOperand is an operand in the domain of a comparison.
type comparedOperand struct {
	operand operand
	rule    comparator
}

func (compared *comparedOperand) Resolved() bool { return compared.operand.source.Resolved() }
func (compared *comparedOperand) String() string {
	return "compared(" + compared.operand.source.String() + ")"
}
func (compared *comparedOperand) Type(*sql.Context) sql.Type { return compared.rule.getType() }
func (*comparedOperand) IsNullable(*sql.Context) bool        { return true }
func (compared *comparedOperand) Children() []sql.Expression {
	return []sql.Expression{compared.operand.source}
}

func (compared *comparedOperand) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := *compared
	changed.operand.source = children[0]
	return &changed, nil
}

func (compared *comparedOperand) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	state := evaluation{ctx: ctx}
	value := compared.rule.convertOperand(&state, state.evaluateUnrounded(&compared.operand, row), &compared.operand)
	if text, isText := value.(string); isText && compared.rule.collation == sql.Collation_binary {
		value = []byte(text)
	}
	return value, state.err
}

// AppendKey appends a key for a value that is neither NULL nor text with a collation. Keys are ordered
// as ORDER BY orders the values, equal values have equal keys, and no key is a prefix of another.
func AppendKey(ctx *sql.Context, destination []byte, value any, valueType sql.Type) ([]byte, error) {
	state := evaluation{ctx: ctx}
	switch value := value.(type) {
	case string:
		return appendStringKey(destination, value), nil
	case []byte:
		return appendStringKey(destination, string(value)), nil
	case time.Time:
		return binary.BigEndian.AppendUint64(destination, uint64(value.UnixMicro())^1<<63), nil
	case types.Timespan:
		return binary.BigEndian.AppendUint64(destination, uint64(value)^1<<63), nil
	case sql.JSONWrapper:
		destination = appendJSONKey(destination, state.unwrapDocument(value))
	default:
		if number, isInteger := readInteger(value); isInteger {
			var buffer [20]byte
			return appendDigitsKey(destination, strconv.AppendUint(buffer[:0], number.magnitude, 10), 0, number.isNegative), nil
		}
		destination = appendDecimalKey(destination, state.convertToDecimal(value, &operand{valueType: valueType}))
	}
	return destination, state.err
}

func appendStringKey(destination []byte, text string) []byte {
	return append(append(destination, strings.ReplaceAll(text, "\x00", "\x00\xff")...), 0, 0)
}

func appendDecimalKey(destination []byte, number *apd.Decimal) []byte {
	return appendDigitsKey(destination, number.Coeff.Append(nil, 10), int(number.Exponent), number.Negative)
}

// appendDigitsKey writes the sign, the position of the first digit, and the digits without trailing zeros.
func appendDigitsKey(destination, digits []byte, exponent int, isNegative bool) []byte {
	if digits[0] == '0' {
		return append(destination, 0x80)
	}
	start := len(destination)
	destination = binary.BigEndian.AppendUint16(destination, uint16(0xc000+exponent+len(digits)))
	destination = append(append(destination, bytes.TrimRight(digits, "0")...), 0)
	for index := start; index < len(destination) && isNegative; index++ {
		destination[index] ^= 0xff
	}
	return destination
}

// ComparesInOwnOrder reports whether a comparison with other orders the values of source as MIN and MAX do.
func ComparesInOwnOrder(ctx *sql.Context, source, other sql.Expression) bool {
	own, compared := describeOperand(ctx, source), describeOperand(ctx, other)
	rule, err := chooseComparator(ctx, &own, &compared)
	if own.kind == kindText && compared.kind == kindText && own.coercibility == compared.coercibility && getReaderCollation(ctx) != sql.Collation_Unspecified {
		// The collation of the view's creator decides, and MySQL has no other result.
		return true
	}
	return err != nil || own.kind == kindNull || compared.kind == kindNull || rule.followsKeyOrder(&own, true) || own.kind == kindSet && rule.domain == kindText
}

// HaveSameEquality reports whether values are equal in commonType, a result of FindCommonType, exactly if they are in valueType.
func HaveSameEquality(valueType, commonType sql.Type) bool {
	from, to := describeType(valueType), describeType(commonType)
	switch {
	case from.kind == kindNull:
		return true
	case to.kind.isString():
		return from.kind.isString() && from.collation == to.collation
	}
	return to.kind != kindFloat && to.kind != kindDouble || !from.kind.isExact()
}

// HaveSameComparison reports whether left is compared with branch, an output of an operand of a set operation, as with the result of that operation.
func HaveSameComparison(ctx *sql.Context, left, branch, result sql.Expression) bool {
	compared, from, to := describeOperand(ctx, left), describeOperand(ctx, branch), describeOperand(ctx, result)
	if compared.kind == kindNull || from.kind == kindNull {
		return true
	}
	if !from.kind.isString() || !to.kind.isString() {
		return HaveSameEquality(from.valueType, to.valueType) || compared.kind.isInteger() && from.kind.isInteger() && compared.digitCount <= maxExactDoubleDigits
	}
	branchRule, branchErr := chooseComparator(ctx, &compared, &from)
	resultRule, resultErr := chooseComparator(ctx, &compared, &to)
	return resultErr != nil || branchErr == nil && branchRule == resultRule
}
