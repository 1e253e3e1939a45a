package replica

import (
	"sync/atomic"
	"time"
)

const (
	// maxInlineTaskCount is the number of tasks of one iteration above which the workers help.
	maxInlineTaskCount = 16
	// Tasks run on workers for offloadTicks once slow ones, which probably read the disk, have taken a fifth of
	// a tick, or all of them a third. The goroutine that reads the sockets would otherwise limit the throughput.
	slowTasksPerTick = 50
	offloadTicks     = 10
)

// taskScheduler places the work that may read the disk: applying data commands and finishing requests.
type taskScheduler struct {
	config *Config
	// Followers apply in bursts at every tick. Work that a caller waits for does not queue behind those.
	urgentWorkers     workerPool
	backgroundWorkers workerPool
	// syncWorkers outnumber the concurrent syncs, because a worker goes on to run the event loop and its tasks.
	syncWorkers workerPool
	// These are the times that all inline tasks, and the slow ones, have taken in this tick.
	inlineNanoseconds, slowTaskNanoseconds atomic.Int64

	// The remaining fields belong to the event loop.

	// shortTasks are urgent, and short unless they read the disk.
	shortTasks            []func()
	remainingOffloadTicks int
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

func newTaskScheduler(config *Config) *taskScheduler {
	return &taskScheduler{
		config:            config,
		urgentWorkers:     workerPool{queue: newMailbox[func()](config.Runtime), workerCount: 8, maxTaskCount: 4},
		backgroundWorkers: workerPool{queue: newMailbox[func()](config.Runtime), workerCount: 4, maxTaskCount: 64},
		syncWorkers:       workerPool{queue: newMailbox[func()](config.Runtime), workerCount: 4, maxTaskCount: 1},
	}
}

func (scheduler *taskScheduler) startWorkers(loop *eventLoop) {
	for _, pool := range []*workerPool{&scheduler.urgentWorkers, &scheduler.backgroundWorkers, &scheduler.syncWorkers} {
		for range pool.workerCount {
			loop.tasks.Go(func() {
				var tasks []func()
				for pool.queue.isReady.Wait(loop.lifetime) == nil {
					tasks = pool.queue.takeItems(tasks, pool.maxTaskCount)
					scheduler.runTasks(tasks)
					loop.ProcessEvents()
				}
			})
		}
	}
}

// addTask runs task after the current iteration.
func (scheduler *taskScheduler) addTask(isUrgent, isShort bool, task func()) {
	tasks := &scheduler.backgroundWorkers.pendingTasks
	if isUrgent && isShort {
		tasks = &scheduler.shortTasks
	} else if isUrgent {
		tasks = &scheduler.urgentWorkers.pendingTasks
	}
	*tasks = append(*tasks, task)
}

// takeInlineTasks fills buffer with the tasks for the caller, and hands all others to the workers.
func (scheduler *taskScheduler) takeInlineTasks(buffer []func()) []func() {
	if scheduler.remainingOffloadTicks == 0 {
		buffer = append(buffer, scheduler.shortTasks[:min(len(scheduler.shortTasks), cap(buffer))]...)
	}
	urgent := &scheduler.urgentWorkers
	urgent.pendingTasks = append(urgent.pendingTasks, scheduler.shortTasks[len(buffer):]...)
	clear(scheduler.shortTasks)
	scheduler.shortTasks = scheduler.shortTasks[:0]
	urgent.dispatchTasks()
	scheduler.backgroundWorkers.dispatchTasks()
	return buffer
}

func (scheduler *taskScheduler) runTasks(tasks []func()) {
	for _, runTask := range tasks {
		runTask()
		scheduler.config.FlushResponses()
	}
}

func (scheduler *taskScheduler) runInlineTasks(tasks []func()) {
	if len(tasks) == 0 {
		return
	}
	config := scheduler.config
	startTime := config.Runtime.GetUptime()
	for _, runTask := range tasks {
		runTask()
	}
	config.FlushResponses()
	duration := config.Runtime.GetUptime() - startTime
	if scheduler.inlineNanoseconds.Add(int64(duration)); duration > config.TickInterval/slowTasksPerTick {
		scheduler.slowTaskNanoseconds.Add(int64(duration))
	}
}

func (scheduler *taskScheduler) handleTick() {
	scheduler.remainingOffloadTicks = max(scheduler.remainingOffloadTicks-1, 0)
	inlineTime, slowTime := time.Duration(scheduler.inlineNanoseconds.Swap(0)), time.Duration(scheduler.slowTaskNanoseconds.Swap(0))
	if inlineTime > scheduler.config.TickInterval/3 || slowTime > scheduler.config.TickInterval/5 {
		scheduler.remainingOffloadTicks = offloadTicks
	}
}
