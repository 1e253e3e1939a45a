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
	targetRatio = 1.4
	// minLatency keeps scheduling noise on very fast requests from counting.
	minLatency = 400 * time.Microsecond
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

	probeWindowCount    = 4
	probeBudget         = 0.04
	maxProbedLoadFactor = 1.5
	// After this many consecutive windows near minBudget, latency is attributed to the foreground load
	// itself. Each measurement then multiplies the load factor by ratio^rebaseGain.
	rebaseWindowCount = 4
	rebaseGain        = 0.15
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
	// baseline, multiplied by loadFactor, estimates the current latency without background work.
	baseline   histogram
	loadFactor float64
	// probedLoadFactor is the lower bound of loadFactor, which noise would otherwise keep reducing.
	probedLoadFactor float64
	// pending holds the requests of the pendingWindowCount windows since the last measurement.
	pending            histogram
	pendingWindowCount int
	// measuredWindowCount is the number of windows that the last measurement took.
	measuredWindowCount int
	// ratio is the last measured tail latency over that estimate. It is 0 for an idle class, and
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
	hasBaseline := class.baseline.getCount() >= minBaselineSampleCount
	switch {
	case current == stageSettled || !hasBaseline:
		if current == stageSettled || current == stageFloor {
			class.baseline.accumulateSamples(1-1.0/baselineMeasurementCount, &class.pending)
		}
		class.ratio, class.loadFactor, class.probedLoadFactor = math.Inf(1), 1, 1
		if hasBaseline {
			class.ratio = 1
		}
	case current == stageProbe:
		// The probe has too few requests for a tail.
		class.probedLoadFactor = min(max(class.compareWithBaseline(1), 1), maxProbedLoadFactor)
		class.ratio, class.loadFactor = 1, class.probedLoadFactor
	default:
		class.ratio = class.compareWithBaseline(tailShare) / class.loadFactor
		if current == stageFloor || class.ratio < 1 {
			class.loadFactor = max(class.loadFactor*math.Pow(class.ratio, rebaseGain), class.probedLoadFactor)
		}
	}
	class.pending, class.pendingWindowCount, class.measuredWindowCount = histogram{}, 0, class.pendingWindowCount
	return true
}

// compareWithBaseline returns the ratio of the means of the slowest share of the requests.
func (class *classState) compareWithBaseline(share float64) float64 {
	baselineLimit := maxStallRatio * max(class.baseline.getQuantile(1-tailShare), minLatency)
	pendingMean := class.pending.getTailMean(share, time.Duration(float64(baselineLimit)*class.loadFactor))
	return float64(max(pendingMean, minLatency)) / float64(max(class.baseline.getTailMean(share, baselineLimit), minLatency))
}

// policy derives the budget from a sequence of windows. It reads no clock.
type policy struct {
	budget  float64
	classes [classCount]classState
	// recent holds all classes, over about 1/(1-recentRetention) windows.
	recent histogram
	// The counts are of consecutive windows.
	quietWindowCount, unsettledWindowCount, floorWindowCount int
	isLoaded                                                 bool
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
	current, ratio, isMeasured := state.getStage(), 0.0, false
	for index := range state.classes {
		class, samples := &state.classes[index], &observed.latencies[index]
		state.recent.accumulateSamples(1, samples)
		class.pending.accumulateSamples(1, samples)
		class.pendingWindowCount++
		if current != stageProbe || state.unsettledWindowCount == probeWindowCount {
			isMeasured = class.measureRatio(current) || isMeasured
		}
		ratio = max(ratio, class.ratio)
	}

	switch state.isLoaded = ratio > 0; {
	case !state.isLoaded:
		state.budget *= 2
	case current == stageSettled:
		state.budget = initialBudget
	case current == stageProbe || !isMeasured:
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
