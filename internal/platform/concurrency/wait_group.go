package concurrency

import "context"

// WaitGroup runs tasks on a Runtime, and waits for all of them.
type WaitGroup struct {
	condition    *Condition
	runningCount int
}

// NewWaitGroup returns a WaitGroup without tasks.
func NewWaitGroup(runtime Runtime) *WaitGroup {
	return &WaitGroup{condition: NewCondition(runtime)}
}

// Go starts task. It never blocks.
func (group *WaitGroup) Go(task func()) {
	group.addToCount(1)
	group.condition.runtime.Go(func() {
		defer group.addToCount(-1)
		task()
	})
}

func (group *WaitGroup) addToCount(difference int) {
	group.condition.Lock()
	defer group.condition.Unlock()
	if group.runningCount += difference; group.runningCount == 0 {
		group.condition.Broadcast()
	}
}

// Wait returns once no task is running.
func (group *WaitGroup) Wait() {
	group.condition.Lock()
	defer group.condition.Unlock()
	_ = group.condition.WaitUntil(context.Background(), func() bool { return group.runningCount == 0 })
}
