package concurrency

import "context"

// Semaphore limits the number of concurrent holders.
type Semaphore struct {
	condition     *Condition
	freeSlotCount int
}

// NewSemaphore returns a Semaphore with slotCount free slots.
func NewSemaphore(runtime Runtime, slotCount int) *Semaphore {
	return &Semaphore{condition: NewCondition(runtime), freeSlotCount: slotCount}
}

// Acquire takes a slot and returns nil, or returns ctx.Err().
func (semaphore *Semaphore) Acquire(ctx context.Context) error {
	semaphore.condition.Lock()
	defer semaphore.condition.Unlock()
	err := semaphore.condition.WaitUntil(ctx, func() bool { return semaphore.freeSlotCount > 0 })
	if err == nil {
		semaphore.freeSlotCount--
	}
	return err
}

// TryAcquire takes a slot if one is free.
func (semaphore *Semaphore) TryAcquire() (isAcquired bool) {
	semaphore.condition.Lock()
	defer semaphore.condition.Unlock()
	if isAcquired = semaphore.freeSlotCount > 0; isAcquired {
		semaphore.freeSlotCount--
	}
	return isAcquired
}

// Release frees a slot.
func (semaphore *Semaphore) Release() {
	semaphore.condition.Lock()
	defer semaphore.condition.Unlock()
	semaphore.freeSlotCount++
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
