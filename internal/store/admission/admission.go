// Package admission runs a store's background work below its foreground requests.
//
// Background work runs in short units that each hold a slot. The number of slots, the budget, may be
// fractional. Its large reads and writes also pass a DiskScheduler. A store derives the budgets of bulk work for
// the CPU and for the disk from its own delays, below a ceiling that follows the cluster's budget (package pacing).
// Maintenance, which is garbage collection and compaction, has slots of its own, since it is part of the foreground's cost.
// So have the block scans of queries, which a paused build must not delay.
//
// Invariants:
//   - Foreground requests never wait here.
//   - No unit waits longer than maxWaitDuration, so every background request progresses.
package admission

import (
	"cmp"
	"context"
	"rangefill/internal/platform/threads"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/pacing"
	"rangefill/internal/platform/concurrency"
)

const (
	// followDuration is how long the store follows the cluster's budget after its last unit of bulk work.
	followDuration = 500 * time.Millisecond
	// maintenanceBudget applies while the store has foreground requests.
	maintenanceBudget pacing.Budget = 0.3
	// So does deletionBudget. A file system that is mounted with discard occupies the disk while it deletes a file.
	deletionBudget pacing.Budget = 0.05
	// The foreground p99 covers about latencyInterval/(1-latencyRetention).
	latencyInterval  = 250 * time.Millisecond
	latencyRetention = 0.75
)

var shareGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "rangefill_store_build_share",
	Help: "Share of the full budget that bulk work may use, from 0 to 1.",
})

// Controller admits bulk work through its embedded Limiter. It is safe for concurrent use.
type Controller struct {
	*Limiter
	Maintenance *Limiter
	Queries     *Limiter
	Deletions   *Limiter
	Disk        *DiskScheduler
	// CPUResource takes the times for which events waited for the event loop, and DiskResource the durations of the log's syncs.
	CPUResource, DiskResource Resource
	// Latencies takes the service time of each foreground request.
	Latencies     pacing.Recorder
	foregroundP99 atomic.Int64
	isFollowing   atomic.Bool

	// budgetMutex guards the fields below, and orders the changes of the budgets.
	budgetMutex sync.Mutex
	// clusterBudget keeps its last positive value while isClusterPaused.
	clusterBudget   pacing.Budget
	isClusterPaused bool
	// share is that of the cluster's budget, reduced as much as the store's lower budget.
	share float64
}

// NewController returns a controller without limits. Run adapts it. diskLock may be nil.
func NewController(runtime concurrency.Runtime, diskLock DiskLock) *Controller {
	disk := &DiskScheduler{limiter: newLimiter(runtime), lock: diskLock}
	disk.lockRetryUptime.Store(int64(runtime.GetUptime()))
	disk.setBudget(pacing.Unlimited)
	return &Controller{
		Limiter: newLimiter(runtime), Maintenance: newLimiter(runtime), Queries: newLimiter(runtime), Deletions: newLimiter(runtime),
		Disk: disk, clusterBudget: pacing.Unlimited, share: 1,
	}
}

// computeCeilings gives the disk a budget of 1 at pacing.InitialBudget. A unit holds its slot while it waits for the disk, so it takes
// several slots to keep the disk busy there. Their number falls faster, so that pacing.MinBudget nearly stops the work.
func computeCeilings(clusterBudget pacing.Budget) (cpuCeiling, diskCeiling pacing.Budget) {
	if clusterBudget == pacing.Unlimited {
		return pacing.Unlimited, pacing.Unlimited
	}
	const initialSlotCount = 4
	diskCeiling = min(clusterBudget/pacing.InitialBudget, maxRequestBytes/bytesPerBudget)
	return initialSlotCount * diskCeiling * min(diskCeiling, 1), diskCeiling
}

func (controller *Controller) setClusterBudget(budget pacing.Budget) {
	controller.budgetMutex.Lock()
	defer controller.budgetMutex.Unlock()
	controller.clusterBudget, controller.isClusterPaused = cmp.Or(budget, controller.clusterBudget), budget == pacing.Paused
	controller.applyBudgets()
}

// applyBudgets requires budgetMutex.
func (controller *Controller) applyBudgets() {
	cpuCeiling, diskCeiling := computeCeilings(controller.clusterBudget)
	cpuBudget, diskBudget := controller.CPUResource.limitBudget(cpuCeiling), controller.DiskResource.limitBudget(diskCeiling)
	if controller.share = 1; controller.isFollowing.Load() {
		controller.share = (controller.clusterBudget * min(cpuBudget/cpuCeiling, diskBudget/diskCeiling)).GetShare()
	}
	shareGauge.Set(controller.share)
	if controller.isClusterPaused {
		cpuBudget = pacing.Paused
	}
	controller.setBudget(cpuBudget)
	controller.Disk.setBudget(diskBudget)
}

func (controller *Controller) adaptBudgets() {
	controller.budgetMutex.Lock()
	defer controller.budgetMutex.Unlock()
	var clusterBudget pacing.Budget
	if controller.isFollowing.Load() {
		clusterBudget = controller.clusterBudget
	}
	cpuCeiling, diskCeiling := computeCeilings(clusterBudget)
	controller.CPUResource.finishInterval(cpuCeiling)
	controller.DiskResource.finishInterval(diskCeiling)
	controller.applyBudgets()
}

// Run adapts the budgets until ctx ends.
func (controller *Controller) Run(ctx context.Context, pollBudget pacing.PollFunction) {
	group := concurrency.NewWaitGroup(controller.runtime)
	group.Go(func() { controller.trackForeground(ctx) })
	defer group.Wait()
	for {
		controller.isFollowing.Store(false)
		// The first units run before the cluster's budget is known.
		controller.setClusterBudget(pacing.InitialBudget)
		if controller.demand.Wait(ctx) != nil {
			return
		}
		if controller.getIdleDuration() >= followDuration {
			continue
		}
		controller.isFollowing.Store(true)
		pacing.FollowBudget(ctx, controller.runtime, pollBudget, func(budget pacing.Budget) bool {
			controller.setClusterBudget(budget)
			return controller.getIdleDuration() < followDuration
		})
	}
}

func (controller *Controller) trackForeground(ctx context.Context) {
	var recent pacing.Histogram
	for concurrency.SleepUntilTick(ctx, controller.runtime, latencyInterval) == nil {
		counts := controller.Latencies.DrainCounts()
		if threads.SetYielding(counts != nil); counts != nil {
			controller.Maintenance.setBudget(maintenanceBudget)
			controller.Deletions.setBudget(deletionBudget)
		} else {
			controller.Maintenance.setBudget(pacing.Unlimited)
			controller.Deletions.setBudget(pacing.Unlimited)
		}
		controller.Queries.setBudget(computeQueryBudget(counts))
		controller.adaptBudgets()
		recent.ScaleCounts(latencyRetention)
		recent.AddCounts(counts)
		controller.foregroundP99.Store(int64(recent.GetP99()))
	}
}

// IsPacing reports whether the latency guard limits bulk work.
func (controller *Controller) IsPacing() bool {
	return controller.foregroundP99.Load() > 0 && controller.getBudget() < pacing.Unlimited
}

// GetStatistics returns the share of the full budget, and the recent p99 latency of foreground requests.
func (controller *Controller) GetStatistics() (buildShare float64, foregroundP99 time.Duration) {
	controller.budgetMutex.Lock()
	defer controller.budgetMutex.Unlock()
	return controller.share, time.Duration(controller.foregroundP99.Load())
}
