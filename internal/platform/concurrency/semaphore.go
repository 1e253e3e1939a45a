package concurrency

import (
	"context"
	"slices"
	"sync"
)

// Semaphore limits the number of concurrent holders. It serves its waiters in order and wakes only
// the one that gets a slot, so a release costs the same for any number of them.
type Semaphore struct {
	runtime              Runtime
	mutex                sync.Mutex
	heldCount, slotCount int
	// Setting an event passes a slot to its waiter.
	waiters []Event
}

// NewSemaphore returns a Semaphore with slotCount free slots.
func NewSemaphore(runtime Runtime, slotCount int) *Semaphore {
	return &Semaphore{runtime: runtime, slotCount: slotCount}
}

// Acquire takes a slot and returns nil, or returns ctx.Err().
func (semaphore *Semaphore) Acquire(ctx context.Context) error {
	semaphore.mutex.Lock()
	if semaphore.heldCount < semaphore.slotCount {
		semaphore.heldCount++
		semaphore.mutex.Unlock()
		return nil
	}
	granted := semaphore.runtime.NewEvent()
	semaphore.waiters = append(semaphore.waiters, granted)
	semaphore.mutex.Unlock()
	err := granted.Wait(ctx)
	if err == nil {
		return nil
	}
	semaphore.mutex.Lock()
	defer semaphore.mutex.Unlock()
	index := slices.Index(semaphore.waiters, granted)
	if index < 0 {
		return nil // The slot arrived together with the end of ctx.
	}
	semaphore.waiters = slices.Delete(semaphore.waiters, index, index+1)
	return err
}

// SetSlotCount changes the limit. Holders above a lowered limit keep their slots.
func (semaphore *Semaphore) SetSlotCount(slotCount int) {
	semaphore.mutex.Lock()
	defer semaphore.mutex.Unlock()
	semaphore.slotCount = slotCount
	semaphore.grantSlots()
}

// Release frees a slot.
func (semaphore *Semaphore) Release() {
	semaphore.mutex.Lock()
	defer semaphore.mutex.Unlock()
	semaphore.heldCount--
	semaphore.grantSlots()
}

func (semaphore *Semaphore) grantSlots() {
	for ; len(semaphore.waiters) > 0 && semaphore.heldCount < semaphore.slotCount; semaphore.heldCount++ {
		semaphore.waiters[0].Set()
		semaphore.waiters = semaphore.waiters[1:]
	}
}

// Mutex is a sync.Locker whose holder may block.
type Mutex struct{ semaphore *Semaphore }

// NewMutex returns an unlocked Mutex.
func NewMutex(runtime Runtime) Mutex { return Mutex{NewSemaphore(runtime, 1)} }

// Lock implements sync.Locker.
func (mutex Mutex) Lock() { _ = mutex.semaphore.Acquire(context.Background()) }

// LockUnlessCanceled locks the mutex and returns nil, or returns ctx.Err().
func (mutex Mutex) LockUnlessCanceled(ctx context.Context) error { return mutex.semaphore.Acquire(ctx) }

// Unlock implements sync.Locker.
func (mutex Mutex) Unlock() { mutex.semaphore.Release() }
