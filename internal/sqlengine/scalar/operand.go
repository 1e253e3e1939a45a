package scalar

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// kind is a group of types that are converted alike.
type kind uint8

const (
	kindOther kind = iota
	kindNull
	kindSigned
	kindUnsigned
	kindYear
	kindBit
	// kindHex is a hexadecimal or bit literal: a binary string that is an integer in a numeric context.
	kindHex
	kindDecimal
	kindFloat
	kindDouble
	kindText
	kindBinary
	kindEnum
	kindSet
	kindDate
	kindDatetime
	kindTime
	kindJSON
)

var kindNames = [...]string{
	"OTHER", "NULL", "SIGNED", "UNSIGNED", "YEAR", "BIT", "HEX", "DECIMAL", "FLOAT", "DOUBLE",
	"CHAR", "BINARY", "ENUM", "SET", "DATE", "DATETIME", "TIME", "JSON",
}

func (group kind) String() string  { return kindNames[group] }
func (group kind) isInteger() bool { return kindSigned <= group && group <= kindHex }
func (group kind) isExact() bool   { return kindSigned <= group && group <= kindDecimal }
func (group kind) isNumber() bool {
	return kindSigned <= group && group <= kindDouble && group != kindHex
}
func (group kind) isString() bool   { return kindText <= group && group <= kindSet || group == kindHex }
func (group kind) hasDate() bool    { return group == kindDate || group == kindDatetime }
func (group kind) isTemporal() bool { return kindDate <= group && group <= kindTime }

// Sets of kinds, as in operand.choiceKinds.
const (
	temporalKinds = 1<<kindDate | 1<<kindDatetime | 1<<kindTime
	numberKinds   = 1<<kindSigned | 1<<kindUnsigned | 1<<kindDecimal | 1<<kindFloat | 1<<kindDouble
)

// Limits of MySQL's types.
const (
	maxPrecision      = 65
	maxScale          = 30
	maxFractionDigits = 6
	// MaxStringBytes is the default of max_allowed_packet.
	MaxStringBytes = 64 << 20
)

// wireTypes gives the kind of each type, and its digits before the point as a number.
var wireTypes = map[query.Type]struct {
	kind       kind
	digitCount int
}{
	sqltypes.Null: {kindNull, 0}, sqltypes.Year: {kindYear, 4}, sqltypes.Bit: {kindBit, 20},
	sqltypes.Int8: {kindSigned, 3}, sqltypes.Int16: {kindSigned, 5}, sqltypes.Int24: {kindSigned, 8}, sqltypes.Int32: {kindSigned, 10}, sqltypes.Int64: {kindSigned, 19},
	sqltypes.Uint8: {kindUnsigned, 3}, sqltypes.Uint16: {kindUnsigned, 5}, sqltypes.Uint24: {kindUnsigned, 8}, sqltypes.Uint32: {kindUnsigned, 10}, sqltypes.Uint64: {kindUnsigned, 20},
	sqltypes.Decimal: {kindDecimal, maxPrecision}, sqltypes.Float32: {kindFloat, maxPrecision}, sqltypes.Float64: {kindDouble, maxPrecision},
	sqltypes.Char: {kindText, maxPrecision}, sqltypes.VarChar: {kindText, maxPrecision}, sqltypes.Text: {kindText, maxPrecision},
	sqltypes.Binary: {kindBinary, 20}, sqltypes.VarBinary: {kindBinary, 20}, sqltypes.Blob: {kindBinary, 20},
	sqltypes.Enum: {kindEnum, 5}, sqltypes.Set: {kindSet, 20}, sqltypes.TypeJSON: {kindJSON, maxPrecision},
	sqltypes.Date: {kindDate, 8}, sqltypes.Datetime: {kindDatetime, 14}, sqltypes.Timestamp: {kindDatetime, 14}, sqltypes.Time: {kindTime, 7},
}

// operand is an expression with what binding knows of its values.
type operand struct {
	// zone is the result of GetTimeZone when the operand was bound.
	zone      *time.Location
	source    sql.Expression
	valueType sql.Type
	kind      kind
	// digitCount and scale are the digits before and after the point, also of a temporal value.
	digitCount, scale int
	derivation
	isConstant, isColumn bool
	// isAssigned is set for the whole value of a column.
	isAssigned bool
	// isMaterialized is set by MarkMaterializedPredicates.
	isMaterialized bool
	// isInDefinition is the result of isDefinition at binding.
	isInDefinition bool
	// isInTable is also set in a default. It exempts the values that earlier releases accepted from rejections.
	isInTable bool
	// comparedKind is set by markComparedLiterals.
	comparedKind kind
	// requiresTextOrder is set by it beside a string variable, with which MySQL compares a TIME as text unless it uses an index.
	requiresTextOrder bool
	// rejectsOffset is set by markAmbiguousOffsets, and rejectsDate by bindElementComparison.
	rejectsOffset, rejectsDate bool
	// readsInvalidAsZeroDate is set by typeStringComparison.
	readsInvalidAsZeroDate bool
	// hasParameterBytes is set for a binary string that comes from BLOB parameters. MySQL compares it as text.
	hasParameterBytes bool
	// isChosen is set for the result of COALESCE, IF and the like. keepsScale is set for IF and CASE,
	// whose values may have fewer fractional digits than their type.
	isChosen, keepsScale bool
	// hasReturnedDigits is set for a DECIMAL that is computed from a JSON_VALUE with RETURNING DECIMAL. It may have digits beyond its scale.
	hasReturnedDigits bool
	// defersLongNumber is set for JSON text whose call rejects a number of over 17 digits only if it returns that number.
	defersLongNumber bool
	// choiceKinds has a bit for the kind of each operand from which such a result may come.
	choiceKinds uint32
}

// constant is a literal or a parameter.
type constant interface{ Value() any }

func describeType(valueType sql.Type) operand {
	valueType = GetValueType(valueType)
	described := operand{valueType: valueType, kind: kindNull, derivation: derivation{defaultCollation, ignorableCoercibility}}
	// A parameter has no type while its statement is prepared.
	if _, isDeferred := valueType.(sql.DeferredType); isDeferred || valueType == nil || valueType == types.Null {
		return described
	}
	wire := wireTypes[valueType.Type()]
	described.kind, described.digitCount, described.coercibility = wire.kind, wire.digitCount, numericCoercibility
	switch typed := valueType.(type) {
	case sql.DecimalType:
		described.digitCount, described.scale = int(typed.Precision())-int(typed.Scale()), int(typed.Scale())
	case interface{ Precision() int }:
		described.scale = typed.Precision()
	case types.TimeType:
		described.scale = maxFractionDigits
	case derivedText:
		described.derivation = derivation{typed.Collation(), typed.coercibility}
	case sql.TypeWithCollation:
		described.derivation = derivation{typed.Collation(), implicitCoercibility}
	}
	if described.kind == kindJSON {
		described.derivation = derivation{sql.Collation_utf8mb4_bin, implicitCoercibility}
	} else if described.kind == kindBit {
		described.derivation = derivation{sql.Collation_binary, implicitCoercibility}
	} else if described.kind == kindText && described.collation == sql.Collation_binary {
		described.kind = kindBinary
	}
	return described
}

func describeOperand(ctx *sql.Context, source sql.Expression) operand {
	described := describeType(source.Type(ctx))
	described.source, described.isInDefinition, described.zone = source, isDefinition(ctx), GetTimeZone(ctx)
	described.isInTable = described.isInDefinition || isStoredDefinition(ctx)
	switch node := source.(type) {
	case *expression.GetField:
		described.isColumn = true
	case *call:
		described.hasParameterBytes, described.isColumn = node.result.hasParameterBytes, node.name == localTimeName && node.operands[0].isColumn
		described.isConstant, described.isChosen, described.keepsScale = node.result.isConstant, node.result.isChosen, node.result.keepsScale
		described.hasReturnedDigits = node.result.hasReturnedDigits
		if described.kind, described.choiceKinds = node.result.kind, node.result.choiceKinds; described.kind.isString() {
			described.coercibility = node.result.coercibility
		}
	case constant:
		described.isConstant, described.coercibility = true, max(described.coercibility, literalCoercibility)
		described.describeLiteral()
		described.hasParameterBytes = described.isBinaryParameter()
	case *comparison, *expression.And, *expression.Or, *expression.Not, *expression.IsNull:
		// That can decide a type, and so the encoding of an existing index.
		described.isConstant = !described.isInDefinition && isConstantCondition(source)
	case *expression.UserVar:
		described.isConstant = true
	case *expression.SystemVar, sql.FunctionExpression:
		described.coercibility = max(described.coercibility, systemCoercibility)
	}
	return described
}

func isConstantCondition(source sql.Expression) bool {
	switch node := source.(type) {
	case constant:
		return true
	case *call:
		return node.result.isConstant
	case *comparison:
		return !slices.ContainsFunc(node.operands, func(described operand) bool { return !described.isConstant })
	case *expression.And, *expression.Or, *expression.Not, *expression.IsNull:
		return !slices.ContainsFunc(node.Children(), func(child sql.Expression) bool { return !isConstantCondition(child) })
	}
	return false
}

// describeLiteral uses the value of a literal, but not of a parameter, which a cached plan replaces.
func (described *operand) describeLiteral() {
	literal, isLiteral := described.source.(*expression.Literal)
	if !isLiteral {
		return
	}
	switch value := literal.Value().(type) {
	case []byte:
		if described.kind == kindBinary {
			described.kind = kindHex
		}
	case *apd.Decimal:
		described.digitCount, described.scale = max(int(value.NumDigits())+int(value.Exponent), 1), min(max(-int(value.Exponent), 0), maxScale)
	default:
		// The engine gives a literal such as 200 an unsigned type.
		if number, isInteger := readInteger(value); isInteger && number.magnitude <= math.MaxInt64 && described.kind <= kindUnsigned {
			described.kind, described.digitCount = kindSigned, int(number.makeDecimal().NumDigits())
		}
	}
}

func describeOperands(ctx *sql.Context, sources []sql.Expression) []operand {
	operands := make([]operand, len(sources))
	for index, source := range sources {
		operands[index] = describeOperand(ctx, source)
	}
	return operands
}

// getNumericKind returns the kind in which the operand takes part in arithmetic.
func (described *operand) getNumericKind() kind {
	switch group := described.kind; {
	case group == kindSigned, group == kindHex, group.isTemporal() && described.scale == 0:
		return kindSigned
	case group.isInteger():
		return kindUnsigned
	case group == kindDecimal, group.isTemporal():
		return kindDecimal
	}
	return kindDouble
}

// roundToScale returns a decimal value of the operand as it is printed.
func (described *operand) roundToScale(number *apd.Decimal) *apd.Decimal {
	return roundDecimal(number, selectValue(described.keepsScale, min(max(-int(number.Exponent), 0), described.scale), described.scale), apd.RoundHalfUp)
}

func makeDecimalType(digitCount, scale int) sql.Type {
	scale = min(scale, maxScale)
	return types.MustCreateColumnDecimalType(uint8(min(max(digitCount, 1)+scale, maxPrecision)), uint8(scale))
}

func makeDatetimeType(fractionDigits int) sql.Type {
	return types.MustCreateDatetimeType(sqltypes.Datetime, min(fractionDigits, maxFractionDigits))
}

func makeStringType(collation sql.CollationID) sql.Type {
	if collation == sql.Collation_binary {
		return types.LongBlob
	}
	return types.CreateLongText(collation)
}

// timeType is TIME with fewer than the 6 fractional digits of the engine's type.
type timeType struct {
	types.TimeType
	fractionDigits int
}

// MakeTimeType returns TIME(fractionDigits).
func MakeTimeType(fractionDigits int) sql.Type {
	if fractionDigits >= maxFractionDigits {
		return types.Time
	}
	return timeType{types.Time, fractionDigits}
}

func (duration timeType) Precision() int { return duration.fractionDigits }

func (duration timeType) Equals(other sql.Type) bool { return other == duration }

func (duration timeType) String() string {
	if duration.fractionDigits == 0 {
		return "time"
	}
	return fmt.Sprintf("time(%d)", duration.fractionDigits)
}

func (duration timeType) Convert(ctx context.Context, value any) (any, sql.ConvertInRange, error) {
	converted, inRange, err := duration.TimeType.Convert(ctx, value)
	if span, isSpan := converted.(types.Timespan); isSpan {
		converted = roundTime(span, duration.fractionDigits)
	}
	return converted, inRange, err
}

func (duration timeType) SQL(_ *sql.Context, destination []byte, value any) (sqltypes.Value, error) {
	if value == nil {
		return sqltypes.NULL, nil
	}
	span, err := duration.ConvertToTimespan(value)
	return sqltypes.MakeTrusted(sqltypes.Time, append(destination, formatTime(span, duration.fractionDigits)...)), err
}

func selectValue[Value any](condition bool, ifTrue, ifFalse Value) Value {
	if condition {
		return ifTrue
	}
	return ifFalse
}

// ParseColumnType returns the type of a definition such as "time(3)" or "char(4) COLLATE utf8mb4_bin".
func ParseColumnType(definition string) (sql.Type, error) {
	for fractionDigits := range maxFractionDigits {
		if candidate := MakeTimeType(fractionDigits); strings.EqualFold(definition, candidate.String()) {
			return candidate, nil
		}
	}
	plain, err := planbuilder.ParseColumnTypeString(context.Background(), definition)
	if err != nil {
		return nil, err
	}
	return AddModifiers(plain, parseModifiers(definition))
}

func (group kind) isApproximate() bool { return group == kindFloat || group == kindDouble }
