package scalar

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"rangefill/internal/sqlengine/sqlerror"
)

// ParseParameter returns the value of a parameter in the type that the client has declared. An
// invalid date or time remains text, for which its user reports the error.
func ParseParameter(text string, declaredType query.Type, collation sql.CollationID) *expression.Literal {
	switch declaredType {
	case sqltypes.Text, sqltypes.Blob:
		return expression.NewLiteral([]byte(text), types.LongBlob)
	case sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp:
		if instant, _, status := parseDatetime(text); status == parseValid {
			return expression.NewLiteral(instant, selectValue(declaredType == sqltypes.Date, types.Date, types.DatetimeMaxPrecision))
		}
	case sqltypes.Time:
		if span, status := parseTime(text); status == parseValid {
			return expression.NewLiteral(span, types.Time)
		}
	}
	return expression.NewLiteral(text, types.CreateLongText(collation))
}

// SelectParameterCollation returns the collation of a parameter: prepared, which is that of its statement, unless that would change the bytes of text under own.
func SelectParameterCollation(prepared, own sql.CollationID, text string) sql.CollationID {
	isASCII := !strings.ContainsFunc(text, func(character rune) bool { return character > unicode.MaxASCII })
	if prepared.CharacterSet() == sql.CharacterSet_utf8mb3 && own.CharacterSet() == sql.CharacterSet_utf8mb4 && IsEncodable(prepared, text) {
		return prepared
	}
	return selectValue(isASCII || prepared.CharacterSet() == own.CharacterSet() || prepared.CharacterSet() == sql.CharacterSet_utf8mb4, prepared, own)
}

// NewDecimalParameter returns a finite number in a type with its own scale.
func NewDecimalParameter(number *apd.Decimal) *expression.Literal {
	return expression.NewLiteral(number, makeDecimalType(maxPrecision, max(-int(number.Exponent), 0)))
}

// assignedParameterText omits any fraction, as MySQL does when it stores a temporal parameter in a string column.
var assignedParameterText = defineFunction("n", nil, func(in *invocation) any {
	whole, _, _ := strings.Cut(in.getText(0), ".")
	return whole
}).setSyntax("%s")

// temporalParameterText prints a time without a fraction of zero.
var temporalParameterText = defineFunction("n", nil, func(in *invocation) any {
	return strings.TrimSuffix(in.getText(0), ".000000")
}).setSyntax("%s")

// typeAssignedParameters gives the parameters of source the type that MySQL derives from a column of the kind target.
func (binder binder) typeAssignedParameters(source sql.Expression, target kind) (sql.Expression, error) {
	if AcceptAnyParameterType(source); target.isString() {
		return binder.printTemporalParameter(source, assignedParameterText), nil
	}
	if target == kindTime {
		acceptAssignedDates(source)
	}
	return binder.propagateKind(source, target)
}

// printTemporalParameter applies printer if source is a temporal parameter.
func (binder binder) printTemporalParameter(source sql.Expression, printer *definition) sql.Expression {
	if _, isParameter := source.(*Parameter); !isParameter || !describeOperand(binder.ctx, source).kind.isTemporal() {
		return source
	}
	return newInternalCall(binder.ctx, "parameter text", printer, derivation{defaultCollation, literalCoercibility}.makeType(), source)
}

// convertBinaryParameters makes each BLOB parameter text if the first typed one of peers is no string.
func (binder binder) convertBinaryParameters(operands, peers []operand) {
	if index := slices.IndexFunc(peers, operand.isTyped); index < 0 || !peers[index].kind.isNumber() && !peers[index].kind.isTemporal() {
		return
	}
	for index, described := range operands {
		if described.isBinaryParameter() {
			operands[index] = binder.readBytesAsText(described.source.(*Parameter))
		}
	}
}

// textParameterFunctions read a BLOB parameter as text in MySQL. Others, such as LEFT, count its bytes, but also return text.
var textParameterFunctions = strings.Fields("concat concat_ws greatest json_valid least lower upper")

func (described operand) isBinaryParameter() bool {
	return described.kind == kindBinary && described.isParameter()
}

func (described operand) hasOwnCollation() bool {
	return described.coercibility < literalCoercibility
}

// typeBinaryArguments makes the BLOB parameters of a call text where MySQL does.
func (binder binder) typeBinaryArguments(bound *call) error {
	keepsBytes := (bound.name == "lower" || bound.name == "upper") && binder.ctx.GetCollation() == sql.Collation_binary
	if keepsBytes || !slices.ContainsFunc(bound.operands, operand.isBinaryParameter) {
		return nil
	}
	if derivesParameterTypes(bound.name) {
		binder.convertBinaryParameters(bound.operands, bound.listOperands(classAny))
	}
	// Bytes and characters of ASCII are the same. No plan with these functions is cached.
	isASCII := (stringFunctions[bound.name] != nil || controlFunctions[bound.name] != nil) && !slices.ContainsFunc(bound.operands, func(described operand) bool {
		// Under SET NAMES binary, the value is a string.
		return described.isBinaryParameter() && !IsPrintableASCII(convertBytesToText(described.source.(*Parameter).Literal, types.LongText).Value().(string))
	})
	if isASCII || slices.Contains(textParameterFunctions, bound.name) || bound.name == "like" && !slices.ContainsFunc(bound.operands, operand.hasOwnCollation) {
		if !binder.convertTextParameters(bound.operands) && slices.Contains([]string{"greatest", "least", "lower", "upper"}, bound.name) {
			return errInvalidTextParameter
		}
	}
	return nil
}

// returnsParameterBytes reports whether the result of a call is a binary string only because of BLOB parameters.
func (bound *call) returnsParameterBytes() bool {
	return bound.result.kind == kindBinary && (stringFunctions[bound.name] != nil || controlFunctions[bound.name] != nil) &&
		slices.ContainsFunc(bound.operands, func(described operand) bool { return described.hasParameterBytes }) &&
		!slices.ContainsFunc(bound.operands, func(described operand) bool {
			return described.collation == sql.Collation_binary && !described.hasParameterBytes
		})
}

// countsParameterBytes reports whether outer counts the characters of NULLIF of a BLOB parameter, where MySQL counts its bytes.
func countsParameterBytes(outer, inner *call) bool {
	if inner.name != "case" || !slices.Contains([]string{"char_length", "left", "reverse", "right", "substring"}, outer.name) {
		return false
	}
	parameter, isParameter := inner.operands[0].source.(*Parameter)
	return isParameter && parameter.readsBytesAsText && !IsPrintableASCII(parameter.Value().(string))
}

var errInvalidTextParameter = sqlerror.NewNotSupported("a BLOB parameter that is not UTF-8 where MySQL truncates it as text; CAST it to BINARY")

// TypeStoredParameters takes the values of one column of a temporary table, in which a BLOB parameter is text.
func TypeStoredParameters(ctx *sql.Context, values ...sql.Expression) error {
	return selectValue(newBinder(ctx).convertTextParameters(describeOperands(ctx, values)), nil, errInvalidTextParameter)
}

// convertTextParameters makes each BLOB parameter that holds UTF-8 text, unless another operand is a binary string.
// It returns false if a parameter remains binary only because of its bytes.
func (binder binder) convertTextParameters(operands []operand) bool {
	if slices.ContainsFunc(operands, func(described operand) bool {
		return described.collation == sql.Collation_binary && described.isTyped()
	}) {
		return true
	}
	for index, described := range operands {
		if described.isBinaryParameter() {
			parameter := described.source.(*Parameter)
			if parameter.dependsOnEncoding = true; isValidText(parameter.Literal) {
				operands[index] = binder.readBytesAsText(parameter)
			}
		}
	}
	return !slices.ContainsFunc(operands, operand.isBinaryParameter)
}

func (binder binder) readBytesAsText(parameter *Parameter) operand {
	collation := binder.ctx.GetCollation()
	textType := makeStringType(selectValue(collation.CharacterSet() == sql.CharacterSet_utf8mb4, collation, defaultCollation))
	parameter.Literal, parameter.readsBytesAsText = convertBytesToText(parameter.Literal, textType), true
	return describeOperand(binder.ctx, parameter)
}

func isValidText(literal *expression.Literal) bool {
	data, _ := literal.Value().([]byte)
	text, _ := literal.Value().(string)
	return utf8.Valid(data) && utf8.ValidString(text)
}

func convertBytesToText(literal *expression.Literal, textType sql.Type) *expression.Literal {
	value := literal.Value()
	if data, isBytes := value.([]byte); isBytes {
		value = string(data)
	}
	return expression.NewLiteral(value, textType)
}

// returnsParameterText reports whether an operand is a string function of BLOB parameters, whose result in MySQL is text.
func (described operand) returnsParameterText(ctx *sql.Context) bool {
	bound, isCall := described.source.(*call)
	return isCall && described.hasParameterBytes && stringFunctions[bound.name] != nil && ctx.GetCollation().CharacterSet() == sql.CharacterSet_utf8mb4
}

// choosesTextParameter reports whether an alternative of IF, CASE or the like is a text parameter. For a BIT column, MySQL parses that as a number.
func (described operand) choosesTextParameter() bool {
	bound, isCall := described.source.(*call)
	return isCall && described.isChosen && slices.ContainsFunc(bound.listOperands(classAny), func(alternative operand) bool {
		return alternative.isParameter() && alternative.kind == kindText || alternative.choosesTextParameter()
	})
}
