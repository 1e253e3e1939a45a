package txn

// A client that cannot reach the oracle cannot commit, so each of its row locks would block the other clients until its lease ends.

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
)

// After maxOracleSilence without a timestamp, a client requests no row lock until it has one.
const maxOracleSilence = time.Second

// oracleSilence is safe for concurrent use.
type oracleSilence struct {
	// startUptime is 1 ns after the start of the first wait since the last timestamp, or 0.
	startUptime atomic.Int64
}

func (silence *oracleSilence) recordWait(runtime concurrency.Runtime) {
	if silence.startUptime.Load() == 0 {
		silence.startUptime.CompareAndSwap(0, int64(runtime.GetUptime())+1)
	}
}

func (silence *oracleSilence) recordResponse() { silence.startUptime.Store(0) }

// waitForSilentOracle precedes a request for row locks.
func (transaction *Transaction) waitForSilentOracle(ctx context.Context) error {
	client := transaction.client
	if startUptime := client.oracleSilence.startUptime.Load(); startUptime == 0 || client.runtime.GetUptime()-time.Duration(startUptime-1) < maxOracleSilence {
		return nil
	}
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	if _, err := transaction.waitForIdentity(ctx, client.kv.GetTimestamp); err != nil {
		return fmt.Errorf("get a timestamp before a row lock: %w", err)
	}
	return nil
}
