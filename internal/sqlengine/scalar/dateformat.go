package scalar

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

var compoundSpecifierExpander = strings.NewReplacer("%%", "%%", "%T", "%H:%i:%s", "%r", "%h:%i:%s %p")

// The letters of the specifiers of DATE_FORMAT.
const (
	dateSpecifiers = "abcDdejMmUuVvWwXxYy"
	timeSpecifiers = "fHhIiklpSs"
)

// splitFormat yields each byte of a format, and whether it is the letter of a specifier.
func splitFormat(format string) iter.Seq2[byte, bool] {
	format = compoundSpecifierExpander.Replace(format)
	return func(yield func(byte, bool) bool) {
		for index := 0; index < len(format); index++ {
			isSpecifier := format[index] == '%' && index+1 < len(format)
			if isSpecifier {
				index++
			}
			if !yield(format[index], isSpecifier) {
				return
			}
		}
	}
}

var dateLayouts = map[byte]string{
	'a': "Mon", 'b': "Jan", 'c': "1", 'd': "02", 'e': "2", 'j': "002", 'M': "January", 'm': "01", 'W': "Monday", 'Y': "2006", 'y': "06",
}

var weekModes = map[byte]int{'U': 0, 'u': 1, 'V': 2, 'v': 3, 'X': 2, 'x': 3}

func formatDatePart(date time.Time, letter byte) string {
	switch letter {
	case 'D':
		suffix := "th"
		if day := date.Day(); day/10 != 1 && day%10 <= 3 {
			suffix = []string{"th", "st", "nd", "rd"}[day%10]
		}
		return strconv.Itoa(date.Day()) + suffix
	case 'w':
		return strconv.Itoa(int(date.Weekday()))
	case 'U', 'u', 'V', 'v':
		return fmt.Sprintf("%02d", computeYearWeek(date, weekModes[letter])%100)
	case 'X', 'x':
		return fmt.Sprintf("%04d", computeYearWeek(date, weekModes[letter])/100)
	}
	return date.Format(dateLayouts[letter])
}

func formatTimePart(length int64, letter byte) string {
	number := length / hourLength
	switch letter {
	case 'f':
		return fmt.Sprintf("%06d", length%secondLength)
	case 'p':
		return selectValue(number%24 < 12, "AM", "PM")
	case 'h', 'I', 'l':
		number = (number+11)%12 + 1
	case 'i':
		number = length / minuteLength % 60
	case 'S', 's':
		number = length / secondLength % 60
	}
	return fmt.Sprintf("%0*d", selectValue(letter == 'k' || letter == 'l', 1, 2), number)
}

// formatParts returns NULL for an empty format, and for a specifier of the date if date is nil.
func (in *invocation) formatParts(date *time.Time, length int64, format string) any {
	if encodeText(in.operands[1].collation, format) != format {
		// MySQL copies the bytes of the format without converting them.
		return in.rejectValue("the format %.64q in the character set %s; CONVERT it to utf8mb4", format, in.operands[1].collation.CharacterSet())
	}
	result := []byte(selectValue(length < 0, "-", ""))
	for letter, isSpecifier := range splitFormat(format) {
		switch {
		case isSpecifier && strings.IndexByte(timeSpecifiers, letter) >= 0:
			result = append(result, formatTimePart(max(length, -length), letter)...)
		case !isSpecifier || strings.IndexByte(dateSpecifiers, letter) < 0:
			result = append(result, letter)
		case date == nil:
			return nil
		default:
			result = append(result, formatDatePart(*date, letter)...)
		}
	}
	return selectValue[any](format != "" && in.allowsLength(len(result)), string(result), nil)
}

func (in *invocation) formatInstant(instant time.Time, format string) any {
	return in.formatParts(&instant, int64(getTimeOfDay(instant)), format)
}

func computeFormattedTime(in *invocation) any {
	return in.formatParts(nil, in.getMicroseconds(0), in.getText(1))
}

func inferParsedType(ctx *sql.Context, bound *call) (sql.Type, error) {
	format, isConstant := evaluateConstant(ctx, &bound.operands[1], className).(string)
	if !isConstant || bound.operands[1].variesByExecution(ctx) {
		return types.DatetimeMaxPrecision, nil
	}
	hasDate, hasTime, fractionDigits := false, false, 0
	for letter, isSpecifier := range splitFormat(format) {
		if isSpecifier {
			hasDate, hasTime = hasDate || strings.IndexByte(dateSpecifiers, letter) >= 0, hasTime || strings.IndexByte(timeSpecifiers, letter) >= 0
			fractionDigits = selectValue(letter == 'f', maxFractionDigits, fractionDigits)
		}
	}
	if !hasTime {
		return types.Date, nil
	}
	return selectValue(hasDate, makeDatetimeType, MakeTimeType)(fractionDigits), nil
}

// numericSpecifiers gives the index in datetimeFields of each specifier that is a number.
var numericSpecifiers = map[byte]int{'Y': 0, 'y': 0, 'm': 1, 'c': 1, 'd': 2, 'e': 2, 'D': 2, 'H': 3, 'k': 3, 'h': 3, 'I': 3, 'l': 3, 'i': 4, 'S': 5, 's': 5}

// dateScanner is the state of STR_TO_DATE.
type dateScanner struct {
	rest         string
	fields       datetimeFields
	microseconds int
	isTwelveHour bool
	// acceptsWeeks is unset in a table definition, which an earlier release must be able to evaluate.
	acceptsWeeks bool
	// weekLetter and weekYearLetter are 0, or the specifiers that have set week and weekYear.
	weekLetter, weekYearLetter byte
	week, weekYear             int
	// weekday is 1 for Monday to 7 for Sunday, or 0.
	weekday int
}

// scanWeekPart scans one of the specifiers of weekModes, or %w.
func (scanner *dateScanner) scanWeekPart(letter byte) parseStatus {
	text := scanner.rest
	number, rest := readDigits(text, map[byte]int{'w': 1, 'U': 2, 'u': 2, 'V': 2, 'v': 2, 'X': 4, 'x': 4}[letter])
	isValid := len(rest) < len(text)
	switch scanner.rest = rest; letter {
	case 'w':
		scanner.weekday, isValid = (number+6)%7+1, isValid && number < 7
	case 'X', 'x':
		scanner.weekYearLetter, scanner.weekYear = letter, number
	default:
		scanner.weekLetter, scanner.week, isValid = letter, number, isValid && number <= 53 && (number > 0 || letter == 'U' || letter == 'u')
	}
	return selectValue(isValid, parseValid, selectValue(measureSign(text) > 0, parseUnsupported, parseInvalid))
}

// applyWeek replaces the date if the text has a week and a weekday.
func (scanner *dateScanner) applyWeek() parseStatus {
	if scanner.weekLetter == 0 || scanner.weekday == 0 {
		return parseValid
	}
	year := selectValue(scanner.weekYearLetter == 0, scanner.fields[0], scanner.weekYear)
	if scanner.weekYearLetter != map[byte]byte{'V': 'X', 'v': 'x'}[scanner.weekLetter] {
		return parseInvalid
	} else if year < 1000 || year >= maxYear {
		return parseUnsupported
	}
	// Week 1 begins on the first Sunday, or on the Monday of the week with January 4.
	date := makeDate(year, 1, 7)
	dayOffset := scanner.weekday%7 - int(date.Weekday())
	if scanner.weekLetter == 'u' || scanner.weekLetter == 'v' {
		date = makeDate(year, 1, 4)
		dayOffset = scanner.weekday - 1 - (int(date.Weekday())+6)%7
	}
	date = date.AddDate(0, 0, 7*(scanner.week-1)+dayOffset)
	copy(scanner.fields[:], []int{date.Year(), int(date.Month()), date.Day()})
	return parseValid
}

func (scanner *dateScanner) scanSpecifier(letter byte) parseStatus {
	text := scanner.rest
	if index, isNumeric := numericSpecifiers[letter]; isNumeric {
		number, rest := readDigits(text, selectValue(letter == 'Y', 4, 2))
		isValid := len(rest) < len(text)
		switch {
		case index == 0 && len(text)-len(rest) <= 2:
			number = expandYear(number)
		case letter == 'D':
			rest = rest[min(len("th"), len(rest)):]
		case letter == 'h' || letter == 'I' || letter == 'l':
			scanner.isTwelveHour, isValid, number = true, 1 <= number && number <= 12, number%12
		}
		scanner.fields[index], scanner.rest = number, rest
		return selectValue(isValid, parseValid, selectValue(measureSign(text) > 0, parseUnsupported, parseInvalid))
	}
	if _, isWeekPart := weekModes[letter]; scanner.acceptsWeeks && (isWeekPart || letter == 'w') {
		return scanner.scanWeekPart(letter)
	}
	scanner.rest = strings.TrimLeftFunc(text, unicode.IsLetter)
	word := text[:len(text)-len(scanner.rest)]
	var isValid bool
	switch letter {
	case 'f':
		scanner.microseconds, scanner.rest = readDigits(text, maxFractionDigits)
		scanner.microseconds *= int(math.Pow10(maxFractionDigits - (len(text) - len(scanner.rest))))
		isValid = len(scanner.rest) < len(text)
	case 'p':
		scanner.fields[3] += selectValue(strings.EqualFold(word, "PM"), 12, 0)
		isValid = scanner.isTwelveHour && (strings.EqualFold(word, "AM") || strings.EqualFold(word, "PM"))
	case 'M', 'b', 'W', 'a':
		// A name may be shortened to a prefix that no other has.
		isMonth, matchCount := letter == 'M' || letter == 'b', 0
		for number := 1; number <= selectValue(isMonth, 12, 7); number++ {
			name := selectValue(isMonth, makeDate(2000, number, 1), makeDate(2000, 1, number)).Format(dateLayouts[letter])
			if strings.HasPrefix(strings.ToLower(name), strings.ToLower(word)) {
				matchCount, scanner.fields[1] = matchCount+1, selectValue(isMonth, number, scanner.fields[1])
				// January 3, 2000 was a Monday.
				scanner.weekday = selectValue(isMonth, scanner.weekday, (number+4)%7+1)
			}
		}
		isValid = matchCount == 1
	default:
		return parseUnsupported
	}
	return selectValue(isValid, parseValid, parseInvalid)
}

func parseFormattedDate(in *invocation) any {
	scanner, status := dateScanner{rest: in.getText(0), acceptsWeeks: !in.operands[1].isInTable}, parseValid
	for letter, isSpecifier := range splitFormat(in.getText(1)) {
		scanner.rest = strings.TrimLeft(scanner.rest, whitespace)
		switch {
		case scanner.rest == "" || status != parseValid:
		case isSpecifier:
			status = scanner.scanSpecifier(letter)
		case scanner.rest[0] == letter:
			scanner.rest = scanner.rest[1:]
		case strings.IndexByte(whitespace, letter) < 0:
			status = parseInvalid
		}
	}
	if status == parseValid {
		status = scanner.applyWeek()
	}
	if in.result.kind == kindTime {
		copy(scanner.fields[:], []int{1970, 1, 1})
	}
	instant, rangeStatus := scanner.fields.makeInstant(int64(scanner.microseconds))
	switch hasZeroField := slices.Contains(scanner.fields[:3], 0); {
	case status == parseUnsupported, status == parseValid && hasZeroField && !hasMode(in.ctx, "NO_ZERO_IN_DATE"):
		return in.rejectValue("STR_TO_DATE of %.64q with the format %.64q; give a year, a month and a day", in.getText(0), in.getText(1))
	case status != parseValid || rangeStatus != parseValid || hasZeroField:
		return in.addWarning(codeWrongArgument, "Incorrect datetime value: '%.128s' for function str_to_date", in.getText(0))
	case strings.Trim(scanner.rest, whitespace) != "":
		in.warnOfTruncation("datetime", in.getText(0))
	}
	return selectValue[any](in.result.kind == kindTime, getTimeOfDay(instant), instant)
}
