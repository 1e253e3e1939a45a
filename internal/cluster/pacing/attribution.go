package pacing

import "math"

// driftRatios are the hypotheses on the variance of the baseline's change per window, relative to that of the noise.
var driftRatios = [...]float64{0.002, 0.1, 3}

const (
	// Each observation moves switchProbability of the weight to other hypotheses, so that one probe can change the choice.
	switchProbability = 0.02
	// The first resumedWindowCount observations after a probe also weight the hypotheses: an effect of the work returns with it.
	resumedWindowCount = 3
	// The noise variance covers about noiseWindowCount windows, of which each counts as at most maxNoiseRatio times the mean.
	noiseWindowCount                       = 16
	maxNoiseRatio                          = 6
	minNoiseVariance, initialNoiseVariance = 0.05 * 0.05, 0.15 * 0.15
	// stepVariance replaces the drift while the baseline is expected to change, as when writes begin to maintain an index.
	stepVariance = 0.1 * 0.1
)

// attribution divides one percentile of one class into the baseline and the effect of the work.
//
// A rise at a constant budget may be either. So one filter runs for each of driftRatios: the first attributes
// the rise to the work, and the last to the baseline. They are weighted by how well they predict the probes and the time without work.
type attribution struct {
	filters [len(driftRatios)]kalmanFilter
	weights [len(driftRatios)]float64
	// noiseVariance comes from the differences of consecutive observations without work.
	noiseVariance, previousLogLatency float64
	// workWindowCount counts the observations since the last one without work.
	workWindowCount int
}

func newAttribution(logLatency float64) attribution {
	state := attribution{noiseVariance: initialNoiseVariance, previousLogLatency: logLatency}
	for index := range state.filters {
		state.filters[index], state.weights[index] = kalmanFilter{baseline: logLatency, baselineVariance: 1}, 1/float64(len(driftRatios))
	}
	state.resetSensitivity(priorSensitivity, initialSensitivityVariance)
	return state
}

func (state *attribution) resetSensitivity(sensitivity, variance float64) {
	for index := range state.filters {
		filter := &state.filters[index]
		filter.sensitivity, filter.sensitivityVariance, filter.covariance = sensitivity, variance, 0
	}
}

func (state *attribution) getEstimate() kalmanFilter {
	return mixFilters(state.filters[:], state.weights[:])
}

// mergeFilters restarts all hypotheses from the current estimate.
func (state *attribution) mergeFilters() {
	estimate := state.getEstimate()
	for index := range state.filters {
		state.filters[index] = estimate
	}
}

func (state *attribution) advanceWindow(isStepExpected bool) {
	for index, ratio := range driftRatios {
		variance := ratio * state.noiseVariance
		if isStepExpected {
			variance = max(variance, stepVariance)
		}
		state.filters[index].advanceWindow(variance)
	}
}

func (state *attribution) addObservation(logLatency, share float64) {
	if state.workWindowCount++; share == 0 {
		if state.workWindowCount == 1 {
			difference := logLatency - state.previousLogLatency
			sample := min(difference*difference/2, maxNoiseRatio*state.noiseVariance)
			state.noiseVariance = max(state.noiseVariance+(sample-state.noiseVariance)/noiseWindowCount, minNoiseVariance)
		}
		state.previousLogLatency, state.workWindowCount = logLatency, 0
	}
	weights, totalWeight := state.weights, 0.0
	for index := range state.filters {
		weights[index] *= math.Exp(state.filters[index].addObservation(logLatency, share, state.noiseVariance))
		totalWeight += weights[index]
	}
	if state.workWindowCount > resumedWindowCount {
		return
	}
	for index, weight := range weights {
		state.weights[index] = (1-switchProbability)*weight/totalWeight + switchProbability/float64(len(driftRatios))
	}
	if state.workWindowCount == resumedWindowCount {
		state.mergeFilters()
	}
}
