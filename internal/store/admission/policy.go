package admission

import "time"

const (
	// A budget is the mean number of background units that may run at once.
	maxBudget = 16.0
	minBudget = 0.1
	// initialBudget is where a build starts on a loaded store. A build may last only seconds, so a
	// single window at maxBudget could hold its slowest percent of requests.
	initialBudget = 0.125

	decreaseFactor = 0.6
	increaseFactor = 1.25
	// slowIncreaseFactor applies while background work runs without waiting here. It is then limited
	// by the workers, which follow the budget with a delay of about a second.
	slowIncreaseFactor = 1.04
	// targetRatio is below the guard of 1.5, because the controller reacts only after a violation.
	targetRatio = 1.25
	// minTarget keeps scheduling noise on very fast requests from counting as a violation.
	minTarget = 500 * time.Microsecond
	// slowShare of the requests may exceed the target.
	slowShare = 0.01
	// maxCredit is the number of slow requests that pass after a period without any.
	maxCredit = 3
	// maxDebtWindowCount bounds how long one stall keeps the budget from growing.
	maxDebtWindowCount = 10

	// A window is quiet up to this background usage. After settleWindowCount quiet windows, which
	// outlast the gaps between a build's requests, windows contribute to the baseline.
	quietUsage        = 0.02
	settleWindowCount = 10
	// The baseline covers about the last baselineSampleCount such requests of a class.
	baselineSampleCount    = 20000
	minBaselineSampleCount = 200
	// minLoadedRequestCount is the number of requests per window from which a store counts as loaded.
	minLoadedRequestCount = 5
	// After this many consecutive windows near minBudget, latency is attributed to the foreground
	// load itself and starts to replace the baseline.
	rebaseWindowCount = 10
	recentRetention   = 0.9
)

// window is what the controller observed in one interval.
type window struct {
	latencies [classCount]histogram
	// usage is the mean number of running background units.
	usage float64
	// isLimited is set if background work had to wait, so that a higher budget takes effect at once.
	isLimited bool
}

// classState tracks one class of requests.
type classState struct {
	baseline histogram
	// debt is the number of slow requests beyond slowShare. It makes the guard hold over a whole
	// build, and not only in the windows between violations.
	debt float64
}

func (class *classState) hasBaseline() bool {
	return class.baseline.countFrom(0) >= minBaselineSampleCount
}

// countSlowRequests reports whether samples raised the debt above zero.
func (class *classState) countSlowRequests(samples *histogram) (isViolated bool) {
	target := max(time.Duration(float64(class.baseline.getP99())*targetRatio), minTarget)
	allowedCount := samples.countFrom(0) * slowShare
	excessCount := samples.countFrom(findBucket(target)) - allowedCount
	class.debt = min(max(class.debt+excessCount, -maxCredit), allowedCount*maxDebtWindowCount)
	return excessCount > 0 && class.debt > 0
}

// policy derives the budget from a sequence of windows. It reads no clock.
type policy struct {
	budget  float64
	classes [classCount]classState
	// recent holds all classes, over about 1/(1-recentRetention) windows.
	recent histogram
	// The counts are of consecutive windows.
	quietWindowCount, floorWindowCount int
}

func newPolicy() policy {
	return policy{budget: maxBudget, quietWindowCount: settleWindowCount}
}

func countConsecutive(count int, isContinued bool) int {
	if isContinued {
		return count + 1
	}
	return 0
}

func (state *policy) applyWindow(observed *window) {
	isQuiet := observed.usage <= quietUsage
	state.quietWindowCount = countConsecutive(state.quietWindowCount, isQuiet)
	isSettled := state.quietWindowCount >= settleWindowCount
	var isViolated, hasDebt, isBaselineMissing bool
	state.recent.accumulateSamples(recentRetention, &histogram{})
	for index := range state.classes {
		class, samples := &state.classes[index], &observed.latencies[index]
		state.recent.accumulateSamples(1, samples)
		sampleCount, hasBaseline := samples.countFrom(0), class.hasBaseline()
		if hasBaseline {
			isViolated = class.countSlowRequests(samples) || isViolated
			hasDebt = hasDebt || class.debt > 0
		} else if sampleCount >= minLoadedRequestCount {
			isBaselineMissing = true
		}
		if isSettled || state.floorWindowCount > rebaseWindowCount || (!hasBaseline && state.budget == minBudget) {
			class.baseline.accumulateSamples(max(1-sampleCount/baselineSampleCount, 0), samples)
		}
	}

	switch {
	case state.recent.countFrom(0)*(1-recentRetention) < minLoadedRequestCount && !isViolated && !isBaselineMissing:
		state.budget = min(2*state.budget, maxBudget)
	case isSettled:
		state.budget = initialBudget
	case isBaselineMissing:
		// The load started during the build, so its latency is measured at the smallest budget.
		state.budget = minBudget
	case isViolated && !isQuiet:
		state.budget = max(min(state.budget, max(observed.usage, state.budget/4))*decreaseFactor, minBudget)
	case observed.isLimited && !hasDebt:
		state.budget = min(state.budget*increaseFactor, maxBudget)
	case !isQuiet && !hasDebt:
		state.budget = min(state.budget*slowIncreaseFactor, maxBudget)
	}
	state.floorWindowCount = countConsecutive(state.floorWindowCount, state.budget < 2*minBudget)
}
