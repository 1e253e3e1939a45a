package admission

import (
	"math"
	"sync"
	"time"

	"rangefill/internal/cluster/pacing"
)

const (
	// Bulk work may raise the p90 of a resource's delays by its baseline, or by toleratedDelay if that is more.
	// A write meets about six such delays, which are about half of its latency, so this approximates the latency guard.
	toleratedDelay = 600 * time.Microsecond
	// A window ends once it has minDelayCount samples, and is discarded after maxWindowIntervalCount intervals.
	minDelayCount          = 20
	maxWindowIntervalCount = 8
	// baselineWeight is the weight of one window in the baseline.
	baselineWeight = 0.25
	// One window changes a budget by a factor within these bounds.
	minBudgetFactor, maxBudgetFactor = 0.5, 1.5
	// A delay that persists for futileWindowCount windows at minLocalBudget has another cause, and becomes the baseline.
	futileWindowCount               = 2
	minLocalBudget    pacing.Budget = 0.2
)

// Resource derives a store's own budget for the CPU or the disk from the delays that foreground work meets there.
type Resource struct {
	// Delays takes the samples.
	Delays pacing.Recorder

	mutex                      sync.Mutex
	window                     pacing.Histogram
	sampleCount, intervalCount int
	// baseline is the p90 without bulk work, or 0.
	baseline time.Duration
	// budget is 0 while the resource sets no limit.
	budget           pacing.Budget
	floorWindowCount int
}

// limitBudget returns the lower of the resource's budget and ceiling. Without traffic, no delay matters.
func (resource *Resource) limitBudget(ceiling pacing.Budget) pacing.Budget {
	resource.mutex.Lock()
	defer resource.mutex.Unlock()
	if resource.budget == 0 || ceiling == pacing.Unlimited {
		return ceiling
	}
	return min(resource.budget, ceiling)
}

// finishInterval takes the ceiling under which bulk work has run, or 0 if there was none.
func (resource *Resource) finishInterval(ceiling pacing.Budget) {
	usedBudget := resource.limitBudget(ceiling)
	resource.mutex.Lock()
	defer resource.mutex.Unlock()
	counts := resource.Delays.DrainCounts()
	resource.window.AddCounts(counts)
	for _, count := range counts {
		resource.sampleCount += int(count)
	}
	switch resource.intervalCount++; {
	case resource.sampleCount >= minDelayCount:
		resource.applyDelay(resource.window.GetP90(), usedBudget, ceiling)
	case resource.intervalCount >= maxWindowIntervalCount:
		resource.baseline, resource.budget = 0, 0
	default:
		return
	}
	resource.window, resource.sampleCount, resource.intervalCount = pacing.Histogram{}, 0, 0
}

func (resource *Resource) applyDelay(delay time.Duration, usedBudget, ceiling pacing.Budget) {
	allowedIncrease, increase := max(resource.baseline, toleratedDelay), delay-resource.baseline
	if resource.floorWindowCount++; usedBudget > minLocalBudget || increase <= allowedIncrease {
		resource.floorWindowCount = 0
	}
	switch {
	case resource.baseline == 0, resource.floorWindowCount >= futileWindowCount:
		resource.baseline, resource.budget = delay, 0
	case ceiling == 0, increase <= 0:
		resource.baseline, resource.budget = resource.baseline+time.Duration(baselineWeight*float64(min(increase, allowedIncrease))), 0
	default:
		factor := min(max(math.Sqrt(float64(allowedIncrease)/float64(increase)), minBudgetFactor), maxBudgetFactor)
		if resource.budget = max(usedBudget*pacing.Budget(factor), minLocalBudget); resource.budget >= ceiling {
			resource.budget = 0
		}
	}
}
