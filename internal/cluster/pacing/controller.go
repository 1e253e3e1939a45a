package pacing

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// pollDuration is the longest time for which PollBudget holds a request.
	pollDuration = 250 * time.Millisecond
	// Each change of the published budget costs one request per store and worker.
	minPublishedChange = 0.1
	// idleInterval replaces windowDuration while there are neither statements nor work.
	idleInterval = 250 * time.Millisecond
)

var budgetGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "rangefill_meta_build_share", Help: "Share of the workers' capacity that the latency guard leaves to bulk work, from 0 to 1.",
})

// Controller runs the policy on the meta leader. It is safe for concurrent use.
type Controller struct {
	runtime concurrency.Runtime
	// condition guards the fields below and signals a new budget.
	condition *concurrency.Condition
	latencies [classCount]Histogram
	budget    Budget
	policy    *policy
	// state is nil until the policy has a baseline during work.
	state *pb.PacingState
	// A node polls only while it has bulk work. wasPolled covers the current window.
	pollCount int
	wasPolled bool
}

// NewController returns a controller that has seen no statement. Run adapts its budget.
func NewController(runtime concurrency.Runtime) *Controller {
	return &Controller{runtime: runtime, condition: concurrency.NewCondition(runtime), budget: InitialBudget, policy: newPolicy()}
}

// Run closes a window every windowDuration until ctx ends.
func (controller *Controller) Run(ctx context.Context) {
	for interval := idleInterval; concurrency.SleepUntilTick(ctx, controller.runtime, interval) == nil; {
		controller.condition.Lock()
		hasWork := controller.wasPolled || controller.pollCount > 0
		budget := controller.policy.applyWindow(&controller.latencies, hasWork)
		if hasWork {
			controller.state = cmp.Or(controller.policy.exportState(), controller.state)
		}
		controller.latencies, controller.wasPolled = [classCount]Histogram{}, false
		if budget != controller.budget && (budget == Unlimited || math.Abs(float64(budget-controller.budget)) > minPublishedChange*float64(budget)) {
			controller.budget = budget
			controller.condition.Broadcast()
			budgetGauge.Set(budget.GetShare())
		}
		controller.condition.Unlock()
		if interval = windowDuration; budget == Unlimited && !hasWork {
			interval = idleInterval
		}
	}
}

// AddLatencies adds a gateway's report to the current window.
func (controller *Controller) AddLatencies(report *pb.LatencyReport) {
	controller.condition.Lock()
	defer controller.condition.Unlock()
	controller.latencies[ClassRead].AddCounts(report.ReadCounts)
	controller.latencies[ClassWrite].AddCounts(report.WriteCounts)
}

// GetBudget returns the current budget to work that cannot be paused for a probe.
func (controller *Controller) GetBudget() Budget {
	controller.condition.Lock()
	defer controller.condition.Unlock()
	return controller.policy.getBudget()
}

// PollBudget returns the budget once it differs from known, or after pollDuration.
func (controller *Controller) PollBudget(ctx context.Context, known *pb.PacingBudget) *pb.PacingBudget {
	ctx, cancel := controller.runtime.WithTimeout(ctx, pollDuration)
	defer cancel()
	controller.condition.Lock()
	defer controller.condition.Unlock()
	if controller.state == nil && known.State != nil {
		controller.state = known.State
		controller.policy.importState(known.State)
	}
	controller.pollCount++
	_ = controller.condition.WaitUntil(ctx, func() bool { return controller.budget != Budget(known.Budget) })
	controller.pollCount--
	controller.wasPolled = true
	return &pb.PacingBudget{Budget: float64(controller.budget), State: controller.state}
}
