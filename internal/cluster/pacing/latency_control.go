package pacing

import (
	"math"
	"time"
)

const (
	// The latency guard.
	guardTailShare = 0.01
	guardRatio     = 1.5
	guardAllowance = 4 * time.Millisecond

	// usedMarginShare is the share of the guard's relative increase that bulk work may cause. The rest, the
	// reserve, covers the variation between windows and the delay outside the gateways.
	usedMarginShare = 0.62
	// Below fullReserveBudget, the work may use more of the guard's margin.
	fullReserveBudget = InitialBudget / 4

	// The p99 of few statements varies more. So the reserve scales with the cube root of fullReserveStatementCount over the
	// number of statements during the work, within these bounds. The work is assumed to last at least minWorkWindowCount windows.
	fullReserveStatementCount          = 20_000
	minReserveFactor, maxReserveFactor = 0.6, 1.5
	minWorkWindowCount                 = 80

	// A class is idle below minActiveCount statements per window, averaged with rateRetention.
	minActiveCount = 0.5
	rateRetention  = 0.9
	// Without bulk work, silence cannot be a stall that the work caused, so idleWindowCount windows of it suffice.
	idleWindowCount = 10
)

// Bulk work raises most percentiles by about the same factor, and the p90 has ten times the samples
// of the p99. So the p90 normally sets the budget, and the p99 covers rare stalls.
const p90, p99 = 0, 1

// tailShares holds the share of the statements that exceed each percentile.
var tailShares = [...]float64{p90: 0.1, p99: guardTailShare}

// latencyControl derives the share that one class of statements leaves to the work.
type latencyControl struct {
	// meanCount is the number of statements per window.
	meanCount          float64
	silentWindowCount  int
	workStatementCount float64
	// percentiles is valid if hasEstimate.
	percentiles [len(tailShares)]attribution
	hasEstimate bool
}

func (control *latencyControl) isActive() bool { return control.meanCount >= minActiveCount }

func (control *latencyControl) advanceWindow(window *Histogram, hasWork, isStepExpected bool) {
	count := window.countFrom(0)
	control.meanCount = rateRetention*control.meanCount + (1-rateRetention)*count
	if control.workStatementCount += count; !hasWork {
		control.workStatementCount = 0
	}
	if control.silentWindowCount++; count > 0 {
		control.silentWindowCount = 0
	}
	if control.silentWindowCount >= idleWindowCount && (!hasWork || !control.isActive()) {
		*control = latencyControl{}
	}
	for percentile, tailShare := range tailShares {
		state := &control.percentiles[percentile]
		if !control.hasEstimate && count > 0 {
			*state = newAttribution(math.Log(window.getPercentile(tailShare).Seconds()))
		}
		if state.advanceWindow(isStepExpected); !hasWork {
			state.resetSensitivity(priorSensitivity, initialSensitivityVariance)
		}
	}
	control.hasEstimate = control.hasEstimate || count > 0
}

// observeWindow takes the statements that ran beside work at share.
func (control *latencyControl) observeWindow(window *Histogram, share float64) {
	for percentile, tailShare := range tailShares {
		if latency := window.getPercentile(tailShare); latency > 0 {
			control.percentiles[percentile].addObservation(math.Log(latency.Seconds()), share)
		}
	}
}

// predictSeconds returns the percentile of a typical window at share, or 0 without an estimate.
func (control *latencyControl) predictSeconds(percentile int, share float64) float64 {
	if !control.hasEstimate {
		return 0
	}
	estimate := control.percentiles[percentile].getEstimate()
	return math.Exp(estimate.predictLatency(share))
}

// getAllowedEffect returns the logarithm of the factor by which work at budget may raise the percentile.
func (control *latencyControl) getAllowedEffect(percentile int, budget Budget) float64 {
	statementCount := max(control.workStatementCount, minWorkWindowCount*control.meanCount)
	reserveFactor := min(max(math.Cbrt(fullReserveStatementCount/statementCount), minReserveFactor), maxReserveFactor)
	// Each further reduction of a low budget costs more time and gains less latency, so the reserve shrinks.
	reserveFactor *= min(float64(budget/fullReserveBudget), 1)
	margin := max(guardRatio-1, guardAllowance.Seconds()/control.predictSeconds(p99, 0))
	return math.Log1p(margin * (1 - reserveFactor*(1-usedMarginShare)))
}

// getAllowedShare may exceed 1. The p99 limits the work only as far as its effect is significant, and
// so does a p90 that is too noisy to show one. Only a precise estimate of the p90 removes the limit.
func (control *latencyControl) getAllowedShare(budget Budget) float64 {
	share := math.Inf(1)
	if control.isActive() {
		for percentile := range control.percentiles {
			estimate := control.percentiles[percentile].getEstimate()
			deviation := math.Sqrt(estimate.sensitivityVariance)
			sensitivity := max(estimate.sensitivity-deviation/2, 0)
			if percentile == p90 {
				sensitivity = max(estimate.sensitivity-max(deviation-priorSensitivity, 0), min(deviation, priorSensitivity))
			}
			share = min(share, control.getAllowedEffect(percentile, budget)/sensitivity)
		}
	}
	return share
}

// importEstimate sets the sensitivities that result in budget. The baselines, in seconds, are relearned within a few windows.
func (control *latencyControl) importEstimate(baselines [len(tailShares)]float64, meanCount float64, budget Budget) {
	*control = latencyControl{}
	if baselines[p90] <= 0 || baselines[p99] <= 0 {
		return
	}
	control.meanCount, control.hasEstimate = meanCount, true
	for percentile, seconds := range baselines {
		control.percentiles[percentile] = newAttribution(math.Log(seconds))
	}
	for percentile := range baselines {
		control.percentiles[percentile].resetSensitivity(control.getAllowedEffect(percentile, budget)/budget.GetShare(), 0)
	}
}
