package worker

import (
	"context"
	"time"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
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

// makeLimiters returns a limiter for each kind to which the row limit applies. A nil limiter grants everything.
func makeLimiters() map[pb.SubtaskKind]*rateLimiter {
	limiters := map[pb.SubtaskKind]*rateLimiter{}
	for number := range pb.SubtaskKind_name {
		if kind := pb.SubtaskKind(number); queue.GetScheduling(kind).IsRowLimited {
			limiters[kind] = &rateLimiter{}
		}
	}
	return limiters
}

func (limiter *rateLimiter) hasLimit() bool { return limiter != nil && limiter.isLimited }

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
	if !limiter.hasLimit() {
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

// AcquireRows waits until the row limit admits 1 to maxRowCount rows. It returns 0 once a checkpoint
// is due.
func (task *Execution) AcquireRows(ctx context.Context, maxRowCount uint64) (uint64, error) {
	worker := task.worker
	for !task.IsCheckpointDue() {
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

// ReturnRows gives back the unused part of a grant.
func (task *Execution) ReturnRows(rowCount uint64) {
	task.worker.Mirror.Lock()
	defer task.worker.Mirror.Unlock()
	if limiter := task.worker.limiters[task.kind]; limiter.hasLimit() {
		limiter.availableRows += float64(rowCount)
	}
}

// IsRowLimited reports whether AcquireRows may wait.
func (task *Execution) IsRowLimited() bool {
	task.worker.Mirror.Lock()
	defer task.worker.Mirror.Unlock()
	return task.worker.limiters[task.kind].hasLimit()
}
