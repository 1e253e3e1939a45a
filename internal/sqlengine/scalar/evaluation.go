package scalar

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

// MySQL's numbers of the errors and warnings of expressions.
const (
	codeInvalidDefault     sqlerror.Code = 1067
	codeMisplacedAggregate sqlerror.Code = 1111
	codeOperandColumns     sqlerror.Code = 1241
	codeCollationMismatch  sqlerror.Code = 1253
	codeColumnOutOfRange   sqlerror.Code = 1264
	codeDataTruncated      sqlerror.Code = 1265
	codeCollationMix       sqlerror.Code = 1267
	codeDuplicateMember    sqlerror.Code = 1291
	codeWrongValue         sqlerror.Code = 1292
	codeInvalidString      sqlerror.Code = 1300
	codePacketOverflow     sqlerror.Code = 1301
	codeDivisionByZero     sqlerror.Code = 1365
	codeWrongColumnValue   sqlerror.Code = 1366
	codeDataTooLong        sqlerror.Code = 1406
	codeWrongArgument      sqlerror.Code = 1411
	codeTooBigPrecision    sqlerror.Code = 1426
	codeDatetimeOverflow   sqlerror.Code = 1441
	codeWrongLiteral       sqlerror.Code = 1525
	codeArgumentCount      sqlerror.Code = 1582
	codeOutOfRange         sqlerror.Code = 1690
	codeInvalidLogarithm   sqlerror.Code = 3020
	codeInvalidJSONColumn  sqlerror.Code = 3140
	codeInvalidJSONText    sqlerror.Code = 3141
	codeInvalidJSONPath    sqlerror.Code = 3143
	codeBinaryJSON         sqlerror.Code = 3144
	codeInvalidJSONType    sqlerror.Code = 3146
	codeInvalidJSONCast    sqlerror.Code = 3156
	codeJSONKeyTooBig      sqlerror.Code = 3151
	codeJSONTooDeep        sqlerror.Code = 3157
	codeJSONNullKey        sqlerror.Code = 3158
	codeRegexpTimeout      sqlerror.Code = 3699
	codeCheckFunction      sqlerror.Code = 3814
	codeCannotConvert      sqlerror.Code = 3854
)

// WritingSession is a session that can tell whether strict mode applies to its statement.
type WritingSession interface {
	// IsWritingWithoutIgnore reports whether the statement changes rows and has no IGNORE.
	IsWritingWithoutIgnore() bool
}

// evaluation holds the first error of one evaluation. After an error, values are arbitrary but valid.
type evaluation struct {
	ctx *sql.Context
	err error
	// isQuiet drops warnings.
	isQuiet bool
	// hasLongNumber is set if an operand with defersLongNumber is such a number.
	hasLongNumber bool
	digitsMode    digitsMode
	// hasRoundedDigits is set if roundsDigits has changed a value.
	hasRoundedDigits bool
	// heldBytes is this evaluation's part of valueLimit.heldBytes.
	heldBytes int
}

// setError and the methods that call it return NULL.
func (state *evaluation) setError(err error) any {
	if state.err == nil {
		state.err = err
	}
	return nil
}

func (state *evaluation) rejectValue(format string, arguments ...any) any {
	return state.setError(sqlerror.NewNotSupported(format, arguments...))
}

func hasMode(ctx *sql.Context, mode string) bool {
	modes := sql.LoadSqlMode(ctx)
	return modes.ModeEnabled(mode) || modes.ModeEnabled("TRADITIONAL")
}

// IsStrictWrite reports whether a warning is an error in the statement of ctx.
func IsStrictWrite(ctx *sql.Context) bool {
	session, isStatement := ctx.Session.(WritingSession)
	return isStatement && session.IsWritingWithoutIgnore() && (hasMode(ctx, "STRICT_TRANS_TABLES") || hasMode(ctx, "STRICT_ALL_TABLES"))
}

// addWarning sets an error instead in a write under strict mode.
func (state *evaluation) addWarning(code sqlerror.Code, format string, arguments ...any) any {
	if state.isQuiet {
		return nil
	}
	if IsStrictWrite(state.ctx) {
		return state.setError(code.New(format, arguments...))
	}
	if list, hasList := state.ctx.Value(warningListKey{}).(*WarningList); hasList {
		if len(list.Warnings) < list.maxCount {
			list.Warnings = append(list.Warnings, &sql.Warning{Level: "Warning", Code: int(code), Message: fmt.Sprintf(format, arguments...)})
		}
	} else if state.ctx.WarningCount() < maxWarningCount {
		state.ctx.Warn(int(code), format, arguments...)
	}
	return nil
}

// maxWarningCount is the default of max_error_count.
const maxWarningCount = 1024

func (state *evaluation) warnOfTruncation(typeName string, value any) any {
	return state.addWarning(codeWrongValue, "Truncated incorrect %s value: '%.128s'", typeName, fmt.Sprint(value))
}

func (state *evaluation) warnOfZeroDivisor() any {
	if !hasMode(state.ctx, "ERROR_FOR_DIVISION_BY_ZERO") {
		return nil
	}
	return state.addWarning(codeDivisionByZero, "Division by 0")
}

func (state *evaluation) evaluateOperand(described *operand, row sql.Row) any {
	value, err := described.source.Eval(state.ctx, row)
	if err != nil {
		return state.setError(err)
	}
	state.checkAfterValue(value)
	state.holdBytes(getValueBytes(value))
	return value
}

// evaluateUnrounded keeps the digits of a quotient beyond the scale of its type, as MySQL does within an expression.
func (state *evaluation) evaluateUnrounded(described *operand, row sql.Row) any {
	if state.err != nil {
		return nil
	}
	nested, isCall := described.source.(*call)
	if !isCall {
		return state.evaluateOperand(described, row)
	}
	value, err := nested.computeValue(state.ctx, row)
	state.setError(err)
	state.holdBytes(getValueBytes(value))
	return value
}

// evaluateConstant returns the value of a constant operand during binding, and otherwise nil.
func evaluateConstant(ctx *sql.Context, described *operand, class parameterClass) any {
	if !described.isConstant {
		return nil
	}
	state := evaluation{ctx: ctx, isQuiet: true}
	return state.convertValue(state.evaluateOperand(described, nil), described, class, defaultCollation)
}

// EvaluateCondition reports whether condition is true for row.
func EvaluateCondition(ctx *sql.Context, condition sql.Expression, row sql.Row) (bool, error) {
	value, err := condition.Eval(ctx, row)
	if result, isBoolean := value.(bool); isBoolean || value == nil || err != nil {
		return result && err == nil, err
	}
	return sql.ConvertToBool(ctx, value)
}
