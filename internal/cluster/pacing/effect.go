package pacing

import (
	"math"
	"slices"
)

const (
	// A probe is compared with the comparedWindowCount windows before it.
	comparedWindowCount = 24
	// A compared percentile is the p99, or a lower one that minTailCount statements exceed.
	minTailCount = 8
	// effectRetention is the factor by which each comparison reduces the weight of the earlier ones.
	effectRetention    = 0.85
	minComparisonCount = 2
	// A comparison that exceeds the allowed effect by refutingErrorCount standard errors discards the earlier ones.
	refutingErrorCount = 3
	// harmlessMarginShare is the share of the guard's relative increase that a harmless budget may cause.
	harmlessMarginShare = 0.6
	// A harmless budget is at most maxExtrapolation times the compared ones.
	maxExtrapolation = 2.5
	// Above maxHarmlessBudget, work leaves queues that outlast a probe, and gains little speed.
	maxHarmlessBudget Budget = 1.5
)

// effectEstimate measures how much the work raises the tail latency of one class.
//
// latencyControl compares statements with a baseline that is many seconds old, so it also lowers the budget for a failover or a
// busy hypervisor. Such causes affect a probe as much as the windows just before it, and cancel in their ratio.
// See journal/separate-machines.md.
type effectEstimate struct {
	recentWindows []workWindow
	// The sums are weighted. An effect is the logarithm of the ratio of the tail latencies with and without work.
	weightSum, effectSum, varianceSum, budgetSum float64
	comparisonCount                              int
}

type workWindow struct {
	latencies *Histogram
	budget    Budget
}

func (estimate *effectEstimate) addWorkWindow(latencies Histogram, budget Budget) {
	estimate.recentWindows = append(estimate.recentWindows, workWindow{&latencies, budget})
	estimate.recentWindows = estimate.recentWindows[max(len(estimate.recentWindows)-comparedWindowCount, 0):]
}

// addProbe compares probe with groups of as many windows. A longer group would hold more stalls, whatever their cause.
func (estimate *effectEstimate) addProbe(probe *Histogram, windowCount int, allowedIncrease float64) {
	windows, probeCount := estimate.recentWindows, probe.countFrom(0)
	if estimate.recentWindows = nil; probeCount < 2*minTailCount {
		return
	}
	tailShare := max(minTailCount/probeCount, guardTailShare)
	var groupCount, effectSum, squareSum, budgetSum float64
	for group := range slices.Chunk(windows[len(windows)%windowCount:], windowCount) {
		var latencies Histogram
		for _, window := range group {
			latencies.addHistogram(window.latencies)
		}
		if tail := latencies.getPercentile(tailShare); tail > 0 {
			effect := math.Log(float64(tail) / float64(probe.getPercentile(tailShare)))
			groupCount, effectSum, squareSum, budgetSum = groupCount+1, effectSum+effect, squareSum+effect*effect, budgetSum+float64(group[0].budget)
		}
	}
	if groupCount < 2 {
		return
	}
	// The probe varies as much as one group.
	effect, variance := effectSum/groupCount, max(squareSum-effectSum*effectSum/groupCount, 0)/(groupCount-1)
	if effect-refutingErrorCount*math.Sqrt(variance) > math.Log1p(allowedIncrease) {
		*estimate = effectEstimate{}
	}
	estimate.comparisonCount++
	estimate.weightSum = effectRetention*estimate.weightSum + 1
	estimate.effectSum = effectRetention*estimate.effectSum + effect
	estimate.varianceSum = effectRetention*effectRetention*estimate.varianceSum + variance
	estimate.budgetSum = effectRetention*estimate.budgetSum + budgetSum/groupCount
}

// getHarmlessBudget returns the budget up to which the comparisons show that the work itself holds the guard, or 0.
// It assumes that the increase of the latency is proportional to the budget.
func (estimate *effectEstimate) getHarmlessBudget(allowedIncrease float64) Budget {
	if estimate.comparisonCount < minComparisonCount {
		return 0
	}
	increase := math.Expm1((estimate.effectSum + math.Sqrt(estimate.varianceSum)/2) / estimate.weightSum)
	factor := 1 / max(increase/(harmlessMarginShare*allowedIncrease), 1/maxExtrapolation)
	return min(Budget(factor*estimate.budgetSum/estimate.weightSum), maxHarmlessBudget)
}
