package scalar

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"rangefill/internal/sqlengine/sqlerror"
)

// assignment converts a value to the type of a column. A value that does not fit is an error in strict
// mode, and otherwise becomes the nearest one with a warning.
type assignment struct {
	from, to   operand
	columnName string
	modifiers  NumberModifiers
}

// NewAssignment returns source as it is stored in a column.
func NewAssignment(ctx *sql.Context, source sql.Expression, columnName string, columnType sql.Type) (sql.Expression, error) {
	return newBinder(ctx).bindAssignment(source, columnName, columnType)
}

func (binder binder) bindAssignment(source sql.Expression, columnName string, columnType sql.Type) (sql.Expression, error) {
	source, err := binder.typeAssignedParameters(source, describeType(columnType).kind)
	if err != nil {
		return nil, err
	}
	if types.IsTimestampType(columnType) {
		source = RemoveLocalTime(source)
	}
	bound := &assignment{describeOperand(binder.ctx, source), describeType(columnType), columnName, GetModifiers(columnType)}
	bound.from.isAssigned = true
	if candidate := (signature{"assignment", bound.to.kind.String(), bound.from.kind}); !binder.isAccepted(candidate) {
		return nil, sqlerror.NewNotSupported("assigning a value of type %s to the %s column %s; %s", bound.from.kind, bound.to.kind, columnName, suggestCasts(candidate))
	}
	return bound, nil
}

func (bound *assignment) Resolved() bool             { return bound.from.source.Resolved() }
func (bound *assignment) String() string             { return bound.from.source.String() }
func (bound *assignment) Type(*sql.Context) sql.Type { return bound.to.valueType }
func (*assignment) IsNullable(*sql.Context) bool     { return true }
func (bound *assignment) Children() []sql.Expression { return []sql.Expression{bound.from.source} }

func (bound *assignment) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := *bound
	changed.from.source = children[0]
	return &changed, nil
}

// assigner is one evaluation of an assignment.
type assigner struct {
	evaluation
	*assignment
	value any
}

func (bound *assignment) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if bound.from.kind == kindDecimal && bound.to.kind.isString() {
		ctx = withUnpaddedDifferences(ctx)
	}
	state := assigner{evaluation: evaluation{ctx: ctx}, assignment: bound}
	if state.value = state.evaluateUnrounded(&bound.from, row); state.value == nil {
		return nil, state.err
	}
	if text, isText := state.value.(string); isText && bound.from.isConstant {
		if restored := readRestoredValue(ctx, text, &bound.to); restored != nil {
			return restored, nil
		}
	}
	var stored any
	switch bound.to.kind {
	case kindSigned, kindUnsigned:
		stored = state.assignInteger()
	case kindDecimal:
		number := state.readNumber()
		if bound.modifiers.IsUnsigned && number.Sign() < 0 {
			state.checkRange(false)
			number = new(apd.Decimal)
		}
		number, isInRange := fitDecimal(number, bound.to.digitCount, bound.to.scale)
		state.checkRange(isInRange)
		stored = number
	case kindFloat, kindDouble:
		stored = state.assignFloat()
	case kindYear:
		stored = state.assignYear()
	case kindBit:
		stored = state.assignBits()
	case kindText:
		stored = state.assignText()
	case kindBinary:
		stored = state.assignBytes()
	case kindEnum:
		stored = state.assignEnum()
	case kindSet:
		stored = state.assignSet()
	case kindDate, kindDatetime:
		stored = state.assignDatetime()
	case kindTime:
		span, status := state.readTime(state.value, &bound.from)
		state.checkValue(status == parseValid, codeWrongValue)
		stored = roundTime(span, bound.to.scale)
	default:
		stored = state.assignDocument()
	}
	return stored, state.err
}

func (state *assigner) checkRange(isInRange bool) {
	if !isInRange {
		state.addWarning(codeColumnOutOfRange, "Out of range value for column '%s': %.64s", state.columnName, state.convertToText(state.value, &state.from))
	}
}

func (state *assigner) checkValue(isValid bool, code sqlerror.Code) {
	switch {
	case isValid:
	case code == codeDataTooLong:
		state.addWarning(code, "Data too long for column '%s' of type %s", state.columnName, state.to.valueType)
	case code == codeDataTruncated:
		state.addWarning(code, "Data truncated for column '%s': %.64q", state.columnName, state.convertToText(state.value, &state.from))
	default:
		state.addWarning(code, "Incorrect %s value: %.64q for column '%s'", state.to.valueType, state.convertToText(state.value, &state.from), state.columnName)
	}
}

func (state *assigner) readNumber() *apd.Decimal {
	reduced := state.reduceToNumber(state.value, &state.from)
	if number, isDouble := reduced.(float64); isDouble && state.to.kind.isInteger() {
		reduced = strconv.FormatFloat(number, 'f', 0, 64)
	}
	text, isText := reduced.(string)
	if !isText {
		return state.convertToDecimal(reduced, &state.from)
	}
	number, hasRest := splitNumber(text, false)
	state.checkValue(number != "" && !hasRest, selectValue(state.to.kind == kindDecimal || number == "" && state.to.kind.isExact(), codeWrongColumnValue, codeDataTruncated))
	return parseDecimal(number)
}

var integerWidths = map[query.Type]int{
	sqltypes.Int8: 8, sqltypes.Uint8: 8, sqltypes.Int16: 16, sqltypes.Uint16: 16, sqltypes.Int24: 24, sqltypes.Uint24: 24,
	sqltypes.Int32: 32, sqltypes.Uint32: 32, sqltypes.Int64: 64, sqltypes.Uint64: 64,
}

func (state *assigner) assignInteger() any {
	number, isInRange := readInteger(state.value)
	if !isInRange {
		exact := state.readNumber()
		number, isInRange = roundToInteger(exact, apd.RoundHalfUp)
		// A negative DECIMAL is out of range also if it is rounded to 0.
		isInRange = isInRange && (exact.Sign() >= 0 || state.from.kind != kindDecimal || state.to.kind != kindUnsigned)
	}
	width, isUnsigned := integerWidths[state.to.valueType.Type()], state.to.kind == kindUnsigned
	limit := uint64(math.MaxUint64) >> (64 - width + selectValue(isUnsigned, 0, 1))
	if number.isNegative {
		limit = selectValue(isUnsigned, 0, limit+1)
	}
	state.checkRange(isInRange && number.magnitude <= limit)
	stored, _, err := state.to.valueType.Convert(state.ctx, attachSign(min(number.magnitude, limit), number.isNegative).makeValue(isUnsigned))
	state.setError(err)
	return stored
}

func (state *assigner) assignFloat() any {
	number, isDouble := state.value.(float64)
	if !isDouble {
		// The result is infinite if it is out of range.
		number, _ = state.readNumber().Float64()
	}
	if math.Abs(number) == math.MaxFloat64 && state.from.kind.isString() {
		// readNumber clamps a number with a large exponent.
		digits, _ := splitNumber(state.convertToText(state.value, &state.from), false)
		number, _ = strconv.ParseFloat(digits, 64)
	}
	limit := selectValue(state.to.kind == kindFloat, math.MaxFloat32, math.MaxFloat64)
	number, isInRange := state.modifiers.fitFloat(number)
	state.checkRange(isInRange && math.Abs(number) <= limit)
	number = max(min(number, limit), -limit)
	return selectValue[any](state.to.kind == kindFloat, float32(number), number)
}

// truncateDouble drops the fraction of a floating-point value, as MySQL does for a YEAR or a BIT. A generated
// column and ALTER TABLE round it, because stored values and index entries hold their results. See AddTruncation.
func (state *assigner) truncateDouble() (original float64, isTruncated bool) {
	if isTruncated = state.from.kind.isApproximate() && !state.from.isInDefinition; isTruncated {
		original = state.convertToDouble(state.value, &state.from)
		state.value = math.Trunc(original)
	}
	return original, isTruncated
}

// AddTruncation returns the text of a stored expression that gives a column the value that a statement assigns for source, whose text is text.
func AddTruncation(ctx *sql.Context, text string, source sql.Expression, columnType sql.Type) string {
	from, to := describeOperand(ctx, source), describeType(columnType)
	switch {
	case !from.kind.isApproximate() || from.isCallOf("floor", "ceil", "ceiling") || strings.HasPrefix(text, "truncate(") && from.isCallOf("truncate") && strings.HasSuffix(text, ", 0)"):
		return text
	case to.kind == kindYear:
		// A negative fraction is out of range.
		return "floor(" + text + ")"
	case to.kind == kindBit:
		return "truncate(" + text + ", 0)"
	}
	return text
}

// HasTruncation reports whether source, whose text is text, may be a result of AddTruncation for columnType.
func HasTruncation(text string, source sql.Expression, columnType sql.Type) bool {
	truncation, isCall := source.(*call)
	name := map[kind]string{kindYear: "floor", kindBit: "truncate"}[describeType(columnType).kind]
	return isCall && truncation.name == name && strings.HasPrefix(text, name+"(") && truncation.operands[0].kind.isApproximate()
}

func (state *assigner) assignYear() any {
	// MySQL checks the range before it truncates.
	if number, isTruncated := state.truncateDouble(); isTruncated && (number < 0 || number > 2155) {
		state.checkRange(false)
		return int16(0)
	}
	if text, _ := state.value.(string); strings.HasSuffix(text, " ") {
		// MySQL accepts such a literal, but not such a parameter.
		return state.rejectValue("assigning %.64q to the YEAR column %s; remove the trailing space", text, state.columnName)
	}
	number, _ := roundToInteger(state.readNumber(), apd.RoundHalfUp)
	year := int(number.clampSigned())
	if text, isText := state.reduceToNumber(state.value, &state.from).(string); 0 < year && year < 100 || year == 0 && isText && len(text) != 4 && strings.Contains(text, "0") {
		year = expandYear(year)
	}
	isInRange := year == 0 || 1901 <= year && year <= 2155
	state.checkRange(isInRange)
	return int16(selectValue(isInRange, year, 0))
}

func (state *assigner) assignBits() any {
	state.truncateDouble()
	number, width := new(big.Int), int(state.to.valueType.(types.BitType).NumberOfBits())
	if state.from.kind.isNumber() {
		number.SetUint64(state.convertToInteger(state.value, &state.from).getBits())
	} else {
		data := state.convertToBytes(state.value, &state.from)
		number.SetBytes([]byte(data))
		// MySQL takes such a parameter, and such a text that is too long, for a negative number.
		if parameter, isParameter := state.from.source.(*Parameter); state.from.kind == kindText && strings.HasPrefix(data, "-") &&
			(isParameter && !parameter.IsLiteral || number.BitLen() > width) || countDigits(data) > 0 && state.from.choosesTextParameter() {
			return state.rejectValue("assigning the text %.64q to the BIT column %s; pass a number", data, state.columnName)
		}
	}
	state.checkValue(number.BitLen() <= width, codeDataTooLong)
	return selectValue(number.BitLen() <= width, number.Uint64(), math.MaxUint64>>(64-width))
}

// readString fails for a floating-point number that MySQL would round to maxLength characters.
func (state *assigner) readString(maxLength int) string {
	if number, isDecimal := state.value.(*apd.Decimal); isDecimal {
		return number.Text('f')
	}
	if state.from.kind == kindBit {
		return fmt.Sprint(state.value)
	}
	text := state.convertToStoredText(state.value, &state.from)
	if (state.from.kind == kindFloat || state.from.kind == kindDouble) && len(text) > maxLength {
		state.rejectValue("rounding %s to the length of the column %s; use ROUND", text, state.columnName)
	}
	return text
}

func (state *assigner) assignText() any {
	columnType := state.to.valueType.(sql.StringType)
	maxLength := int(columnType.MaxCharacterLength())
	text := state.readString(maxLength)
	isValid := utf8.ValidString(text)
	if state.from.collation == sql.Collation_binary && (!isValid || !state.from.returnsParameterText(state.ctx)) {
		text, isValid = decodeText(state.to.collation, text)
	}
	if !isValid {
		state.checkValue(false, codeWrongColumnValue)
		return state.rejectValue("storing the valid part of invalid text in the column %s; use a BLOB column", state.columnName)
	}
	restricted := restrictText(state.to.collation, text)
	if state.from.collation.CharacterSet() == sql.CharacterSet_utf8mb3 {
		restricted = restrictText(state.from.collation, restricted)
	}
	state.checkValue(restricted == text, codeWrongColumnValue)
	if text = restricted; len(text) > maxLength {
		end := measureCharacters(text, maxLength)
		if columnType.Type() == sqltypes.Text && columnType.CharacterSet().MaxLength() > 1 {
			end = min(len(text), int(columnType.MaxByteLength()))
			for end < len(text) && !utf8.RuneStart(text[end]) {
				end--
			}
		}
		state.checkValue(strings.TrimRight(text[end:], " ") == "", codeDataTooLong)
		// Excess spaces are an error only if they come from another VARCHAR column.
		state.checkValue(end == len(text) || !state.from.isColumn || columnType.Type() != sqltypes.VarChar || state.from.valueType.Type() != sqltypes.VarChar ||
			state.from.collation != state.to.collation, codeDataTruncated)
		text = text[:end]
	}
	if columnType.Type() == sqltypes.Char {
		text = strings.TrimRight(text, " ")
	}
	if original, isText := state.value.(string); isText && original == text {
		return state.value
	}
	return text
}

func (state *assigner) assignBytes() any {
	maxLength := int(state.to.valueType.(sql.StringType).MaxByteLength())
	data := []byte(encodeText(state.from.collation, state.readString(maxLength)))
	state.checkValue(len(data) <= maxLength, codeDataTooLong)
	if state.to.valueType.Type() == sqltypes.Binary {
		data = append(data, make([]byte, max(maxLength-len(data), 0))...)
	}
	return data[:min(len(data), maxLength)]
}

// findMember returns the index of a member of an ENUM or a SET, or -1.
func (state *assigner) findMember(members []string, text string) int {
	// Outside of strict mode, a type may have equal members.
	if index := slices.Index(members, text); index >= 0 {
		return index
	}
	return slices.IndexFunc(members, func(member string) bool { return state.equalsWithoutPadding(state.to.collation, member, text) })
}

// readMemberText returns the value without trailing spaces. Bytes are in the character set of the column.
func (state *assigner) readMemberText() string {
	text := state.convertToText(state.value, &state.from)
	if state.from.collation == sql.Collation_binary {
		if decoded, isValid := decodeText(state.to.collation, text); isValid {
			text = decoded
		}
	}
	return strings.TrimRight(text, " ")
}

// readMemberNumber returns the position or the bit mask that the value gives as a number.
func (state *assigner) readMemberNumber() (_ uint64, isNumber bool) {
	if state.from.kind.isNumber() {
		number, _ := roundToInteger(state.convertToDecimal(state.value, &state.from), apd.RoundDown)
		return number.getBits(), true
	}
	number, err := strconv.ParseUint(strings.Trim(state.convertToText(state.value, &state.from), " "), 10, 64)
	return number, err == nil
}

func (state *assigner) assignEnum() any {
	members := state.to.valueType.(sql.EnumType).Values()
	if state.from.kind == kindEnum && state.value == uint16(0) {
		return state.value
	}
	if index := state.findMember(members, state.readMemberText()); index >= 0 && !state.from.kind.isNumber() {
		return uint16(index + 1)
	}
	position, isNumber := state.readMemberNumber()
	isValid := isNumber && 1 <= position && position <= uint64(len(members))
	// In a statement, MySQL takes a short string of zeros for the position of the error value.
	_, isOutsideStatement := state.ctx.Session.(strictSession)
	isErrorValue := isNumber && position == 0 && !state.from.kind.isNumber() && len(state.readMemberText()) <= len("65535") && !isOutsideStatement
	state.checkValue(isValid || isErrorValue, codeDataTruncated)
	return uint16(selectValue(isValid, position, 0))
}

func (state *assigner) assignSet() any {
	members := state.to.valueType.(sql.SetType).Values()
	allMembers := uint64(math.MaxUint64) >> (64 - len(members))
	mask, isValid := uint64(0), !state.from.kind.isNumber()
	if text := state.readMemberText(); isValid && text != "" {
		for member := range strings.SplitSeq(text, ",") {
			if index := state.findMember(members, member); index >= 0 {
				mask |= 1 << index
			} else {
				isValid = false
			}
		}
	}
	if number, isNumber := state.readMemberNumber(); !isValid && isNumber && (number <= allMembers || state.from.kind.isNumber()) {
		mask, isValid = number&allMembers, number <= allMembers
	}
	state.checkValue(isValid, codeDataTruncated)
	return mask
}

func (state *assigner) assignDatetime() any {
	if violatesZeroDateModes(state.ctx, state.value) {
		state.checkValue(false, codeWrongValue)
		return types.ZeroTime
	}
	from, isTimestamp := &state.from, state.to.valueType.Type() == sqltypes.Timestamp
	if text, _ := state.value.(string); isTimestamp && from.zone != nil && (hasOffset(text) || types.IsTimestampType(from.valueType)) {
		// The local time may be ambiguous.
		from = new(*from)
		from.zone = nil
	}
	instant, _, status := state.readDatetime(state.value, from)
	if instant = instant.Round(getResolution(state.to.scale)); state.to.kind == kindDate {
		instant = truncateToDate(instant)
	}
	if local, zone := instant, from.zone; isTimestamp && zone != nil {
		if instant = ConvertToUniversal(local, zone); !ConvertToLocal(instant, zone).Equal(local) {
			// The zone skips that time.
			status = max(status, parseTruncated)
		}
	}
	if !instant.Equal(types.ZeroTime) && (instant.Year() > maxYear || isTimestamp && (instant.Unix() < 1 || instant.Unix() > math.MaxInt32)) {
		status = parseInvalid
	}
	state.checkValue(status == parseValid, codeWrongValue)
	return selectValue(status < parseInvalid, instant, types.ZeroTime)
}

// assignDocument fails also outside of strict mode.
func (state *assigner) assignDocument() any {
	if state.from.kind.isString() && state.from.collation == sql.Collation_binary {
		return state.setError(codeBinaryJSON.New("Cannot create a JSON value from a binary string for column '%s'", state.columnName))
	}
	parser := evaluation{ctx: state.ctx}
	document := parser.convertToDocument(state.value, &state.from)
	if cause, isInvalid := errors.AsType[*mysql.SQLError](parser.err); isInvalid && cause.Num != int(sqlerror.NotSupported) && cause.Num != int(sqlerror.OutOfMemory) {
		return state.setError(codeInvalidJSONColumn.New("%s in the value for column '%s'", cause.Message, state.columnName))
	}
	state.setError(parser.err)
	return document
}
