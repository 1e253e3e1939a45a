package simulation

import (
	"container/heap"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"rangefill/internal/concurrency"
)

// scheduler runs tasks one at a time, in an order that depends only on its seed. Time advances only
// while every task is blocked.
type scheduler struct {
	random *rand.Rand
	now    time.Duration
	timers timerHeap
	// timerCount orders timers with equal times.
	timerCount uint64

	current  *task
	runnable []*task
	// waiting holds the blocked tasks, and those of paused processes.
	waiting []*task
	// idle holds finished tasks, whose coroutines are reused.
	idle      []*task
	taskCount int
	stepCount uint64
	// panicReport describes the first panic that no task recovered from.
	panicReport string
}

type task struct {
	process *process
	run     func()
	resume  func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
	// A blocked task continues once event is set or context has ended.
	event   *event
	context context.Context
}

func newScheduler(seed uint64) *scheduler {
	return &scheduler{random: rand.New(rand.NewPCG(seed, 0x72616e6765))}
}

func (scheduler *scheduler) startTask(process *process, run func()) {
	var started *task
	if count := len(scheduler.idle); count > 0 {
		started, scheduler.idle = scheduler.idle[count-1], scheduler.idle[:count-1]
	} else {
		started = &task{}
		started.resume, started.stop = iter.Pull(func(yield func(struct{}) bool) {
			for started.yield = yield; ; {
				scheduler.runToCompletion(started)
				if !yield(struct{}{}) {
					return
				}
			}
		})
	}
	started.process, started.run, started.event = process, run, nil
	scheduler.taskCount++
	scheduler.runnable = append(scheduler.runnable, started)
}

func (scheduler *scheduler) runToCompletion(current *task) {
	defer func() {
		if value := recover(); value != nil && scheduler.panicReport == "" {
			scheduler.panicReport = fmt.Sprintf("panic: %v\n%s", value, debug.Stack())
		}
		current.run = nil
		scheduler.taskCount--
		scheduler.idle = append(scheduler.idle, current)
	}()
	current.run()
}

// runUntil runs tasks until isDone, until nothing can run before deadline, or until stepLimit steps
// have run in all. It returns isDone's last result.
func (scheduler *scheduler) runUntil(deadline time.Duration, stepLimit uint64, isDone func() bool) bool {
	for scheduler.panicReport == "" && scheduler.stepCount < stepLimit {
		if len(scheduler.runnable) == 0 {
			if isDone() {
				return true
			}
			if scheduler.wakeTasks(); len(scheduler.runnable) == 0 && !scheduler.fireTimer(deadline) {
				break
			}
			continue
		}
		position, last := scheduler.random.IntN(len(scheduler.runnable)), len(scheduler.runnable)-1
		current := scheduler.runnable[position]
		scheduler.runnable[position] = scheduler.runnable[last]
		scheduler.runnable = scheduler.runnable[:last]
		if current.process.isPaused {
			scheduler.waiting = append(scheduler.waiting, current)
			continue
		}
		scheduler.stepCount++
		scheduler.current = current
		current.resume()
	}
	return isDone()
}

// wakeTasks polls the blocked tasks, because a context has no deterministic way to notify them.
func (scheduler *scheduler) wakeTasks() {
	scheduler.waiting = slices.DeleteFunc(scheduler.waiting, func(blocked *task) bool {
		isReady := (blocked.event == nil || blocked.event.isSet || blocked.context.Err() != nil) && !blocked.process.isPaused
		if isReady {
			scheduler.runnable = append(scheduler.runnable, blocked)
		}
		return isReady
	})
}

func (scheduler *scheduler) fireTimer(deadline time.Duration) bool {
	for len(scheduler.timers) > 0 && scheduler.timers[0].time <= deadline {
		if next := heap.Pop(&scheduler.timers).(*timer); next.fire != nil {
			scheduler.now = next.time
			next.fire()
			return true
		}
	}
	return false
}

// callAfter calls fire, which must not block, after delay. Clearing the timer's fire cancels it.
func (scheduler *scheduler) callAfter(delay time.Duration, fire func()) *timer {
	scheduler.timerCount++
	added := &timer{time: scheduler.now + max(delay, 0), sequence: scheduler.timerCount, fire: fire}
	heap.Push(&scheduler.timers, added)
	return added
}

// close ends the coroutines of finished tasks.
func (scheduler *scheduler) close() {
	for _, finished := range scheduler.idle {
		finished.stop()
	}
}

func (scheduler *scheduler) drawChance(probability float64) bool {
	return probability > 0 && scheduler.random.Float64() < probability
}

func (scheduler *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(scheduler.random.Int64N(int64(high-low)+1))
}

func drawElement[Element any](scheduler *scheduler, elements []Element) Element {
	return elements[scheduler.random.IntN(len(elements))]
}

type timer struct {
	time     time.Duration
	sequence uint64
	fire     func()
}

type timerHeap []*timer

func (timers timerHeap) Len() int { return len(timers) }
func (timers timerHeap) Less(left, right int) bool {
	return timers[left].time < timers[right].time || (timers[left].time == timers[right].time && timers[left].sequence < timers[right].sequence)
}
func (timers timerHeap) Swap(left, right int) {
	timers[left], timers[right] = timers[right], timers[left]
}
func (timers *timerHeap) Push(value any) { *timers = append(*timers, value.(*timer)) }
func (timers *timerHeap) Pop() any {
	last := (*timers)[len(*timers)-1]
	*timers = (*timers)[:len(*timers)-1]
	return last
}

type event struct {
	scheduler *scheduler
	isSet     bool
}

// Set implements concurrency.Event.
func (event *event) Set() { event.isSet = true }

// Wait implements concurrency.Event.
func (event *event) Wait(ctx context.Context) error {
	if !event.isSet && ctx.Err() == nil {
		current := event.scheduler.current
		current.event, current.context = event, ctx
		event.scheduler.waiting = append(event.scheduler.waiting, current)
		current.yield(struct{}{})
	}
	if event.isSet {
		return nil
	}
	return ctx.Err()
}

// startTime is the wall time at which every simulation starts.
var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// process is the concurrency.Runtime of one simulated process.
type process struct {
	scheduler   *scheduler
	name        string
	clockOffset time.Duration
	// The tasks of a paused process do not run, but its timers expire.
	isPaused bool
	// A crashed process sends nothing, so its tasks can end without any effect.
	isCrashed     bool
	isPartitioned bool
	// A process that is cut off from the stores still renews its lease.
	isCutOffFromStores bool
}

// Now implements concurrency.Runtime.
func (process *process) Now() time.Time {
	return startTime.Add(process.scheduler.now + process.clockOffset)
}

// Uint64 implements concurrency.Runtime.
func (process *process) Uint64() uint64 { return process.scheduler.random.Uint64() }

// Go implements concurrency.Runtime.
func (process *process) Go(run func()) { process.scheduler.startTask(process, run) }

// NewEvent implements concurrency.Runtime.
func (process *process) NewEvent() concurrency.Event { return &event{scheduler: process.scheduler} }

// GetUptime implements concurrency.Runtime.
func (process *process) GetUptime() time.Duration { return process.scheduler.now }

// NewSignal implements concurrency.Runtime.
func (process *process) NewSignal() concurrency.Signal {
	return &signal{event{scheduler: process.scheduler}}
}

type signal struct{ notified event }

// Notify implements concurrency.Signal.
func (signal *signal) Notify() { signal.notified.Set() }

// Wait implements concurrency.Signal.
func (signal *signal) Wait(ctx context.Context) error {
	for !signal.notified.isSet {
		if err := signal.notified.Wait(ctx); err != nil {
			return err
		}
	}
	signal.notified.isSet = false
	return nil
}

// AfterFunc implements concurrency.Runtime.
func (process *process) AfterFunc(delay time.Duration, run func()) concurrency.Timer {
	created := &taskTimer{process: process, run: run, pending: &timer{}}
	created.Reset(delay)
	return created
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

// WithTimeout implements concurrency.Runtime.
func (process *process) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	inner, cancel := context.WithCancel(ctx)
	result := &timeoutContext{Context: inner}
	expiry := process.scheduler.callAfter(timeout, func() {
		result.hasExpired = inner.Err() == nil
		cancel()
	})
	return result, func() {
		expiry.fire = nil
		cancel()
	}
}

// sleep is a cheaper concurrency.Sleep.
func (process *process) sleep(ctx context.Context, duration time.Duration) error {
	elapsed := &event{scheduler: process.scheduler}
	process.scheduler.callAfter(duration, elapsed.Set)
	_ = elapsed.Wait(ctx)
	return ctx.Err()
}

type timeoutContext struct {
	context.Context
	hasExpired bool
}

// Err implements context.Context.
func (ctx *timeoutContext) Err() error {
	if ctx.hasExpired {
		return context.DeadlineExceeded
	}
	return ctx.Context.Err()
}
