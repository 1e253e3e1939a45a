package scalar

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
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

// NewDecimalParameter returns a finite number in a type with its own scale.
func NewDecimalParameter(number *apd.Decimal) *expression.Literal {
	return expression.NewLiteral(number, makeDecimalType(maxPrecision, max(-int(number.Exponent), 0)))
}

// temporalParameterText prints a time without a fraction of zero, as MySQL stores such a parameter in a string column.
var temporalParameterText = defineFunction("n", nil, func(in *invocation) any {
	return strings.TrimSuffix(in.getText(0), ".000000")
}).setSyntax("%s")

// typeAssignedParameters gives the parameters of source the type that MySQL derives from a column of the kind target.
func (binder binder) typeAssignedParameters(source sql.Expression, target kind) (sql.Expression, error) {
	if target.isString() {
		return binder.printTemporalParameter(source), nil
	}
	return binder.propagateKind(source, target)
}

// printTemporalParameter applies temporalParameterText if source is a temporal parameter.
func (binder binder) printTemporalParameter(source sql.Expression) sql.Expression {
	if _, isParameter := source.(*Parameter); !isParameter || !describeOperand(binder.ctx, source).kind.isTemporal() {
		return source
	}
	return newInternalCall(binder.ctx, "parameter text", temporalParameterText, makeStringType(defaultCollation), source)
}

// convertBinaryParameters makes each BLOB parameter text if the first typed operand is a number, a date or a time.
func (binder binder) convertBinaryParameters(operands []operand) {
	if index := slices.IndexFunc(operands, operand.isTyped); index < 0 || !operands[index].kind.isNumber() && !operands[index].kind.isTemporal() {
		return
	}
	for index, described := range operands {
		if described.isParameter() && described.kind == kindBinary {
			operands[index] = binder.readBytesAsText(described.source.(*Parameter))
		}
	}
}

// textParameterFunctions read a BLOB parameter as text in MySQL. Others, such as LEFT, count its bytes.
var textParameterFunctions = strings.Fields("concat concat_ws greatest json_valid least lower upper")

// convertTextParameters makes each BLOB parameter that holds UTF-8 text, unless another operand is a binary string.
func (binder binder) convertTextParameters(operands []operand) {
	if slices.ContainsFunc(operands, func(described operand) bool {
		return described.collation == sql.Collation_binary && described.isTyped()
	}) {
		return
	}
	for index, described := range operands {
		if described.isParameter() && described.kind == kindBinary {
			parameter := described.source.(*Parameter)
			if parameter.dependsOnEncoding = true; isValidText(parameter.Literal) {
				operands[index] = binder.readBytesAsText(parameter)
			}
		}
	}
}

func (binder binder) readBytesAsText(parameter *Parameter) operand {
	parameter.Literal, parameter.readsBytesAsText = convertBytesToText(parameter.Literal), true
	return describeOperand(binder.ctx, parameter)
}

func isValidText(literal *expression.Literal) bool {
	data, _ := literal.Value().([]byte)
	text, _ := literal.Value().(string)
	return utf8.Valid(data) && utf8.ValidString(text)
}

func convertBytesToText(literal *expression.Literal) *expression.Literal {
	value := literal.Value()
	if data, isBytes := value.([]byte); isBytes {
		value = string(data)
	}
	return expression.NewLiteral(value, makeStringType(defaultCollation))
}
