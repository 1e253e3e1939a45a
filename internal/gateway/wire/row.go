package wire

import (
	"bytes"
	"math"
	"strconv"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

const (
	textNull = 0xfb
	// nullBitmapOffset is the number of bits before the first column's in a binary row, header included.
	nullBitmapOffset = 8 + 2
)

// RowEncoder builds the payload of a row in the text or the binary protocol.
type RowEncoder struct {
	IsBinary bool
	Payload  []byte
}

// StartRow discards the previous payload.
func (encoder *RowEncoder) StartRow(columnCount int) {
	if encoder.Payload = encoder.Payload[:0]; encoder.IsBinary {
		encoder.Payload = append(encoder.Payload, make([]byte, (nullBitmapOffset+columnCount+7)/8)...)
	}
}

// AppendNull adds NULL as the value of the next column, whose index is columnIndex.
func (encoder *RowEncoder) AppendNull(columnIndex int) {
	if bitIndex := nullBitmapOffset + columnIndex; encoder.IsBinary {
		encoder.Payload[bitIndex/8] |= 1 << (bitIndex % 8)
	} else {
		encoder.Payload = append(encoder.Payload, textNull)
	}
}

// AppendValue adds the value of the next column, given its form in the text protocol.
func (encoder *RowEncoder) AppendValue(columnType query.Type, text []byte) (err error) {
	if encoder.IsBinary {
		encoder.Payload, err = appendBinaryValue(encoder.Payload, columnType, text)
	} else {
		encoder.Payload = appendLengthPrefixed(encoder.Payload, text)
	}
	return err
}

// AppendBinaryFloat adds the value of the next column, a FLOAT, whose text has only six significant digits.
func (encoder *RowEncoder) AppendBinaryFloat(value float32) {
	encoder.Payload = appendInteger(encoder.Payload, uint64(math.Float32bits(value)), 4)
}

// getIntegerBytes returns the width of an integer type in the binary protocol.
func getIntegerBytes(integerType query.Type) int {
	switch integerType {
	case sqltypes.Int8, sqltypes.Uint8:
		return 1
	case sqltypes.Int16, sqltypes.Uint16, sqltypes.Year:
		return 2
	case sqltypes.Int64, sqltypes.Uint64:
		return 8
	}
	return 4
}

func appendBinaryValue(payload []byte, columnType query.Type, text []byte) ([]byte, error) {
	switch width := getIntegerBytes(columnType); {
	case sqltypes.IsSigned(columnType):
		value, err := strconv.ParseInt(string(text), 10, 8*width)
		return appendInteger(payload, uint64(value), width), err
	case sqltypes.IsUnsigned(columnType):
		value, err := strconv.ParseUint(string(text), 10, 8*width)
		return appendInteger(payload, value, width), err
	}
	switch columnType {
	case sqltypes.Float32:
		value, err := strconv.ParseFloat(string(text), 32)
		return appendInteger(payload, uint64(math.Float32bits(float32(value))), 4), err
	case sqltypes.Float64:
		value, err := strconv.ParseFloat(string(text), 64)
		return appendInteger(payload, math.Float64bits(value), 8), err
	case sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp:
		parts, microseconds := splitTemporal(text)
		length := 11
		if parts == [6]uint64{} && microseconds == 0 {
			length = 0 // Drivers recognize a zero date by its length.
		} else if len(text) <= len("2000-01-01") {
			length = 4
		} else if microseconds == 0 {
			length = 7
		}
		end := len(payload) + 1 + length
		payload = appendInteger(append(payload, byte(length)), parts[0], 2)
		payload = append(payload, byte(parts[1]), byte(parts[2]), byte(parts[3]), byte(parts[4]), byte(parts[5]))
		return appendInteger(payload, microseconds, 4)[:end], nil
	case sqltypes.Time:
		magnitude := bytes.TrimPrefix(text, []byte("-"))
		parts, microseconds := splitTemporal(magnitude)
		payload = appendInteger(append(payload, 12, byte(len(text)-len(magnitude))), parts[0]/24, 4)
		return appendInteger(append(payload, byte(parts[0]%24), byte(parts[1]), byte(parts[2])), microseconds, 4), nil
	}
	return appendLengthPrefixed(payload, text), nil
}

// splitTemporal returns the numbers of a date or a time that the engine has printed.
func splitTemporal(text []byte) (parts [6]uint64, microseconds uint64) {
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	partIndex := 0
	for _, character := range whole {
		if '0' <= character && character <= '9' {
			parts[partIndex] = 10*parts[partIndex] + uint64(character-'0')
		} else {
			partIndex = min(partIndex+1, len(parts)-1)
		}
	}
	for index := range 6 {
		if microseconds *= 10; index < len(fraction) {
			microseconds += uint64(fraction[index] - '0')
		}
	}
	return parts, microseconds
}
