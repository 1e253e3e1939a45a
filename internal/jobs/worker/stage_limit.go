package worker

import (
	"context"
	"time"

	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
)

const (
	// One in slotsPerTransfer slots may fetch at once, and as many may write.
	slotsPerTransfer = 4
	minTransferCount = 4
	// A transfer to another machine mostly waits for round trips and for one disk, so each of the stores' hosts may have this many.
	transfersPerHost          = 4
	maxTransferPermitDuration = 250 * time.Millisecond
)

// StageLimit limits how many subtasks are in one stage at once.
//
// Subtasks that share the cores or the disks equally all finish that stage together, so that cores and
// disks are idle alternately. With a limit per stage, the first ones write while the rest compute.
// See journal/build-timeline.md.
type StageLimit struct{ *concurrency.Semaphore }

// StageLimits limits a worker's subtasks that fetch their input, that compute, and that write their output.
type StageLimits struct {
	Fetch, Write StageLimit
	Cores        *bulklimit.SlotLimit
}

func newStageLimit(runtime concurrency.Runtime, maxCount int) StageLimit {
	return StageLimit{concurrency.NewSemaphore(runtime, maxCount)}
}

// countTransfers returns the limit of the Fetch and Write stages.
func countTransfers(slotCount uint32, storeHostCount, workerCount int) int {
	return max(int(slotCount)/slotsPerTransfer, transfersPerHost*storeHostCount/workerCount, minTransferCount)
}

// resizeTransferLimits follows the numbers of stores and workers.
func (task *Execution) resizeTransferLimits(ctx context.Context) {
	storeHostCount, workerCount := task.countStoreHostsAndWorkers(ctx)
	transferCount := countTransfers(task.worker.Registration.SlotCount, storeHostCount, workerCount)
	task.Limits.Fetch.SetSlotCount(transferCount)
	task.Limits.Write.SetSlotCount(transferCount)
}

// RunTransfer calls transfer once fewer than the limit are running. It holds its permit for at most
// maxTransferPermitDuration, so that a slow or unreachable store does not block the other subtasks.
func (limit StageLimit) RunTransfer(ctx context.Context, runtime concurrency.Runtime, transfer func() error) error {
	if err := limit.Acquire(ctx); err != nil {
		return err
	}
	permitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	runtime.Go(func() {
		_ = concurrency.Sleep(permitContext, runtime, maxTransferPermitDuration)
		limit.Release()
	})
	return transfer()
}
