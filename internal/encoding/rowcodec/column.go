package rowcodec

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

// Column converts the values of one column to and from fields.
type Column struct {
	Descriptor *pb.Column
	Type       sql.Type
	// width is the length of every field, or 0 if it varies.
	width int
	scale int32
}

// MakeColumn returns the descriptor of a column of a MySQL type such as "datetime(6)".
func MakeColumn(name, sqlType string, isNullable bool) (*pb.Column, error) {
	columnType, err := scalar.ParseColumnType(sqlType)
	if err != nil {
		return nil, fmt.Errorf("column %s: invalid type %q: %w", name, sqlType, err)
	}
	return DescribeColumn(name, columnType, isNullable)
}

// DescribeColumn returns the descriptor of a column of an SQL engine type.
func DescribeColumn(name string, columnType sql.Type, isNullable bool) (*pb.Column, error) {
	column := &pb.Column{Name: name, Kind: getKind(columnType), SqlType: columnType.String(), IsNullable: isNullable}
	if column.Kind == pb.ColumnKind_COLUMN_KIND_UNSPECIFIED {
		return nil, fmt.Errorf("column %s: type %s is not supported", name, columnType)
	}
	if collated, ok := columnType.(sql.TypeWithCollation); ok && column.Kind != pb.ColumnKind_COLUMN_KIND_BINARY {
		column.SqlType = collated.StringWithTableCollation(collated.Collation())
		column.Collation = collated.Collation().Name()
	}
	return column, nil
}

func getKind(columnType sql.Type) pb.ColumnKind {
	switch wireType := columnType.Type(); {
	case sqltypes.IsSigned(wireType), wireType == sqltypes.Year:
		return pb.ColumnKind_COLUMN_KIND_INTEGER
	case sqltypes.IsUnsigned(wireType), wireType == sqltypes.Bit, wireType == sqltypes.Set:
		return pb.ColumnKind_COLUMN_KIND_UNSIGNED
	case sqltypes.IsFloat(wireType):
		return pb.ColumnKind_COLUMN_KIND_FLOAT
	case wireType == sqltypes.Decimal:
		return pb.ColumnKind_COLUMN_KIND_DECIMAL
	case wireType == sqltypes.Date, wireType == sqltypes.Datetime, wireType == sqltypes.Timestamp:
		return pb.ColumnKind_COLUMN_KIND_DATETIME
	case wireType == sqltypes.Time:
		return pb.ColumnKind_COLUMN_KIND_TIME
	case wireType == sqltypes.Char, wireType == sqltypes.VarChar, wireType == sqltypes.Text:
		return pb.ColumnKind_COLUMN_KIND_TEXT
	case wireType == sqltypes.Binary, wireType == sqltypes.VarBinary, wireType == sqltypes.Blob:
		return pb.ColumnKind_COLUMN_KIND_BINARY
	case wireType == sqltypes.Enum:
		return pb.ColumnKind_COLUMN_KIND_ENUM
	case wireType == sqltypes.TypeJSON:
		return pb.ColumnKind_COLUMN_KIND_JSON
	}
	return pb.ColumnKind_COLUMN_KIND_UNSPECIFIED
}

// NewColumn returns the codec of a column.
func NewColumn(descriptor *pb.Column) (*Column, error) {
	definition := descriptor.SqlType
	if descriptor.Kind == pb.ColumnKind_COLUMN_KIND_ENUM || strings.HasPrefix(definition, "set(") {
		// The engine prints member names without escaping backslashes.
		definition = strings.ReplaceAll(definition, `\`, `\\`)
	}
	if descriptor.Collation != "" {
		definition += " COLLATE " + descriptor.Collation
	}
	columnType, err := scalar.ParseColumnType(definition)
	if err != nil {
		return nil, fmt.Errorf("column %s: invalid type %q: %w", descriptor.Name, definition, err)
	}
	if kind := getKind(columnType); kind != descriptor.Kind {
		return nil, fmt.Errorf("column %s: kind=%s, expected %s for type %s", descriptor.Name, descriptor.Kind, kind, definition)
	}
	column := &Column{Descriptor: descriptor, Type: columnType}
	switch descriptor.Kind {
	case pb.ColumnKind_COLUMN_KIND_TEXT, pb.ColumnKind_COLUMN_KIND_BINARY, pb.ColumnKind_COLUMN_KIND_JSON:
	case pb.ColumnKind_COLUMN_KIND_DECIMAL:
		decimalType := columnType.(sql.DecimalType)
		column.width, column.scale = getDecimalWidth(decimalType.Precision()), int32(decimalType.Scale())
	default:
		column.width = FixedFieldBytes
	}
	return column, nil
}

// GetWidth returns the length of every field, or 0 if it varies.
func (column *Column) GetWidth() int { return column.width }

// AppendField converts a non-NULL value to the column's type and appends its field. The value may
// be of any Go type that the SQL engine converts, such as a string read from a file. The result is
// never nil.
func (column *Column) AppendField(ctx context.Context, destination []byte, value any) ([]byte, error) {
	if text, isText := value.(string); isText && column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_JSON {
		var err error
		if value, err = scalar.ParseJSON([]byte(text)); err != nil {
			return nil, sql.ErrInvalidJson.New(err.Error())
		}
	} else if isText && column.Type.Type() == sqltypes.Char {
		value = strings.TrimRight(text, " ")
	}
	if text, isText := value.(string); isText && column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_TEXT {
		// For a single-byte character set, the engine would compare the length with the UTF-8 bytes. For utf8mb4, it would only copy the text.
		if textType := column.Type.(sql.StringType); (textType.CharacterSet() == sql.CharacterSet_utf8mb4 || textType.CharacterSet().MaxLength() == 1) &&
			utf8.ValidString(text) && int64(utf8.RuneCountInString(text)) <= textType.MaxCharacterLength() {
			return column.AppendConvertedField(ctx, destination, value)
		}
	}
	converted, inRange, err := column.Type.Convert(ctx, value)
	if err != nil {
		return nil, err
	}
	if inRange != sql.InRange || converted == nil {
		return nil, sql.ErrValueOutOfRange.New(value, column.Type)
	}
	return column.AppendConvertedField(ctx, destination, converted)
}

// AppendConvertedField is AppendField for a value that the column's type has converted. It does
// not check the length of a string.
func (column *Column) AppendConvertedField(ctx context.Context, destination []byte, value any) ([]byte, error) {
	if destination == nil {
		destination = []byte{}
	}
	switch column.Descriptor.Kind {
	case pb.ColumnKind_COLUMN_KIND_INTEGER, pb.ColumnKind_COLUMN_KIND_TIME:
		if integer, ok := widenSigned(value); ok {
			return AppendInteger(destination, integer), nil
		}
	case pb.ColumnKind_COLUMN_KIND_UNSIGNED, pb.ColumnKind_COLUMN_KIND_ENUM:
		if integer, ok := widenUnsigned(value); ok {
			return AppendUnsigned(destination, integer), nil
		}
	case pb.ColumnKind_COLUMN_KIND_FLOAT:
		if number, ok := widenFloat(value); ok && !math.IsNaN(number) {
			return AppendFloat(destination, number), nil
		}
	case pb.ColumnKind_COLUMN_KIND_DECIMAL:
		if number, ok := value.(*apd.Decimal); ok {
			return appendDecimal(destination, number, column.scale, column.width)
		}
	case pb.ColumnKind_COLUMN_KIND_DATETIME:
		if instant, ok := value.(time.Time); ok {
			return AppendTime(destination, instant), nil
		}
	case pb.ColumnKind_COLUMN_KIND_JSON:
		if document, ok := value.(sql.JSONWrapper); ok {
			return scalar.EncodeJSON(ctx, destination, document)
		}
	default:
		switch value := value.(type) {
		case string:
			return append(destination, value...), nil
		case []byte:
			return append(destination, value...), nil
		}
	}
	return nil, fmt.Errorf("column %s: value %v of Go type %T is not a valid %s", column.Descriptor.Name, value, value, column.Type)
}

func widenSigned(value any) (int64, bool) {
	switch value := value.(type) {
	case int64:
		return value, true
	case int32:
		return int64(value), true
	case int16:
		return int64(value), true
	case int8:
		return int64(value), true
	case types.Timespan:
		return int64(value), true
	}
	return 0, false
}

func widenUnsigned(value any) (uint64, bool) {
	switch value := value.(type) {
	case uint64:
		return value, true
	case uint32:
		return uint64(value), true
	case uint16:
		return uint64(value), true
	case uint8:
		return uint64(value), true
	}
	return 0, false
}

func widenFloat(value any) (float64, bool) {
	if narrow, ok := value.(float32); ok {
		return float64(narrow), true
	}
	wide, ok := value.(float64)
	return wide, ok
}

// DecodeField returns the SQL engine's value for a field, or nil for a nil field. The value does
// not alias field.
func (column *Column) DecodeField(field []byte) (any, error) {
	if field == nil {
		return nil, nil
	}
	if err := column.checkWidth(field); err != nil {
		return nil, err
	}
	switch column.Descriptor.Kind {
	case pb.ColumnKind_COLUMN_KIND_INTEGER:
		return column.narrowSigned(DecodeInteger(field))
	case pb.ColumnKind_COLUMN_KIND_UNSIGNED, pb.ColumnKind_COLUMN_KIND_ENUM:
		return column.narrowUnsigned(binary.BigEndian.Uint64(field))
	case pb.ColumnKind_COLUMN_KIND_FLOAT:
		if column.Type.Type() == sqltypes.Float32 {
			return float32(DecodeFloat(field)), nil
		}
		return DecodeFloat(field), nil
	case pb.ColumnKind_COLUMN_KIND_DECIMAL:
		return decodeDecimal(field, column.scale), nil
	case pb.ColumnKind_COLUMN_KIND_DATETIME:
		return time.UnixMicro(DecodeInteger(field)).UTC(), nil
	case pb.ColumnKind_COLUMN_KIND_TIME:
		return types.Timespan(DecodeInteger(field)), nil
	case pb.ColumnKind_COLUMN_KIND_TEXT:
		return string(field), nil
	case pb.ColumnKind_COLUMN_KIND_JSON:
		return scalar.DecodeJSON(field)
	default:
		return bytes.Clone(field), nil
	}
}

func (column *Column) checkWidth(field []byte) error {
	if column.width != 0 && len(field) != column.width {
		return fmt.Errorf("corrupt field of column %s: length=%d, expected %d", column.Descriptor.Name, len(field), column.width)
	}
	return nil
}

// narrowInteger fails for a row from before a change of the column's type, which an accepted loss can bring back.
func narrowInteger[Narrow int8 | int16 | int32 | uint8 | uint16 | uint32, Wide int64 | uint64](column *Column, value Wide) (any, error) {
	if Wide(Narrow(value)) != value {
		return nil, fmt.Errorf("column %s holds value=%d, which exceeds its type %s; widen the column", column.Descriptor.Name, value, column.Descriptor.SqlType)
	}
	return Narrow(value), nil
}

func (column *Column) narrowSigned(value int64) (any, error) {
	switch column.Type.Type() {
	case sqltypes.Int8:
		return narrowInteger[int8](column, value)
	case sqltypes.Int16, sqltypes.Year:
		return narrowInteger[int16](column, value)
	case sqltypes.Int24, sqltypes.Int32:
		return narrowInteger[int32](column, value)
	default:
		return value, nil
	}
}

func (column *Column) narrowUnsigned(value uint64) (any, error) {
	switch column.Type.Type() {
	case sqltypes.Uint8:
		return narrowInteger[uint8](column, value)
	case sqltypes.Uint16, sqltypes.Enum:
		return narrowInteger[uint16](column, value)
	case sqltypes.Uint24, sqltypes.Uint32:
		return narrowInteger[uint32](column, value)
	default:
		return value, nil
	}
}

// FormatField returns a field as MySQL prints it in an error message.
func (column *Column) FormatField(field []byte) string {
	value, err := column.DecodeField(field)
	switch {
	case err != nil:
	case value == nil:
		return "NULL"
	case column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_BINARY:
		return strings.Trim(fmt.Sprintf("%+q", field), `"`)
	default:
		if text, err := scalar.FormatResult(sql.NewEmptyContext(), column.Type, nil, value); err == nil {
			return text.ToString()
		}
	}
	return fmt.Sprintf("0x%x", field)
}
