package mysqlevent

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/sqlengine/scalar"
)

// MySQL's codes of the column types.
const (
	codeTiny         = 1
	codeShort        = 2
	codeLong         = 3
	codeFloat        = 4
	codeDouble       = 5
	codeOldTimestamp = 7
	codeLongLong     = 8
	codeInt24        = 9
	codeDate         = 10
	codeOldTime      = 11
	codeOldDatetime  = 12
	codeYear         = 13
	codeVarchar      = 15
	codeBit          = 16
	codeTimestamp    = 17
	codeDatetime     = 18
	codeTime         = 19
	codeJSON         = 245
	codeDecimal      = 246
	codeEnum         = 247
	codeSet          = 248
	codeBlob         = 252
	codeString       = 254
)

// column is how a table map describes a column, and how a row image holds its values.
type column struct {
	*rowcodec.Column
	typeCode              byte
	metadata              []byte
	isNumeric, isUnsigned bool
	// collation is set for text and binary strings.
	collation sql.CollationID
	// appendField takes a field of the column's width that is not NULL.
	appendField func(destination, field []byte) ([]byte, error)
}

func (described *column) appendValue(destination, field []byte) (_ []byte, err error) {
	if width := described.GetWidth(); width != 0 && len(field) != width {
		err = fmt.Errorf("corrupt field: length=%d, expected %d", len(field), width)
	} else if destination, err = described.appendField(destination, field); err == nil {
		return destination, nil
	}
	return nil, fmt.Errorf("column %s: %w", described.Descriptor.Name, err)
}

var integerFormats = map[query.Type]struct {
	typeCode  byte
	byteCount int
}{
	sqltypes.Int8: {codeTiny, 1}, sqltypes.Int16: {codeShort, 2}, sqltypes.Int24: {codeInt24, 3}, sqltypes.Int32: {codeLong, 4}, sqltypes.Int64: {codeLongLong, 8},
	sqltypes.Uint8: {codeTiny, 1}, sqltypes.Uint16: {codeShort, 2}, sqltypes.Uint24: {codeInt24, 3}, sqltypes.Uint32: {codeLong, 4}, sqltypes.Uint64: {codeLongLong, 8},
}

// describeColumn covers every type that rowcodec.NewColumn accepts.
func describeColumn(stored *rowcodec.Column) column {
	described := column{Column: stored, isUnsigned: scalar.GetModifiers(stored.Type).IsUnsigned}
	switch wireType := stored.Type.Type(); wireType {
	case sqltypes.Float32, sqltypes.Float64:
		described.describeFloat()
	case sqltypes.Decimal:
		described.describeDecimal()
	case sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp, sqltypes.Time, sqltypes.Year:
		described.describeTemporal()
	case sqltypes.Bit:
		bitCount := stored.Type.(interface{ NumberOfBits() uint8 }).NumberOfBits()
		described.typeCode, described.metadata = codeBit, []byte{bitCount % 8, bitCount / 8}
		described.appendField = func(destination, field []byte) ([]byte, error) {
			return append(destination, field[len(field)-int(bitCount+7)/8:]...), nil
		}
	case sqltypes.Enum:
		described.describeMembers(codeEnum, 1+int(encodeBool(len(stored.Type.(sql.EnumType).Values()) > math.MaxUint8)))
	case sqltypes.Set:
		byteCount := (len(stored.Type.(sql.SetType).Values()) + 7) / 8
		if byteCount > 4 {
			byteCount = 8
		}
		described.describeMembers(codeSet, byteCount)
	case sqltypes.TypeJSON:
		described.typeCode, described.metadata, described.appendField = codeJSON, []byte{jsonLengthBytes}, appendJSONField
	case sqltypes.Char, sqltypes.VarChar, sqltypes.Text, sqltypes.Binary, sqltypes.VarBinary, sqltypes.Blob:
		described.describeString()
	default:
		format := integerFormats[wireType]
		described.typeCode, described.isNumeric, described.isUnsigned = format.typeCode, true, sqltypes.IsUnsigned(wireType)
		if described.appendField = makeUnsignedEncoder(format.byteCount); !described.isUnsigned {
			described.setIntegerEncoder(func(destination []byte, value int64) []byte {
				return appendLittleEndian(destination, uint64(value), format.byteCount)
			})
		}
	}
	return described
}

func makeUnsignedEncoder(byteCount int) func(destination, field []byte) ([]byte, error) {
	return func(destination, field []byte) ([]byte, error) {
		return appendLittleEndian(destination, binary.BigEndian.Uint64(field), byteCount), nil
	}
}

// setIntegerEncoder is for a column whose fields are results of rowcodec.AppendInteger.
func (described *column) setIntegerEncoder(appendInteger func(destination []byte, value int64) []byte) {
	described.appendField = func(destination, field []byte) ([]byte, error) {
		return appendInteger(destination, rowcodec.DecodeInteger(field)), nil
	}
}

func (described *column) describeMembers(realCode byte, byteCount int) {
	described.typeCode, described.metadata, described.appendField = codeString, []byte{realCode, byte(byteCount)}, makeUnsignedEncoder(byteCount)
}

func (described *column) describeFloat() {
	isSingle := described.Type.Type() == sqltypes.Float32
	if described.isNumeric, described.typeCode, described.metadata = true, codeDouble, []byte{8}; isSingle {
		described.typeCode, described.metadata = codeFloat, []byte{4}
	}
	described.appendField = func(destination, field []byte) ([]byte, error) {
		if isSingle {
			return binary.LittleEndian.AppendUint32(destination, math.Float32bits(float32(rowcodec.DecodeFloat(field)))), nil
		}
		return binary.LittleEndian.AppendUint64(destination, math.Float64bits(rowcodec.DecodeFloat(field))), nil
	}
}

var lengthBytesByBlobPrefix = map[string]int{"tiny": 1, "": 2, "medium": 3, "long": 4}

func (described *column) describeString() {
	stringType := described.Type.(sql.StringType)
	collation := stringType.Collation()
	maxBytes := int(stringType.MaxCharacterLength() * collation.CharacterSet().MaxLength())
	lengthBytes, padding := 1+int(encodeBool(maxBytes > math.MaxUint8)), ""
	switch described.collation = collation; stringType.Type() {
	case sqltypes.Text, sqltypes.Blob:
		name, _, _ := strings.Cut(described.Descriptor.SqlType, " ")
		lengthBytes = lengthBytesByBlobPrefix[name[:len(name)-len("text")]]
		described.typeCode, described.metadata = codeBlob, []byte{byte(lengthBytes)}
	case sqltypes.VarChar, sqltypes.VarBinary:
		described.typeCode, described.metadata = codeVarchar, appendLittleEndian(nil, uint64(maxBytes), 2)
	case sqltypes.Binary:
		padding = "\x00"
		fallthrough
	default:
		// The type byte holds two more bits of the length.
		described.typeCode, described.metadata = codeString, []byte{codeString ^ byte(maxBytes&0x300>>4), byte(maxBytes)}
	}
	isConverted := scalar.EncodeText(collation, "é") != "é"
	described.appendField = func(destination, field []byte) ([]byte, error) {
		if isConverted {
			field = []byte(scalar.EncodeText(collation, string(field)))
		} else if padding != "" {
			field = bytes.TrimRight(field, padding)
		}
		if len(field)>>(8*lengthBytes) != 0 {
			return nil, fmt.Errorf("length=%d exceeds the type %s", len(field), stringType)
		}
		return append(appendLittleEndian(destination, uint64(len(field)), lengthBytes), field...), nil
	}
}
