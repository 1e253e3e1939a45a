package blockscan

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

// threadRetention is how long GOMAXPROCS stays at its limit after the start of an evaluation.
const threadRetention = 500 * time.Millisecond

// timeSlice is how long a worker keeps its thread, checked after each batch.
const timeSlice = 5 * time.Millisecond

var (
	maxThreadCount = runtime.GOMAXPROCS(0)
	threadCount    struct {
		sync.Mutex
		retentionEnd time.Time
	}
)

// SetThreadCount sets GOMAXPROCS, unless scans need its initial value.
func SetThreadCount(count int) {
	// The periodic calls keep the traffic's interval short between scans.
	isGatewayBusy()
	threadCount.Lock()
	defer threadCount.Unlock()
	if time.Now().After(threadCount.retentionEnd) {
		runtime.GOMAXPROCS(count)
	}
}

func raiseThreadCount() {
	threadCount.Lock()
	defer threadCount.Unlock()
	threadCount.retentionEnd = time.Now().Add(threadRetention)
	runtime.GOMAXPROCS(maxThreadCount)
}

// workerPool has a worker for each of threadSlots. It prefers the most recently used, so that a small scan initializes few.
type workerPool struct {
	all   []*worker
	mutex sync.Mutex
	idle  []*worker
	// slots has an element for each worker that is not idle.
	slots chan struct{}
}

func (pool *workerPool) createWorkers(scan *Scan) {
	for index := range int(threadSlots.idleSlotCount) {
		pool.all = append(pool.all, newWorker(scan, index))
	}
	pool.idle, pool.slots = slices.Clone(pool.all), make(chan struct{}, len(pool.all))
}

// acquireWorker waits for a thread. It returns nil if ctx has ended.
func (pool *workerPool) acquireWorker(ctx context.Context) (acquired *worker) {
	select {
	case pool.slots <- struct{}{}:
	case <-ctx.Done():
		return nil
	}
	weight := threadSlots.acquireSlot(ctx)
	raiseThreadCount()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	// A worker's state is invalid after a failure.
	if ctx.Err() != nil {
		threadSlots.releaseSlot(weight)
		<-pool.slots
		return nil
	}
	acquired, pool.idle = pool.idle[len(pool.idle)-1], pool.idle[:len(pool.idle)-1]
	acquired.sliceEnd, acquired.slotWeight = time.Now().Add(timeSlice), weight
	return acquired
}

func (pool *workerPool) releaseWorker(released *worker) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.idle = append(pool.idle, released)
	<-pool.slots
	threadSlots.releaseSlot(released.slotWeight)
}

// yieldThread keeps a scan with expensive expressions from starving the others. It fails if the scan has ended.
func (worker *worker) yieldThread() error {
	if time.Until(worker.sliceEnd) < 0 {
		threadSlots.releaseSlot(worker.slotWeight)
		worker.slotWeight = threadSlots.acquireSlot(worker.ctx)
		raiseThreadCount()
		worker.sliceEnd = time.Now().Add(timeSlice)
	}
	return worker.ctx.Err()
}
