package gateway

import "time"

const (
	// The clients of a process that exits leave at once, and with statements of all ages. Departures therefore count as timeouts
	// only if they continue for minAbandonmentSpan, or for minUniformSpan with ages within a factor of two.
	minAbandonmentSpan  = 150 * time.Millisecond
	minUniformSpan      = 20 * time.Millisecond
	minAbandonmentCount = 8
	// The evidence expires sheddingDuration after the last departure.
	sheddingDuration = 10 * time.Second
	// Rejections have ended the timeouts once the last departure is older than recentAbandonmentAge.
	recentAbandonmentAge = 2 * time.Second
)

// clientTimeouts infers from abandoned statements whether clients time out, and after how long. The zero value has no evidence.
type clientTimeouts struct {
	abandonmentCount int
	// meanAge is a moving average.
	minAge, meanAge, maxAge   time.Duration
	firstUptime, expiryUptime time.Duration
	isConfirmed               bool
}

func (timeouts *clientTimeouts) recordAbandonment(now, age time.Duration) {
	if timeouts.abandonmentCount++; timeouts.abandonmentCount == 1 {
		timeouts.firstUptime, timeouts.minAge = now, age
	}
	timeouts.minAge, timeouts.maxAge = min(timeouts.minAge, age), max(timeouts.maxAge, age)
	timeouts.meanAge += (age - timeouts.meanAge) / time.Duration(min(timeouts.abandonmentCount, 16))
	timeouts.expiryUptime = now + sheddingDuration
	minSpan := minAbandonmentSpan
	if timeouts.maxAge <= 2*timeouts.minAge {
		minSpan = minUniformSpan
	}
	timeouts.isConfirmed = timeouts.isConfirmed || timeouts.abandonmentCount >= minAbandonmentCount && now-timeouts.firstUptime >= minSpan
}

func (timeouts *clientTimeouts) hasRecentAbandonment(now time.Duration) bool {
	return timeouts.isConfirmed && now < timeouts.expiryUptime-sheddingDuration+recentAbandonmentAge
}

func (timeouts *clientTimeouts) expireEvidence(now time.Duration) {
	if now > timeouts.expiryUptime {
		*timeouts = clientTimeouts{}
	}
}
