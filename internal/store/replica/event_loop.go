package replica

// The event loop is a role, not a goroutine. A goroutine that has queued events takes the role if
// it is free, runs an iteration, gives the role up and then runs the short tasks that resulted. A
// request thus needs no wakeup between its socket read and its socket write. What arrives meanwhile
// is left to the current holder or to a standby goroutine. With a Poller, that goroutine is nearly
// always the poller's. See journal/store-event-loop.md.

import (
	"context"
	"errors"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/store/multiraft"
)

// maxInlineIterationCount bounds the time for which a connection's reader does not read.
const maxInlineIterationCount = 3

// ErrStopped is the cause with which a manager stops when its context ends.
var ErrStopped = errors.New("replication has stopped")

// eventLoop runs the iterations of the core.
type eventLoop struct {
	// core may be used only by events.
	core         *multiraft.Core
	runtime      concurrency.Runtime
	transport    Transport
	tickInterval time.Duration

	events    eventQueue
	scheduler *taskScheduler
	calls     callSet
	tickTimer concurrency.Timer
	// tickUptime is the time for which tickTimer is set.
	tickUptime    time.Duration
	deferralTimer concurrency.Timer
	// afterFlush, if set, submits the log write of this iteration. The followers' writes need not wait for that.
	afterFlush func()

	// lifetime ends, and isStopped is set, when the loop stops.
	lifetime    context.Context //nolint:containedctx // Bounds the tasks that the core starts.
	endLifetime context.CancelCauseFunc
	isStopped   concurrency.Event
	tasks       *concurrency.WaitGroup
}

func newEventLoop(config *Config, core *multiraft.Core) *eventLoop {
	loop := &eventLoop{
		core: core, runtime: config.Runtime, transport: config.Transport, tickInterval: config.TickInterval,
		events: eventQueue{standbySignal: config.Runtime.NewSignal()}, scheduler: newTaskScheduler(config),
		calls: callSet{waiting: map[uint64]concurrency.Event{}}, isStopped: config.Runtime.NewEvent(), tasks: concurrency.NewWaitGroup(config.Runtime),
	}
	loop.lifetime, loop.endLifetime = context.WithCancelCause(context.Background())
	return loop
}

func (loop *eventLoop) stopWithCause(cause error) {
	loop.endLifetime(cause)
	loop.calls.cancelAll()
	loop.isStopped.Set()
}

// runUntilStopped returns once all tasks have ended.
func (loop *eventLoop) runUntilStopped(ctx context.Context) error {
	loop.scheduler.startWorkers(loop)
	loop.events.addEvents(loop.handleTick)
	loop.events.setOpen(true)
	loop.tasks.Go(loop.runStandby)
	_ = loop.isStopped.Wait(ctx)
	loop.stopWithCause(ErrStopped)
	loop.tasks.Wait()
	for _, timer := range []concurrency.Timer{loop.tickTimer, loop.deferralTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	if cause := context.Cause(loop.lifetime); !errors.Is(cause, ErrStopped) {
		return cause
	}
	return nil
}

// runStandby runs the events that no other goroutine does. It runs no task, because the ticks must
// continue to detect a hung disk.
func (loop *eventLoop) runStandby() {
	queue := &loop.events
	for loop.runIterations(0); queue.standbySignal.Wait(loop.lifetime) == nil; {
		loop.runIterations(0)
	}
	for queue.setOpen(false); queue.hasOwners(); {
		_ = queue.standbySignal.Wait(context.Background())
	}
}

// startTimer posts event after delay. All calls for one timer pass the same event.
func (loop *eventLoop) startTimer(timer *concurrency.Timer, delay time.Duration, event func()) {
	if *timer == nil {
		*timer = loop.runtime.AfterFunc(delay, func() { loop.events.postEvents(event) })
	} else {
		(*timer).Reset(delay)
	}
}

// handleTick aligns the ticks with the other periodic tasks of the process, so that they share wakeups.
func (loop *eventLoop) handleTick() {
	loop.core.Tick()
	loop.scheduler.handleTick()
	uptime := loop.runtime.GetUptime()
	if loop.tickTimer != nil {
		loop.core.RecordTickDelay(uptime - loop.tickUptime)
	}
	loop.tickUptime = uptime.Truncate(loop.tickInterval) + loop.tickInterval
	loop.startTimer(&loop.tickTimer, loop.tickUptime-uptime, loop.handleTick)
}

// ProcessEvents implements Ranges.
func (loop *eventLoop) ProcessEvents() {
	loop.runIterations(maxInlineTaskCount)
}

// runIterations runs at most maxTaskCount tasks per iteration on the caller.
func (loop *eventLoop) runIterations(maxTaskCount int) {
	for range maxInlineIterationCount {
		if !loop.runIterationAndTasks(maxTaskCount) {
			return
		}
	}
	if loop.events.hasUnattendedEvents() {
		loop.events.standbySignal.Notify()
	}
}

// runIterationAndTasks returns false if the queue is empty or another goroutine has the role.
func (loop *eventLoop) runIterationAndTasks(maxTaskCount int) (hasRun bool) {
	queue := &loop.events
	events := queue.acquireLoop()
	if events == nil {
		return false
	}
	defer queue.removeOwner()
	startTime := loop.runtime.GetUptime()
	if err := loop.core.RunIteration(events); err != nil {
		loop.stopWithCause(err) // The role is never released, so the core is not used again.
		return false
	}
	loopBusyCounter.Add((loop.runtime.GetUptime() - startTime).Seconds())
	var buffer [maxInlineTaskCount]func()
	tasks := loop.scheduler.takeInlineTasks(buffer[:0:maxTaskCount])
	afterFlush := loop.afterFlush
	loop.afterFlush = nil
	if queue.releaseLoop(events) && len(tasks) > 1 {
		queue.standbySignal.Notify()
	}
	if loop.transport.Flush(); afterFlush != nil {
		afterFlush()
	}
	loop.scheduler.runInlineTasks(tasks)
	return true
}

func (loop *eventLoop) withTickTimeout(ctx context.Context, tickCount int) (context.Context, context.CancelFunc) {
	return loop.runtime.WithTimeout(ctx, time.Duration(tickCount)*loop.tickInterval)
}

func (loop *eventLoop) sleepTicks(ctx context.Context, tickCount int) {
	_ = concurrency.Sleep(ctx, loop.runtime, time.Duration(tickCount)*loop.tickInterval)
}

// startTask runs task on a goroutine of its own, with a context that ends after timeoutTicks.
func (loop *eventLoop) startTask(timeoutTicks int, task func(ctx context.Context)) {
	loop.tasks.Go(func() {
		ctx, cancel := loop.withTickTimeout(loop.lifetime, timeoutTicks)
		defer cancel()
		task(ctx)
	})
}
