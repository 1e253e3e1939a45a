package worker

import (
	"context"
	"time"

	"rangefill/internal/concurrency"
)

const (
	// One in slotsPerTransfer slots may fetch at once, and as many may write.
	slotsPerTransfer          = 4
	minTransferCount          = 4
	maxTransferPermitDuration = 250 * time.Millisecond
)

// semaphore limits how many subtasks are in one stage at once.
//
// Subtasks that share the cores or the disks equally all finish that stage together, so that cores and
// disks are idle alternately. With a limit per stage, the first ones write while the rest compute.
// See journal/build-timeline.md.
type semaphore struct {
	condition              *concurrency.Condition
	runningCount, maxCount int
}

func newSemaphore(runtime concurrency.Runtime, maxCount int) *semaphore {
	return &semaphore{condition: concurrency.NewCondition(runtime), maxCount: maxCount}
}

func (limit *semaphore) setMaxCount(maxCount int) {
	limit.condition.Lock()
	defer limit.condition.Unlock()
	limit.maxCount = maxCount
	limit.condition.Broadcast()
}

// runLimited calls run once fewer than the limit are running.
func (limit *semaphore) runLimited(ctx context.Context, run func() error) error {
	if err := limit.acquirePermit(ctx); err != nil {
		return err
	}
	defer limit.releasePermit()
	return run()
}

// runTransfer is runLimited for work that waits for stores. It holds its permit for at most
// maxTransferPermitDuration, so that a slow or unreachable store does not block the other subtasks.
func (limit *semaphore) runTransfer(ctx context.Context, runtime concurrency.Runtime, transfer func() error) error {
	if err := limit.acquirePermit(ctx); err != nil {
		return err
	}
	permitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	runtime.Go(func() {
		_ = concurrency.Sleep(permitContext, runtime, maxTransferPermitDuration)
		limit.releasePermit()
	})
	return transfer()
}

func (limit *semaphore) acquirePermit(ctx context.Context) error {
	limit.condition.Lock()
	defer limit.condition.Unlock()
	err := limit.condition.WaitUntil(ctx, func() bool { return limit.runningCount < limit.maxCount })
	if err == nil {
		limit.runningCount++
	}
	return err
}

func (limit *semaphore) releasePermit() {
	limit.condition.Lock()
	defer limit.condition.Unlock()
	limit.runningCount--
	limit.condition.Broadcast()
}
