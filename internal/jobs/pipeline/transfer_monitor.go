package pipeline

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/platform/concurrency"
)

const (
	// A transfer is slow after slowTransferFactor times the mean duration of its finished peers, and minSlowTransferDuration.
	slowTransferFactor      = 4
	minSlowTransferDuration = 500 * time.Millisecond
	slowTransferCheckPeriod = 100 * time.Millisecond
)

var slowTransfersCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "rangefill_worker_slow_transfers_total", Help: "Uploads and fetches of runs that were cancelled because they were much slower than their peers.",
})

// transferMonitor compares the similar transfers for which one subtask waits, and cancels those that are much slower
// than the others. Their callers then use another store. It is safe for concurrent use.
type transferMonitor struct {
	runtime    concurrency.Runtime
	totalCount int

	// mutex guards the sums over the finished transfers.
	mutex         sync.Mutex
	finishedCount int
	size          uint64
	duration      time.Duration
}

func newTransferMonitor(runtime concurrency.Runtime, transferCount int) *transferMonitor {
	return &transferMonitor{runtime: runtime, totalCount: transferCount}
}

// runTransfer calls transfer with a context that ends once it is slow. The unit of size is arbitrary, but shared
// by all transfers. A nil monitor cancels nothing.
func (monitor *transferMonitor) runTransfer(ctx context.Context, size uint64, transfer func(ctx context.Context) (hasSucceeded bool)) {
	if monitor == nil {
		transfer(ctx)
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startUptime := monitor.runtime.GetUptime()
	monitor.runtime.Go(func() {
		defer cancel()
		for delay := minSlowTransferDuration; concurrency.Sleep(ctx, monitor.runtime, delay) == nil; delay = slowTransferCheckPeriod {
			if monitor.isSlow(size, monitor.runtime.GetUptime()-startUptime) {
				slowTransfersCounter.Inc()
				return
			}
		}
	})
	if transfer(ctx) {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		monitor.finishedCount, monitor.size, monitor.duration = monitor.finishedCount+1, monitor.size+size, monitor.duration+monitor.runtime.GetUptime()-startUptime
	}
}

// isSlow is false until three quarters of the transfers have finished, since a queue that all share serves some first.
func (monitor *transferMonitor) isSlow(size uint64, duration time.Duration) bool {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.finishedCount < max(monitor.totalCount*3/4, 1) {
		return false
	}
	finishedCount := float64(monitor.finishedCount)
	sizeFactor := max(float64(size)*finishedCount/float64(max(monitor.size, 1)), 1)
	return float64(duration) > slowTransferFactor*sizeFactor*float64(monitor.duration)/finishedCount
}
