package gateway

import (
	"context"
	"math"
	"runtime"
	"time"

	"rangefill/internal/gateway/blockscan"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/threads"
)

// While the runtime has an idle processor, it wakes a thread for every goroutine that becomes ready, which
// costs as much as a point statement itself. A gateway therefore keeps GOMAXPROCS near what its load
// needs, and treats the initial value as the limit. See journal/statement-cost.md.
const (
	// With one thread, a large query or a garbage collection would delay all statements until the next sample.
	minThreadCount    = 2
	cpuSampleInterval = 20 * time.Millisecond
	// The count doubles once a sample exceeds maxUtilization. It falls to what the busiest sample of
	// shrinkInterval needs at targetUtilization.
	maxUtilization, targetUtilization = 0.85, 0.7
	shrinkInterval                    = 500 * time.Millisecond
	// Below idleCoreCount, samples share the watchdog's wakeups.
	idleCoreCount = 0.05
)

// threadController chooses GOMAXPROCS from samples of the CPU usage.
type threadController struct {
	threadCount, maxThreadCount int
	// peakCoreCount is the highest usage within the last windowDuration.
	peakCoreCount  float64
	windowDuration time.Duration
}

func (controller *threadController) addSample(coreCount float64, duration time.Duration) {
	controller.peakCoreCount = max(controller.peakCoreCount, coreCount)
	switch controller.windowDuration += duration; {
	case coreCount > maxUtilization*float64(controller.threadCount):
		controller.threadCount = min(2*controller.threadCount, controller.maxThreadCount)
	case controller.windowDuration >= shrinkInterval:
		controller.threadCount = min(controller.threadCount, max(int(math.Ceil(controller.peakCoreCount/targetUtilization)), minThreadCount))
	default:
		return
	}
	controller.peakCoreCount, controller.windowDuration = 0, 0
}

// adjustThreadCount runs until ctx ends.
func adjustThreadCount(ctx context.Context) {
	controller := threadController{threadCount: runtime.GOMAXPROCS(0), maxThreadCount: runtime.GOMAXPROCS(0)}
	if controller.maxThreadCount <= minThreadCount {
		return
	}
	sampleTime, cpuTime := time.Now(), threads.GetCPUTime()
	for interval := cpuSampleInterval; concurrency.SleepUntilTick(ctx, concurrency.System, interval) == nil; {
		duration, previousCPUTime := time.Since(sampleTime), cpuTime
		if duration < cpuSampleInterval/2 {
			continue
		}
		sampleTime, cpuTime = time.Now(), threads.GetCPUTime()
		coreCount := float64(cpuTime-previousCPUTime) / float64(duration)
		controller.addSample(coreCount, duration)
		blockscan.SetThreadCount(controller.threadCount)
		if interval = cpuSampleInterval; coreCount < idleCoreCount {
			interval = watchInterval
		}
	}
}
