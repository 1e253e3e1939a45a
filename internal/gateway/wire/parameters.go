package wire

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// Parameter is a value of COM_STMT_EXECUTE.
type Parameter struct {
	// Type is the type that the client has declared, without its sign.
	Type query.Type
	// Value is nil, an int64, a uint64, a float64 or a string.
	Value any
}

// ParameterState is what the protocol keeps of a prepared statement's parameters between commands.
type ParameterState struct {
	Count int
	// LongData holds the values of COM_STMT_SEND_LONG_DATA by parameter index.
	LongData map[int][]byte
	// types has two bytes per parameter. A client need not repeat them.
	types []byte
}

// DecodeExecute decodes the part of COM_STMT_EXECUTE that follows the statement id.
func (state *ParameterState) DecodeExecute(decoder *Decoder) (parameters []Parameter, requestsCursor bool, err error) {
	const readOnlyCursorFlag, unsignedFlag = 0x01, 0x80
	requestsCursor = decoder.ReadInteger(1)&readOnlyCursorFlag != 0
	decoder.ReadBytes(4) // The iteration count, which is always 1.
	if state.Count == 0 {
		return nil, requestsCursor, decoder.Err
	}
	nullBitmap := decoder.ReadBytes(uint64(state.Count+7) / 8)
	if decoder.ReadInteger(1) != 0 {
		state.types = append(state.types[:0], decoder.ReadBytes(2*uint64(state.Count))...)
	}
	if decoder.Err != nil || len(state.types) == 0 {
		return nil, false, ErrMalformed
	}
	parameters = make([]Parameter, state.Count)
	for index := range parameters {
		parameter := &parameters[index]
		if parameter.Type, err = sqltypes.MySQLToType(int64(state.types[2*index]), 0); err != nil {
			return nil, false, ErrMalformed
		}
		if data, isLong := state.LongData[index]; isLong {
			parameter.Value = string(data)
		} else if nullBitmap[index/8]>>(index%8)&1 == 0 {
			decoder.readParameter(parameter, state.types[2*index+1]&unsignedFlag != 0)
		}
	}
	return parameters, requestsCursor, decoder.Err
}

// readParameter sets the value. A DATETIME with a time zone offset becomes a string, which alone can hold that.
func (decoder *Decoder) readParameter(parameter *Parameter, isUnsigned bool) {
	const datetimeBytes, offsetBytes = 11, 2
	encoded := decoder.Remainder
	parameter.Value = decoder.readValue(parameter.Type, isUnsigned)
	if (parameter.Type == sqltypes.Datetime || parameter.Type == sqltypes.Timestamp) && decoder.Err == nil && encoded[0] == datetimeBytes+offsetBytes {
		minutes, sign := int(int16(binary.LittleEndian.Uint16(encoded[1+datetimeBytes:]))), '+'
		if minutes < 0 {
			minutes, sign = -minutes, '-'
		}
		parameter.Type, parameter.Value = sqltypes.VarChar, fmt.Sprintf("%s%c%02d:%02d", parameter.Value, sign, minutes/60, minutes%60)
	}
}

func (decoder *Decoder) readValue(valueType query.Type, isUnsigned bool) any {
	if sqltypes.IsIntegral(valueType) {
		width := getIntegerBytes(valueType)
		value, unusedBits := decoder.ReadInteger(uint64(width)), 64-8*width
		if isUnsigned {
			return value
		}
		return int64(value) << unusedBits >> unusedBits
	}
	switch valueType {
	case sqltypes.Null:
		return nil
	case sqltypes.Float32:
		return float64(math.Float32frombits(uint32(decoder.ReadInteger(4))))
	case sqltypes.Float64:
		return math.Float64frombits(decoder.ReadInteger(8))
	case sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp:
		// A client omits trailing fields that are zero, which is how fields reads them.
		fields := Decoder{Remainder: decoder.readLengthPrefixed()}
		date := fmt.Sprintf("%04d-%02d-%02d", fields.ReadInteger(2), fields.ReadInteger(1), fields.ReadInteger(1))
		if valueType == sqltypes.Date {
			return date
		}
		return date + " " + fields.readTime(0)
	case sqltypes.Time:
		fields, sign := Decoder{Remainder: decoder.readLengthPrefixed()}, ""
		if fields.ReadInteger(1) != 0 {
			sign = "-"
		}
		return sign + fields.readTime(fields.ReadInteger(4))
	}
	return string(decoder.readLengthPrefixed())
}

func (decoder *Decoder) readTime(dayCount uint64) string {
	text := fmt.Sprintf("%02d:%02d:%02d", 24*dayCount+decoder.ReadInteger(1), decoder.ReadInteger(1), decoder.ReadInteger(1))
	if microseconds := decoder.ReadInteger(4); microseconds != 0 {
		text += fmt.Sprintf(".%06d", microseconds)
	}
	return text
}
