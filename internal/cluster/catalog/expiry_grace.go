package catalog

import (
	"time"

	"rangefill/internal/platform/concurrency"
)

const (
	// A poll that is late by minGraceDelay postpones the deletion of expired leases by graceFactor times its delay, and at most DefaultLeaseTTL.
	minGraceDelay = 500 * time.Millisecond
	graceFactor   = 8
	// maxGracePollCount bounds the sum, so that a dead gateway does not stop a change in a cluster that stays slow. An outage of meta is one poll.
	maxGracePollCount = 60
)

// expiryGrace lets an index change tell a slow meta or a busy host, which also delay the gateways' renewals, from
// a gateway that is unreachable. It affects only how long the change waits.
type expiryGrace struct {
	runtime   concurrency.Runtime
	endUptime time.Duration
	// expiredPollCount counts the consecutive polls that have found only expired leases.
	expiredPollCount int
}

// recordDelay follows a poll of the leases that should have started at dueUptime.
func (grace *expiryGrace) recordDelay(dueUptime time.Duration, areAllExpired bool) {
	now := grace.runtime.GetUptime()
	if delay := now - dueUptime; delay >= minGraceDelay {
		grace.endUptime = max(grace.endUptime, now+min(graceFactor*delay, DefaultLeaseTTL))
	}
	if grace.expiredPollCount++; !areAllExpired {
		grace.expiredPollCount = 0
	}
}

// getRemaining follows a poll that has found only expired leases.
func (grace *expiryGrace) getRemaining() time.Duration {
	if grace.expiredPollCount > maxGracePollCount {
		return 0
	}
	return grace.endUptime - grace.runtime.GetUptime()
}
