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
	// The slowest store sets the pace of a build. So that a low baseline does not make it this one, the
	// target is multiplied by (medianBudget/budget)^couplingGain, within maxCouplingFactor.
	couplingGain      = 0.7
	maxCouplingFactor = 1.2
	// minTailLatency keeps scheduling noise on very fast requests from counting.
	minTailLatency = 400 * time.Microsecond
	// A measurement counts as at most maxRatio times the baseline, because no budget shortens a stall.
	maxRatio = 4

	// A measurement multiplies the budget by (target/ratio)^gain for each window since the previous one,
	// up to maxWeight. Workers follow the budget with a delay, so a higher gain oscillates.
	gain      = 0.17
	maxWeight = 5

	// The budget grows to at most maxHeadroom times the usage. Otherwise light work, such as garbage
	// collection, would raise it to a level that the next build has never been measured at.
	maxHeadroom = 8

	// A class is measured once it has minSampleCount new requests. It counts as idle if that takes
	// more than idleWindowCount windows.
	minSampleCount  = 40
	idleWindowCount = 40

	// A window is quiet up to this background usage. After settleWindowCount quiet windows, which
	// outlast the gaps between a build's requests, measurements contribute to the baseline.
	quietUsage        = 0.02
	settleWindowCount = 10
	// The baseline is the geometric mean of about the last baselineCount contributions.
	baselineCount, minBaselineCount = 20, 3
	// After rebaseWindowCount windows near minBudget, latency is attributed to the foreground load
	// itself, for example to maintaining the new index. The baseline then follows it within rebaseCount
	// measurements.
	rebaseWindowCount, rebaseCount = 6, 2

	recentRetention = 0.9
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
	// baseline estimates the tail latency without background work, in nanoseconds. settledBaseline is its
	// value before that work began, below which noise must not lower it.
	baseline, settledBaseline float64
	contributionCount         int
	// pending holds the requests of the pendingWindowCount windows since the last measurement, which
	// took measuredWindowCount windows.
	pending                                 histogram
	pendingWindowCount, measuredWindowCount int
	// ratio is the last measured tail latency over the baseline. It is 0 for an idle class, and infinite
	// without a baseline.
	ratio float64
}

// addWindow reports whether samples completed a measurement.
func (class *classState) addWindow(samples *histogram, isSettled, isAtFloor bool) (isMeasured bool) {
	class.pending.accumulateSamples(1, samples)
	class.pendingWindowCount++
	if class.pending.getCount() < minSampleCount {
		// During a build, silence may be a stall, so it takes longer to count as idle.
		if class.pendingWindowCount > idleWindowCount || (isSettled && class.pendingWindowCount > 3*class.measuredWindowCount+1) {
			class.pending, class.pendingWindowCount, class.measuredWindowCount, class.ratio = histogram{}, 0, idleWindowCount, 0
		}
		return false
	}
	tail := float64(max(class.pending.getTailMean(tailShare), minTailLatency))
	class.pending, class.pendingWindowCount, class.measuredWindowCount = histogram{}, 0, class.pendingWindowCount
	switch hasBaseline := class.contributionCount >= minBaselineCount; {
	case isSettled || (isAtFloor && !hasBaseline):
		class.contributionCount = min(class.contributionCount+1, baselineCount)
		class.baseline = updateGeometricMean(class.baseline, tail, class.contributionCount)
		class.ratio, class.settledBaseline = 1, class.baseline
	case !hasBaseline:
		class.ratio = math.Inf(1)
	default:
		if class.ratio = min(tail/class.baseline, maxRatio); isAtFloor {
			class.baseline = updateGeometricMean(class.baseline, tail, rebaseCount)
		} else if class.ratio < 1 {
			class.baseline = updateGeometricMean(class.baseline, tail, baselineCount)
		}
		class.baseline = max(class.baseline, class.settledBaseline)
	}
	return true
}

// updateGeometricMean returns the mean of count values, given the mean of the others.
func updateGeometricMean(mean, value float64, count int) float64 {
	if count == 1 {
		return value
	}
	return mean * math.Pow(value/mean, 1/float64(count))
}

// policy derives the budget from a sequence of windows. It reads no clock.
type policy struct {
	budget float64
	// medianBudget is that of the cluster, or 0.
	medianBudget float64
	classes      [classCount]classState
	// recent holds all classes, over about 1/(1-recentRetention) windows.
	recent histogram
	// The counts are of consecutive windows.
	quietWindowCount, unmeasuredWindowCount, floorWindowCount int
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

func (state *policy) getTargetRatio() float64 {
	if state.medianBudget == 0 {
		return targetRatio
	}
	return targetRatio * min(max(math.Pow(state.medianBudget/state.budget, couplingGain), 1/maxCouplingFactor), maxCouplingFactor)
}

func (state *policy) applyWindow(observed *window) {
	state.quietWindowCount = countConsecutive(state.quietWindowCount, observed.usage <= quietUsage && !observed.isLimited)
	isSettled := state.quietWindowCount >= settleWindowCount
	state.recent.accumulateSamples(recentRetention, &histogram{})
	ratio, isMeasured := 0.0, false
	for index := range state.classes {
		class, samples := &state.classes[index], &observed.latencies[index]
		state.recent.accumulateSamples(1, samples)
		isMeasured = class.addWindow(samples, isSettled, state.floorWindowCount >= rebaseWindowCount) || isMeasured
		ratio = max(ratio, class.ratio)
	}

	target, exponent := state.getTargetRatio(), gain*float64(min(state.unmeasuredWindowCount+1, maxWeight))
	switch {
	case ratio == 0:
		state.budget *= 2
	case isSettled:
		state.budget = initialBudget
	case !isMeasured:
	case math.IsInf(ratio, 1):
		// The load started during the build, so its baseline is measured at the smallest budget.
		state.budget = minBudget
	case ratio > target:
		// A budget far above the usage would take many steps to have any effect.
		effectiveBudget := min(state.budget, max(4*observed.usage, 0.75*state.budget, initialBudget))
		state.budget = effectiveBudget * math.Pow(target/ratio, exponent)
	case observed.isLimited || state.budget < maxHeadroom*observed.usage:
		state.budget *= math.Pow(target/ratio, exponent)
	}
	state.budget = min(max(state.budget, minBudget), maxBudget)
	state.unmeasuredWindowCount = countConsecutive(state.unmeasuredWindowCount, !isMeasured)
	state.floorWindowCount = countConsecutive(state.floorWindowCount, state.budget < 1.5*minBudget)
}
