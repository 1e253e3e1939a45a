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
	initialBudget = 0.35

	// The policy keeps the tail latency, the mean of the slowest tailShare of the requests, at
	// targetRatio times its baseline. A p99 would be too noisy for the requests of one window.
	tailShare   = 0.05
	targetRatio = 1.4
	// The slowest store sets the pace of a build. So that a low baseline does not make it this one, the
	// target is multiplied by (medianBudget/budget)^couplingGain, within maxCouplingFactor.
	couplingGain      = 0.7
	maxCouplingFactor = 1.2
	// minLatency keeps scheduling noise on very fast requests from counting.
	minLatency = 400 * time.Microsecond
	// A measurement counts as at most maxRatio times the baseline, because no budget shortens a stall.
	maxRatio = 4

	// A measurement multiplies the budget by (targetRatio/ratio)^gain for each of its windows, up to
	// maxWeight. Workers follow the budget with a delay, so higher gains oscillate.
	gain      = 0.15
	maxWeight = 5

	// A class is measured once it has minSampleCount new requests. It counts as idle if that takes
	// more than idleWindowCount windows.
	minSampleCount  = 40
	idleWindowCount = 40

	// A window is quiet up to this background usage. After settleWindowCount quiet windows, which
	// outlast the gaps between a build's requests, measurements contribute to the baseline.
	quietUsage        = 0.02
	settleWindowCount = 10
	// The baseline is the geometric mean of about the last baselineMeasurementCount contributions.
	baselineMeasurementCount    = 15
	minBaselineMeasurementCount = 3

	probeWindowCount = 3
	probeBudget      = 0.04
	// The probe changes the baseline by at most this factor.
	maxProbeFactor = 1.5
	// After this many consecutive windows near minBudget, latency is attributed to the foreground load.
	rebaseWindowCount      = 4
	rebaseMeasurementCount = 3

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

// stage tells how far the latency of a window is attributable to background work.
type stage int

const (
	// stageSettled has no background work.
	stageSettled stage = iota
	// stageProbe is the start of background work, which is held back. By then transactions maintain the
	// new index. That slows them, but it will do so for good, so the guard does not count it.
	stageProbe
	stagePaced
	// stageFloor follows rebaseWindowCount windows near minBudget.
	stageFloor
)

// classState tracks one class of requests.
type classState struct {
	// The baseline estimates the latencies without background work, in nanoseconds.
	baselineMean, baselineTail float64
	baselineCount              int
	// minBaselineTail keeps noise from lowering baselineTail ever further during a build.
	minBaselineTail float64
	// pending holds the requests of the pendingWindowCount windows since the last measurement, which
	// took measuredWindowCount windows.
	pending                                 histogram
	pendingWindowCount, measuredWindowCount int
	// ratio is the last measured tail latency over the baseline's. It is 0 for an idle class, and
	// infinite without a baseline.
	ratio float64
}

// measureRatio consumes the pending requests if there are enough, and reports whether it did.
func (class *classState) measureRatio(current stage) (isMeasured bool) {
	if class.pending.getCount() < minSampleCount {
		// During a build, silence may be a stall, so it takes longer to count as idle.
		if class.pendingWindowCount > idleWindowCount || (current <= stageProbe && class.pendingWindowCount > 3*class.measuredWindowCount+1) {
			class.pending, class.pendingWindowCount, class.measuredWindowCount, class.ratio = histogram{}, 0, idleWindowCount, 0
		}
		return false
	}
	mean, tail := float64(max(class.pending.getTailMean(1), minLatency)), float64(max(class.pending.getTailMean(tailShare), minLatency))
	class.pending, class.pendingWindowCount, class.measuredWindowCount = histogram{}, 0, class.pendingWindowCount
	hasBaseline := class.baselineCount >= minBaselineMeasurementCount
	switch {
	case current == stageSettled || (current == stageFloor && !hasBaseline):
		class.baselineCount = min(class.baselineCount+1, baselineMeasurementCount)
		class.baselineMean = updateGeometricMean(class.baselineMean, mean, class.baselineCount)
		class.baselineTail = updateGeometricMean(class.baselineTail, tail, class.baselineCount)
		class.ratio, class.minBaselineTail = 1, class.baselineTail
	case !hasBaseline:
		class.ratio = math.Inf(1)
	case current == stageProbe:
		// The probe has too few requests for a tail.
		factor := min(max(mean/class.baselineMean, 1/maxProbeFactor), maxProbeFactor)
		class.baselineMean, class.baselineTail = factor*class.baselineMean, factor*class.baselineTail
		class.ratio, class.minBaselineTail = 1, class.baselineTail
	default:
		class.ratio = min(tail/class.baselineTail, maxRatio)
		if current == stageFloor || class.ratio < 1 {
			class.baselineTail = max(updateGeometricMean(class.baselineTail, tail, rebaseMeasurementCount), class.minBaselineTail)
		}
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
	quietWindowCount, unsettledWindowCount, unmeasuredWindowCount, floorWindowCount int
	isLoaded                                                                        bool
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

// getAdmittedBudget returns the budget for the next window. Workers follow the field budget with a
// delay, so that one does not show the probe.
func (state *policy) getAdmittedBudget() float64 {
	if state.isLoaded && state.unsettledWindowCount < probeWindowCount {
		return probeBudget
	}
	return state.budget
}

func (state *policy) getTargetRatio() float64 {
	if state.medianBudget == 0 {
		return targetRatio
	}
	return targetRatio * min(max(math.Pow(state.medianBudget/state.budget, couplingGain), 1/maxCouplingFactor), maxCouplingFactor)
}

func (state *policy) getStage() stage {
	switch {
	case state.unsettledWindowCount == 0:
		return stageSettled
	case state.unsettledWindowCount <= probeWindowCount:
		return stageProbe
	case state.floorWindowCount >= rebaseWindowCount:
		return stageFloor
	default:
		return stagePaced
	}
}

func (state *policy) applyWindow(observed *window) {
	state.quietWindowCount = countConsecutive(state.quietWindowCount, observed.usage <= quietUsage && !observed.isLimited)
	state.unsettledWindowCount = countConsecutive(state.unsettledWindowCount, state.quietWindowCount < settleWindowCount)
	state.recent.accumulateSamples(recentRetention, &histogram{})
	current, ratio, weight := state.getStage(), 0.0, 0.0
	for index := range state.classes {
		class, samples := &state.classes[index], &observed.latencies[index]
		state.recent.accumulateSamples(1, samples)
		class.pending.accumulateSamples(1, samples)
		class.pendingWindowCount++
		if (current != stageProbe || state.unsettledWindowCount == probeWindowCount) && class.measureRatio(current) {
			weight = float64(min(state.unmeasuredWindowCount+1, maxWeight))
		}
		ratio = max(ratio, class.ratio)
	}

	target := state.getTargetRatio()
	switch state.isLoaded = ratio > 0; {
	case !state.isLoaded:
		state.budget *= 2
	case current == stageSettled:
		state.budget = initialBudget
	case current == stageProbe || weight == 0:
	case math.IsInf(ratio, 1):
		// The load started during the build, so its baseline is measured at the smallest budget.
		state.budget = minBudget
	case ratio > target:
		// A budget far above the usage would take many steps to have any effect.
		effectiveBudget := min(state.budget, max(4*observed.usage, 0.75*state.budget, initialBudget))
		state.budget = effectiveBudget * math.Pow(target/ratio, gain*weight)
	case state.quietWindowCount == 0:
		state.budget *= math.Pow(target/ratio, gain*weight)
	}
	state.budget = min(max(state.budget, minBudget), maxBudget)
	state.unmeasuredWindowCount = countConsecutive(state.unmeasuredWindowCount, weight == 0)
	state.floorWindowCount = countConsecutive(state.floorWindowCount, state.budget < 1.5*minBudget)
}
