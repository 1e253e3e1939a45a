package admission

import (
	"runtime"

	"rangefill/internal/cluster/pacing"
)

const (
	// A store with more requests in a latencyInterval has other traffic than the first pages of scans.
	maxIdleRequestCount = 50
	// Block scans of queries may use these shares of the store's threads.
	idleQueryShare, busyQueryShare = 0.9, 0.25
)

// computeQueryBudget is given the histogram of the foreground requests in the last latencyInterval.
func computeQueryBudget(counts []uint32) pacing.Budget {
	var requestCount uint32
	for _, count := range counts {
		requestCount += count
	}
	if requestCount > maxIdleRequestCount {
		return busyQueryShare * pacing.Budget(runtime.GOMAXPROCS(0))
	}
	return idleQueryShare * pacing.Budget(runtime.GOMAXPROCS(0))
}
