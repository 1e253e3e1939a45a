package scalar

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/sqlerror"
)

// intervalField is a unit of an INTERVAL. Its length is in months or in microseconds.
type intervalField struct {
	name     string
	length   int64
	isMonths bool
}

// intervalFields lists the fields of a composite unit, such as DAY_SECOND, next to each other.
var intervalFields = []intervalField{
	{"quarter", 3, true}, {"week", 7 * dayLength, false}, {"year", 12, true}, {"month", 1, true},
	{"day", dayLength, false}, {"hour", hourLength, false}, {"minute", minuteLength, false}, {"second", secondLength, false}, {"microsecond", 1, false},
}

func (field intervalField) isTimeOfDay() bool { return !field.isMonths && field.length < dayLength }

func parseUnit(unit string) ([]intervalField, error) {
	findField := func(name string) int {
		return slices.IndexFunc(intervalFields, func(field intervalField) bool { return field.name == name })
	}
	firstName, lastName, _ := strings.Cut(strings.TrimPrefix(strings.ToLower(unit), "sql_tsi_"), "_")
	first, last := findField(firstName), findField(cmp.Or(lastName, firstName))
	if first < 0 || last < first || first < last && (first < findField("year") || intervalFields[first].isMonths != intervalFields[last].isMonths) {
		return nil, sqlerror.Syntax.New("Unknown unit %s", unit)
	}
	return intervalFields[first : last+1], nil
}

// intervalSyntax is the + or - before an INTERVAL, and its unit.
type intervalSyntax struct{ operator, unit string }

func (binder binder) bindDateArithmetic(syntax intervalSyntax, arguments []sql.Expression) (sql.Expression, error) {
	fields, err := parseUnit(syntax.unit)
	if err != nil || len(fields) > 1 {
		return nil, sqlerror.NewNotSupported("an INTERVAL in %s; add one INTERVAL for each unit", syntax.unit)
	}
	unit, name, parameters := fields[0], "interval", "xi"
	if unit.name == "second" {
		name, parameters = "interval in seconds", "xd"
	}
	inferType := func(ctx *sql.Context, bound *call) (sql.Type, error) {
		base, amount := &bound.operands[0], &bound.operands[1]
		fractionDigits := selectValue(unit.name == "microsecond", maxFractionDigits, base.scale)
		if bound.classes[1] == classDecimal {
			fractionDigits = max(fractionDigits, selectValue(amount.kind.isExact() && !amount.isParameter() || amount.kind.isTemporal(), amount.scale, maxFractionDigits))
		}
		switch {
		case base.kind == kindDate && !unit.isTimeOfDay():
			return types.Date, nil
		case base.kind == kindTime && !unit.isTimeOfDay():
			return nil, sqlerror.NewNotSupported("adding an INTERVAL in %s to a TIME; CAST it to DATETIME", syntax.unit)
		case base.kind.isTemporal():
			return selectValue(base.kind == kindTime, MakeTimeType, makeDatetimeType)(fractionDigits), nil
		}
		return returnText(ctx, bound)
	}
	function := defineFunction(parameters, inferType, func(in *invocation) any {
		count, _ := in.values[1].(int64)
		length := max(min(count, math.MaxInt64/unit.length), -math.MaxInt64/unit.length) * unit.length
		if seconds, isDecimal := in.values[1].(*apd.Decimal); isDecimal {
			length = in.convertSeconds(seconds, apd.RoundDown)
		}
		if in.operands[1].kind == kindUnsigned && length > math.MaxInt64/2 {
			// MySQL takes a count of 2^63 or more for a negative one.
			return in.rejectValue("an INTERVAL of %v %s; restrict the count", in.values[1], syntax.unit)
		}
		return in.addInterval(selectValue(syntax.operator == "-", -length, length), unit)
	})
	return binder.bindCall(name, function.setSyntax("(%s "+syntax.operator+" INTERVAL %s "+syntax.unit+")"), arguments)
}

func (in *invocation) addInterval(length int64, unit intervalField) any {
	value, base := in.values[0], &in.operands[0]
	if span, isSpan := value.(types.Timespan); isSpan {
		if length < -maxTime-int64(span) || length > maxTime-int64(span) {
			return in.warnOfDatetimeOverflow()
		}
		return span + types.Timespan(length)
	}
	instant, isValid := in.convertValue(value, base, classDatetime, defaultCollation).(time.Time)
	if !isValid {
		return nil
	}
	_, hasTime, _ := in.readDatetime(value, base)
	if !unit.isMonths {
		return in.formatIfText(in.addMicroseconds(instant, length), !hasTime && !unit.isTimeOfDay())
	}
	month := int(instant.Month()) + int(max(min(length, math.MaxInt32), math.MinInt32))
	date := makeDate(instant.Year(), month, min(instant.Day(), countDaysInMonth(instant.Year(), month)))
	return in.formatIfText(in.checkDateRange(date.Add(getTimeOfDay(instant).AsTimeDuration())), !hasTime)
}

func (binder binder) bindTimestampDifference(unit string, arguments []sql.Expression) (sql.Expression, error) {
	fields, err := parseUnit(unit)
	if err != nil || len(fields) > 1 {
		return nil, sqlerror.Syntax.New("Unknown unit %s in TIMESTAMPDIFF", unit)
	}
	function := defineFunction("tt", returnSigned, func(in *invocation) any {
		start, end, sign := in.getInstant(0), in.getInstant(1), 1
		if !fields[0].isMonths {
			return (end.UnixMicro() - start.UnixMicro()) / fields[0].length
		}
		if end.Before(start) {
			start, end, sign = end, start, -1
		}
		monthCount := 12*(end.Year()-start.Year()) + int(end.Month()-start.Month())
		if cmp.Or(cmp.Compare(end.Day(), start.Day()), cmp.Compare(getTimeOfDay(end), getTimeOfDay(start))) < 0 {
			monthCount--
		}
		return sign * monthCount / int(fields[0].length)
	})
	return binder.bindCall("timestampdiff", function.setSyntax("timestampdiff("+unit+",%s,%s)"), arguments)
}

func (binder binder) bindExtract(unit string, arguments []sql.Expression) (sql.Expression, error) {
	fields, err := parseUnit(unit)
	switch {
	case err != nil:
		return nil, err
	case len(fields) == 1 && !fields[0].isTimeOfDay():
		return binder.bindCall(fields[0].name, calendarFunctions[fields[0].name], arguments)
	case fields[0].isMonths:
		function := defineDatePart(func(instant time.Time) int { return 100*instant.Year() + int(instant.Month()) })
		return binder.bindCall("extract year_month", function.setSyntax("extract(year_month FROM %s)"), arguments)
	}
	function := defineFunction("x", returnSigned, func(in *invocation) any {
		var result, length int64
		switch value := in.readTimeOrDatetime(0).(type) {
		case time.Time:
			result, length = selectValue(fields[0].name == "day", int64(value.Day()), 0), int64(getTimeOfDay(value))
		case types.Timespan:
			length = int64(value)
		default:
			return nil
		}
		for _, field := range fields {
			switch field.name {
			case "hour":
				result = 100*result + length/hourLength
			case "minute", "second":
				result = 100*result + length/field.length%60
			case "microsecond":
				result = secondLength*result + length%secondLength
			}
		}
		return result
	})
	return binder.bindCall(selectValue(fields[0].name == "day", "extract of days and hours", "extract"), function.setSyntax("extract("+unit+" FROM %s)"), arguments)
}
