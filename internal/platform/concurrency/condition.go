package concurrency

import (
	"context"
	"sync"
)

// Condition is a mutex with a cancellable wait for a predicate.
type Condition struct {
	sync.Mutex
	runtime Runtime
	changed Event
}

// NewCondition returns an unlocked Condition.
func NewCondition(runtime Runtime) *Condition {
	return &Condition{runtime: runtime}
}

// Broadcast makes all waiters evaluate their predicates again. The caller holds the mutex.
func (condition *Condition) Broadcast() {
	if condition.changed != nil {
		condition.changed.Set()
		condition.changed = nil
	}
}

// WaitUntil returns nil once isSatisfied is true, or ctx.Err(). The caller holds the mutex, which is
// released while waiting.
func (condition *Condition) WaitUntil(ctx context.Context, isSatisfied func() bool) error {
	for !isSatisfied() {
		if condition.changed == nil {
			condition.changed = condition.runtime.NewEvent()
		}
		changed := condition.changed
		condition.Unlock()
		err := changed.Wait(ctx)
		condition.Lock()
		if err != nil {
			return err
		}
	}
	return nil
}
