package takeover

import (
	"time"

	"rangefill/internal/jobs/queue"
)

const (
	// ClaimObservationInterval exceeds the longest checkpoint interval, so that regular checkpoints need no report.
	ClaimObservationInterval = 10 * time.Second
	// minMissedTermCount is the number of owner changes after which a holder no longer leaves a revocation to the owner.
	minMissedTermCount = 2
	// A claim is blocked after an interval with minBlockedBackoffCount failed requests and no checkpoint.
	minBlockedBackoffCount = 3
	// blockedJobDelay is how long the other jobs keep their slots after a job was blocked.
	blockedJobDelay = time.Minute
)

// ClaimObservation is what a holder knows about its claim at one moment.
type ClaimObservation struct {
	Uptime  time.Duration
	Subtask queue.Subtask
	// OwnerTerm is 0 while there is no owner.
	OwnerTerm int64
	// MessageCount and BackoffCount are the claim's totals of transferred messages and of failed requests.
	MessageCount, BackoffCount uint64
}

// ClaimDecision is what a holder does about its claim.
type ClaimDecision struct {
	// ShouldReportActivity means that the claim transfers data without a checkpoint, which StallMonitor must learn.
	ShouldReportActivity bool
	// IsBlocked means that the claim yields its slot if BlockedJobs.CanTakeSlot holds for a waiting job.
	IsBlocked bool
	// ShouldRevoke means that the claim has exceeded its stall timeout, which each new owner has restarted.
	ShouldRevoke bool
}

// ClaimMonitor holds the rules that a worker applies to one of its own claims.
type ClaimMonitor struct {
	previous             ClaimObservation
	reportedMessageCount uint64
	checkpointUptime     time.Duration
	missedTermCount      int
}

// NewClaimMonitor returns the monitor of a claim that starts at first.
func NewClaimMonitor(first ClaimObservation) *ClaimMonitor {
	return &ClaimMonitor{previous: first, checkpointUptime: first.Uptime}
}

// ObserveClaim is called once per ClaimObservationInterval.
func (monitor *ClaimMonitor) ObserveClaim(current ClaimObservation) ClaimDecision {
	previous := monitor.previous
	if monitor.previous = current; current.Subtask.ModRevision != previous.Subtask.ModRevision || current.Subtask.Record == nil {
		monitor.checkpointUptime, monitor.missedTermCount = current.Uptime, 0
		return ClaimDecision{}
	}
	if current.OwnerTerm != 0 && current.OwnerTerm != previous.OwnerTerm {
		monitor.missedTermCount++
	}
	decision := ClaimDecision{
		ShouldReportActivity: current.MessageCount != monitor.reportedMessageCount,
		IsBlocked:            current.BackoffCount-previous.BackoffCount >= minBlockedBackoffCount,
		ShouldRevoke:         monitor.missedTermCount >= minMissedTermCount && current.Uptime-monitor.checkpointUptime >= GetStallTimeout(current.Subtask.Record),
	}
	monitor.reportedMessageCount = current.MessageCount
	return decision
}

// BlockedJobs holds, by job id, the uptime at which a claim of one worker was last blocked, unless the job has since progressed there.
type BlockedJobs map[uint64]time.Duration

// RecordBlock follows ClaimDecision.IsBlocked.
func (jobs BlockedJobs) RecordBlock(jobID uint64, uptime time.Duration) { jobs[jobID] = uptime }

// RecordProgress follows a checkpoint that advances a subtask.
func (jobs BlockedJobs) RecordProgress(jobID uint64) { delete(jobs, jobID) }

// IsDelayed reports whether the other jobs have priority over this one.
func (jobs BlockedJobs) IsDelayed(jobID uint64, uptime time.Duration) bool {
	blockedUptime, isBlocked := jobs[jobID]
	return isBlocked && uptime-blockedUptime < blockedJobDelay
}

// CanTakeSlot reports whether a blocked claim yields to the job. The job must have progressed since it was last
// blocked itself, because two jobs could otherwise exchange a slot without end.
func (jobs BlockedJobs) CanTakeSlot(jobID uint64) bool {
	_, isBlocked := jobs[jobID]
	return !isBlocked
}
