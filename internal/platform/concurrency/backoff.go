package concurrency

import (
	"context"
	"time"
)

const (
	minBackoff = 2 * time.Millisecond
	maxBackoff = time.Second
)

// Backoff sleeps for exponentially growing, jittered intervals. The zero value is ready to use.
type Backoff struct {
	// Limit caps the interval. 0 = 1 s.
	Limit    time.Duration
	interval time.Duration
}

// Wait sleeps for the next interval. It returns ctx.Err().
func (backoff *Backoff) Wait(ctx context.Context, runtime Runtime) error {
	limit := backoff.Limit
	if limit == 0 {
		limit = maxBackoff
	}
	backoff.interval = min(max(2*backoff.interval, minBackoff), limit)
	jitter := time.Duration(runtime.Uint64() % uint64(backoff.interval/2+1))
	return Sleep(ctx, runtime, backoff.interval-jitter)
}

// Reset restores the shortest interval.
func (backoff *Backoff) Reset() {
	backoff.interval = 0
}
