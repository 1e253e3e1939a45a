// Package failuredetector decides when a silent peer is suspected, and when the local process counts as slow.
// It performs no I/O and reads no clock. See journal/failover.md.
//
// Invariants:
//   - A suspicion may be wrong, so it may affect only progress.
//   - Callers measure a silence by counting their own timer's ticks, so a pause of the caller adds one tick at most.
package failuredetector

import "time"

const (
	// MinTimeout applies to a peer that has responded promptly.
	MinTimeout = 250 * time.Millisecond
	// timeoutFactor is the ratio of a timeout to the longest recent delay.
	timeoutFactor = 2
	// A recorded delay halves in each decayInterval.
	decayInterval = 20 * time.Second
	// A delay of outageFactor timeouts is an outage, which a longer timeout would not have tolerated either.
	outageFactor = 8
)

// Timeout is the silence after which one peer is suspected. The zero value has no recorded delay.
type Timeout struct {
	peakDelay, peakUptime time.Duration
	wasOutage             bool
}

func (timeout *Timeout) getRecentDelay(uptime time.Duration) time.Duration {
	return timeout.peakDelay >> max((uptime-timeout.peakUptime)/decayInterval, 0)
}

// GetDuration returns the timeout at uptime.
func (timeout *Timeout) GetDuration(uptime time.Duration) time.Duration {
	return max(MinTimeout, timeoutFactor*timeout.getRecentDelay(uptime))
}

// RecordDelay records that the peer has responded after delay. That at most doubles the timeout, so a
// single long pause does not slow the next failover much. An outage counts only directly after another, as on a very slow network.
func (timeout *Timeout) RecordDelay(delay, uptime time.Duration) {
	followsOutage := timeout.wasOutage
	if timeout.wasOutage = delay >= outageFactor*timeout.GetDuration(uptime); timeout.wasOutage && !followsOutage {
		return
	}
	if delay = min(delay, timeout.GetDuration(uptime)); delay >= timeout.getRecentDelay(uptime) {
		timeout.peakDelay, timeout.peakUptime = delay, uptime
	}
}
