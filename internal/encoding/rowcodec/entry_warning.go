package rowcodec

// An index expression that warns has lost information, so two different rows may get one unique value. Strict mode
// therefore adds no such entry. Rows that have one exist, and their entries are still computed, to be read and removed.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"rangefill/internal/sqlengine/sqlerror"
)

// invalidJSONCastCode is the warning for a JSON null, array or object as a number. MySQL indexes 0 for those in any mode.
const invalidJSONCastCode = 3156

// ExpressionWarning is the first warning of an index expression for a row.
type ExpressionWarning struct {
	Code    sqlerror.Code
	Message string
}

func (warning *ExpressionWarning) Error() string { return warning.Message }

// takeWarning returns nil if ctx has no warning, and clears them.
func takeWarning(ctx *sql.Context) *ExpressionWarning {
	if ctx.WarningCount() == 0 {
		return nil
	}
	defer ctx.ClearWarnings()
	// The newest warning comes first.
	warnings := slices.DeleteFunc(ctx.Warnings(), func(warning *sql.Warning) bool { return warning.Code == invalidJSONCastCode })
	if len(warnings) == 0 {
		return nil
	}
	first := warnings[len(warnings)-1]
	switch code := sqlerror.Code(first.Code); code {
	case sqlerror.TruncatedValue, sqlerror.DataTruncated:
		return &ExpressionWarning{sqlerror.IndexExpressionTruncated, fmt.Sprintf("Data truncated for functional index (%s)", first.Message)}
	case mysql.ERWarnDataOutOfRange:
		return &ExpressionWarning{sqlerror.IndexExpressionOutOfRange, fmt.Sprintf("Value is out of range for functional index (%s)", first.Message)}
	default:
		return &ExpressionWarning{code, first.Message}
	}
}

// AcceptWarnings returns an encoder for rows that are already stored, whose AppendEntries and AppendNewEntry equal AppendEntry.
func (encoder *IndexEncoder) AcceptWarnings() *IndexEncoder {
	accepting := *encoder
	accepting.acceptsWarnings = true
	return &accepting
}

// AppendNewEntry is AppendEntry that fails with an *ExpressionWarning if an expression warns.
func (encoder *IndexEncoder) AppendNewEntry(destination, rowKey []byte, fields [][]byte) ([]byte, error) {
	return encoder.appendEntry(destination, rowKey, fields, encoder.getNewEntryLimits())
}

func (encoder *IndexEncoder) getNewEntryLimits() evaluationLimits {
	limits := encoder.limits
	limits.rejectsWarnings = !encoder.acceptsWarnings
	return limits
}

// AppendEntryAndWarning is AppendEntry that also returns the warning for which AppendNewEntry fails, or nil.
func (encoder *IndexEncoder) AppendEntryAndWarning(destination, rowKey []byte, fields [][]byte) ([]byte, *ExpressionWarning, error) {
	entry, err := encoder.AppendNewEntry(destination, rowKey, fields)
	cause, isWarning := errors.AsType[*ExpressionWarning](err)
	if !isWarning {
		return entry, nil, err
	}
	warning := &ExpressionWarning{cause.Code, err.Error()}
	entry, err = encoder.AppendEntry(destination, rowKey, fields)
	return entry, warning, err
}

// findCurrentWarning returns the warning of an expression of KEY_ENCODING_V1, whose functions do not warn as MySQL's do, or nil.
func (compiled *compiledExpression) findCurrentWarning(limits evaluationLimits, fields [][]byte) *ExpressionWarning {
	if compiled.current == nil {
		return nil
	}
	limits.limitedContext = nil
	_, err := compiled.current.evaluateRow(limits, fields, compiled.currentResult)
	warning, _ := errors.AsType[*ExpressionWarning](err)
	return warning
}
