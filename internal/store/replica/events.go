package replica

// The event loop is a role, not a goroutine. A goroutine that has queued events takes the role if
// it is free, runs an iteration, gives the role up and then runs the short tasks that resulted. A
// request thus needs no wakeup between its socket read and its socket write. What arrives meanwhile
// is left to the current holder or to a standby goroutine. See journal/raft-coalescing.md.

import (
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/concurrency"
)

const (
	// maxInlineIterationCount bounds the time for which a connection's reader does not read.
	maxInlineIterationCount = 3
	// maxInlineTaskCount is the number of tasks of one iteration above which the workers help.
	maxInlineTaskCount = 16
	// Tasks run on workers for offloadTicks once slow ones, which probably read the disk, have taken a fifth of a tick.
	slowTasksPerTick = 50
	offloadTicks     = 10
)

// eventQueue holds the events and the role of the event loop. Its length is bounded by the senders' flow control.
type eventQueue struct {
	// standbySignal wakes the standby goroutine.
	standbySignal chan struct{}
	mutex         sync.Mutex
	events        []func()
	// spareEvents is the buffer of the last iteration.
	spareEvents []func()
	// isOpen is true from the start of Run until the manager stops.
	isOpen  bool
	isOwned bool
	// owners counts the goroutines that run an iteration or its tasks.
	owners sync.WaitGroup
}

// addEvents queues events for a ProcessEvents call that the caller must make.
func (queue *eventQueue) addEvents(events ...func()) (isOwned bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.events = append(queue.events, events...)
	return queue.isOwned
}

// postEvents queues events and never runs them on the caller.
func (queue *eventQueue) postEvents(events ...func()) {
	if !queue.addEvents(events...) {
		sendSignal(queue.standbySignal)
	}
}

func (queue *eventQueue) setOpen(isOpen bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.isOpen = isOpen
}

// acquireLoop takes the role and returns the events, or returns nil.
func (queue *eventQueue) acquireLoop() (events []func()) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.isOwned || !queue.isOpen || len(queue.events) == 0 {
		return nil
	}
	queue.isOwned = true
	queue.owners.Add(1)
	events, queue.events = queue.events, queue.spareEvents
	return events
}

// releaseLoop gives the role up. The caller is responsible for the events that have arrived meanwhile.
func (queue *eventQueue) releaseLoop(handledEvents []func()) (hasEvents bool) {
	clear(handledEvents)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.isOwned, queue.spareEvents = false, handledEvents[:0]
	return len(queue.events) > 0
}

func (queue *eventQueue) hasUnattendedEvents() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return !queue.isOwned && queue.isOpen && len(queue.events) > 0
}

// ProcessEvents implements Ranges.
func (manager *Manager) ProcessEvents() {
	manager.runIterations(maxInlineTaskCount)
}

// runIterations runs at most maxTaskCount tasks per iteration on the caller.
func (manager *Manager) runIterations(maxTaskCount int) {
	for range maxInlineIterationCount {
		if !manager.runIterationAndTasks(maxTaskCount) {
			return
		}
	}
	if manager.events.hasUnattendedEvents() {
		sendSignal(manager.events.standbySignal)
	}
}

// runIterationAndTasks returns false if the queue is empty or another goroutine has the role.
func (manager *Manager) runIterationAndTasks(maxTaskCount int) (hasRun bool) {
	queue := &manager.events
	events := queue.acquireLoop()
	if events == nil {
		return false
	}
	defer queue.owners.Done()
	if !manager.runIteration(events) {
		return false
	}
	var buffer [maxInlineTaskCount]func()
	tasks := manager.takeInlineTasks(buffer[:0:maxTaskCount])
	if queue.releaseLoop(events) && len(tasks) > 1 {
		sendSignal(queue.standbySignal)
	}
	manager.config.Transport.Flush()
	manager.runTimedTasks(tasks)
	return true
}

// runStandby supplies the timers, and runs the events that no other goroutine does. It runs no
// task, because the ticks must continue to detect a hung disk.
func (manager *Manager) runStandby() {
	queue := &manager.events
	tickTimer := time.NewTimer(concurrency.GetTickDelay(manager.config.TickInterval))
	defer tickTimer.Stop()
	defer manager.deferralTimer.Stop()
	markTickDue, endDeferral := func() { manager.isTickDue = true }, manager.endDeferral
	queue.addEvents(markTickDue)
	queue.setOpen(true)
	for {
		manager.runIterations(0)
		select {
		case <-manager.lifetime.Done():
			queue.setOpen(false)
			queue.owners.Wait()
			return
		case <-queue.standbySignal:
		case <-manager.deferralTimer.C:
			queue.addEvents(endDeferral)
		case <-tickTimer.C:
			tickTimer.Reset(concurrency.GetTickDelay(manager.config.TickInterval))
			queue.addEvents(markTickDue)
		}
	}
}

// taskState schedules the work that may read the disk: applying data commands and finishing requests.
type taskState struct {
	// Followers apply in bursts at every tick. Work that a caller waits for does not queue behind those.
	urgentWorkers     workerPool
	backgroundWorkers workerPool
	// slowTaskNanoseconds is the time that slow tasks have taken in this tick.
	slowTaskNanoseconds atomic.Int64

	// The remaining fields belong to the event loop.

	// shortTasks are urgent, and short unless they read the disk.
	shortTasks     []func()
	offloadEndTick uint64
}

// takeInlineTasks fills buffer with the tasks for the caller, and hands all others to the workers.
func (manager *Manager) takeInlineTasks(buffer []func()) []func() {
	if manager.tick >= manager.offloadEndTick {
		buffer = append(buffer, manager.shortTasks[:min(len(manager.shortTasks), cap(buffer))]...)
	}
	urgent := &manager.urgentWorkers
	urgent.pendingTasks = append(urgent.pendingTasks, manager.shortTasks[len(buffer):]...)
	clear(manager.shortTasks)
	manager.shortTasks = manager.shortTasks[:0]
	urgent.dispatchTasks()
	manager.backgroundWorkers.dispatchTasks()
	return buffer
}

func (manager *Manager) runTimedTasks(tasks []func()) {
	if len(tasks) == 0 {
		return
	}
	startTime := time.Now()
	for _, runTask := range tasks {
		runTask()
		manager.config.FlushResponses()
	}
	if duration := time.Since(startTime); duration > manager.config.TickInterval/slowTasksPerTick {
		manager.slowTaskNanoseconds.Add(int64(duration))
	}
}

func (manager *Manager) tickTasks() {
	if time.Duration(manager.slowTaskNanoseconds.Swap(0)) > manager.config.TickInterval/5 {
		manager.offloadEndTick = manager.tick + offloadTicks
	}
}

// workerPool runs tasks on its own goroutines.
type workerPool struct {
	queue       *mailbox[func()]
	workerCount int
	// maxTaskCount is the backlog above which another worker is woken.
	maxTaskCount int
	// pendingTasks belongs to the event loop.
	pendingTasks []func()
}

func (pool *workerPool) dispatchTasks() {
	if len(pool.pendingTasks) > 0 {
		pool.queue.putItems(pool.pendingTasks...)
		clear(pool.pendingTasks)
		pool.pendingTasks = pool.pendingTasks[:0]
	}
}

func (manager *Manager) startWorkers(pool *workerPool) {
	for range pool.workerCount {
		manager.tasks.Go(func() {
			var tasks []func()
			for manager.waitForItems(pool.queue) {
				tasks = pool.queue.takeItems(tasks, pool.maxTaskCount)
				for _, runTask := range tasks {
					runTask()
					manager.config.FlushResponses()
				}
				manager.ProcessEvents()
			}
		})
	}
}
