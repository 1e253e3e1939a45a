package scalar

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

const (
	// epochDayNumber is TO_DAYS('1970-01-01'), and maxDayNumber is TO_DAYS('9999-12-31').
	epochDayNumber = 719528
	maxDayNumber   = 3652424
	// maxUnixSeconds is the end of 3001-01-18, MySQL's limit.
	maxUnixSeconds = 32536771199
)

var calendarFunctions = map[string]*definition{
	"now":     defineClock("?i", makeDatetimeType, false),
	"sysdate": defineClock("?i", makeDatetimeType, true),
	"curtime": defineClock("?i", MakeTimeType, false),
	"curdate": defineClock("", func(int) sql.Type { return types.Date }, false),

	"date":       {parameters: "t", inferType: returnDate, compute: computeDate, acceptsZeroDate: true},
	"time":       defineFunction("c", returnTemporal(MakeTimeType), getFirstArgument),
	"timestamp":  defineFunction("t?x", returnTemporal(makeDatetimeType), computeTimestamp),
	"year":       defineDatePart(time.Time.Year).setZeroDateResult(0),
	"quarter":    defineDatePart(func(instant time.Time) int { return (int(instant.Month()) + 2) / 3 }).setZeroDateResult(0),
	"month":      defineDatePart(func(instant time.Time) int { return int(instant.Month()) }).setZeroDateResult(0),
	"day":        defineDatePart(time.Time.Day).setZeroDateResult(0),
	"dayofyear":  defineDatePart(time.Time.YearDay).setZeroDateResult(nil),
	"dayofweek":  defineDatePart(func(instant time.Time) int { return int(instant.Weekday()) + 1 }).setZeroDateResult(nil),
	"weekday":    defineDatePart(func(instant time.Time) int { return (int(instant.Weekday()) + 6) % 7 }).setZeroDateResult(nil),
	"weekofyear": defineDatePart(func(instant time.Time) int { return computeYearWeek(instant, 3) % 100 }).setZeroDateResult(nil),
	"to_days":    defineDatePart(getDayNumber).setZeroDateResult(nil),
	"to_seconds": defineDatePart(func(instant time.Time) int { return int(instant.Unix()) + epochDayNumber*86400 }).setZeroDateResult(nil),
	"week":       defineFunction("t?i", returnSigned, computeWeek).markLazy(),
	"yearweek":   defineFunction("t?i", returnSigned, computeWeek).markLazy(),
	"dayname":    defineFunction("t", returnText, func(in *invocation) any { return in.getInstant(0).Weekday().String() }).setZeroDateResult(nil),
	"monthname":  defineFunction("t", returnText, func(in *invocation) any { return in.getInstant(0).Month().String() }).setZeroDateResult(nil),
	"datediff":   defineFunction("tt", returnSigned, func(in *invocation) any { return getDayNumber(in.getInstant(0)) - getDayNumber(in.getInstant(1)) }),
	"last_day": defineFunction("t", returnDate, func(in *invocation) any {
		return makeDate(in.getInstant(0).Year(), int(in.getInstant(0).Month())+1, 0)
	}),
	"from_days": defineFunction("i", returnDate, func(in *invocation) any {
		if dayNumber := in.getCount(0); dayNumber <= 365 || dayNumber > maxDayNumber {
			return in.rejectValue("FROM_DAYS(%d); pass a day of the years 1 to %d", dayNumber, maxYear)
		}
		return makeDate(1970, 1, 1+in.getCount(0)-epochDayNumber)
	}),
	"makedate": defineFunction("ii", returnDate, func(in *invocation) any {
		year, day := in.getCount(0), in.getCount(1)
		date := makeDate(selectValue(year < 100, expandYear(year), year), 1, day)
		return selectValue[any](year >= 0 && day > 0 && isInDateRange(date), date, nil)
	}),

	"hour":        defineTimePart(hourLength, math.MaxInt64),
	"minute":      defineTimePart(minuteLength, 60),
	"second":      defineTimePart(secondLength, 60),
	"microsecond": defineTimePart(1, secondLength),
	"time_to_sec": defineFunction("c", returnSigned, func(in *invocation) any { return in.getMicroseconds(0) / secondLength }),
	"sec_to_time": defineFunction("d", returnTemporal(MakeTimeType), computeTimeOfSeconds),
	"maketime":    defineFunction("iid", returnTemporal(MakeTimeType), computeTimeFromParts),
	"timediff":    defineFunction("xx", returnTemporal(MakeTimeType), computeTimeDifference),
	"addtime":     defineFunction("xx", inferTimeSumType, computeTimeSum),
	"subtime":     defineFunction("xx", inferTimeSumType, computeTimeSum),

	"unix_timestamp": {parameters: "?t", inferType: returnTemporal(makeSecondsType), compute: computeUnixTime, isLazy: true, readsClock: true},
	"from_unixtime":  defineFunction("d?n", inferUnixDateType, computeUnixDate),
	"convert_tz":     defineFunction("tnn", returnTemporal(makeDatetimeType), convertTimeZone),
	"date_format":    defineFunction("tn", returnText, func(in *invocation) any { return in.formatInstant(in.getInstant(0), in.getText(1)) }),
	"time_format":    defineFunction("cn", returnText, computeFormattedTime),
	"str_to_date":    defineFunction("nn", inferParsedType, parseFormattedDate),
}

func defineClock(parameters string, makeType func(fractionDigits int) sql.Type, isVolatile bool) *definition {
	inferType := func(ctx *sql.Context, bound *call) (sql.Type, error) {
		if len(bound.operands) == 0 {
			return makeType(0), nil
		}
		fractionDigits, isConstant := evaluateConstant(ctx, &bound.operands[0], classInteger).(int64)
		if !isConstant || fractionDigits < 0 || fractionDigits > maxFractionDigits {
			return nil, codeTooBigPrecision.New("Invalid precision %s for '%s': expected a constant from 0 to %d", bound.operands[0].source, bound.name, maxFractionDigits)
		}
		return makeType(int(fractionDigits)), nil
	}
	compute := func(in *invocation) any {
		instant := ConvertToLocal(selectValue(isVolatile, time.Now, in.ctx.QueryTime)().UTC(), in.result.zone).Truncate(getResolution(in.result.scale))
		return selectValue[any](in.result.kind == kindTime, getTimeOfDay(instant), instant)
	}
	return &definition{parameters: parameters, inferType: inferType, compute: compute, readsClock: true, isVolatile: isVolatile}
}

// returnTemporal gives a result the fractional digits of its most precise operand.
func returnTemporal(makeType func(fractionDigits int) sql.Type) typeRule {
	return func(ctx *sql.Context, bound *call) (sql.Type, error) {
		fractionDigits := 0
		for index, class := range bound.classes {
			switch described := &bound.operands[index]; {
			case class == classDecimal && described.kind.isString():
				fractionDigits = maxFractionDigits
			case class != classInteger && class != className:
				fractionDigits = max(fractionDigits, countFractionDigits(ctx, described, selectValue(class == classAny, classTime, class)))
			}
		}
		return makeType(fractionDigits), nil
	}
}

func defineDatePart(getPart func(time.Time) int) *definition {
	return defineFunction("t", returnSigned, func(in *invocation) any { return getPart(in.getInstant(0)) })
}

func defineTimePart(unitLength, modulus int64) *definition {
	return defineFunction("c", returnSigned, func(in *invocation) any {
		return max(in.getMicroseconds(0), -in.getMicroseconds(0)) / unitLength % modulus
	})
}

func getDayNumber(instant time.Time) int {
	return int(truncateToDate(instant).Unix()/86400) + epochDayNumber
}

// computeYearWeek returns 100 * year + week under a mode of WEEK.
func computeYearWeek(instant time.Time, mode int) int {
	firstWeekday, crossesYears := mode&1, mode&2 != 0
	// Week 1 is the first with 4 days in the year, and so with January 4, or the first whole one, and so with January 7.
	anchorDay := selectValue((mode&1 != 0) != (mode&4 != 0), 4, 7)
	countDays := func(year int) int {
		anchor := makeDate(year, 1, anchorDay)
		return getDayNumber(instant) - getDayNumber(anchor) + (int(anchor.Weekday())+7-firstWeekday)%7
	}
	year := instant.Year()
	if crossesYears && countDays(year) < 0 {
		year--
	} else if crossesYears && countDays(year+1) >= 0 {
		year++
	}
	return 100*year + (countDays(year)+7)/7
}

func computeWeek(in *invocation) any {
	instant, isValid := in.evaluateArgument(0).(time.Time)
	var mode int64
	if len(in.operands) == 2 {
		mode, _ = in.evaluateArgument(1).(int64)
	}
	if in.requireSmallCount(int(mode)); !isValid {
		return nil
	}
	if in.name == "yearweek" {
		return computeYearWeek(instant, int(mode)|2)
	}
	return computeYearWeek(instant, int(mode)) % 100
}

// addMicroseconds returns a time.Time or nil.
func (in *invocation) addMicroseconds(instant time.Time, length int64) any {
	const maxLength = (maxDayNumber + 1) * dayLength
	return in.checkDateRange(time.UnixMicro(instant.UnixMicro() + max(min(length, maxLength), -maxLength)).UTC())
}

func (in *invocation) checkDateRange(instant time.Time) any {
	switch {
	case isInDateRange(instant):
		return instant
	case instant.Year() == 0 || instant.Year() == -1:
		return in.rejectValue("a date before the year 1 as the value of %s; restrict the operands", in.call)
	}
	return in.warnOfDatetimeOverflow()
}

func computeTimestamp(in *invocation) any {
	if len(in.values) == 1 {
		return in.values[0]
	}
	if span, isSpan := in.readTimeOrDatetime(1).(types.Timespan); isSpan {
		return in.addMicroseconds(in.getInstant(0), int64(span))
	}
	return nil
}

// convertSeconds returns the nearest int64 number of microseconds.
func (in *invocation) convertSeconds(seconds *apd.Decimal, mode apd.Rounder) int64 {
	scaled := new(apd.Decimal).Set(seconds)
	scaled.Exponent += maxFractionDigits
	length, isInRange := roundToInteger(scaled, mode)
	if !isInRange {
		in.warnOfTruncation("seconds", seconds)
	}
	return length.clampSigned()
}

func computeTimeFromParts(in *invocation) any {
	hours, minutes, length := int64(in.getCount(0)), int64(in.getCount(1)), in.convertSeconds(in.getDecimal(2), apd.RoundHalfUp)
	if minutes < 0 || minutes > 59 || length < 0 || length >= minuteLength {
		return nil
	}
	length += max(hours, -hours)*hourLength + minutes*minuteLength
	return in.clampTime(selectValue(hours < 0, -length, length))
}

// readTimeOrDatetime returns an argument as a time.Time if it has a date and a time, and otherwise as a types.Timespan or nil.
func (in *invocation) readTimeOrDatetime(index int) any {
	value, described := in.values[index], &in.operands[index]
	if described.kind.hasDate() {
		return in.convertValue(value, described, classDatetime, defaultCollation)
	}
	if text := in.convertToText(value, described); described.kind != kindTime && len(text) >= 12 && (countDigits(text) >= 12 || strings.ContainsAny(text[1:], "-/")) {
		if instant, hasTime, status := parseDatetime(text); status == parseValid && hasTime && isInDateRange(instant) {
			return described.applyZone(instant, text)
		}
	}
	// MySQL reads the date that date arithmetic has computed, and not its text.
	if described.kind == kindText && described.isCallOf("interval") && !described.isInTable {
		if _, hasTime, status := parseDatetime(value.(string)); status == parseValid && !hasTime && strings.Contains(value.(string), "-") {
			return in.rejectValue("the computed date %s as a time; CAST it to DATETIME", described.source)
		}
	}
	return in.convertToTime(value, described)
}

func computeTimeDifference(in *invocation) any {
	if slices.ContainsFunc(in.operands, func(described operand) bool {
		return described.kind == kindDatetime && described.choiceKinds&(1<<kindDate) != 0
	}) {
		return in.rejectValue("TIMEDIFF of a value that may be a DATE or a DATETIME; CAST it to DATETIME")
	}
	left, right := in.readTimeOrDatetime(0), in.readTimeOrDatetime(1)
	if left != nil && right != nil && reflect.TypeOf(left) != reflect.TypeOf(right) {
		return in.addWarning(codeWrongValue, "Only one operand of %s has a date", in.call)
	}
	switch left := left.(type) {
	case time.Time:
		if right, isInstant := right.(time.Time); isInstant {
			return in.clampTime(left.UnixMicro() - right.UnixMicro())
		}
	case types.Timespan:
		if right, isSpan := right.(types.Timespan); isSpan {
			return in.clampTime(int64(left - right))
		}
	}
	return nil
}

func inferTimeSumType(ctx *sql.Context, bound *call) (sql.Type, error) {
	if group := bound.operands[0].kind; group.isTemporal() {
		return returnTemporal(selectValue(group == kindTime, MakeTimeType, makeDatetimeType))(ctx, bound)
	}
	return returnText(ctx, bound)
}

// computeTimeSum is ADDTIME or SUBTIME.
func computeTimeSum(in *invocation) any {
	base := in.readTimeOrDatetime(0)
	span, isSpan := in.readTimeOrDatetime(1).(types.Timespan)
	if base == nil || !isSpan {
		return nil
	}
	length := int64(selectValue(in.name == "subtime", -span, span))
	if instant, isInstant := base.(time.Time); isInstant {
		return in.formatIfText(in.addMicroseconds(instant, length), false)
	}
	return in.formatIfText(in.clampTime(int64(base.(types.Timespan))+length), false)
}

// formatIfText prints the result of temporal arithmetic on a string, with a fraction only if it is not 0.
func (in *invocation) formatIfText(value any, isDate bool) any {
	if !in.result.kind.isTemporal() {
		switch value := value.(type) {
		case time.Time:
			return formatDatetime(value, isDate, selectValue(value.Nanosecond() == 0 && !in.operands[0].isParameter(), 0, maxFractionDigits))
		case types.Timespan:
			return formatTime(value, selectValue(value%secondLength == 0, 0, maxFractionDigits))
		}
	}
	return value
}

func makeSecondsType(fractionDigits int) sql.Type {
	return selectValue[sql.Type](fractionDigits == 0, types.Int64, makeDecimalType(11, fractionDigits))
}

func computeUnixTime(in *invocation) any {
	instant := in.ctx.QueryTime()
	if len(in.operands) == 1 {
		from, zone := &in.operands[0], in.result.zone
		if from.isCallOf(localTimeName) {
			from, zone = &from.source.(*call).operands[0], nil
		}
		value := in.evaluateUnrounded(from, in.row)
		if value == nil {
			return nil
		}
		// An invalid date gives 0.
		instant, _ = in.convertToDatetime(value, from).(time.Time)
		instant = ConvertToUniversal(instant, zone)
	}
	length := selectValue(instant.Unix() < 1 || instant.Unix() > maxUnixSeconds, 0, instant.UnixMicro())
	// MySQL omits a fraction of zero, as in reduceToNumber.
	seconds := selectValue(length%secondLength == 0, apd.New(length/secondLength, 0), apd.New(length, -maxFractionDigits))
	return selectValue[any](in.result.kind == kindDecimal, seconds, length/secondLength)
}

func inferUnixDateType(ctx *sql.Context, bound *call) (sql.Type, error) {
	return selectValue(len(bound.operands) == 2, returnText, returnTemporal(makeDatetimeType))(ctx, bound)
}

func computeTimeOfSeconds(in *invocation) any {
	seconds := in.getDecimal(0)
	isNegative := seconds.Sign() < 0
	// MySQL drops the microseconds of a quotient that its type lacks.
	seconds = roundDecimal(roundDecimal(seconds, maxFractionDigits, apd.RoundHalfUp), in.result.scale, apd.RoundDown)
	if isNegative && seconds.IsZero() {
		return in.rejectValue("SEC_TO_TIME of a negative number that rounds to zero; ROUND it first")
	}
	return in.clampTime(in.convertSeconds(seconds, apd.RoundHalfUp))
}

func computeUnixDate(in *invocation) any {
	if number := in.getDecimal(0); number.Sign() < 0 && roundDecimal(number, maxFractionDigits, apd.RoundDown).IsZero() {
		return in.rejectValue("FROM_UNIXTIME of a negative number that rounds to zero; ROUND it first")
	}
	instant := time.UnixMicro(in.convertSeconds(in.getDecimal(0), apd.RoundHalfUp)).UTC()
	if in.getDecimal(0).Sign() < 0 || instant.Unix() > maxUnixSeconds {
		return nil
	}
	if instant = ConvertToLocal(instant, in.operands[0].zone); len(in.values) == 2 {
		return in.formatInstant(instant, in.getText(1))
	}
	return instant.Truncate(getResolution(in.result.scale))
}
