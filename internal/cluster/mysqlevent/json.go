package mysqlevent

// MySQL's binary JSON gives each value a type byte. An array or an object has its element count, its size, the offsets of
// its keys and values, and then those. These numbers take 2 bytes if the whole container fits in 64 KiB, and otherwise 4.

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"rangefill/internal/sqlengine/scalar"
)

// The type of a large container follows that of the small one, and an unsigned integer follows the signed one.
const (
	jsonSmallObject = 0
	jsonSmallArray  = 2
	jsonLiteral     = 4
	jsonInt16       = 5
	jsonInt32       = 7
	jsonInt64       = 9
	jsonDouble      = 11
	jsonString      = 12
	jsonOpaque      = 15

	jsonLengthBytes = 4
)

var jsonTemporalCodes = map[query.Type]byte{sqltypes.Date: codeDate, sqltypes.Time: codeOldTime, sqltypes.Datetime: codeOldDatetime, sqltypes.Timestamp: codeOldTimestamp}

func appendJSONField(destination, field []byte) ([]byte, error) {
	document, err := scalar.DecodeJSON(field)
	if err != nil {
		return nil, err
	}
	value, err := encodeJSON(document.Val)
	destination = appendLittleEndian(destination, uint64(1+len(value.data)), jsonLengthBytes)
	return append(append(destination, value.valueType), value.data...), err
}

type jsonValue struct {
	valueType byte
	data      []byte
}

// isInlined reports whether the value replaces its offset in a container.
func (value jsonValue) isInlined(offsetBytes int) bool {
	return value.valueType >= jsonLiteral && value.valueType < jsonInt64 && len(value.data) <= offsetBytes
}

func encodeJSON(element any) (jsonValue, error) {
	switch element := element.(type) {
	case nil:
		return jsonValue{jsonLiteral, []byte{0}}, nil
	case bool:
		return jsonValue{jsonLiteral, []byte{2 - encodeBool(element)}}, nil
	case int64:
		return encodeJSONInteger(uint64(element), false, int64(int16(element)) == element, int64(int32(element)) == element), nil
	case uint64:
		return encodeJSONInteger(element, true, element <= math.MaxUint16, element <= math.MaxUint32), nil
	case float64:
		return jsonValue{jsonDouble, appendLittleEndian(nil, math.Float64bits(element), 8)}, nil
	case string:
		return jsonValue{jsonString, append(binary.AppendUvarint(nil, uint64(len(element))), element...)}, nil
	case *apd.Decimal:
		return encodeJSONDecimal(element)
	case []any:
		return encodeJSONContainer(jsonSmallArray, nil, element)
	case map[string]any:
		keys := scalar.ListJSONKeys(element)
		children := make([]any, len(keys))
		for position, key := range keys {
			children[position] = element[key]
		}
		return encodeJSONContainer(jsonSmallObject, keys, children)
	}
	valueType, microseconds, isTemporal := scalar.ReadJSONTemporal(element)
	if !isTemporal {
		return jsonValue{}, fmt.Errorf("a JSON element has the unknown type %T", element)
	}
	packed := packDatetime(microseconds)
	if valueType == sqltypes.Time {
		packed = packTime(microseconds)
	}
	return encodeJSONOpaque(jsonTemporalCodes[valueType], appendLittleEndian(nil, uint64(packed), 8)), nil
}

func encodeJSONInteger(bits uint64, isUnsigned, fits16Bits, fits32Bits bool) jsonValue {
	valueType, byteCount := byte(jsonInt64), 8
	if fits16Bits {
		valueType, byteCount = jsonInt16, 2
	} else if fits32Bits {
		valueType, byteCount = jsonInt32, 4
	}
	return jsonValue{valueType + encodeBool(isUnsigned), appendLittleEndian(nil, bits, byteCount)}
}

func encodeJSONDecimal(number *apd.Decimal) (jsonValue, error) {
	digits, scale := number.Coeff.Append(nil, 10), max(-int(number.Exponent), 0)
	digits = append(digits, slices.Repeat([]byte{'0'}, max(int(number.Exponent), 0))...)
	precision := max(len(digits), scale+1)
	data, err := appendDecimal([]byte{byte(precision), byte(scale)}, digits, number.Sign() < 0, precision, scale)
	return encodeJSONOpaque(codeDecimal, data), err
}

func encodeJSONOpaque(typeCode byte, data []byte) jsonValue {
	return jsonValue{jsonOpaque, append(binary.AppendUvarint([]byte{typeCode}, uint64(len(data))), data...)}
}

func encodeJSONContainer(smallType byte, keys []string, children []any) (container jsonValue, err error) {
	values := make([]jsonValue, len(children))
	for position, child := range children {
		if values[position], err = encodeJSON(child); err != nil {
			return jsonValue{}, err
		}
	}
	if len(keys) > 0 && len(keys[len(keys)-1]) > math.MaxUint16 {
		return jsonValue{}, fmt.Errorf("a JSON key has %d bytes, expected at most %d", len(keys[len(keys)-1]), math.MaxUint16)
	}
	if data := joinJSONValues(keys, values, 2); len(data) <= math.MaxUint16 {
		return jsonValue{smallType, data}, nil
	}
	return jsonValue{smallType + 1, joinJSONValues(keys, values, 4)}, nil
}

func joinJSONValues(keys []string, values []jsonValue, offsetBytes int) []byte {
	const keyLengthBytes = 2
	headerSize := 2*offsetBytes + len(keys)*(offsetBytes+keyLengthBytes) + len(values)*(1+offsetBytes)
	var entries, contents []byte
	for _, key := range keys {
		entries = appendLittleEndian(appendLittleEndian(entries, uint64(headerSize+len(contents)), offsetBytes), uint64(len(key)), keyLengthBytes)
		contents = append(contents, key...)
	}
	for _, value := range values {
		if entries = append(entries, value.valueType); !value.isInlined(offsetBytes) {
			entries, contents = appendLittleEndian(entries, uint64(headerSize+len(contents)), offsetBytes), append(contents, value.data...)
			continue
		}
		isNegative := value.valueType == jsonInt16 && int8(value.data[1]) < 0
		entries = append(entries, value.data...)
		entries = appendLittleEndian(entries, -uint64(encodeBool(isNegative)), offsetBytes-len(value.data))
	}
	counts := appendLittleEndian(appendLittleEndian(nil, uint64(len(values)), offsetBytes), uint64(headerSize+len(contents)), offsetBytes)
	return slices.Concat(counts, entries, contents)
}
