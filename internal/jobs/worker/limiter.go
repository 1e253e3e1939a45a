package worker

import (
	"context"
	"time"

	"rangefill/internal/platform/concurrency"
)

const (
	// grantDuration is the time that the rows of one grant should take at a claim's rate.
	grantDuration = 100 * time.Millisecond
	// burstDuration limits the rows that accumulate while the claims sort and write.
	burstDuration = 500 * time.Millisecond
)

// rateLimiter is a token bucket for one worker's share of the row limit of one phase. The share is
// proportional to the worker's claims, so the shares of all workers sum to the limit.
type rateLimiter struct {
	isLimited     bool
	rowsPerSecond float64
	claimCount    int
	availableRows float64
	refillTime    time.Time
}

func (limiter *rateLimiter) setShare(now time.Time, rowLimit uint64, ownClaimCount, totalClaimCount int) {
	limiter.refillTokens(now)
	limiter.isLimited, limiter.claimCount = rowLimit > 0, ownClaimCount
	limiter.rowsPerSecond = float64(rowLimit) * float64(ownClaimCount) / float64(max(totalClaimCount, 1))
}

func (limiter *rateLimiter) refillTokens(now time.Time) {
	elapsed := max(now.Sub(limiter.refillTime), 0)
	limiter.refillTime = now
	// Between two claims the rate is 0, and the balance is kept.
	if limiter.rowsPerSecond > 0 {
		limiter.availableRows = min(limiter.availableRows+limiter.rowsPerSecond*elapsed.Seconds(), limiter.rowsPerSecond*burstDuration.Seconds()+1)
	}
}

// acquireRows grants 1 to maxRowCount rows, or returns 0 and the time after which to call it again.
func (limiter *rateLimiter) acquireRows(now time.Time, maxRowCount uint64) (uint64, time.Duration) {
	if !limiter.isLimited {
		return maxRowCount, 0
	}
	limiter.refillTokens(now)
	grant := uint64(min(max(limiter.rowsPerSecond*grantDuration.Seconds()/float64(max(limiter.claimCount, 1)), 1), float64(maxRowCount)))
	missingRows := float64(grant) - limiter.availableRows
	if missingRows <= 0 {
		limiter.availableRows -= float64(grant)
		return grant, 0
	}
	// The share can change at any time, so no wait is long.
	if missingRows >= limiter.rowsPerSecond*grantDuration.Seconds() {
		return 0, grantDuration
	}
	return 0, time.Duration(missingRows/limiter.rowsPerSecond*float64(time.Second)) + time.Millisecond
}

// acquireRows waits until the row limit admits 1 to maxRowCount rows. It returns 0 once a checkpoint
// is due.
func (task *execution) acquireRows(ctx context.Context, maxRowCount uint64) (uint64, error) {
	worker := task.worker
	for !task.isCheckpointDue() {
		worker.Mirror.Lock()
		grant, delay := worker.limiters[task.kind].acquireRows(worker.Runtime.Now(), maxRowCount)
		worker.Mirror.Unlock()
		if grant > 0 {
			return grant, ctx.Err()
		}
		if err := concurrency.Sleep(ctx, worker.Runtime, delay); err != nil {
			return 0, err
		}
	}
	return 0, ctx.Err()
}

// returnRows gives back the unused part of a grant.
func (task *execution) returnRows(rowCount uint64) {
	task.worker.Mirror.Lock()
	defer task.worker.Mirror.Unlock()
	if limiter := &task.worker.limiters[task.kind]; limiter.isLimited {
		limiter.availableRows += float64(rowCount)
	}
}

func (task *execution) isRowLimited() bool {
	task.worker.Mirror.Lock()
	defer task.worker.Mirror.Unlock()
	return task.worker.limiters[task.kind].isLimited
}
