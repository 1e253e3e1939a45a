package scalar

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

func parseLength(length *ast.SQLVal, omitted int) int {
	if length == nil {
		return omitted
	}
	number, _ := readDigits(string(length.Val), 18)
	return number
}

func getFirstArgument(in *invocation) any { return in.values[0] }

func (binder binder) bindCast(target *ast.ConvertType, arguments []sql.Expression) (sql.Expression, error) {
	var function *definition
	name, length := strings.ToLower(target.Type), parseLength(target.Length, 0)
	if name == "real" {
		name = selectValue(IsRealFloat(binder.ctx), "float", "double")
		target = &ast.ConvertType{Type: name}
	}
	switch name {
	case "signed":
		function = defineFunction("u", returnSigned, func(in *invocation) any { return int64(in.getBits(0)) })
	case "unsigned":
		function = defineFunction("u", returnUnsigned, getFirstArgument)
		if described := describeOperand(binder.ctx, arguments[0]); described.kind == kindDecimal && described.mayBeAverage() {
			function = defineFunction("d", returnUnsigned, castDecimalToUnsigned)
		}
	case "double":
		function = defineFunction("f", returnDouble, getFirstArgument)
	case "float":
		function = defineFunction("f", returnType(types.Float32), castToFloat)
	case "decimal":
		precision, scale := cmp.Or(length, 10), parseLength(target.Scale, 0)
		if precision > maxPrecision || scale > min(precision, maxScale) {
			return nil, codeTooBigPrecision.New("Invalid DECIMAL(%d,%d): expected precision <= %d and scale <= min(precision, %d)", precision, scale, maxPrecision, maxScale)
		}
		function = defineFunction("d", returnType(types.MustCreateColumnDecimalType(uint8(precision), uint8(scale))), castToDecimal)
	case "date":
		function = calendarFunctions["date"]
	case "datetime", "time":
		if length > maxFractionDigits {
			return nil, codeTooBigPrecision.New("Too-big precision %d specified for 'CAST'. Maximum is %d.", length, maxFractionDigits)
		}
		if function = defineFunction("t", returnType(makeDatetimeType(length)), getFirstArgument); name == "time" {
			function = defineFunction("c", returnType(MakeTimeType(length)), getFirstArgument)
		}
	case "json":
		function = defineFunction("x", returnJSON, castToJSON)
	case "char", "nchar", "binary":
		collation, err := findDefaultCollation(binder.ctx, map[string]string{"char": target.Charset, "nchar": "utf8mb3", "binary": "binary"}[name])
		if err != nil {
			return nil, err
		}
		arguments = []sql.Expression{binder.printTemporalParameter(arguments[0], temporalParameterText)}
		name, function = selectValue(collation == sql.Collation_binary, "binary", "char"), defineStringCast(collation, parseLength(target.Length, -1))
		function.maxLength = parseLength(target.Length, math.MaxInt)
	default:
		return nil, sqlerror.NewNotSupported("CAST to %s; use the function %[1]s", strings.ToUpper(name))
	}
	cast := *function
	return binder.bindCall("cast to "+name, cast.setSyntax("cast(%s as "+ast.String(target)+")"), arguments)
}

// SplitStringCast returns the operand of CAST(operand AS CHAR(maxLength)) in utf8mb4, which may have a COLLATE.
func SplitStringCast(source sql.Expression) (operand sql.Expression, maxLength int, isCast bool) {
	bound, isCall := source.(*call)
	if isCall && bound.name == "collate" {
		bound, isCall = bound.operands[0].source.(*call)
	}
	if !isCall || bound.name != "cast to char" || bound.result.collation.CharacterSet() != sql.CharacterSet_utf8mb4 {
		return nil, 0, false
	}
	return bound.operands[0].source, bound.function.maxLength, true
}

// findDefaultCollation returns the collation of the connection for an empty characterSetName.
func findDefaultCollation(ctx *sql.Context, characterSetName string) (sql.CollationID, error) {
	if characterSetName == "" && getReaderCollation(ctx) == sql.Collation_Unspecified {
		return ctx.GetCollation(), nil
	} else if characterSetName == "" {
		// MySQL stores a view with the name of its creator's character set in each cast.
		characterSetName = ctx.GetCollation().CharacterSet().Name()
	}
	characterSet, err := sql.ParseCharacterSet(strings.ToLower(characterSetName))
	if err == nil && characterSet.Encoder() == nil {
		err = sqlerror.NewNotSupported("the character set %s; use utf8mb4", characterSetName)
	}
	return selectValue(characterSet == sql.CharacterSet_utf8mb4, defaultCollation, characterSet.DefaultCollation()), err
}

func castDecimalToUnsigned(in *invocation) any {
	if number, isInRange := roundToInteger(in.getDecimal(0), apd.RoundHalfUp); isInRange && !number.isNegative {
		return number
	}
	return in.convertToInteger(in.values[0], &operand{kind: kindDecimal}).getBits()
}

func castToFloat(in *invocation) any {
	if math.Abs(in.getDouble(0)) > math.MaxFloat32 {
		return in.reportOverflow()
	}
	return float32(in.getDouble(0))
}

func castToDecimal(in *invocation) any {
	number, isInRange := fitDecimal(in.getDecimal(0), in.result.digitCount, in.result.scale)
	if !isInRange {
		in.addWarning(codeColumnOutOfRange, "Out of range value for '%s'", in.call)
	}
	return number
}

func castToJSON(in *invocation) any {
	return in.convertValue(in.values[0], &in.operands[0], selectValue(in.operands[0].kind.isString(), classDocument, classJSONValue), defaultCollation)
}

func returnDerivation(result derivation) typeRule {
	return func(_ *sql.Context, bound *call) (sql.Type, error) {
		bound.shared = result
		return makeStringType(result.collation), nil
	}
}

var codeUnitBytes = map[sql.CharacterSetID]int{sql.CharacterSet_utf16: 2, sql.CharacterSet_utf32: 4}

// defineStringCast takes a negative length for no limit.
func defineStringCast(collation sql.CollationID, length int) *definition {
	return defineFunction("x", returnDerivation(derivation{collation, implicitCoercibility}), func(in *invocation) any {
		from := in.findPrintedOperand(&in.operands[0])
		value := in.evaluateUnrounded(from, in.row)
		if value == nil {
			return nil
		}
		text := in.convertToText(value, from)
		switch {
		case collation == sql.Collation_binary && !in.allowsLength(length):
			return nil
		case collation == sql.Collation_binary:
			data := encodeText(from.collation, text)
			text = widenBytes(data) + strings.Repeat("\x00", max(length-len(data), 0))
		case from.collation == sql.Collation_binary:
			// MySQL completes the first code unit with zeros.
			if unitBytes := codeUnitBytes[collation.CharacterSet()]; unitBytes > 0 {
				text = strings.Repeat("\x00", (unitBytes-len(text)%unitBytes)%unitBytes) + text
			}
			decoded, isValid := decodeText(collation, text)
			if !isValid {
				return in.addWarning(codeInvalidString, "Invalid %s character string: '%.32X'", collation.CharacterSet(), text)
			}
			text = decoded
		default:
			text = restrictText(collation, text)
		}
		if length >= 0 && utf8.RuneCountInString(text) > length {
			in.warnOfTruncation(fmt.Sprintf("CHAR(%d)", length), text)
			return strings.Clone(sliceCharacters(text, 0, length))
		}
		return text
	}).markLazy()
}

func (binder binder) bindCollate(name string, arguments []sql.Expression) (sql.Expression, error) {
	collation, err := sql.ParseCollation("", strings.ToLower(name), false)
	if err != nil {
		return nil, err
	}
	if err := binder.checkCollation(collation); err != nil {
		return nil, err
	}
	if characterSet := describeOperand(binder.ctx, arguments[0]).collation.CharacterSet(); characterSet != collation.CharacterSet() {
		return nil, codeCollationMismatch.New("COLLATION '%s' is not valid for CHARACTER SET '%s'", name, characterSet)
	}
	function := defineFunction("s", returnDerivation(derivation{collation, explicitCoercibility}), getFirstArgument)
	return binder.bindCall("collate", function.setSyntax("(%s COLLATE "+collation.Name()+")"), arguments)
}

// bindIntroducer reads the bytes of a literal in a character set, as in _utf8mb4'text'.
func (binder binder) bindIntroducer(characterSetName string, arguments []sql.Expression) (sql.Expression, error) {
	collation, err := findDefaultCollation(binder.ctx, characterSetName)
	if err != nil {
		return nil, err
	}
	function := defineFunction("n", returnDerivation(derivation{collation, literalCoercibility}), func(in *invocation) any {
		if collation == sql.Collation_binary {
			return []byte(in.getText(0))
		}
		text, isValid := decodeText(collation, in.getText(0))
		if !isValid {
			return in.setError(codeInvalidString.New("Invalid %s character string: '%.32X'", characterSetName, in.getText(0)))
		}
		return text
	})
	// A string literal has the same bytes under SET NAMES binary, where its kind is not kindText.
	if _, isConstant := arguments[0].(constant); isConstant && describeOperand(binder.ctx, arguments[0]).kind == kindBinary {
		binder.isAccepted = func(signature) bool { return true }
	}
	return binder.bindCall("introducer", function.setSyntax("_"+characterSetName+" %s"), arguments)
}

// bindTemporalLiteral binds DATE '2024-01-31' and the like, which package sqlparse writes as calls.
func (binder binder) bindTemporalLiteral(typeName string, arguments []sql.Expression) (sql.Expression, error) {
	bound, err := binder.bindNamed(typeName, arguments)
	if err != nil {
		return nil, err
	}
	text, _ := evaluateConstant(binder.ctx, &bound.(*call).operands[0], className).(string)
	instant, hasTime, status := parseDatetime(text)
	if typeName == "time" {
		_, status = parseTime(text)
		hasTime = strings.LastIndexByte(text, '-') > 0
	} else if isZeroDate(instant) && hasMode(binder.ctx, "NO_ZERO_DATE") {
		status = parseInvalid
	}
	if status != parseValid || hasTime != (typeName == "timestamp") {
		return nil, codeWrongLiteral.New("Incorrect %s value: %.64q", strings.ToUpper(typeName), text)
	}
	return bound, nil
}
