package jobs

import (
	"context"
	"math"
	"runtime"

	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
)

// workerNiceness gives a worker about a tenth of the CPU weight of a store or gateway on its host:
// little enough not to delay them, and enough to renew its lease.
const workerNiceness = 10

// cpuLimiter limits the whole process, so that decoding, TLS and garbage collection are covered too.
type cpuLimiter struct {
	limits   *bulklimit.Limits
	priority priorityController
}

// followTraffic limits the worker while a store on its cores has traffic, until ctx ends.
func (limiter *cpuLimiter) followTraffic(ctx context.Context) {
	for err := error(nil); err == nil; err = concurrency.SleepUntilTick(ctx, concurrency.System, bulklimit.UpdateInterval) {
		limiter.limitCores(limiter.limits.UpdateTraffic(false))
	}
}

func (limiter *cpuLimiter) limitCores(coreShare float64, hasTraffic bool) {
	threadCount := int(math.Ceil(coreShare * float64(limiter.limits.GetThreadCount())))
	if threadCount != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(threadCount)
	}
	limiter.priority.updatePolicy(hasTraffic)
	// A quarter of the threads is left for decoding and for the network.
	limiter.limits.Cores.SetSlotCount(float64(threadCount - threadCount/4))
}
