package scalar

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
)

// JSON text lacks the SQL types of numbers, dates and times. A dump appends them as white space, which
// other parsers ignore: annotationPrefix, and then the code of each number and string in document order.
// Dumps hold these constants.
const annotationPrefix = " \t\t \t  \t\t\t \t \t\t\t"

var annotationCodes = []string{"   ", "  \t", " \t ", " \t\t", "\t  ", "\t \t", "\t\t ", "\t\t\t"}

// These are indexes of annotationCodes. Those from 1 to 4 are values of temporalType.
const (
	plainAnnotation    = 0
	decimalAnnotation  = 5
	signedAnnotation   = 6
	unsignedAnnotation = 7
)

// appendAnnotatedJSON appends a text for which ParseJSON returns element.
func appendAnnotatedJSON(destination []byte, element any) []byte {
	destination = appendJSON(destination, element, false)
	if codes := appendAnnotationCodes(nil, element); bytes.ContainsRune(codes, '\t') {
		destination = append(append(destination, annotationPrefix...), codes...)
	}
	return destination
}

func appendAnnotationCodes(codes []byte, element any) []byte {
	annotation := plainAnnotation
	switch element := element.(type) {
	case string, float64:
	case jsonTemporal:
		annotation = int(element.valueType)
	case *apd.Decimal:
		annotation = decimalAnnotation
	case int64:
		annotation = selectValue(getStoredIntegerSuffix(element) != "", signedAnnotation, plainAnnotation)
	case uint64:
		annotation = selectValue(getStoredIntegerSuffix(element) != "", unsignedAnnotation, plainAnnotation)
	default:
		for _, child := range listJSONChildren(element) {
			codes = appendAnnotationCodes(codes, child)
		}
		return codes
	}
	return append(codes, annotationCodes[annotation]...)
}

// applyAnnotation gives the numbers and strings of a decoded document the types in suffix, the text after the document.
func applyAnnotation(root any, suffix []byte) (any, error) {
	codes, isAnnotated := bytes.CutPrefix(suffix, []byte(annotationPrefix))
	if !isAnnotated {
		return root, nil
	}
	reader := annotationReader{codes: bytes.NewBuffer(codes)}
	if root = reader.convertElement(root); reader.hasMismatch || reader.codes.Len() > 0 {
		return nil, fmt.Errorf("the %d bytes of trailing white space are a dump's type annotation for another document; remove them", len(suffix))
	}
	return root, nil
}

type annotationReader struct {
	codes       *bytes.Buffer
	hasMismatch bool
}

func (reader *annotationReader) convertElement(element any) any {
	switch typed := element.(type) {
	case map[string]any:
		for _, key := range listJSONKeys(typed) {
			typed[key] = reader.convertElement(typed[key])
		}
	case []any:
		for index, child := range typed {
			typed[index] = reader.convertElement(child)
		}
	case json.Number, string:
		annotation := slices.Index(annotationCodes, string(reader.codes.Next(len(annotationCodes[0]))))
		converted, isValid := convertAnnotatedScalar(element, annotation)
		element, reader.hasMismatch = converted, reader.hasMismatch || !isValid
	}
	return element
}

func convertAnnotatedScalar(element any, annotation int) (_ any, isValid bool) {
	number, _ := element.(json.Number)
	text, _ := element.(string)
	switch annotation {
	case decimalAnnotation:
		decimal, _, err := apd.NewFromString(string(number))
		return decimal, err == nil && len(number) < maxDecimalExponent && !strings.ContainsAny(string(number), "eE")
	case signedAnnotation:
		signed, err := number.Int64()
		return signed, err == nil
	case unsignedAnnotation:
		unsigned, err := strconv.ParseUint(string(number), 10, 64)
		return unsigned, err == nil
	case int(temporalTime):
		span, _ := parseTime(text)
		temporal := jsonTemporal{temporalTime, int64(span)}
		return temporal, temporal.String() == text
	case int(temporalDate), int(temporalDatetime), int(temporalTimestamp):
		instant, _, _ := parseDatetime(text)
		temporal := jsonTemporal{temporalType(annotation), instant.UnixMicro()}
		return temporal, temporal.String() == text
	}
	return element, annotation == plainAnnotation
}
