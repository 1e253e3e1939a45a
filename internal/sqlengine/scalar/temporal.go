package scalar

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Lengths in microseconds, the unit of types.Timespan.
const (
	secondLength = 1_000_000
	minuteLength = 60 * secondLength
	hourLength   = 60 * minuteLength
	dayLength    = 24 * hourLength
	maxTime      = 839*hourLength - secondLength
)

const maxYear = 9999

func formatFraction(microseconds int64, digitCount int) string {
	if digitCount == 0 {
		return ""
	}
	return fmt.Sprintf(".%06d", microseconds)[:1+min(digitCount, maxFractionDigits)]
}

func formatDatetime(instant time.Time, isDate bool, fractionDigits int) string {
	text := "0000-00-00 00:00:00"
	if !instant.Equal(types.ZeroTime) {
		text = instant.UTC().Format(time.DateTime)
	}
	if isDate {
		return text[:len(time.DateOnly)]
	}
	return text + formatFraction(int64(instant.Nanosecond()/1000), fractionDigits)
}

func formatTime(span types.Timespan, fractionDigits int) string {
	length := int64(max(span, -span))
	return fmt.Sprintf("%s%02d:%02d:%02d%s", selectValue(span < 0, "-", ""), length/hourLength, length/minuteLength%60, length/secondLength%60,
		formatFraction(length%secondLength, fractionDigits))
}

func getResolution(fractionDigits int) time.Duration {
	return time.Duration(math.Pow10(9 - fractionDigits))
}

func roundTime(span types.Timespan, fractionDigits int) types.Timespan {
	return types.Timespan((time.Duration(span) * time.Microsecond).Round(getResolution(fractionDigits)).Microseconds())
}

func truncateToDate(instant time.Time) time.Time { return instant.Truncate(24 * time.Hour) }

func getTimeOfDay(instant time.Time) types.Timespan {
	return types.Timespan(instant.Sub(truncateToDate(instant)).Microseconds())
}

func makeDate(year, month, day int) time.Time {
	return time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
}

func countDaysInMonth(year, month int) int { return makeDate(year, month+1, 0).Day() }

func expandYear(twoDigitYear int) int {
	return twoDigitYear + selectValue(twoDigitYear < 70, 2000, 1900)
}

// parseStatus is the outcome of reading a temporal value.
type parseStatus uint8

const (
	parseValid parseStatus = iota
	// parseTruncated is a valid value that other characters follow, or a TIME that was clamped.
	parseTruncated
	parseInvalid
	// parseUnsupported is an irregular spelling, which MySQL may or may not accept.
	parseUnsupported
)

// datetimeFields are the year, month, day, hour, minute and second.
type datetimeFields [6]int

func (fields datetimeFields) makeInstant(microseconds int64) (time.Time, parseStatus) {
	year, month, day, hour, minute, second := fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]
	switch {
	case fields == datetimeFields{} && microseconds == 0:
		return types.ZeroTime, parseValid
	case year > maxYear || month > 12 || day > countDaysInMonth(year, month) || hour > 23 || minute > 59 || second > 59:
		return types.ZeroTime, parseInvalid
	case year == 0 || month == 0 || day == 0:
		return types.ZeroTime, parseUnsupported
	}
	instant := time.Date(year, time.Month(month), day, hour, minute, second, int(microseconds)*1000, time.UTC)
	return instant, selectValue(instant.Year() > maxYear, parseUnsupported, parseValid)
}

// readDigits returns the number at the start of text, of up to maxLength digits, and the rest.
func readDigits(text string, maxLength int) (number int, rest string) {
	length := min(countDigits(text), maxLength)
	number, _ = strconv.Atoi(text[:length])
	return number, text[length:]
}

// readFraction rounds the fraction of a second at the start of text, if there is one.
func readFraction(text string) (microseconds int64, rest string) {
	digits, hasPoint := strings.CutPrefix(text, ".")
	if !hasPoint {
		return 0, text
	}
	length := countDigits(digits)
	tenths, _ := readDigits(digits[:min(length, 7)]+"0000000", 7)
	return int64(tenths+5) / 10, digits[length:]
}

// parseOffset reads a time zone such as +02:00.
func parseOffset(text string) (offset time.Duration, isValid bool) {
	hours, rest := readDigits(text[measureSign(text):], 2)
	if measureSign(text) == 0 || len(rest) != 3 || rest[0] != ':' || countDigits(rest[1:]) != 2 {
		return 0, false
	}
	minutes, _ := readDigits(rest[1:], 2)
	offset = time.Duration(selectValue(text[0] == '-', -1, 1)*(hours*60+minutes)) * time.Minute
	return offset, minutes < 60 && -14*time.Hour < offset && offset <= 14*time.Hour
}

func isPunctuation(character byte) bool {
	return '!' <= character && character <= '~' && character-'0' > 9 && character|' '-'a' >= 26
}

// parseDatetime reads fields with separators, or YYMMDD[hhmmss] with a year of 2 or 4 digits.
func parseDatetime(text string) (instant time.Time, hasTime bool, status parseStatus) {
	rest := strings.Trim(text, whitespace)
	var fields datetimeFields
	fieldCount, yearLength := 0, countDigits(rest)
	if yearLength > 4 {
		if !slices.Contains([]int{6, 8, 12, 14}, yearLength) || len(rest) > yearLength && (rest[yearLength] != '.' || yearLength < 12) {
			return types.ZeroTime, false, parseUnsupported
		}
		for yearLength = selectValue(yearLength%6 == 0, 2, 4); countDigits(rest) > 0; fieldCount++ {
			fields[fieldCount], rest = readDigits(rest, selectValue(fieldCount == 0, yearLength, 2))
		}
	}
	for countDigits(rest) > 0 && fieldCount < len(fields) {
		fields[fieldCount], rest = readDigits(rest, 9)
		if fieldCount++; rest == "" || fieldCount == len(fields) {
			break
		}
		if fieldCount == 3 && (rest[0] == 'T' || rest[0] == ' ') {
			rest = strings.TrimLeft(rest[1:], " ")
		} else if isPunctuation(rest[0]) {
			rest = rest[1:]
		}
	}
	if fieldCount > 0 && fieldCount < len(fields) && rest != "" && (isPunctuation(rest[0]) || rest[0] == ' ' && fieldCount > 2) {
		return types.ZeroTime, false, parseUnsupported
	}
	if fieldCount < 3 {
		return types.ZeroTime, false, selectValue(fieldCount > 0 && fields == datetimeFields{}, parseUnsupported, parseInvalid)
	}
	if yearLength == 2 && fields != (datetimeFields{}) {
		fields[0] = expandYear(fields[0])
	}
	microseconds, rest := readFraction(rest)
	if instant, status = fields.makeInstant(microseconds); status != parseValid || rest == "" {
		return instant, fieldCount > 3, status
	}
	if measureSign(rest) == 0 {
		return instant, fieldCount > 3, parseTruncated
	}
	offset, isValid := parseOffset(rest)
	instant = instant.Add(-offset)
	return instant, true, selectValue(isValid && len(rest) == len("+00:00") && rest != "-00:00" && isInDateRange(instant), parseValid, parseUnsupported)
}

func isInDateRange(instant time.Time) bool { return 1 <= instant.Year() && instant.Year() <= maxYear }

// parseNumericDatetime reads a number as YYMMDD[hhmmss] with a year of 2 or 4 digits.
func parseNumericDatetime(number *apd.Decimal) (instant time.Time, hasTime bool, status parseStatus) {
	whole, fraction, _ := strings.Cut(number.Text('f'), ".")
	switch length := len(whole); {
	case number.IsZero():
		return types.ZeroTime, false, parseValid
	case whole == "0" || length == 7 || length == 13:
		return types.ZeroTime, false, parseUnsupported
	case number.Negative || length < 3 || length > 14:
		return types.ZeroTime, false, parseInvalid
	case length > 8:
		return parseDatetime(fmt.Sprintf("%012s.%s", whole, fraction))
	case strings.Trim(fraction, "0") != "":
		return types.ZeroTime, false, parseUnsupported
	}
	return parseDatetime(fmt.Sprintf("%06s", whole))
}

// parseTime reads [-][D ]h:m[:s][.f], [-]hhmmss[.f] or a date with a time.
func parseTime(text string) (types.Timespan, parseStatus) {
	rest, isNegative := strings.CutPrefix(strings.Trim(text, whitespace), "-")
	leadingLength := countDigits(rest)
	if leadingLength == 0 {
		return 0, selectValue(rest == "" || isPunctuation(rest[0]), parseUnsupported, parseInvalid)
	}
	if len(rest) >= 12 && (leadingLength >= 12 || strings.ContainsAny(rest, "-/") || strings.Count(rest, ":") > 2) {
		instant, hasTime, status := parseDatetime(rest)
		return getTimeOfDay(instant), selectValue(hasTime && !isNegative && status != parseInvalid, status, parseUnsupported)
	}
	if leadingLength > 9 {
		return 0, parseUnsupported
	}
	var days int
	var fields [3]int
	fields[0], rest = readDigits(rest, leadingLength)
	hasDays := strings.HasPrefix(rest, " ") && countDigits(rest[1:]) > 0
	if hasDays {
		days = fields[0]
		fields[0], rest = readDigits(rest[1:], 9)
	}
	fieldCount := 1
	for ; fieldCount < len(fields) && strings.HasPrefix(rest, ":") && countDigits(rest[1:]) > 0; fieldCount++ {
		fields[fieldCount], rest = readDigits(rest[1:], 9)
	}
	if fieldCount == 1 && !hasDays {
		fields = [3]int{fields[0] / 10000, fields[0] / 100 % 100, fields[0] % 100}
	}
	microseconds, rest := readFraction(rest)
	if fields[1] > 59 || fields[2] > 59 {
		return 0, parseInvalid
	}
	if rest != "" && rest[0]|' ' == 'e' || isNegative && days == 0 && fields == [3]int{} && microseconds == 0 {
		return 0, parseUnsupported
	}
	length := int64(min(days*24+fields[0], 1000))*hourLength + int64(fields[1]*60+fields[2])*secondLength + microseconds
	return types.Timespan(selectValue[int64](isNegative, -1, 1) * min(length, maxTime)), selectValue(rest != "" || length > maxTime, parseTruncated, parseValid)
}

// readTemporalText returns a string, also one in a document, for a conversion to class.
func (state *evaluation) readTemporalText(value any, from *operand, class parameterClass) string {
	document, isDocument := value.(sql.JSONWrapper)
	if !isDocument {
		if from.choiceKinds&selectValue[uint32](class == classTime, numberKinds|1<<kindDate, numberKinds|1<<kindTime) != 0 {
			// MySQL converts the chosen operand, and not its text.
			state.rejectValue("%s, whose operands have several types, as a date or a time; CAST them to one type", from.source)
		}
		return state.convertToText(value, from)
	}
	switch element := state.readScalarElement(document, from).(type) {
	case string:
		return element
	case jsonTemporal:
		if (element.valueType == temporalTime) != (class == classTime) {
			state.rejectValue("converting the JSON %s %s; use ->>", getJSONTypeName(element), element)
		}
		return element.String()
	}
	return ""
}

// readDatetime adds no warning, but fails for parseUnsupported.
func (state *evaluation) readDatetime(value any, from *operand) (instant time.Time, hasTime bool, status parseStatus) {
	instant, hasTime, status = state.readDatetimeInAnyMode(value, from)
	if status < parseInvalid && instant.Equal(types.ZeroTime) && !isZeroDate(value) && from.rejectsZeroDate(state.ctx) {
		status = parseInvalid
	}
	return instant, hasTime, status
}

// readDatetimeInAnyMode is readDatetime without NO_ZERO_DATE.
func (state *evaluation) readDatetimeInAnyMode(value any, from *operand) (instant time.Time, hasTime bool, status parseStatus) {
	switch typed := value.(type) {
	case time.Time:
		return typed.UTC(), from.kind != kindDate, parseValid
	case types.Timespan:
		if _, isSubquery := from.source.(interface{ GetColumnIDs() sql.ColSet }); isSubquery {
			// MySQL parses its text as a date.
			state.rejectValue("the TIME of %s as a date; CAST it to DATETIME inside the subquery", from.source)
		}
		return truncateToDate(ConvertToLocal(state.ctx.QueryTime().UTC(), from.zone)).Add(typed.AsTimeDuration()), true, parseValid
	}
	if from.kind.isNumber() {
		number := state.convertToDecimal(value, from)
		if instant, hasTime, status = parseNumericDatetime(number); number.Negative && roundDecimal(number, 0, apd.RoundDown).IsZero() {
			status = parseUnsupported
		}
	} else {
		text := state.readTemporalText(value, from, classDatetime)
		if instant, hasTime, status = parseDatetime(text); status == parseValid {
			instant = from.applyZone(instant, text)
		}
	}
	// MySQL reads some invalid results of NULLIF as zero.
	if status == parseUnsupported || status == parseInvalid && from.isCallOf("case") {
		state.rejectValue("the date %.64q; write 'YYYY-MM-DD hh:mm:ss' with a year, month and day other than 0", state.convertToText(value, from))
	}
	return instant, hasTime, status
}

// readTime adds no warning, but fails for parseUnsupported.
func (state *evaluation) readTime(value any, from *operand) (span types.Timespan, status parseStatus) {
	switch typed := value.(type) {
	case types.Timespan:
		return typed, parseValid
	case time.Time:
		if from.choiceKinds&(1<<kindTime) != 0 {
			state.rejectValue("%s, which may be a date or a TIME, as a time; CAST its operands to one type", from.source)
		}
		return getTimeOfDay(typed.UTC()), parseValid
	}
	if !from.kind.isNumber() {
		span, status = state.parseTimeText(state.readTemporalText(value, from, classTime), from)
	} else if span, status = parseTime(state.convertToDecimal(value, from).Text('f')); status == parseTruncated {
		status = parseUnsupported
	}
	if status == parseUnsupported || status == parseInvalid && from.isCallOf("case") {
		state.rejectValue("the time %.64q; write 'hh:mm:ss'", state.convertToText(value, from))
	}
	return span, status
}

// parseTimeText is parseTime for a string, which MySQL rounds by its last fractional digit instead of its seventh, unless it has a date.
func (state *evaluation) parseTimeText(text string, from *operand) (types.Timespan, parseStatus) {
	span, status := parseTime(text)
	if from.zone != nil && status == parseValid && hasOffset(text) {
		instant, _, _ := parseDatetime(text)
		return getTimeOfDay(ConvertToLocal(instant, from.zone)), status
	}
	whole, fraction, _ := strings.Cut(text, ".")
	digitCount := countDigits(fraction)
	if digitCount <= maxFractionDigits+1 || from.isInDefinition {
		return span, status
	}
	if _, hasTime, _ := parseDatetime(whole); hasTime {
		return span, status
	}
	rounded, status := parseTime(whole + "." + fraction[:maxFractionDigits] + fraction[digitCount-1:])
	if rounded != span && !from.isConstant && !from.isAssigned && !from.isInTable {
		// An index on the expression holds span.
		state.rejectValue("the computed time %.64q, which has more than 7 fractional digits; truncate it with LEFT", text)
	}
	return rounded, status
}

// convertToDatetime returns a time.Time or nil.
func (state *evaluation) convertToDatetime(value any, from *operand) any {
	instant, _, status := state.readDatetime(value, from)
	if status != parseValid {
		state.addWarning(codeWrongValue, "Incorrect datetime value: '%.128s'", state.convertToText(value, from))
	}
	return selectValue[any](status < parseInvalid, instant, nil)
}

// convertToTime returns a types.Timespan or nil.
func (state *evaluation) convertToTime(value any, from *operand) any {
	span, status := state.readTime(value, from)
	// MySQL does not read the text of a computed date, so its index admits the row.
	if _, isIndex := state.ctx.Session.(indexSession); status != parseValid && (!isIndex || !from.isCallOf("interval")) {
		state.warnOfTruncation("time", state.convertToText(value, from))
	}
	return selectValue[any](status < parseInvalid, span, nil)
}

// clampTime returns the nearest TIME to a number of microseconds.
func (state *evaluation) clampTime(length int64) types.Timespan {
	clamped := max(min(length, maxTime), -maxTime)
	if clamped != length {
		state.warnOfTruncation("time", formatTime(types.Timespan(length), 0))
	}
	return types.Timespan(clamped)
}

// countFractionDigits returns the fractional precision of an operand as a value of classDatetime or classTime.
func countFractionDigits(ctx *sql.Context, described *operand, class parameterClass) int {
	if described.isParameter() {
		return maxFractionDigits
	}
	if described.kind.isTemporal() || described.kind.isExact() || described.kind == kindNull {
		return min(described.scale, maxFractionDigits)
	}
	if !described.kind.isString() || evaluateConstant(ctx, described, class) == nil || described.variesByExecution(ctx) {
		return maxFractionDigits
	}
	text, _ := evaluateConstant(ctx, described, className).(string)
	if pointCount := strings.Count(text, "."); pointCount == 0 || pointCount == 2 {
		return 0
	}
	return min(countDigits(text[strings.LastIndexByte(text, '.')+1:]), maxFractionDigits)
}
