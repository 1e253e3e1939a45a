package csvinput

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// evidenceKind classifies a value whose reading depends on other values, or decides theirs.
type evidenceKind int

const (
	// assumedDecimalPoint is a number such as 1.250, read as 1.25.
	assumedDecimalPoint evidenceKind = iota
	// roundedDecimalPoint is such a number in a column with fewer than three decimals.
	roundedDecimalPoint
	provenDecimalPoint
	provenDecimalComma
	// possibleEscape is a text such as a\nb, read with its backslash.
	possibleEscape
	// provenLiteralBackslash is a text such as C:\docks, which no exporter that escapes can write.
	provenLiteralBackslash
	// quotedNullText is the spelling of NULL in quotes, read as a value.
	quotedNullText
	// provenNullText is the exact spelling of NULL, which shows that the exporter does not add quotes to it.
	provenNullText
	evidenceKindCount
)

// valueLocation names a value in the input. Its recordLocation is 0 if there is none.
type valueLocation struct {
	recordLocation   uint64
	fieldNumber      int
	columnName, text string
}

// formatEvidence holds the first value of each kind in all input files.
type formatEvidence [evidenceKindCount]valueLocation

func (evidence *formatEvidence) recordValue(kind evidenceKind, location valueLocation) {
	if location.recordLocation != 0 && (!evidence.hasValue(kind) || location.recordLocation < evidence[kind].recordLocation) {
		location.text = strings.Clone(location.text)
		evidence[kind] = location
	}
}

func (evidence *formatEvidence) hasValue(kind evidenceKind) bool {
	return evidence[kind].recordLocation != 0
}

// mergeStored adds a result of encodeValues.
func (evidence *formatEvidence) mergeStored(values []*pb.ImportValue) {
	for kind, value := range values {
		evidence.recordValue(evidenceKind(kind), valueLocation{value.Location, int(value.FieldNumber), value.ColumnName, string(value.Text)})
	}
}

// encodeValues keeps as much of each text as a message shows.
func (evidence *formatEvidence) encodeValues() (values []*pb.ImportValue) {
	if *evidence == (formatEvidence{}) {
		return nil
	}
	for _, value := range evidence {
		text := value.text[:min(len(value.text), maxQuotedValueRunes*utf8.UTFMax)]
		values = append(values, &pb.ImportValue{Location: value.recordLocation, FieldNumber: uint32(value.fieldNumber), ColumnName: value.columnName, Text: []byte(text)})
	}
	return values
}

// recordNumber classifies a valid number that was read without Format.DecimalSeparator.
func (evidence *formatEvidence) recordNumber(location valueLocation, column *rowcodec.Column, format *Format) {
	if !strings.ContainsAny(location.text, ".,") {
		return
	}
	separator, canGroup := findDecimalSeparator(normalizeSignAndGrouping(location.text))
	switch decimal, isDecimal := column.Type.(sql.DecimalType); {
	case canGroup:
		evidence.recordValue(assumedDecimalPoint, location)
		if isDecimal && decimal.Scale() < 3 && format.Delimiter != "," {
			evidence.recordValue(roundedDecimalPoint, location)
		}
	case separator == ".":
		evidence.recordValue(provenDecimalPoint, location)
	default:
		evidence.recordValue(provenDecimalComma, location)
	}
}

// recordText classifies a value that was read without Format.Backslash.
func (evidence *formatEvidence) recordText(location valueLocation, column *rowcodec.Column, format *Format) {
	switch {
	case !strings.Contains(location.text, `\`):
	case !hasOnlyEscapeSequences(location.text):
		evidence.recordValue(provenLiteralBackslash, location)
	// Escaping is the default only in tab-separated exports. Elsewhere, only a doubled backslash
	// outside JSON suggests it.
	case format.Delimiter == "\t" || (column.Descriptor.Kind != pb.ColumnKind_COLUMN_KIND_JSON && strings.Contains(location.text, `\\`)):
		evidence.recordValue(possibleEscape, location)
	}
}

// checkEvidence rejects the first value whose reading the whole input contradicts or leaves open.
func (input *Input) checkEvidence(evidence *formatEvidence) error {
	rejectValue := func(kind evidenceKind, reason string) error {
		location := evidence[kind]
		path, line := input.splitLocation(location.recordLocation)
		return &InputError{Path: path, Line: line, FieldNumber: location.fieldNumber, ColumnName: location.columnName,
			Err: fmt.Errorf("%s is ambiguous: %s", quoteValue(location.text), reason)}
	}
	switch {
	case evidence.hasValue(assumedDecimalPoint) && evidence.hasValue(provenDecimalComma):
		path, line := input.splitLocation(evidence[provenDecimalComma].recordLocation)
		return rejectValue(assumedDecimalPoint, fmt.Sprintf("%s in %s, line %d implies a decimal comma; %s",
			quoteValue(evidence[provenDecimalComma].text), path, line, decimalSeparatorAdvice))
	case evidence.hasValue(roundedDecimalPoint) && !evidence.hasValue(provenDecimalPoint):
		return rejectValue(roundedDecimalPoint, `the column has fewer than three decimals, so "." may separate thousands; `+decimalSeparatorAdvice)
	case evidence.hasValue(possibleEscape) && !evidence.hasValue(provenLiteralBackslash):
		return rejectValue(possibleEscape, "its backslashes may start escape sequences; pass --backslash escape or --backslash literal")
	case evidence.hasValue(quotedNullText) && !evidence.hasValue(provenNullText):
		return rejectValue(quotedNullText, fmt.Sprintf(
			`it is quoted; pass --null '"%s"' if it is the SQL NULL, or --null with another text if it is a value`, evidence[quotedNullText].text))
	}
	return nil
}
