package admission

import (
	"math"
	"time"
)

const (
	// A budget is the mean number of background units that may run at once.
	maxBudget = 16.0
	minBudget = 0.08
	// initialBudget is where a build starts on a loaded store. A build may last only seconds, so a
	// single window at maxBudget could hold its slowest percent of requests.
	initialBudget = 0.3

	// The policy keeps the tail latency, the mean of the slowest tailShare of the requests, at
	// targetRatio times its baseline. A p99 would be too noisy for the requests of one window.
	tailShare   = 0.05
	targetRatio = 1.35
	// minTailLatency keeps scheduling noise on very fast requests from counting.
	minTailLatency = 400 * time.Microsecond
	// A request counts for at most maxStallRatio times the start of the baseline's tail, because no
	// budget shortens a stall.
	maxStallRatio = 5

	// A measurement multiplies the budget by (targetRatio/ratio)^gain, within these factors.
	gain                 = 0.3
	minFactor, maxFactor = 0.7, 1.15
	// fastFactor applies while work waits and latency shows no effect of it.
	fastFactor, noEffectRatio = 1.25, 1.05

	// A class is measured once it has minSampleCount new requests. It counts as idle if that takes
	// more than idleWindowCount windows.
	minSampleCount  = 40
	idleWindowCount = 40

	// A window is quiet up to this background usage. After settleWindowCount quiet windows, which
	// outlast the gaps between a build's requests, measurements contribute to the baseline.
	quietUsage        = 0.02
	settleWindowCount = 10
	// The baseline covers about the last baselineMeasurementCount contributions.
	baselineMeasurementCount = 30
	minBaselineSampleCount   = 200
	// After this many consecutive windows at minBudget, latency is attributed to the foreground load
	// itself and starts to replace the baseline.
	rebaseWindowCount = 5
	recentRetention   = 0.9
)

// window is what the controller observed in one interval.
type window struct {
	latencies [classCount]histogram
	// usage is the mean number of running background units.
	usage float64
	// isLimited is set if background work had to wait.
	isLimited bool
}

// classState tracks one class of requests.
type classState struct {
	baseline histogram
	// pending holds the requests of the pendingWindowCount windows since the last measurement.
	pending            histogram
	pendingWindowCount int
	// ratio is the last measured tail latency over the baseline's. It is 0 for an idle class, and
	// infinite without a baseline.
	ratio float64
}

// addSamples reports whether it updated ratio. Only a measurement that isUndisturbed by background
// work can raise the baseline.
func (class *classState) addSamples(samples *histogram, isUndisturbed bool) (isMeasured bool) {
	class.pending.accumulateSamples(1, samples)
	class.pendingWindowCount++
	if class.pending.getCount() < minSampleCount {
		if class.pendingWindowCount > idleWindowCount {
			class.pending, class.pendingWindowCount, class.ratio = histogram{}, 0, 0
		}
		return false
	}
	class.ratio = math.Inf(1)
	if class.baseline.getCount() >= minBaselineSampleCount {
		limit := maxStallRatio * max(class.baseline.getQuantile(1-tailShare), minTailLatency)
		class.ratio = float64(class.pending.getTailMean(tailShare, limit)) / float64(max(class.baseline.getTailMean(tailShare, limit), minTailLatency))
	}
	if isUndisturbed || class.ratio < 1 {
		class.baseline.accumulateSamples(1-1.0/baselineMeasurementCount, &class.pending)
	}
	class.pending, class.pendingWindowCount = histogram{}, 0
	return true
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
	state.quietWindowCount = countConsecutive(state.quietWindowCount, observed.usage <= quietUsage && !observed.isLimited)
	isSettled := state.quietWindowCount >= settleWindowCount
	state.recent.accumulateSamples(recentRetention, &histogram{})
	ratio, isMeasured := 0.0, false
	for index := range state.classes {
		class, samples := &state.classes[index], &observed.latencies[index]
		state.recent.accumulateSamples(1, samples)
		isMeasured = class.addSamples(samples, isSettled || state.floorWindowCount >= rebaseWindowCount) || isMeasured
		ratio = max(ratio, class.ratio)
	}

	switch {
	case ratio == 0:
		state.budget *= 2
	case isSettled:
		state.budget = initialBudget
	case !isMeasured:
	case math.IsInf(ratio, 1):
		// The load started during the build, so its baseline is measured at the smallest budget.
		state.budget = minBudget
	case ratio > targetRatio:
		// A budget far above the usage would take several steps to have any effect.
		effectiveBudget := min(state.budget, max(4*observed.usage, state.budget/2, initialBudget))
		state.budget = effectiveBudget * max(math.Pow(targetRatio/ratio, gain), minFactor)
	case ratio < noEffectRatio && observed.isLimited:
		state.budget *= fastFactor
	case state.quietWindowCount == 0:
		state.budget *= min(math.Pow(targetRatio/ratio, gain), maxFactor)
	}
	state.budget = min(max(state.budget, minBudget), maxBudget)
	state.floorWindowCount = countConsecutive(state.floorWindowCount, state.budget < 1.5*minBudget)
}
