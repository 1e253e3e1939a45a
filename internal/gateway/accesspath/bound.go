package accesspath

import (
	"math"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// maxExactFloat is the magnitude up to which a float64 represents every integer.
const maxExactFloat = 1 << 53

func isEnumerated(column *rowcodec.Column) bool {
	return column.Type.Type() == sqltypes.Enum || column.Type.Type() == sqltypes.Set
}

// convertBound returns the field that is nearest to a value with which the part is compared.
// isExact is set if the field equals the value. ok is false if the comparison does not follow the
// part's order, as that of a string column with a number.
func convertBound(ctx *sql.Context, part *rowcodec.KeyPart, value any) (field []byte, isExact, ok bool) {
	column := part.Column
	if isEnumerated(column) {
		field, err := column.AppendField(ctx, nil, value)
		return field, true, err == nil
	}
	switch column.Descriptor.Kind {
	case pb.ColumnKind_COLUMN_KIND_INTEGER, pb.ColumnKind_COLUMN_KIND_UNSIGNED:
		return convertIntegerBound(value, column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_UNSIGNED)
	case pb.ColumnKind_COLUMN_KIND_FLOAT:
		return convertFloatBound(column, value)
	case pb.ColumnKind_COLUMN_KIND_DECIMAL:
		return convertDecimalBound(ctx, column, value)
	case pb.ColumnKind_COLUMN_KIND_DATETIME:
		switch value.(type) {
		case string, time.Time:
			converted, _, err := types.DatetimeMaxPrecision.Convert(ctx, value)
			instant, ok := converted.(time.Time)
			return rowcodec.AppendTime(nil, instant), true, ok && err == nil
		}
	case pb.ColumnKind_COLUMN_KIND_TIME:
		span, ok := value.(types.Timespan)
		return rowcodec.AppendInteger(nil, int64(span)), true, ok
	case pb.ColumnKind_COLUMN_KIND_TEXT, pb.ColumnKind_COLUMN_KIND_BINARY:
		switch value := value.(type) {
		case string:
			return []byte(value), true, column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_BINARY || utf8.ValidString(value) && part.IsSearchable(value)
		case []byte:
			return append([]byte{}, value...), true, part.IsOrderedByBytes()
		}
	}
	return nil, false, false
}

// convertNumber returns a numeric value, or a string that spells one, as a decimal.
func convertNumber(value any) (*apd.Decimal, bool) {
	var number *apd.Decimal
	var err error
	switch value := value.(type) {
	case string:
		number, _, err = apd.NewFromString(value)
	case float32:
		number, err = new(apd.Decimal).SetFloat64(float64(value))
	case bool, int, int8, int16, int32, int64, uint, uint8, uint16, uint32, uint64, float64, *apd.Decimal:
		number, err = types.InternalDecimalType.ConvertToDecimal(value)
	}
	// The exponent limit keeps a short literal such as '1e99999' from expanding to all its digits.
	return number, err == nil && number != nil && number.Form == apd.Finite && number.Exponent > -400 && number.Exponent < 400
}

func convertIntegerBound(value any, isUnsigned bool) (field []byte, isExact, ok bool) {
	integer, isInteger := widenInteger(value)
	if isInteger && !isUnsigned {
		return rowcodec.AppendInteger(nil, integer), true, true
	}
	if isInteger {
		return rowcodec.AppendUnsigned(nil, uint64(max(integer, 0))), integer >= 0, true
	}
	number, ok := convertNumber(value)
	if !ok {
		return nil, false, false
	}
	if float, isFloat := value.(float64); isFloat && math.Abs(float) >= maxExactFloat {
		return nil, false, false
	}
	rounded, err := sql.DecimalRound(number, 0)
	if err != nil {
		return nil, false, false
	}
	// A failed parse returns the nearest value of the range.
	if isUnsigned {
		integer, err := strconv.ParseUint(rounded.Text('f'), 10, 64)
		return rowcodec.AppendUnsigned(nil, integer), err == nil && rounded.Cmp(number) == 0, true
	}
	integer, err = strconv.ParseInt(rounded.Text('f'), 10, 64)
	return rowcodec.AppendInteger(nil, integer), err == nil && rounded.Cmp(number) == 0, true
}

func widenInteger(value any) (int64, bool) {
	switch value := value.(type) {
	case int8:
		return int64(value), true
	case uint8:
		return int64(value), true
	case int16:
		return int64(value), true
	case uint16:
		return int64(value), true
	case int32:
		return int64(value), true
	case uint32:
		return int64(value), true
	case int64:
		return value, true
	}
	return 0, false
}

func convertFloatBound(column *rowcodec.Column, value any) (field []byte, isExact, ok bool) {
	float, isExact := value.(float64)
	if narrow, isNarrow := value.(float32); isNarrow {
		float, isExact = float64(narrow), true
	}
	if !isExact {
		number, ok := convertNumber(value)
		if !ok {
			return nil, false, false
		}
		float, _ = number.Float64()
		exact, err := new(apd.Decimal).SetFloat64(float)
		isExact = err == nil && exact.Cmp(number) == 0
	}
	if column.Type.Type() == sqltypes.Float32 && float64(float32(float)) != float {
		float, isExact = float64(float32(float)), false
	}
	return rowcodec.AppendFloat(nil, float), isExact, !math.IsNaN(float)
}

func convertDecimalBound(ctx *sql.Context, column *rowcodec.Column, value any) (field []byte, isExact, ok bool) {
	number, ok := convertNumber(value)
	if !ok {
		return nil, false, false
	}
	scale := column.Type.(sql.DecimalType).Scale()
	// Several decimals of more than 15 digits can equal one float64.
	if float, isFloat := value.(float64); isFloat && math.Abs(float) >= math.Pow10(15-int(scale)) {
		return nil, false, false
	}
	rounded, err := sql.DecimalRound(number, int32(scale))
	if err != nil {
		return nil, false, false
	}
	field, err = column.AppendConvertedField(ctx, nil, rounded)
	return field, rounded.Cmp(number) == 0, err == nil
}
