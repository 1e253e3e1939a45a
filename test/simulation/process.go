package simulation

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/platform/concurrency"
)

// startTime is the wall time at which every simulation starts.
var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// process is the concurrency.Runtime of one simulated process.
type process struct {
	scheduler *scheduler
	// name, such as "store:1", is also the address. A restarted node has a new process with the same name.
	name string
	// context ends when the process is stopped or crashes.
	context     context.Context
	stop        context.CancelFunc
	launchTime  time.Duration
	clockOffset time.Duration
	// A crashed process sends and receives nothing, so its tasks can end without any effect.
	isCrashed bool
	// The tasks of a paused process do not run, but its timers expire.
	pauseCount   int
	pausedTasks  []*task
	blockedTasks []*task
	isActive     bool
}

func newProcess(scheduler *scheduler, name string) *process {
	created := &process{scheduler: scheduler, name: name, launchTime: scheduler.now}
	created.context, created.stop = created.withCancel(context.Background())
	return created
}

// withCancel returns a context for the process's tasks that timers and other processes may cancel.
func (process *process) withCancel(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	return ctx, func() {
		cancel()
		process.markActive()
	}
}

func (process *process) markActive() {
	if !process.isActive {
		process.isActive = true
		process.scheduler.activeProcesses = append(process.scheduler.activeProcesses, process)
	}
}

func (process *process) pauseTasks() (resume func()) {
	process.pauseCount++
	return func() {
		process.pauseCount--
		process.scheduler.runnable, process.pausedTasks = append(process.scheduler.runnable, process.pausedTasks...), nil
	}
}

// Now implements concurrency.Runtime.
func (process *process) Now() time.Time {
	return startTime.Add(process.scheduler.now + process.clockOffset)
}

// GetUptime implements concurrency.Runtime.
func (process *process) GetUptime() time.Duration { return process.scheduler.now - process.launchTime }

// Uint64 implements concurrency.Runtime.
func (process *process) Uint64() uint64 { return process.scheduler.random.Uint64() }

// Go implements concurrency.Runtime.
func (process *process) Go(run func()) { process.scheduler.startTask(process, run) }

// NewEvent implements concurrency.Runtime.
func (process *process) NewEvent() concurrency.Event { return &event{scheduler: process.scheduler} }

// NewSignal implements concurrency.Runtime.
func (process *process) NewSignal() concurrency.Signal {
	return &signal{event{scheduler: process.scheduler}}
}

// AfterFunc implements concurrency.Runtime.
func (process *process) AfterFunc(delay time.Duration, run func()) concurrency.Timer {
	created := &taskTimer{process: process, run: run, pending: &timer{}}
	created.Reset(delay)
	return created
}

// WithTimeout implements concurrency.Runtime.
func (process *process) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	inner, cancel := context.WithCancelCause(ctx)
	expiry := process.scheduler.callAfter(timeout, func() {
		cancel(context.DeadlineExceeded)
		process.markActive()
	})
	return timeoutContext{inner}, func() {
		expiry.fire = nil
		cancel(nil)
	}
}

// sleep is a cheaper concurrency.Sleep.
func (process *process) sleep(ctx context.Context, duration time.Duration) error {
	elapsed := &event{scheduler: process.scheduler}
	process.scheduler.callAfter(duration, elapsed.Set)
	_ = elapsed.Wait(ctx)
	return ctx.Err()
}

type timeoutContext struct{ context.Context }

// Err implements context.Context.
func (ctx timeoutContext) Err() error {
	err := ctx.Context.Err()
	if err != nil && context.Cause(ctx.Context) == context.DeadlineExceeded {
		return context.DeadlineExceeded
	}
	return err
}

type event struct {
	scheduler *scheduler
	isSet     bool
	waiters   []*task
}

// Set implements concurrency.Event.
func (event *event) Set() {
	for _, waiter := range event.waiters {
		event.scheduler.wakeTask(waiter)
	}
	event.isSet, event.waiters = true, event.waiters[:0]
}

// Wait implements concurrency.Event.
func (event *event) Wait(ctx context.Context) error {
	for !event.isSet {
		if err := ctx.Err(); err != nil {
			return err
		}
		event.scheduler.blockCurrentTask(ctx, event)
	}
	return nil
}

func (event *event) removeWaiter(removed *task) {
	event.waiters = slices.DeleteFunc(event.waiters, func(waiter *task) bool { return waiter == removed })
}

type signal struct{ notified event }

// Notify implements concurrency.Signal.
func (signal *signal) Notify() { signal.notified.Set() }

// Wait implements concurrency.Signal.
func (signal *signal) Wait(ctx context.Context) error {
	err := signal.notified.Wait(ctx)
	signal.notified.isSet = false
	return err
}

type taskTimer struct {
	process *process
	run     func()
	pending *timer
}

// Reset implements concurrency.Timer.
func (timer *taskTimer) Reset(delay time.Duration) bool {
	wasActive := timer.Stop()
	timer.pending = timer.process.scheduler.callAfter(delay, func() {
		timer.Stop()
		timer.process.Go(timer.run)
	})
	return wasActive
}

// Stop implements concurrency.Timer.
func (timer *taskTimer) Stop() bool {
	wasActive := timer.pending.fire != nil
	timer.pending.fire = nil
	return wasActive
}
