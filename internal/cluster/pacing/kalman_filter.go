package pacing

import "math"

const (
	// Without evidence, the sensitivity returns to priorSensitivity with the time constant sensitivityWindowCount.
	priorSensitivity       = 0.5
	sensitivityWindowCount = 400
	// sensitivityDrift is the standard deviation of the sensitivity's change per window. Above a sensitivity of 1, it is relative.
	sensitivityDrift = 0.04
	// initialSensitivityVariance applies when the work starts.
	initialSensitivityVariance = 4
	// A higher sensitivity than maxSensitivity would not lower the budget further.
	maxSensitivity = 20
	// An observation counts as at most maxDeviationCount standard deviations from its prediction.
	maxDeviationCount = 1.5
	// degreesOfFreedom is that of the Student's t-distribution of the observations.
	degreesOfFreedom = 4.0
)

// kalmanFilter estimates both terms of log(latency in seconds) = baseline + sensitivity * share of the budget.
type kalmanFilter struct {
	baseline, sensitivity                             float64
	baselineVariance, sensitivityVariance, covariance float64
}

func (filter *kalmanFilter) predictLatency(share float64) float64 {
	return filter.baseline + filter.sensitivity*share
}

// advanceWindow lets the baseline drift by driftVariance, and the sensitivity by sensitivityDrift.
func (filter *kalmanFilter) advanceWindow(driftVariance float64) {
	retention := 1 - 1.0/sensitivityWindowCount
	deviation := sensitivityDrift * max(filter.sensitivity, 1)
	filter.sensitivity = priorSensitivity + retention*(filter.sensitivity-priorSensitivity)
	filter.sensitivityVariance = retention*retention*filter.sensitivityVariance + deviation*deviation
	filter.covariance *= retention
	filter.baselineVariance += driftVariance
}

// addObservation returns the observation's log-likelihood, up to a constant.
func (filter *kalmanFilter) addObservation(logLatency, share, noiseVariance float64) (logLikelihood float64) {
	baselineTerm, sensitivityTerm := filter.baselineVariance+share*filter.covariance, filter.covariance+share*filter.sensitivityVariance
	residual, variance := logLatency-filter.predictLatency(share), baselineTerm+share*sensitivityTerm+noiseVariance
	logLikelihood = -(math.Log(variance) + (degreesOfFreedom+1)*math.Log1p(residual*residual/variance/degreesOfFreedom)) / 2
	variance = max(variance, math.Abs(residual)*math.Sqrt(variance)/maxDeviationCount)
	filter.baseline += baselineTerm / variance * residual
	filter.sensitivity += sensitivityTerm / variance * residual
	filter.baselineVariance -= baselineTerm * baselineTerm / variance
	filter.sensitivityVariance -= sensitivityTerm * sensitivityTerm / variance
	filter.covariance -= baselineTerm * sensitivityTerm / variance
	// Work never lowers the latency.
	bounded := min(max(filter.sensitivity, 0), maxSensitivity)
	filter.baseline, filter.sensitivity = filter.baseline+(filter.sensitivity-bounded)*share, bounded
	return logLikelihood
}

// mixFilters returns the mean and covariance of a mixture. The weights sum to 1.
func mixFilters(filters []kalmanFilter, weights []float64) (mixture kalmanFilter) {
	for index, filter := range filters {
		mixture.baseline += weights[index] * filter.baseline
		mixture.sensitivity += weights[index] * filter.sensitivity
	}
	for index, filter := range filters {
		baselineOffset, sensitivityOffset := filter.baseline-mixture.baseline, filter.sensitivity-mixture.sensitivity
		mixture.baselineVariance += weights[index] * (filter.baselineVariance + baselineOffset*baselineOffset)
		mixture.sensitivityVariance += weights[index] * (filter.sensitivityVariance + sensitivityOffset*sensitivityOffset)
		mixture.covariance += weights[index] * (filter.covariance + baselineOffset*sensitivityOffset)
	}
	return mixture
}
