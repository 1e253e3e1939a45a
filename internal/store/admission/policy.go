package admission

import "time"

const (
	// A budget is the mean number of background units that may run at once.
	maxBudget = 16.0
	minBudget = 0.125

	decreaseFactor = 0.6
	increaseFactor = 1.2
	// targetRatio is below the guard of 1.5, because the controller reacts only after a violation.
	targetRatio = 1.3
	// minTarget keeps scheduling noise on very fast requests from counting as a violation.
	minTarget = 500 * time.Microsecond
	// minSlowCount keeps a single slow request in a small window from counting as a violation.
	minSlowCount = 3

	// quietUsage is the background usage up to which a window contributes to the baseline.
	quietUsage = 0.02
	// The baseline covers about the last baselineSampleCount quiet requests of a class.
	baselineSampleCount    = 20000
	minBaselineSampleCount = 200
	// minLoadedRequestCount is the number of requests per window from which a missing baseline is
	// worth measuring at the cost of background throughput.
	minLoadedRequestCount = 10
	// After this many consecutive windows at minBudget, latency is attributed to the foreground
	// load itself and starts to replace the baseline.
	rebaseWindowCount = 50
	recentRetention   = 0.9
)

// window is what the controller observed in one interval.
type window struct {
	latencies [classCount]histogram
	// usage is the mean number of running background units.
	usage float64
}

// policy derives the budget from a sequence of windows. It reads no clock.
type policy struct {
	budget           float64
	baselines        [classCount]histogram
	recent           histogram
	floorWindowCount int
}

func newPolicy() policy {
	return policy{budget: maxBudget}
}

func (state *policy) update(observed *window) {
	isQuiet := observed.usage <= quietUsage
	isIdle, isViolated, isBaselineMissing := true, false, false
	retention := recentRetention
	for class := range observed.latencies {
		samples, baseline := &observed.latencies[class], &state.baselines[class]
		state.recent.accumulate(retention, samples)
		retention = 1
		sampleCount := samples.countFrom(0)
		if sampleCount == 0 {
			continue
		}
		isIdle = false
		hasBaseline := baseline.countFrom(0) >= minBaselineSampleCount
		if hasBaseline {
			isViolated = isViolated || exceedsTarget(samples, baseline)
		} else if sampleCount >= minLoadedRequestCount {
			isBaselineMissing = true
		}
		if isQuiet || state.floorWindowCount > rebaseWindowCount || (!hasBaseline && state.budget == minBudget) {
			baseline.accumulate(max(1-sampleCount/baselineSampleCount, 0), samples)
		}
	}

	switch {
	case isIdle && state.recent.countFrom(0) < minLoadedRequestCount:
		state.budget = maxBudget
	case isBaselineMissing && !isQuiet:
		state.budget = minBudget
	case isViolated && !isQuiet:
		state.budget = max(min(state.budget, observed.usage)*decreaseFactor, minBudget)
	default:
		state.budget = min(state.budget*increaseFactor, maxBudget)
	}
	if state.budget < 2*minBudget {
		state.floorWindowCount++
	} else {
		state.floorWindowCount = 0
	}
}

// exceedsTarget reports whether the p99 of samples is above the target that baseline implies.
func exceedsTarget(samples, baseline *histogram) bool {
	target := max(time.Duration(float64(baseline.getP99())*targetRatio), minTarget)
	slowCount := samples.countFrom(findBucket(target))
	return slowCount >= minSlowCount && slowCount > samples.countFrom(0)/100
}
