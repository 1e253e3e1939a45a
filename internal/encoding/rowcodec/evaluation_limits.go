package rowcodec

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/scalar"
)

// Under WithMemoryLimit, the intermediate values of an expression may take baseValueBytes, and
// valueBytesPerInputByte times the size of each reference to a column.
const (
	baseValueBytes         = 8 << 20
	valueBytesPerInputByte = 8
)

// evaluationLimits bounds the evaluation of index expressions. The zero value has no limits.
type evaluationLimits struct {
	ctx             context.Context
	isMemoryLimited bool
	// rejectsWarnings makes a warning an *ExpressionWarning.
	rejectsWarnings bool
	// limitedContext is the last result of makeContext under a memory limit.
	limitedContext *sql.Context
}

// makeContext must get the same sessionContext in each call.
func (limits *evaluationLimits) makeContext(sessionContext *sql.Context, inputBytes int) *sql.Context {
	switch {
	case limits.ctx == nil:
		return sessionContext
	case limits.isMemoryLimited:
		if limits.limitedContext == nil {
			limits.limitedContext = sessionContext.WithContext(scalar.WithValueLimit(limits.ctx, 0))
		}
		scalar.ResetValueLimit(limits.limitedContext, baseValueBytes+valueBytesPerInputByte*inputBytes)
		return limits.limitedContext
	default:
		return sessionContext.WithContext(limits.ctx)
	}
}

// HasExpression reports whether a key part is an expression.
func (encoder *IndexEncoder) HasExpression() bool {
	return slices.ContainsFunc(encoder.Parts, (*KeyPart).IsExpression)
}

// WithContext returns an encoder whose slow expressions fail once ctx has ended.
func (encoder *IndexEncoder) WithContext(ctx context.Context) *IndexEncoder {
	return encoder.withLimits(evaluationLimits{ctx: ctx})
}

// WithMemoryLimit is WithContext, and also fails a row whose intermediate values are far larger than its columns.
func (encoder *IndexEncoder) WithMemoryLimit(ctx context.Context) *IndexEncoder {
	return encoder.withLimits(evaluationLimits{ctx: ctx, isMemoryLimited: true})
}

func (encoder *IndexEncoder) withLimits(limits evaluationLimits) *IndexEncoder {
	if !encoder.HasExpression() {
		return encoder
	}
	limited := *encoder
	limited.limits = limits
	return &limited
}
