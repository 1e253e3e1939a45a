package pacing

const (
	// A probe measures until it has probeSampleCount statements, within these numbers of windows.
	probeSampleCount                               = 400
	minMeasuredWindowCount, maxMeasuredWindowCount = 3, 5
	// Stores admit work that has waited for longer than maxProbeWindowCount windows.
	maxProbeWindowCount = 10
	// The first probe follows minIntervalWindowCount windows of work, by when a build has its index maintained.
	minIntervalWindowCount = 12
	// A probe discards its first window, in which the work is still stopping, and drainFactor times the p99, in which queues drain.
	drainFactor = 4
	// The work between two probes lasts a multiple of the first one's duration: changedIntervalFactor once the share
	// has changed by a factor of maxShareChange, uncertainIntervalFactor once the standard deviation of
	// the baseline's logarithm exceeds maxBaselineDeviation, and otherwise steadyIntervalFactor.
	changedIntervalFactor, uncertainIntervalFactor, steadyIntervalFactor = 4, 12, 30
	maxShareChange                                                       = 1.7
	maxBaselineDeviation                                                 = 0.12
)

// probeSchedule decides when a probe pauses the work, and which windows lie too close to a change to be observed.
type probeSchedule struct {
	isRunning    bool
	startedCount int
	// windowCount counts the windows since the work or a probe started or ended. The first discardedWindowCount are not observed.
	windowCount, discardedWindowCount int
	// The fields below describe the latest probe. startShare is the share that it interrupted.
	sampleCount, startShare float64
	probeWindowCount        int
}

// advanceWindow reports whether the window is observed.
func (schedule *probeSchedule) advanceWindow() (isObserved bool) {
	schedule.windowCount++
	return schedule.windowCount > schedule.discardedWindowCount
}

func (schedule *probeSchedule) isProbeDue(share, baselineDeviation float64) bool {
	factor := steadyIntervalFactor
	if share == MinBudget.GetShare() || max(share/schedule.startShare, schedule.startShare/share) > maxShareChange {
		factor = changedIntervalFactor
	} else if baselineDeviation > maxBaselineDeviation {
		factor = uncertainIntervalFactor
	}
	return schedule.windowCount >= max(factor*schedule.probeWindowCount, minIntervalWindowCount)
}

func (schedule *probeSchedule) startProbe(share, p99Seconds float64) {
	*schedule = probeSchedule{
		isRunning: true, startedCount: schedule.startedCount + 1, startShare: share,
		discardedWindowCount: int(min(1+drainFactor*p99Seconds/windowDuration.Seconds(), float64(maxProbeWindowCount-minMeasuredWindowCount))),
	}
}

// addSamples takes an observed window of a probe, and may end the probe.
func (schedule *probeSchedule) addSamples(count float64) {
	schedule.sampleCount += count
	measuredCount := schedule.windowCount - schedule.discardedWindowCount
	hasEnoughSamples := schedule.sampleCount >= probeSampleCount && measuredCount >= max(minMeasuredWindowCount, schedule.discardedWindowCount/2)
	if hasEnoughSamples || measuredCount == maxMeasuredWindowCount || schedule.windowCount == maxProbeWindowCount {
		schedule.isRunning, schedule.probeWindowCount, schedule.windowCount = false, schedule.windowCount, 0
	}
}

func (schedule *probeSchedule) cancelProbe() { schedule.isRunning, schedule.windowCount = false, 0 }
