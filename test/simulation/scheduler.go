package simulation

import (
	"container/heap"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// scheduler runs tasks one at a time, in an order that depends only on its seed. Time advances only
// while every task is blocked.
type scheduler struct {
	random *rand.Rand
	now    time.Duration
	timers timerHeap
	// timerCount orders timers with equal times.
	timerCount uint64
	// preemptionProbability delays a task that is about to run, as a busy machine does.
	preemptionProbability float64

	current  *task
	runnable []*task
	// activeProcesses may have ended a context since their blocked tasks were last polled.
	activeProcesses []*process
	// idle holds finished tasks, whose coroutines are reused.
	idle      []*task
	taskCount int
	// stepCount counts the runs of tasks, and the Raft messages and entries, of which one task may handle thousands.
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
	// A blocked task continues once event is set or context has ended. event is nil otherwise.
	event   *event
	context context.Context
	// blockedIndex is the task's index in process.blockedTasks.
	blockedIndex int
}

const maxPreemptionDuration = 5 * time.Millisecond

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
	started.process, started.run = process, run
	scheduler.taskCount++
	scheduler.runnable = append(scheduler.runnable, started)
}

func (scheduler *scheduler) runToCompletion(current *task) {
	defer func() {
		if value := recover(); value != nil && scheduler.panicReport == "" {
			scheduler.panicReport = fmt.Sprintf("at %s: panic in %s: %v\n%s", scheduler.now, current.process.name, value, debug.Stack())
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
		if len(scheduler.runnable) > 0 {
			scheduler.runRandomTask()
		} else if scheduler.pollContexts(); isDone() || len(scheduler.runnable) == 0 && !scheduler.fireTimer(deadline) {
			break
		}
	}
	return isDone()
}

func (scheduler *scheduler) runRandomTask() {
	index, lastIndex := scheduler.random.IntN(len(scheduler.runnable)), len(scheduler.runnable)-1
	current := scheduler.runnable[index]
	scheduler.runnable[index] = scheduler.runnable[lastIndex]
	scheduler.runnable = scheduler.runnable[:lastIndex]
	switch {
	case current.process.pauseCount > 0:
		current.process.pausedTasks = append(current.process.pausedTasks, current)
	case scheduler.drawChance(scheduler.preemptionProbability):
		scheduler.callAfter(scheduler.drawDuration(0, maxPreemptionDuration), func() { scheduler.runnable = append(scheduler.runnable, current) })
	default:
		scheduler.stepCount++
		scheduler.current = current
		current.process.markActive()
		current.resume()
	}
}

// pollContexts wakes the tasks whose context has ended, since a context has no deterministic way to do that.
func (scheduler *scheduler) pollContexts() {
	for _, active := range scheduler.activeProcesses {
		active.isActive = false
		for index := len(active.blockedTasks) - 1; index >= 0; index-- {
			if blocked := active.blockedTasks[index]; blocked.context.Err() != nil {
				blocked.event.removeWaiter(blocked)
				scheduler.wakeTask(blocked)
			}
		}
	}
	scheduler.activeProcesses = scheduler.activeProcesses[:0]
}

func (scheduler *scheduler) blockCurrentTask(ctx context.Context, awaited *event) {
	current := scheduler.current
	current.event, current.context, current.blockedIndex = awaited, ctx, len(current.process.blockedTasks)
	current.process.blockedTasks = append(current.process.blockedTasks, current)
	awaited.waiters = append(awaited.waiters, current)
	current.yield(struct{}{})
}

func (scheduler *scheduler) wakeTask(blocked *task) {
	tasks := blocked.process.blockedTasks
	last := tasks[len(tasks)-1]
	tasks[blocked.blockedIndex], last.blockedIndex = last, blocked.blockedIndex
	blocked.process.blockedTasks, blocked.event = tasks[:len(tasks)-1], nil
	scheduler.runnable = append(scheduler.runnable, blocked)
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
