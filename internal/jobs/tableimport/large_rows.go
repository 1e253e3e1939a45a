package tableimport

import (
	"context"
	"runtime"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/concurrency"
)

// rowCopyCount is the number of buffers, with their spare capacity, that hold a row during its conversion or its ingest.
const rowCopyCount = 20

// largeRowPermit is one task's share of Kind.largeRowSlots. It is not safe for concurrent use.
type largeRowPermit struct {
	slots  *concurrency.Semaphore
	isHeld bool
	// freeBuffers, if set, drops the reused buffers that large rows have grown.
	freeBuffers func()
}

func (kind *Kind) newSubtaskPermit(task *worker.Execution) *largeRowPermit {
	memoryBytes := uint64(task.Registration.SlotCount) * task.Registration.SlotBytes
	kind.largeRowSlots.SetSlotCount(int(max(memoryBytes/(rowCopyCount*keys.MaxValueBytes), 1)))
	return &largeRowPermit{slots: kind.largeRowSlots, freeBuffers: func() { worker.GetSlotBuffers[struct{}](task) }}
}

func (permit *largeRowPermit) acquireSlot(ctx context.Context) (err error) {
	if !permit.isHeld {
		err = permit.slots.Acquire(ctx)
		permit.isHeld = err == nil
	}
	return err
}

func (permit *largeRowPermit) releaseSlot() {
	if !permit.isHeld {
		return
	}
	if permit.freeBuffers != nil {
		permit.freeBuffers()
	}
	// The collector would otherwise let the next holder's buffers add to these.
	runtime.GC()
	permit.slots.Release()
}
