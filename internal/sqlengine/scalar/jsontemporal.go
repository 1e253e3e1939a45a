package scalar

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// temporalType is the SQL type of a jsonTemporal. Stored documents hold these numbers.
type temporalType byte

const (
	temporalDate temporalType = iota + 1
	temporalTime
	temporalDatetime
	temporalTimestamp
)

var temporalTypeNames = [...]string{temporalDate: "DATE", temporalTime: "TIME", temporalDatetime: "DATETIME", temporalTimestamp: "TIMESTAMP"}

// jsonTemporal is a date or a time in a document. It is printed as a string, but equals none.
type jsonTemporal struct {
	valueType temporalType
	// microseconds count from 1970, except for a TIME.
	microseconds int64
}

func makeJSONInstant(instant time.Time, from *operand) jsonTemporal {
	valueType := selectValue(from.valueType.Type() == sqltypes.Timestamp || from.isCallOf(localTimeName), temporalTimestamp, temporalDatetime)
	return jsonTemporal{selectValue(from.kind == kindDate, temporalDate, valueType), instant.UnixMicro()}
}

func (element jsonTemporal) String() string {
	if element.valueType == temporalTime {
		return formatTime(types.Timespan(element.microseconds), maxFractionDigits)
	}
	return formatDatetime(time.UnixMicro(element.microseconds), element.valueType == temporalDate, maxFractionDigits)
}

// appendKey gives a DATETIME and a TIMESTAMP the same key.
func (element jsonTemporal) appendKey(destination []byte) []byte {
	return binary.BigEndian.AppendUint64(append(destination, jsonTemporalTag, byte(min(element.valueType, temporalDatetime))), uint64(element.microseconds)^1<<63)
}

// appendStored writes a number whose exponent is valueType. The exponent of a DOUBLE follows a lowercase e.
func (element jsonTemporal) appendStored(destination []byte) []byte {
	return fmt.Appendf(destination, "%dE%d", element.microseconds, element.valueType)
}

var storedTemporalPattern = regexp.MustCompile(`E[1-4]($|[,\]}])`)

// parseStoredTemporal is the inverse of appendStored.
func parseStoredTemporal(number string) (_ jsonTemporal, isTemporal bool) {
	digits, exponent, hasExponent := strings.Cut(number, "E")
	if !hasExponent || !storedTemporalPattern.MatchString(number) {
		return jsonTemporal{}, false
	}
	microseconds, err := strconv.ParseInt(digits, 10, 64)
	return jsonTemporal{temporalType(exponent[0] - '0'), microseconds}, err == nil
}

// containsMarkedElement finds a date, a time, or an integer with a stored suffix.
func containsMarkedElement(element any) bool {
	_, isTemporal := element.(jsonTemporal)
	return isTemporal || getStoredIntegerSuffix(element) != "" || slices.ContainsFunc(listJSONChildren(element), containsMarkedElement)
}

var storedMarkPattern = regexp.MustCompile(`E[1-6]($|[,\]}])`)

// FormatStoredTemporals returns a result of EncodeJSON with strings for its dates and times, and with plain integers.
func FormatStoredTemporals(field []byte) []byte {
	if storedMarkPattern.Match(field) {
		if document, err := DecodeJSON(field); err == nil && containsMarkedElement(document.Val) {
			return appendJSON(nil, document.Val, false)
		}
	}
	return field
}
