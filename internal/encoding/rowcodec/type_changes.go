package rowcodec

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

func (column *Column) isInteger() bool {
	return sqltypes.IsIntegral(column.Type.Type()) && column.Type.Type() != sqltypes.Year
}

func (column *Column) hasSameType(other *Column) bool {
	return column.Descriptor.SqlType == other.Descriptor.SqlType && column.Descriptor.Collation == other.Descriptor.Collation
}

// listMembers returns nil unless the column is an ENUM or a SET.
func (column *Column) listMembers() []string {
	if listed, hasMembers := column.Type.(interface{ Values() []string }); hasMembers {
		return listed.Values()
	}
	return nil
}

func (column *Column) countFractionDigits() int {
	if temporal, hasPrecision := column.Type.(interface{ Precision() int }); hasPrecision {
		return temporal.Precision()
	}
	return types.MaxDatetimePrecision
}

var integerBitCounts = map[querypb.Type]int{
	sqltypes.Int8: 8, sqltypes.Uint8: 8, sqltypes.Int16: 16, sqltypes.Uint16: 16, sqltypes.Int24: 24, sqltypes.Uint24: 24,
	sqltypes.Int32: 32, sqltypes.Uint32: 32, sqltypes.Int64: 64, sqltypes.Uint64: 64,
}

// compareTypes reports whether each value of source that target admits keeps its field, and whether target also admits all of them.
func compareTypes(source, target *Column) (keepsFields, admitsAll bool) {
	sourceType, targetType := source.Type.Type(), target.Type.Type()
	switch kind := source.Descriptor.Kind; {
	case source.hasSameType(target):
		return true, true
	case kind != target.Descriptor.Kind || source.width != target.width || source.scale != target.scale:
		return false, false
	case scalar.GetModifiers(target.Type) != scalar.GetModifiers(source.Type) && (kind != pb.ColumnKind_COLUMN_KIND_DECIMAL || scalar.GetModifiers(target.Type).IsUnsigned):
		return false, false
	case source.isInteger() && target.isInteger():
		return true, integerBitCounts[sourceType] <= integerBitCounts[targetType]
	case kind == pb.ColumnKind_COLUMN_KIND_DECIMAL:
		return true, source.Type.(sql.DecimalType).Precision() <= target.Type.(sql.DecimalType).Precision()
	case kind == pb.ColumnKind_COLUMN_KIND_TEXT || kind == pb.ColumnKind_COLUMN_KIND_BINARY:
		// CHAR removes trailing spaces, and BINARY adds zero bytes.
		keepsFields = targetType != sqltypes.Binary && (targetType != sqltypes.Char || sourceType == sqltypes.Char)
		return keepsFields, keepsFields && admitsAllStrings(source.Type.(sql.StringType), target.Type.(sql.StringType))
	case kind == pb.ColumnKind_COLUMN_KIND_FLOAT:
		keepsFields = targetType == sqltypes.Float64
	case sourceType != targetType:
	case kind == pb.ColumnKind_COLUMN_KIND_DATETIME || kind == pb.ColumnKind_COLUMN_KIND_TIME:
		keepsFields = source.countFractionDigits() <= target.countFractionDigits()
	case source.listMembers() != nil:
		members, targetMembers := source.listMembers(), target.listMembers()
		keepsFields = slices.Equal(members, targetMembers[:min(len(members), len(targetMembers))])
	}
	return keepsFields, keepsFields
}

// keepsOperand reports whether target admits each value of source, and gives it the same text and the same comparison.
func keepsOperand(source, target *Column) bool {
	_, admitsAll := compareTypes(source, target)
	changesText := slices.Contains([]pb.ColumnKind{pb.ColumnKind_COLUMN_KIND_FLOAT, pb.ColumnKind_COLUMN_KIND_DATETIME, pb.ColumnKind_COLUMN_KIND_TIME}, source.Descriptor.Kind)
	return source.hasSameType(target) || admitsAll && !changesText && source.Descriptor.Collation == target.Descriptor.Collation
}

// isChangedInPlace reports whether MySQL keeps the stored bytes unless it copies the table, even if target would not store them.
func isChangedInPlace(source, target *Column) bool {
	switch sourceType, targetType := source.Type.Type(), target.Type.Type(); {
	case sqltypes.IsFloat(sourceType):
		return sourceType == targetType && scalar.GetModifiers(source.Type).IsUnsigned == scalar.GetModifiers(target.Type).IsUnsigned
	case sourceType == sqltypes.Char && targetType == sqltypes.Binary:
		text := source.Type.(sql.StringType)
		return text.CharacterSet().MaxLength() == 1 && text.MaxCharacterLength() == target.Type.(sql.StringType).MaxCharacterLength()
	}
	return false
}

func admitsAllStrings(source, target sql.StringType) bool {
	// The limit of a TEXT counts bytes, each of which may be a character.
	characterCount := source.MaxCharacterLength()
	if types.IsTextBlob(source) {
		characterCount = source.MaxByteLength()
	}
	switch hasSameCharacterSet := source.CharacterSet() == target.CharacterSet(); {
	case !hasSameCharacterSet && target.CharacterSet() != sql.CharacterSet_utf8mb4:
		return false
	case !types.IsTextBlob(target):
		return characterCount <= target.MaxCharacterLength()
	case hasSameCharacterSet || source.CharacterSet() == sql.CharacterSet_utf8mb3:
		return source.MaxByteLength() <= target.MaxByteLength()
	}
	return characterCount*target.CharacterSet().MaxLength() <= target.MaxByteLength()
}

// isCertainlyValid reports true only if the column admits a field of another type for which compareTypes reports keepsFields.
func (column *Column) isCertainlyValid(field []byte) bool {
	unusedBitCount := 64 - integerBitCounts[column.Type.Type()]
	switch kind := column.Descriptor.Kind; {
	case column.checkWidth(field) != nil:
	case kind == pb.ColumnKind_COLUMN_KIND_INTEGER:
		return DecodeInteger(field)<<unusedBitCount>>unusedBitCount == DecodeInteger(field)
	case kind == pb.ColumnKind_COLUMN_KIND_UNSIGNED:
		return binary.BigEndian.Uint64(field) <= math.MaxUint64>>unusedBitCount
	case kind == pb.ColumnKind_COLUMN_KIND_TEXT || kind == pb.ColumnKind_COLUMN_KIND_BINARY:
		return int64(len(field)) <= column.Type.(sql.StringType).MaxCharacterLength() && scalar.IsPrintableASCII(field)
	}
	return false
}
