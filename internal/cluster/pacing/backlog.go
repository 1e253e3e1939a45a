package pacing

const (
	// A smaller backlog cannot be told from the variation of the arrivals.
	minBacklogWindowCount    = 4
	minBacklogStatementCount = 1000
	// Clients with a backlog use at least minConcurrencyRatio times their usual number of connections.
	// A load that declines, or that waits for each reply, does not.
	minConcurrencyRatio = 2
	// concurrencyWindowCount is the length of the moving average of the current concurrency.
	concurrencyWindowCount = 4
	// arrivalWindowCount is the length of the moving averages without a backlog.
	arrivalWindowCount = 100
	// Below stalledRateShare of the arrival rate, statements are presumed to wait, for up to maxStallWindowCount windows.
	stalledRateShare    = 0.75
	maxStallWindowCount = 100
	// rateTolerance is the relative error of the arrival rate.
	rateTolerance = 0.01

	// The throughput at MinBudget is measured over drainWindowCount windows. The first measurement follows
	// another such period, in which a failover can end.
	drainWindowCount = 40
	// The work yields to a backlog that would drain within maxDrainWindowCount windows.
	maxDrainWindowCount = 600
	// Otherwise it runs for overloadWindowCount windows, at a budget that costs about maxThroughputLoss.
	overloadWindowCount = 200
	maxThroughputLoss   = 0.1

	minOverloadBudget, initialOverloadBudget Budget = 0.25, 1
)

// backlogControl sets the budget while statements queue in the clients. Their latency at the gateways
// then shows the number of connections and not the effect of the work, so it steers by throughput.
// Its rates are per window.
type backlogControl struct {
	// arrivalRate and usualConcurrency are moving averages over sampleCount windows without a backlog.
	arrivalRate, usualConcurrency, sampleCount float64
	concurrency                                float64
	// statementCount is the shortfall of the completions against the arrivals.
	statementCount   float64
	stallWindowCount int

	// budget is 0 without a backlog.
	budget, overloadBudget Budget
	// A period has one budget. windowCount covers all periods.
	windowCount, periodWindowCount int
	periodCompletionCount          float64
	// drainRate is the throughput of the last period at MinBudget.
	drainRate float64
}

func (backlog *backlogControl) isActive() bool { return backlog.budget > 0 }

func (backlog *backlogControl) addWindow(latencies *[classCount]Histogram) {
	var completionCount, concurrency float64
	for statementClass := range latencies {
		completionCount += latencies[statementClass].countFrom(0)
		concurrency += float64(latencies[statementClass].sumLatencies()) / float64(windowDuration)
	}
	backlog.statementCount += backlog.arrivalRate - completionCount
	backlog.concurrency += (concurrency - backlog.concurrency) / concurrencyWindowCount
	isCongested := max(backlog.concurrency, concurrency) > minConcurrencyRatio*backlog.usualConcurrency
	if backlog.stallWindowCount++; completionCount >= stalledRateShare*backlog.arrivalRate {
		backlog.stallWindowCount = 0
	}
	switch {
	case isCongested && backlog.isActive():
		backlog.continuePeriod(completionCount)
	case isCongested && backlog.statementCount > max(minBacklogWindowCount*backlog.arrivalRate, minBacklogStatementCount):
		backlog.startDraining()
	case 0 < backlog.stallWindowCount && backlog.stallWindowCount < maxStallWindowCount && backlog.statementCount > minBacklogStatementCount/10:
		// A statement is reported when it ends, so a stall hides the concurrency.
	default:
		backlog.budget, backlog.sampleCount = 0, min(backlog.sampleCount+1, arrivalWindowCount)
		if backlog.statementCount = max(backlog.statementCount, 0); !isCongested {
			backlog.statementCount = 0
		}
		backlog.arrivalRate += (completionCount - backlog.arrivalRate) / backlog.sampleCount
		backlog.usualConcurrency += (concurrency - backlog.usualConcurrency) / backlog.sampleCount
	}
}

func (backlog *backlogControl) startDraining() {
	backlog.windowCount, backlog.overloadBudget = 0, initialOverloadBudget
	backlog.startPeriod(MinBudget)
}

func (backlog *backlogControl) startPeriod(budget Budget) {
	backlog.budget, backlog.periodWindowCount, backlog.periodCompletionCount = budget, 0, 0
}

func (backlog *backlogControl) continuePeriod(completionCount float64) {
	backlog.windowCount++
	// The first windows of a period still show the previous budget.
	const delayWindowCount = drainWindowCount / 2
	if backlog.periodWindowCount++; backlog.periodWindowCount <= delayWindowCount {
		return
	}
	backlog.periodCompletionCount += completionCount
	rate := backlog.periodCompletionCount / float64(backlog.periodWindowCount-delayWindowCount)
	switch {
	case backlog.budget == MinBudget && backlog.periodWindowCount == drainWindowCount:
		backlog.drainRate = rate
		backlog.startPeriod(backlog.chooseBudget())
	case backlog.periodWindowCount == overloadWindowCount:
		if rate >= (1-maxThroughputLoss)*backlog.drainRate {
			backlog.overloadBudget = min(2*backlog.overloadBudget, Unlimited/2)
		} else {
			backlog.overloadBudget = max(backlog.overloadBudget/2, minOverloadBudget)
		}
		backlog.startPeriod(MinBudget)
	}
}

// chooseBudget follows a period at MinBudget.
func (backlog *backlogControl) chooseBudget() Budget {
	spareRate := backlog.drainRate - backlog.arrivalRate
	uncertainCount := rateTolerance * backlog.arrivalRate * float64(backlog.windowCount)
	isDraining := spareRate > 2*rateTolerance*backlog.arrivalRate && -2*uncertainCount < backlog.statementCount && backlog.statementCount < maxDrainWindowCount*spareRate
	switch {
	case isDraining, backlog.statementCount > uncertainCount && backlog.windowCount == drainWindowCount:
		return MinBudget
	case backlog.statementCount > uncertainCount+backlog.concurrency:
		return backlog.overloadBudget
	}
	// No statement waits in a client, so the higher concurrency belongs to the load.
	backlog.usualConcurrency, backlog.statementCount = backlog.concurrency, 0
	return 0
}
