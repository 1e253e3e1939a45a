package worker

import (
	"context"

	"rangefill/internal/concurrency"
)

// semaphore limits how many subtasks sort or merge at once.
//
// Subtasks that share the cores equally all finish computing together and then all write together,
// so that cores and disks take turns being idle. In turns, the first ones write while the rest compute.
type semaphore struct {
	condition              *concurrency.Condition
	runningCount, maxCount int
}

func (limit *semaphore) setMaxCount(maxCount int) {
	limit.condition.Lock()
	defer limit.condition.Unlock()
	limit.maxCount = maxCount
	limit.condition.Broadcast()
}

// runLimited calls compute once fewer than the limit are running.
func (limit *semaphore) runLimited(ctx context.Context, compute func() error) error {
	limit.condition.Lock()
	err := limit.condition.WaitUntil(ctx, func() bool { return limit.runningCount < limit.maxCount })
	if err == nil {
		limit.runningCount++
	}
	limit.condition.Unlock()
	if err != nil {
		return err
	}
	defer func() {
		limit.condition.Lock()
		defer limit.condition.Unlock()
		limit.runningCount--
		limit.condition.Broadcast()
	}()
	return compute()
}
