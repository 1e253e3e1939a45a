package takeover

import (
	"math"
	"time"

	"rangefill/internal/cluster/metakv"
)

const (
	// The interval grows with the number of workers, which bounds the write rate in etcd.
	minHeartbeatInterval       = 200 * time.Millisecond
	heartbeatIntervalPerWorker = 10 * time.Millisecond
	// Above steadyHeartbeatInterval it grows more slowly, because a dead worker delays every job by several intervals.
	steadyHeartbeatInterval       = 600 * time.Millisecond
	minHeartbeatIntervalPerWorker = 2 * time.Millisecond
	// MinMissedLimit is the number of heartbeats that a worker may miss under its first lease.
	MinMissedLimit = 5
	// toleranceDuration is the life of a lease after which a worker's earlier losses are forgotten.
	toleranceDuration = 10 * time.Minute
)

// GetHeartbeatInterval returns the time between two heartbeats of a worker.
func GetHeartbeatInterval(workerCount int) time.Duration {
	interval := min(time.Duration(workerCount)*heartbeatIntervalPerWorker, steadyHeartbeatInterval)
	return max(interval, time.Duration(workerCount)*minHeartbeatIntervalPerWorker, minHeartbeatInterval)
}

// GetNextMissedLimit returns how many heartbeats a worker may miss after it has lost a lease that lasted
// leaseDuration. A worker that is merely slow doubles its limit until it keeps its lease.
func GetNextMissedLimit(missedLimit uint64, leaseDuration time.Duration) uint64 {
	if leaseDuration > toleranceDuration {
		missedLimit = MinMissedLimit
	}
	return min(2*missedLimit, math.MaxUint32)
}

// HeartbeatMonitor finds dead or paused workers before their leases expire. It counts silence in the observer's
// own heartbeats, so an outage of etcd or a pause of the observer suspects no one (journal/early-takeover.md).
// The zero value has observed nothing.
type HeartbeatMonitor struct {
	observed map[string]observedHeartbeat
}

type observedHeartbeat struct {
	modRevision int64
	missedCount uint64
}

// ResetCounts follows a heartbeat that the observer failed or omitted to write.
func (monitor *HeartbeatMonitor) ResetCounts() { monitor.observed = nil }

// IsLate reports whether the worker with heartbeatKey has missed the observer's last heartbeat.
func (monitor *HeartbeatMonitor) IsLate(heartbeatKey string) bool {
	return monitor.observed[heartbeatKey].missedCount > 0
}

// FindSilentWorkers follows each heartbeat of the observer, and returns those of heartbeats whose leases it
// revokes. The value of a heartbeat is its worker's missed limit.
func (monitor *HeartbeatMonitor) FindSilentWorkers(heartbeats []metakv.Entry) (silent []metakv.Entry) {
	observed := map[string]observedHeartbeat{}
	for _, heartbeat := range heartbeats {
		current := observedHeartbeat{modRevision: heartbeat.ModRevision}
		if previous := monitor.observed[heartbeat.Key]; previous.modRevision == current.modRevision {
			current.missedCount = previous.missedCount + 1
		}
		observed[heartbeat.Key] = current
		if limit, err := metakv.DecodeNumber(heartbeat); err == nil && current.missedCount >= limit {
			silent = append(silent, heartbeat)
		}
	}
	monitor.observed = observed
	return silent
}
