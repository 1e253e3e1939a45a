package concurrency

import "context"

// Group runs tasks on a Runtime and cancels its context at the first error.
type Group struct {
	condition    *Condition
	cancel       context.CancelFunc
	limit        int
	runningCount int
	firstError   error
}

// NewGroup returns a group that runs at most limit tasks at once (0 = no limit), and its context.
func NewGroup(ctx context.Context, runtime Runtime, limit int) (*Group, context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	return &Group{condition: NewCondition(runtime), cancel: cancel, limit: limit}, ctx
}

// Go starts task, first waiting while the group is at its limit.
func (group *Group) Go(task func() error) {
	group.condition.Lock()
	_ = group.condition.WaitUntil(context.Background(), func() bool {
		return group.limit == 0 || group.runningCount < group.limit
	})
	group.runningCount++
	group.condition.Unlock()
	group.condition.runtime.Go(func() {
		err := task()
		group.condition.Lock()
		defer group.condition.Unlock()
		if err != nil && group.firstError == nil {
			group.firstError = err
			group.cancel()
		}
		group.runningCount--
		group.condition.Broadcast()
	})
}

// Wait waits for all tasks, cancels the group's context and returns the first error.
func (group *Group) Wait() error {
	defer group.cancel()
	group.condition.Lock()
	defer group.condition.Unlock()
	_ = group.condition.WaitUntil(context.Background(), func() bool { return group.runningCount == 0 })
	return group.firstError
}
