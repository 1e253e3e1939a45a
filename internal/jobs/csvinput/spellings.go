package csvinput

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const decimalSeparatorAdvice = "pass --decimal-separator . or --decimal-separator ,"

var (
	plainNumberPattern   = regexp.MustCompile(`^-?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)
	groupedDigitsPattern = regexp.MustCompile(`^-?[1-9]\d{0,2}((_\d{3})+|(_\d{2})+_\d{3})$`)
	// numberReplacer writes the separators that can only group digits as '_'.
	numberReplacer = strings.NewReplacer("_", "?", " ", "_", "\u00a0", "_", "\u202f", "_", "'", "_", "\u2019", "_", "\u2212", "-")

	errNotANumber = errors.New("it is not a number")
)

// normalizeNumber returns text with '.' as the decimal separator and without digit grouping.
func normalizeNumber(text string, format Format, isInteger bool) (string, error) {
	text = normalizeSignAndGrouping(text)
	separator := format.DecimalSeparator
	if separator == "" {
		var canGroup bool
		// Locales with a decimal comma separate fields with a semicolon. With another delimiter, a
		// point is read as the decimal separator, subject to checkEvidence.
		if separator, canGroup = findDecimalSeparator(text); canGroup && (separator == "," || isInteger || format.Delimiter == ";") {
			return "", fmt.Errorf("%q may separate thousands or decimals; %s", separator, decimalSeparatorAdvice)
		}
	}
	digits, fraction, hasFraction := strings.Cut(text, separator)
	if strings.ContainsAny(digits, "_.,") {
		digits = strings.NewReplacer(".", "_", ",", "_").Replace(digits)
		if !groupedDigitsPattern.MatchString(digits) {
			return "", errNotANumber
		}
		digits = strings.ReplaceAll(digits, "_", "")
	}
	if hasFraction {
		digits += "." + fraction
	}
	if !plainNumberPattern.MatchString(digits) {
		return "", errNotANumber
	}
	return digits, nil
}

// normalizeSignAndGrouping removes a plus sign and applies numberReplacer.
func normalizeSignAndGrouping(text string) string {
	if unsigned, hasPlus := strings.CutPrefix(text, "+"); hasPlus && !strings.HasPrefix(unsigned, "-") {
		text = unsigned
	}
	return numberReplacer.Replace(text)
}

// findDecimalSeparator returns "." or ","; the other one can only group digits. canGroup means that
// separator may group digits too, as in 1.250.
func findDecimalSeparator(text string) (separator string, canGroup bool) {
	position := strings.LastIndexAny(text, ".,")
	if position < 0 {
		return ".", false
	}
	last := text[position : position+1]
	if strings.Count(text, last) > 1 {
		return strings.Trim(".,", last), false
	}
	return last, !strings.ContainsAny(text[:position], "_.,") && len(text)-position == len(".000") &&
		groupedDigitsPattern.MatchString(text[:position]+"_"+text[position+1:])
}

var (
	// timeOfDayPattern separates the date from the time of day and the zone.
	timeOfDayPattern   = regexp.MustCompile(`^(.*?),?[ T]+(\d{1,2}:\d{2}.*)$`)
	yearLastPattern    = regexp.MustCompile(`^(\d{1,2})([./-]) ?(\d{1,2})[./-] ?(\d{2}|\d{4})$`)
	unambiguousLayouts = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2 Jan 2006", "2-Jan-2006", "2 January 2006", "2. January 2006",
		"Jan 2, 2006", "Jan 2 2006", "January 2, 2006", "January 2 2006", "Mon, 2 Jan 2006", "Monday, January 2, 2006",
	}
	isoLayouts   = []string{time.DateOnly, time.DateTime, time.RFC3339, "2006-01-02T15:04:05"}
	clockLayouts = []string{"15:04:05", "15:04", "3:04:05PM", "3:04PM"}
	zoneLayouts  = []string{"", "Z07:00", "Z0700", "Z07", "UTC", "GMT"}

	errNotADate = errors.New("it is not a valid date (expected a form such as 2027-01-31 or 2027-01-31 14:05:00)")
)

// parseTime returns a date with an optional time of day in UTC. A value without a zone is UTC.
func parseTime(text, dateOrder string) (time.Time, error) {
	for _, layout := range isoLayouts {
		if (len(text) > len(time.DateOnly)) == (len(layout) > len(time.DateOnly)) {
			if value, err := time.Parse(layout, text); err == nil {
				return value.UTC(), nil
			}
		}
	}
	text = strings.Join(strings.Fields(text), " ")
	parts := timeOfDayPattern.FindStringSubmatch(text)
	if parts == nil {
		return parseDate(text, dateOrder)
	}
	date, err := parseDate(parts[1], dateOrder)
	if err != nil {
		return time.Time{}, err
	}
	clock := date.Format(time.DateOnly+" ") + strings.ToUpper(strings.ReplaceAll(parts[2], " ", ""))
	for _, zoneLayout := range zoneLayouts {
		for _, clockLayout := range clockLayouts {
			if value, err := time.Parse(time.DateOnly+" "+clockLayout+zoneLayout, clock); err == nil {
				return value.UTC(), nil
			}
		}
	}
	return time.Time{}, errNotADate
}

func parseDate(text, dateOrder string) (time.Time, error) {
	if parts := yearLastPattern.FindStringSubmatch(text); parts != nil {
		day, _ := strconv.Atoi(parts[1])
		month, _ := strconv.Atoi(parts[3])
		const monthCount = 12
		switch {
		case len(parts[4]) == 2:
			return time.Time{}, errors.New("a two-digit year is ambiguous; export years with four digits")
		case dateOrder == "mdy" || (dateOrder == "" && parts[2] != "." && month > monthCount):
			day, month = month, day
		case dateOrder == "" && parts[2] != "." && day <= monthCount && day != month:
			return time.Time{}, errors.New("the order of day and month is ambiguous; pass --date-order dmy or --date-order mdy")
		}
		text = fmt.Sprintf("%s-%d-%d", parts[4], month, day)
	}
	for _, layout := range unambiguousLayouts {
		if value, err := time.Parse(layout, text); err == nil {
			return value, nil
		}
	}
	return time.Time{}, errNotADate
}
