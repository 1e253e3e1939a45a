package scalar

import (
	"context"
	"fmt"

	"rangefill/internal/sqlengine/sqlmemory"
)

type valueLimitKey struct{}

// valueLimit counts the large operands of all unfinished calls.
type valueLimit struct{ maxBytes, heldBytes int }

// WithValueLimit returns the context of one evaluation, which fails if its intermediate values take more
// than maxBytes at once. It serves processes that have no memory watchdog.
func WithValueLimit(ctx context.Context, maxBytes int) context.Context {
	return context.WithValue(ctx, valueLimitKey{}, &valueLimit{maxBytes: maxBytes})
}

// ResetValueLimit prepares a result of WithValueLimit for another evaluation.
func ResetValueLimit(ctx context.Context, maxBytes int) {
	*ctx.Value(valueLimitKey{}).(*valueLimit) = valueLimit{maxBytes: maxBytes}
}

// findValueLimit returns nil if there is no limit, or if a value of byteCount bytes is too small to count.
func (state *evaluation) findValueLimit(byteCount int) (limit *valueLimit) {
	if byteCount >= minCheckedValueBytes {
		limit, _ = state.ctx.Value(valueLimitKey{}).(*valueLimit)
	}
	return limit
}

// checkValueLimit sets an error unless byteCount more bytes fit in limit, which may be nil.
func (state *evaluation) checkValueLimit(limit *valueLimit, byteCount int) bool {
	if limit == nil || limit.heldBytes+byteCount <= limit.maxBytes {
		return true
	}
	state.setError(fmt.Errorf("the intermediate values of the expression take %d bytes (expected at most %d)", limit.heldBytes+byteCount, limit.maxBytes))
	return false
}

// holdBytes counts an operand against the limit until releaseBytes.
func (state *evaluation) holdBytes(byteCount int) {
	if limit := state.findValueLimit(byteCount); limit != nil && state.checkValueLimit(limit, byteCount) {
		state.heldBytes, limit.heldBytes = state.heldBytes+byteCount, limit.heldBytes+byteCount
	}
}

func (state *evaluation) releaseBytes() {
	if limit := state.findValueLimit(state.heldBytes); limit != nil {
		limit.heldBytes -= state.heldBytes
	}
}

// reserveValue sets an error unless the budget that the statements of a gateway share has room for a result of byteCount bytes.
func (state *evaluation) reserveValue(byteCount int) bool {
	if byteCount < minCheckedValueBytes {
		return true
	}
	err := sqlmemory.ReserveValue(state.ctx, int64(byteCount))
	state.setError(err)
	return err == nil
}
