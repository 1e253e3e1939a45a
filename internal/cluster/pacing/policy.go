package pacing

import (
	"time"

	"rangefill/internal/rpc/pb"
)

const (
	windowDuration = 50 * time.Millisecond

	// A probe pauses the work until every class that limits it has probeSampleCount samples. It discards its
	// first window, in which the work is still stopping, and those that the baseline's p99 spans, up to maxDelayWindowCount.
	probeSampleCount    = 400
	maxProbeWindowCount = 6
	maxDelayWindowCount = 8
	// The first probe follows firstProbeWindowCount windows of work, by when a build has its index maintained. The later ones take
	// 1/probeIntervalFactor of the time. At MinBudget, or once outliers have taken the budget below suspectBudgetShare of its
	// moving average, their interval is floorProbeWindowCount, since the latency may have another cause.
	firstProbeWindowCount = 12
	probeIntervalFactor   = 30
	floorProbeWindowCount = 12
	suspectBudgetShare    = 0.6
	// Before the first probe, all workers start to scan at once, and the index's ranges elect their leaders.
	maxUnprobedBudget = 0.75 * InitialBudget
	// The effects of work at a higher budget than this may outlast a probe.
	maxTrustedBudget = InitialBudget / 2

	// The work may have caused a backlog, so it resumes at resumedBudgetShare of its earlier budget.
	resumedBudgetShare = 0.7
	// After a backlog the cluster is near its capacity, so the budget stays within maxCautiousLead of its moving average.
	maxCautiousLead = 1.05
	// failoverWindowCount is the time for which statements are presumed to have waited for a new meta leader.
	failoverWindowCount = 40
)

// policy derives the budget from a sequence of windows. It reads no clock.
//
// The baseline from before a build lacks the cost of maintaining the new index, and the load may
// change. So probes measure the baseline during the work.
type policy struct {
	classes [classCount]latencyControl
	backlog backlogControl
	// meanBudget is the moving average of the budgets that classes have set.
	meanBudget Budget
	// probeWindowCount is the number of the running probe's current window, or 0.
	probeWindowCount, probeCount int
	// workWindowCount counts the windows since the work started or a probe ended. isLimiting marks
	// the classes that lowered a budget in one of them.
	workWindowCount, probeIntervalWindowCount int
	isLimiting                                [classCount]bool
}

func newPolicy() *policy {
	return &policy{probeIntervalWindowCount: firstProbeWindowCount, meanBudget: InitialBudget}
}

// applyWindow returns the budget for the next window.
func (state *policy) applyWindow(latencies *[classCount]Histogram, hasWork bool) Budget {
	for index := range state.classes {
		state.classes[index].updateRate(latencies[index].countFrom(0), hasWork)
	}
	hadBacklog := state.backlog.isActive()
	if state.backlog.addWindow(latencies); !state.hasTraffic() {
		state.backlog = backlogControl{}
	}
	switch {
	case state.backlog.isActive():
		state.probeWindowCount = 0
	case !hasWork:
		*state = policy{classes: state.classes, backlog: state.backlog, probeIntervalWindowCount: firstProbeWindowCount, meanBudget: InitialBudget}
		for index := range state.classes {
			state.classes[index].learnBaseline(&latencies[index])
		}
	case hadBacklog:
		state.meanBudget, state.workWindowCount = max(resumedBudgetShare*state.meanBudget, MinBudget), 0
		for index := range state.classes {
			state.classes[index].setBudget(state.meanBudget)
			state.classes[index].isCautious = true
		}
	case state.probeWindowCount > 0:
		state.continueProbe(latencies)
	default:
		state.controlWork(latencies)
	}
	if state.probeWindowCount > 0 {
		return Paused
	}
	return state.getBudget()
}

func (state *policy) hasTraffic() bool {
	return state.classes[ClassRead].isActive() || state.classes[ClassWrite].isActive()
}

func (state *policy) getBudget() Budget {
	if state.backlog.isActive() {
		return state.backlog.budget
	}
	return min(state.classes[ClassRead].getBudget(), state.classes[ClassWrite].getBudget(), Unlimited)
}

func (state *policy) controlWork(latencies *[classCount]Histogram) {
	for index := range state.classes {
		if class := &state.classes[index]; class.isActive() && (!class.hasBaseline() || class.adjustBudget(&latencies[index], state.meanBudget)) {
			state.isLimiting[index] = true
		}
	}
	budget := state.getBudget()
	state.meanBudget += (budget - state.meanBudget) / baselineWindowCount
	for index := range state.classes {
		if state.classes[index].limitBudget(maxBudgetLead * budget); state.classes[index].isCautious {
			state.classes[index].limitBudget(max(maxCautiousLead*state.meanBudget, InitialBudget))
		}
		// A build does not use its budget while it plans, so low latency then says nothing about a higher one.
		if state.probeCount == 0 {
			state.classes[index].capBudget(maxUnprobedBudget)
		}
	}
	state.workWindowCount++
	if state.isProbeDue(budget) {
		state.probeWindowCount = 1
		for index := range state.classes {
			state.classes[index].samples = Histogram{}
			state.isLimiting[index] = state.isLimiting[index] && state.classes[index].getBudget() == budget
		}
	}
}

func (state *policy) isProbeDue(budget Budget) bool {
	if !state.hasTraffic() || state.workWindowCount < floorProbeWindowCount {
		return false
	}
	for index := range state.classes {
		if class := &state.classes[index]; budget < suspectBudgetShare*state.meanBudget && class.measureOutlierShare(&class.period) > 0 {
			return true
		}
	}
	return budget == MinBudget || state.workWindowCount >= state.probeIntervalWindowCount
}

func (state *policy) continueProbe(latencies *[classCount]Histogram) {
	slowestSeconds := max(state.classes[ClassRead].baselineSeconds[p99], state.classes[ClassWrite].baselineSeconds[p99])
	delayWindowCount := min(int(slowestSeconds/windowDuration.Seconds()), maxDelayWindowCount)
	isComplete := state.probeWindowCount > 1+delayWindowCount
	for index := range state.classes {
		if class := &state.classes[index]; state.probeWindowCount > 1+delayWindowCount {
			class.samples.addHistogram(&latencies[index])
			isComplete = isComplete && (!state.isLimiting[index] || class.samples.countFrom(0) >= probeSampleCount)
		}
	}
	if !isComplete && state.probeWindowCount < maxProbeWindowCount+delayWindowCount {
		state.probeWindowCount++
		return
	}
	state.probeCount++
	isTrusted := state.probeCount <= pooledProbeCount || state.getBudget() <= maxTrustedBudget
	for index := range state.classes {
		state.classes[index].finishProbe(isTrusted)
	}
	state.probeIntervalWindowCount = probeIntervalFactor * state.probeWindowCount
	state.probeWindowCount, state.workWindowCount, state.isLimiting = 0, 0, [classCount]bool{}
}

// exportState returns nil without a baseline.
func (state *policy) exportState() *pb.PacingState {
	if !state.classes[ClassRead].hasBaseline() && !state.classes[ClassWrite].hasBaseline() {
		return nil
	}
	exported := &pb.PacingState{Budget: float64(state.meanBudget), StatementsPerWindow: state.backlog.arrivalRate, Concurrency: state.backlog.usualConcurrency}
	for index := range state.classes {
		exported.BaselineP90Seconds = append(exported.BaselineP90Seconds, state.classes[index].baselineSeconds[p90])
		exported.BaselineP99Seconds = append(exported.BaselineP99Seconds, state.classes[index].baselineSeconds[p99])
	}
	return exported
}

// importState continues from an earlier meta leader. A new one would take the backlog of the failover for the baseline.
func (state *policy) importState(imported *pb.PacingState) {
	if len(imported.BaselineP90Seconds) != len(state.classes) || len(imported.BaselineP99Seconds) != len(state.classes) {
		return
	}
	state.meanBudget, state.probeCount = Budget(imported.Budget), pooledProbeCount
	for index := range state.classes {
		state.classes[index] = latencyControl{
			meanCount: imported.StatementsPerWindow, trustedSeconds: imported.BaselineP90Seconds[index], probeCount: pooledProbeCount,
			baselineSeconds: [...]float64{imported.BaselineP90Seconds[index], imported.BaselineP99Seconds[index]},
		}
		state.classes[index].setBudget(state.meanBudget)
	}
	state.backlog = backlogControl{
		arrivalRate: imported.StatementsPerWindow, usualConcurrency: imported.Concurrency, concurrency: imported.Concurrency,
		sampleCount: baselineWindowCount, statementCount: failoverWindowCount * imported.StatementsPerWindow,
	}
}
