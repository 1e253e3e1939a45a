package bulklimit

import (
	"sync/atomic"
	"time"
)

const (
	// A machine counts as contended for contentionDuration after the hypervisor has stolen maxStolenShare of its CPU time.
	maxStolenShare     = 0.03
	contentionDuration = 5 * time.Second
	stolenTimeInterval = time.Second
)

// stolenTimeMonitor tells the learners when delays have a known cause other than bulk work.
type stolenTimeMonitor struct {
	// readSeconds returns the CPU times of the machine since its start. It may be nil.
	readSeconds func() (stolenSeconds, totalSeconds float64)
	// The fields up to contentionEndTime belong to the caller of update.
	stolenSeconds, totalSeconds float64
	readTime                    time.Duration
	contentionEndTime           atomic.Int64
}

func (monitor *stolenTimeMonitor) update(now time.Duration) {
	if monitor.readSeconds == nil || now-monitor.readTime < stolenTimeInterval {
		return
	}
	stolenSeconds, totalSeconds := monitor.readSeconds()
	if stolenSeconds-monitor.stolenSeconds > maxStolenShare*(totalSeconds-monitor.totalSeconds) {
		monitor.contentionEndTime.Store(int64(now + contentionDuration))
	}
	monitor.stolenSeconds, monitor.totalSeconds, monitor.readTime = stolenSeconds, totalSeconds, now
}

func (monitor *stolenTimeMonitor) isContended(now time.Duration) bool {
	return int64(now) < monitor.contentionEndTime.Load()
}
