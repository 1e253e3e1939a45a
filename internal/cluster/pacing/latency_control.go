package pacing

import (
	"cmp"
	"math"
	"time"
)

const (
	// The latency guard.
	guardTailShare = 0.01
	guardRatio     = 1.5
	guardAllowance = 4 * time.Millisecond

	// Without a slow statement, the logarithm of the budget grows by maxGrowth per window. One slow
	// statement, and one window, lowers it by at most maxPenalty.
	maxGrowth  = 0.06
	maxPenalty = 0.1
	// Slow statements show a change of the budget later, so the gain falls to as little as minGainShare.
	minGainShare = 0.25
	// The gain also falls with the square root of the work's duration from fullGainWindowCount windows on, to lateGainShare.
	fullGainWindowCount = 40
	lateGainShare       = 0.3
	// The guard covers the whole work. So a percentile saves the growth that it could not use, up to
	// maxSavedGrowth, and pays for later stalls with that.
	maxSavedGrowth = 2
	// Below recoveredShare of its moving average, a budget grows recoveryFactor times as fast.
	recoveredShare = 0.8
	recoveryFactor = 3
	// A percentile that does not limit the budget keeps its own at most maxBudgetLead times as high.
	maxBudgetLead = 1.5

	// Below fullReserveBudget, the work may use more of the guard's margin.
	fullReserveBudget = InitialBudget / 4

	// The p99 of few statements varies more. So below fullRateCount statements per window, the reserve
	// grows with the cube root, by up to maxReserveFactor.
	fullRateCount    = 200
	maxReserveFactor = 2

	// A class is idle below minActiveCount statements per window, averaged with rateRetention.
	minActiveCount = 0.5
	rateRetention  = 0.9
	// Without bulk work, silence cannot be a stall that the work caused, so idleWindowCount windows of it suffice.
	idleWindowCount = 10

	// Without bulk work, the baseline covers about baselineWindowCount windows.
	baselineWindowCount = 40
	// During work, it is the geometric mean of about the last pooledProbeCount probes.
	pooledProbeCount = 3
	// A probe may have met a stall, so it counts as at most maxBaselineGrowth times the baseline.
	maxBaselineGrowth = 2.5
	// Probes miss stalls that have other causes. So the latency of futileWindowCount windows at a budget of
	// at most maxFutileBudget also counts as a baseline. Its excess over the probes' decays by excessRetention per probe.
	futileWindowCount = 40
	maxFutileBudget   = 1.5 * MinBudget
	excessRetention   = 0.95
	// A probe of tailSampleCount statements weighs as much in the ratio of p99 to p90 as all earlier ones.
	tailSampleCount = 2000
	// A probe's median varies less than its p90. So the p90 is derived from it and from the earlier
	// ratio of the two, as far as that differs from the probe's own by at most maxSpreadError.
	spreadSampleCount = 1000
	maxSpreadError    = 1.2
	// A probe shows an unrelated delay, such as that of a saturated range, if at least minUnrelatedCount and
	// minUnrelatedShare of its statements exceed the guard while most others are as fast as before.
	minUnrelatedCount = 5
	minUnrelatedShare = 1.5 * guardTailShare
)

// percentileTarget bounds the latency that tailShare of the statements exceed.
type percentileTarget struct {
	tailShare float64
	// usedMarginShare is the share of the guard's relative increase that bulk work may cause. The rest
	// covers the error of the baseline and the delay outside the gateways.
	usedMarginShare float64
}

// Bulk work raises most percentiles by about the same factor, and the p90 has ten times the samples
// of the p99. So the p90 normally sets the budget, and the p99 covers rare stalls.
const p90, p99 = 0, 1

var percentileTargets = [...]percentileTarget{p90: {tailShare: 0.1, usedMarginShare: 0.62}, p99: {tailShare: guardTailShare, usedMarginShare: 0.85}}

// latencyControl has, for each percentile of one class, an integral controller on the number of
// statements above the percentile's limit.
type latencyControl struct {
	// meanCount is the number of statements per window.
	meanCount         float64
	silentWindowCount int
	// samples holds the statements of the time without work, or of the running probe.
	samples Histogram
	// baselineSeconds is 0 while there is no baseline.
	baselineSeconds [len(percentileTargets)]float64
	// spread is the baseline's ratio of p90 to median, or 0.
	spread float64
	// trustedSeconds is the p90 of the baseline when a probe was last free to raise it.
	trustedSeconds  float64
	probeCount      int
	budgets         [len(percentileTargets)]Budget
	savedGrowth     [len(percentileTargets)]float64
	workWindowCount int
	// lowBudgetSamples covers lowBudgetWindowCount windows. excess is the logarithm of their ratio to the baseline.
	lowBudgetSamples     Histogram
	lowBudgetWindowCount int
	excess               [len(percentileTargets)]float64
	// unrelatedShare is the share of the last probe's statements that had an unrelated delay.
	unrelatedShare float64
	// isCautious means that statements have queued in the clients during this work.
	isCautious bool
	// period holds the statements since the work started or a probe ended, at which the budgets were periodBudgets.
	period        Histogram
	periodBudgets [len(percentileTargets)]Budget
}

func (control *latencyControl) isActive() bool { return control.meanCount >= minActiveCount }

func (control *latencyControl) hasBaseline() bool { return control.baselineSeconds[p90] > 0 }

func (control *latencyControl) getBudget() Budget {
	switch {
	case !control.isActive():
		return Unlimited
	case !control.hasBaseline():
		return InitialBudget
	}
	return min(control.budgets[p90], control.budgets[p99])
}

func (control *latencyControl) setBudget(budget Budget) {
	control.budgets = [...]Budget{budget, budget}
	control.period, control.periodBudgets = Histogram{}, control.budgets
}

// capBudget is limitBudget without saving the growth.
func (control *latencyControl) capBudget(budget Budget) {
	control.budgets = [...]Budget{min(control.budgets[p90], budget), min(control.budgets[p99], budget)}
}

func (control *latencyControl) limitBudget(budget Budget) {
	for percentile, current := range control.budgets {
		if current > budget {
			control.budgets[percentile] = budget
			control.savedGrowth[percentile] = min(control.savedGrowth[percentile]+math.Log(float64(current/budget)), maxSavedGrowth*control.getGainShare())
		}
	}
}

func (control *latencyControl) updateRate(count float64, hasWork bool) {
	control.meanCount = rateRetention*control.meanCount + (1-rateRetention)*count
	if control.silentWindowCount++; count > 0 {
		control.silentWindowCount = 0
	}
	if control.silentWindowCount >= idleWindowCount && (!hasWork || !control.isActive()) {
		*control = latencyControl{}
	}
}

// learnBaseline takes a window without work.
func (control *latencyControl) learnBaseline(window *Histogram) {
	*control = latencyControl{meanCount: control.meanCount, silentWindowCount: control.silentWindowCount, samples: control.samples}
	control.samples.addHistogram(window)
	control.samples.limitCount(max(baselineWindowCount*control.meanCount, probeSampleCount))
	for percentile, target := range percentileTargets {
		control.baselineSeconds[percentile] = control.samples.getPercentile(target.tailShare).Seconds()
	}
	control.trustedSeconds = control.baselineSeconds[p90]
	if control.hasBaseline() {
		control.spread = control.baselineSeconds[p90] / control.samples.getMedian().Seconds()
	}
	control.setBudget(InitialBudget)
}

func (control *latencyControl) getGainShare() float64 {
	return min(max(2*windowDuration.Seconds()/control.baselineSeconds[p99], minGainShare),
		max(math.Sqrt(fullGainWindowCount/float64(control.workWindowCount)), lateGainShare), 1)
}

// getAllowedIncrease returns the guard's margin relative to the baseline.
func (control *latencyControl) getAllowedIncrease() float64 {
	return max(guardRatio-1, guardAllowance.Seconds()/control.baselineSeconds[p99])
}

func (control *latencyControl) getGuardLimit() time.Duration {
	return time.Duration(control.baselineSeconds[p99] * (1 + control.getAllowedIncrease()) * float64(time.Second))
}

// measureOutlierShare returns the share of samples that exceed the guard while most are as fast as the baseline, or 0 if they are few.
func (control *latencyControl) measureOutlierShare(samples *Histogram) float64 {
	if !control.hasBaseline() || samples.getMedian().Seconds() > control.baselineSeconds[p90] {
		return 0
	}
	count, slowCount := samples.countFrom(0), samples.countFrom(control.getGuardLimit())
	if slowCount < max(minUnrelatedCount, minUnrelatedShare*count) {
		return 0
	}
	return slowCount / count
}

// removeUnrelated leaves the statements whose latency the work can affect. The factor covers the variation of unrelatedShare.
func (control *latencyControl) removeUnrelated(samples *Histogram) {
	const variationFactor = 2
	if control.unrelatedShare > 0 {
		samples.removeSlowest(min(variationFactor*control.unrelatedShare*samples.countFrom(0), samples.countFrom(control.getGuardLimit())))
	}
}

// getReserveFactor scales the part of the guard's margin that the work leaves unused.
func (control *latencyControl) getReserveFactor(budget Budget) float64 {
	factor := min(max(math.Cbrt(fullRateCount/control.meanCount), 1), maxReserveFactor)
	if control.isCautious {
		factor = maxReserveFactor
	}
	// Each further reduction of a low budget costs more time and gains less latency, so the reserve shrinks.
	// It also shrinks with the error of the baseline.
	return factor * min(float64(budget/fullReserveBudget), max(pooledProbeCount/float64(control.probeCount), 0.6), 1)
}

// computeChange returns by how much samples change the logarithm of a percentile's budget.
func (control *latencyControl) computeChange(percentile int, samples *Histogram) float64 {
	target := percentileTargets[percentile]
	reserveShare := (1 - target.usedMarginShare) * control.getReserveFactor(control.budgets[percentile])
	limit := time.Duration(control.baselineSeconds[percentile] * math.Exp(control.excess[percentile]) * (1 + (1-reserveShare)*control.getAllowedIncrease()) * float64(time.Second))
	penalty := min(control.getGainShare()*maxGrowth/(target.tailShare*control.meanCount), maxPenalty)
	return penalty * (target.tailShare*samples.countFrom(0) - samples.countFrom(limit))
}

// adjustBudget takes a window with work, and reports whether it lowered a budget.
func (control *latencyControl) adjustBudget(window *Histogram, meanBudget Budget) (isLowered bool) {
	control.removeUnrelated(window)
	control.period.addHistogram(window)
	control.workWindowCount++
	control.measureExcess(window, meanBudget)
	for percentile, budget := range control.budgets {
		change := min(max(control.computeChange(percentile, window), -maxPenalty*control.getGainShare()), 2*maxGrowth)
		if change > 0 && budget < recoveredShare*meanBudget {
			change *= recoveryFactor
		} else if change < 0 {
			spent := min(-change, control.savedGrowth[percentile])
			change, control.savedGrowth[percentile] = change+spent, control.savedGrowth[percentile]-spent
		}
		control.budgets[percentile], isLowered = max(budget*Budget(math.Exp(change)), MinBudget), isLowered || change < 0
	}
	return isLowered
}

func (control *latencyControl) measureExcess(window *Histogram, meanBudget Budget) {
	if control.getBudget() <= maxFutileBudget {
		control.lowBudgetSamples.addHistogram(window)
		if control.lowBudgetWindowCount++; control.lowBudgetWindowCount%futileWindowCount != 0 {
			return
		}
		for percentile, target := range percentileTargets {
			ratio := control.lowBudgetSamples.getPercentile(target.tailShare).Seconds() / control.baselineSeconds[percentile]
			control.excess[percentile] = max(math.Log(ratio), 0)
		}
	} else if control.lowBudgetWindowCount > 0 && meanBudget > maxTrustedBudget {
		control.lowBudgetSamples, control.lowBudgetWindowCount = Histogram{}, 0
	}
}

// finishProbe adds the samples to the baseline. Unless isTrusted, they may include lasting effects of
// the work, and a baseline that followed those would permit ever more of them.
func (control *latencyControl) finishProbe(isTrusted bool) {
	const noiseFactor = 1.1
	control.unrelatedShare = control.measureOutlierShare(&control.samples)
	control.removeUnrelated(&control.samples)
	control.removeUnrelated(&control.period)
	count, baseline := control.samples.countFrom(0), &control.baselineSeconds
	if count == 0 {
		return
	}
	previous := *baseline
	probeSeconds := control.estimateProbeP90(count)
	tailRatio := max(control.samples.GetP99().Seconds()/probeSeconds, 1)
	if !control.hasBaseline() {
		control.setBudget(InitialBudget)
	}
	if control.probeCount++; !control.hasBaseline() || probeSeconds < baseline[p90]/guardRatio {
		baseline[p90], control.probeCount, isTrusted = probeSeconds, 1, true
	} else {
		tailRatio = interpolateGeometrically(baseline[p99]/baseline[p90], tailRatio, count/(count+tailSampleCount))
		baseline[p90] = interpolateGeometrically(baseline[p90], probeSeconds, 1/float64(min(control.probeCount, pooledProbeCount)))
	}
	if isTrusted {
		control.trustedSeconds = baseline[p90]
	}
	baseline[p90] = min(baseline[p90], noiseFactor*control.trustedSeconds)
	baseline[p99] = tailRatio * baseline[p90]
	for percentile, budget := range control.periodBudgets {
		control.excess[percentile] = max(excessRetention*control.excess[percentile]-max(math.Log(baseline[percentile]/previous[percentile]/noiseFactor), 0), 0)
		// This undoes the reductions that only the outdated baseline caused.
		control.budgets[percentile] = max(control.budgets[percentile], budget*Budget(math.Exp(min(control.computeChange(percentile, &control.period), 0))))
	}
	control.period, control.periodBudgets = Histogram{}, control.budgets
}

// estimateProbeP90 also updates spread.
func (control *latencyControl) estimateProbeP90(sampleCount float64) (seconds float64) {
	medianSeconds := control.samples.getMedian().Seconds()
	spread := control.samples.GetP90().Seconds() / medianSeconds
	earlierSpread := min(max(cmp.Or(control.spread, spread), spread/maxSpreadError), spread*maxSpreadError)
	control.spread = interpolateGeometrically(earlierSpread, spread, sampleCount/(sampleCount+spreadSampleCount))
	return medianSeconds * control.spread
}

func interpolateGeometrically(previous, sample, sampleWeight float64) float64 {
	return previous * math.Pow(min(sample/previous, maxBaselineGrowth), sampleWeight)
}
