package pacing

const (
	// A smaller backlog cannot be told from the variation of the arrivals.
	minBacklogWindowCount    = 4
	minBacklogStatementCount = 1000
	// rateTolerance keeps an error of the expected rate from accumulating.
	rateTolerance = 0.01
	// The tolerance also ends the estimate before the backlog. So a backlog counts for holdShare of its
	// duration longer, up to maxHoldWindowCount windows.
	holdShare          = 0.5
	maxHoldWindowCount = 400
)

// backlogEstimate counts the statements that wait in the clients, where no gateway sees them, from the
// shortfall of completions against the rate before the work. Its rates are per window.
type backlogEstimate struct {
	recentRate, expectedRate        float64
	statementCount, holdWindowCount float64
}

func (backlog *backlogEstimate) addWindow(completionCount float64, hasWork bool) {
	backlog.recentRate += (completionCount - backlog.recentRate) / baselineWindowCount
	backlog.statementCount = max(backlog.statementCount+(1-rateTolerance)*backlog.expectedRate-completionCount, 0)
	if backlog.statementCount > max(minBacklogWindowCount*backlog.expectedRate, minBacklogStatementCount) {
		backlog.holdWindowCount = min(backlog.holdWindowCount+holdShare, maxHoldWindowCount)
	} else {
		backlog.holdWindowCount = max(backlog.holdWindowCount-1, 0)
	}
	if !hasWork {
		backlog.acceptRate()
	}
}

// acceptRate takes the recent rate for the load.
func (backlog *backlogEstimate) acceptRate() {
	backlog.expectedRate, backlog.statementCount, backlog.holdWindowCount = backlog.recentRate, 0, 0
}

func (backlog *backlogEstimate) isSignificant() bool { return backlog.holdWindowCount > 0 }
