package takeover

import "time"

const (
	// StoreProbeInterval is the time between two probes of the owner.
	StoreProbeInterval = 5 * time.Second
	// CampaignDelay lets another worker win the election after a resignation.
	CampaignDelay = 5 * time.Second
	// initialUnreachableTimeout doubles with each resignation of a worker, since a store may be unreachable for all.
	initialUnreachableTimeout = 30 * time.Second
	maxUnreachableTimeout     = 10 * time.Minute
)

// ReachabilityMonitor makes an owner resign that keeps failing to reach a store that meta considers alive, which
// would block its own requests, such as a sample or a seal. A candidate keeps one, initially zero, across its terms.
type ReachabilityMonitor struct {
	// FailedStoreID is the store to probe next, or 0 if the last probe succeeded.
	FailedStoreID          uint64
	failureUptime, timeout time.Duration
}

// StartTerm forgets the probes of an earlier term.
func (monitor *ReachabilityMonitor) StartTerm() { monitor.FailedStoreID = 0 }

// ObserveProbe takes a failedStoreID of 0 for a success.
func (monitor *ReachabilityMonitor) ObserveProbe(failedStoreID uint64, workerCount int, uptime time.Duration) (shouldResign bool) {
	if failedStoreID != monitor.FailedStoreID {
		monitor.FailedStoreID, monitor.failureUptime = failedStoreID, uptime
	}
	timeout := max(monitor.timeout, initialUnreachableTimeout)
	if failedStoreID == 0 || uptime-monitor.failureUptime < timeout || workerCount <= 1 {
		return false
	}
	monitor.timeout = min(2*timeout, maxUnreachableTimeout)
	return true
}
