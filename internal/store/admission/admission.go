// Package admission runs a store's background work below its foreground requests.
//
// Background work runs in short units that each hold a slot of their class. Bulk work uses the limits of package bulklimit.
// Maintenance, which is garbage collection and compaction, has slots of its own, since it is part of the foreground's cost.
// So have deletions, and the block scans of queries, which a build must not delay.
//
// Invariants:
//   - Foreground requests never wait here.
//   - No unit waits longer than bulklimit.MaxStoreWait for its slot, so every background request progresses.
package admission

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/histogram"
	"rangefill/internal/platform/threads"
)

const (
	// maintenanceSlotCount applies while the store has foreground requests.
	maintenanceSlotCount = 0.3
	// So does deletionSlotCount. A file system that is mounted with discard occupies the disk while it deletes a file.
	deletionSlotCount = 0.05
	// A store with more requests in a bulklimit.UpdateInterval has other traffic than the first pages of scans.
	maxIdleRequestCount = 50
	// Block scans of queries may use these shares of the store's threads.
	idleQueryShare, busyQueryShare = 0.9, 0.25
	// The foreground p99 covers about bulklimit.UpdateInterval/(1-latencyRetention).
	latencyRetention = 0.75
	// Requests are traffic if they follow others within maxTrafficGapCount update intervals. A job's plan makes a single burst of them.
	maxTrafficGapCount = 8
	// bottleneckIntervalCount is the number of update intervals that Statistics.Bottleneck covers.
	bottleneckIntervalCount = 4
)

var shareGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "rangefill_store_build_share",
	Help: "Share of the last second in which no bulk work waited for the store's most limiting resource, from 0 to 1.",
})

// Statistics describes the last second.
type Statistics struct {
	// BuildShare is the share of the time in which no bulk work waited for Bottleneck.
	BuildShare    float64
	Bottleneck    bulklimit.Resource
	ForegroundP99 time.Duration
}

// Controller admits bulk work through its embedded limit, which is bulklimit.Limits.Cores. It is safe for concurrent use.
type Controller struct {
	*bulklimit.SlotLimit
	Maintenance, Queries, Deletions *bulklimit.SlotLimit
	// Latencies takes the service time of each foreground request.
	Latencies histogram.Recorder

	runtime    concurrency.Runtime
	limits     *bulklimit.Limits
	statistics atomic.Pointer[Statistics]
	// idleIntervalCount is the number of update intervals since the last one with a request.
	idleIntervalCount int
}

// NewController returns a controller that admits everything until Run.
func NewController(runtime concurrency.Runtime, limits *bulklimit.Limits) *Controller {
	newLimit := func() *bulklimit.SlotLimit {
		limit := bulklimit.NewSlotLimit(runtime)
		limit.MaxWait = bulklimit.MaxStoreWait
		return limit
	}
	limits.Cores.MaxWait = bulklimit.MaxStoreWait
	controller := &Controller{SlotLimit: limits.Cores, Maintenance: newLimit(), Queries: newLimit(), Deletions: newLimit(), runtime: runtime, limits: limits}
	controller.idleIntervalCount = maxTrafficGapCount
	controller.statistics.Store(&Statistics{BuildShare: 1})
	return controller
}

// Run follows the foreground requests until ctx ends.
func (controller *Controller) Run(ctx context.Context) {
	var recent histogram.Histogram
	for intervalCount := 1; concurrency.SleepUntilTick(ctx, controller.runtime, bulklimit.UpdateInterval) == nil; intervalCount++ {
		counts := controller.Latencies.DrainCounts()
		var requestCount uint32
		for _, count := range counts {
			requestCount += count
		}
		controller.resizeLimits(requestCount)
		recent.ScaleCounts(latencyRetention)
		recent.AddCounts(counts)
		statistics := controller.GetStatistics()
		if statistics.ForegroundP99 = recent.GetP99(); intervalCount%bottleneckIntervalCount == 0 {
			bottleneck, limitedShare := controller.limits.TakeBottleneck()
			statistics.Bottleneck, statistics.BuildShare = bottleneck, 1-limitedShare
			shareGauge.Set(statistics.BuildShare)
		}
		controller.statistics.Store(&statistics)
	}
}

func (controller *Controller) resizeLimits(requestCount uint32) {
	threadCount := float64(controller.limits.GetThreadCount())
	coreShare, hasTraffic := controller.limits.UpdateTraffic(requestCount > 0 && controller.idleIntervalCount < maxTrafficGapCount)
	if controller.idleIntervalCount++; requestCount > 0 {
		controller.idleIntervalCount = 0
	}
	threads.SetYielding(hasTraffic)
	setSlotCount := func(limit *bulklimit.SlotLimit, isLimited bool, slotCount float64) {
		if !isLimited {
			slotCount = bulklimit.Unlimited
		}
		limit.SetSlotCount(slotCount)
	}
	setSlotCount(controller.SlotLimit, hasTraffic, coreShare*threadCount)
	setSlotCount(controller.Maintenance, requestCount > 0, maintenanceSlotCount)
	setSlotCount(controller.Deletions, requestCount > 0, deletionSlotCount)
	if requestCount > maxIdleRequestCount {
		controller.Queries.SetSlotCount(busyQueryShare * threadCount)
	} else {
		controller.Queries.SetSlotCount(idleQueryShare * threadCount)
	}
}

// GetStatistics does not block.
func (controller *Controller) GetStatistics() Statistics { return *controller.statistics.Load() }
