// Package admission runs a store's background work below its foreground requests.
//
// Background work runs in short units that each hold a slot. The number of slots, the budget, may be
// fractional. Bulk work follows the cluster's budget (package pacing). Maintenance, which is garbage
// collection and compaction, has a budget of its own, since it is part of the foreground's cost.
//
// Invariants:
//   - Foreground requests never wait here.
//   - No unit waits longer than maxWaitDuration, so every background request progresses.
package admission

import (
	"context"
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
	// Latencies takes the service time of each foreground request.
	Latencies     pacing.Recorder
	foregroundP99 atomic.Int64
	isFollowing   atomic.Bool
}

// NewController returns a controller without limits. Run adapts it.
func NewController(runtime concurrency.Runtime) *Controller {
	return &Controller{Limiter: newLimiter(runtime), Maintenance: newLimiter(runtime)}
}

// Run adapts the budgets until ctx ends.
func (controller *Controller) Run(ctx context.Context, pollBudget pacing.PollFunction) {
	group := concurrency.NewWaitGroup(controller.runtime)
	group.Go(func() { controller.trackForeground(ctx) })
	defer group.Wait()
	for {
		shareGauge.Set(1)
		controller.isFollowing.Store(false)
		// The first units run before the cluster's budget is known.
		controller.setBudget(pacing.InitialBudget)
		if controller.demand.Wait(ctx) != nil {
			return
		}
		if controller.getIdleDuration() >= followDuration {
			continue
		}
		controller.isFollowing.Store(true)
		pacing.FollowBudget(ctx, controller.runtime, pollBudget, func(budget pacing.Budget) bool {
			controller.setBudget(budget)
			shareGauge.Set(controller.getBudget().GetShare())
			return controller.getIdleDuration() < followDuration
		})
	}
}

func (controller *Controller) trackForeground(ctx context.Context) {
	var recent pacing.Histogram
	for concurrency.SleepUntilTick(ctx, controller.runtime, latencyInterval) == nil {
		counts, budget := controller.Latencies.DrainCounts(), pacing.Unlimited
		if counts != nil {
			budget = maintenanceBudget
		}
		controller.Maintenance.setBudget(budget)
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
	if buildShare = 1; controller.isFollowing.Load() {
		buildShare = controller.getBudget().GetShare()
	}
	return buildShare, time.Duration(controller.foregroundP99.Load())
}
