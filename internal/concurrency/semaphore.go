package concurrency

import "context"

// Semaphore limits the number of concurrent holders.
type Semaphore struct {
	condition            *Condition
	heldCount, slotCount int
}

// NewSemaphore returns a Semaphore with slotCount free slots.
func NewSemaphore(runtime Runtime, slotCount int) *Semaphore {
	return &Semaphore{condition: NewCondition(runtime), slotCount: slotCount}
}

// Acquire takes a slot and returns nil, or returns ctx.Err().
func (semaphore *Semaphore) Acquire(ctx context.Context) error {
	semaphore.condition.Lock()
	defer semaphore.condition.Unlock()
	err := semaphore.condition.WaitUntil(ctx, func() bool { return semaphore.heldCount < semaphore.slotCount })
	if err == nil {
		semaphore.heldCount++
	}
	return err
}

// SetSlotCount changes the limit. Holders above a lowered limit keep their slots.
func (semaphore *Semaphore) SetSlotCount(slotCount int) {
	semaphore.condition.Lock()
	defer semaphore.condition.Unlock()
	semaphore.slotCount = slotCount
	semaphore.condition.Broadcast()
}

// Release frees a slot.
func (semaphore *Semaphore) Release() {
	semaphore.condition.Lock()
	defer semaphore.condition.Unlock()
	semaphore.heldCount--
	semaphore.condition.Broadcast()
}

// Mutex is a sync.Locker whose holder may block.
type Mutex struct{ semaphore *Semaphore }

// NewMutex returns an unlocked Mutex.
func NewMutex(runtime Runtime) Mutex { return Mutex{NewSemaphore(runtime, 1)} }

// Lock implements sync.Locker.
func (mutex Mutex) Lock() { _ = mutex.semaphore.Acquire(context.Background()) }

// Unlock implements sync.Locker.
func (mutex Mutex) Unlock() { mutex.semaphore.Release() }
