package scalar

import (
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

type strictSession struct{ sql.Session }

// IsWritingWithoutIgnore implements WritingSession.
func (strictSession) IsWritingWithoutIgnore() bool { return true }

// NewWritingContext returns a copy of ctx in which strict mode applies as it does to an INSERT.
func NewWritingContext(ctx *sql.Context) *sql.Context {
	writing := ctx.WithContext(ctx.Context)
	writing.Session = strictSession{ctx.Session}
	return writing
}

// AddWarning returns an error instead in a write under strict mode.
func AddWarning(ctx *sql.Context, code sqlerror.Code, message string) error {
	state := evaluation{ctx: ctx}
	state.addWarning(code, "%s", message)
	return state.err
}

// NewFitCheck returns conversion, a result of NewConversion, which fails for a value that a column of its type cannot hold.
func NewFitCheck(ctx *sql.Context, conversion sql.Expression, columnName string) (sql.Expression, error) {
	converted, isCall := conversion.(*call)
	if !isCall || converted.function != implicitConversion {
		return conversion, nil
	}
	from, to := converted.operands[0], converted.result
	// The precision of a computed DECIMAL may be less than MySQL's, so it limits no number.
	if from.kind == kindNull || from.kind == to.kind || to.kind.isString() || to.kind == kindDecimal && from.kind.isNumber() {
		return conversion, nil
	}
	var stored sql.Expression
	var err error
	if to.kind != kindNull {
		stored, err = NewAssignment(ctx, from.source, columnName, to.valueType)
	}
	return newInternalCall(ctx, "fit check", defineFunction("x", nil, func(in *invocation) any {
		if stored != nil {
			value, err := stored.Eval(NewWritingContext(in.ctx), in.row)
			in.setError(err)
			return value
		}
		if in.evaluateArgument(0) != nil {
			in.setError(codeDataTooLong.New("Data too long for column '%s'; CAST its NULL in the first SELECT", columnName))
		}
		return nil
	}).markLazy().setSyntax("%s"), to.valueType, from.source), err
}
