package jobs

import (
	"math"
	"runtime"
)

// workerNiceness gives a worker about a tenth of the CPU weight of a store or gateway on its host:
// little enough not to delay them, and enough to renew its lease.
const workerNiceness = 10

// cpuLimiter paces the whole process, so that decoding, TLS and garbage collection are covered too.
type cpuLimiter struct {
	maxThreadCount int
	priority       priorityController
}

// limitCores implements worker.Config.LimitCPU.
func (limiter *cpuLimiter) limitCores(share float64) (computeCount int) {
	threadCount := max(int(math.Ceil(share*float64(limiter.maxThreadCount))), 1)
	if threadCount != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(threadCount)
	}
	limiter.priority.updatePolicy(share < 1)
	// A quarter of the threads is left for decoding and for the network.
	return threadCount - threadCount/4
}
