package pb

import (
	"bytes"
	"cmp"
	"fmt"
)

// NewJobFailure returns a cause of rollback with a formatted message.
func NewJobFailure(kind FailureKind, format string, arguments ...any) *JobFailure {
	return &JobFailure{Kind: kind, Message: fmt.Sprintf(format, arguments...)}
}

// Error implements the error interface.
func (failure *JobFailure) Error() string { return failure.Message }

// IsFinished reports whether the job is in a final state.
func (job *Job) IsFinished() bool {
	return job.State == JobState_JOB_STATE_SUCCEEDED || job.State == JobState_JOB_STATE_ROLLED_BACK
}

// GetRemainingSpan returns the part of the span above the last checkpoint.
func (subtask *Subtask) GetRemainingSpan() *Span {
	return &Span{StartKey: subtask.NextKey, EndKey: subtask.Span.EndKey}
}

// IsDone reports whether checkpoints cover the whole span.
func (subtask *Subtask) IsDone() bool {
	return bytes.Compare(subtask.NextKey, subtask.Span.EndKey) >= 0
}

// Add adds other, which may be nil, to counters.
func (counters *JobCounters) Add(other *JobCounters) {
	counters.ScannedRowCount += other.GetScannedRowCount()
	counters.IngestedEntryCount += other.GetIngestedEntryCount()
	counters.ValidatedEntryCount += other.GetValidatedEntryCount()
	counters.StaleEpochRejectionCount += other.GetStaleEpochRejectionCount()
	counters.StaleTokenRejectionCount += other.GetStaleTokenRejectionCount()
	counters.CheckpointCount += other.GetCheckpointCount()
	counters.InterruptedClaimCount += other.GetInterruptedClaimCount()
	counters.RescannedRowCount += other.GetRescannedRowCount()
}

// GetSlotBytes returns the memory that a subtask of the kind should use.
func (plan *JobPlan) GetSlotBytes(kind SubtaskKind) uint64 {
	if kind == SubtaskKind_SUBTASK_KIND_SCAN {
		return plan.GetScanSlotBytes()
	}
	return plan.GetMergeSlotBytes()
}

// GetRunCopyCount returns the number of stores that hold each run.
func (plan *JobPlan) GetRunCopyCount() int {
	if plan.GetHasVolatileRuns() {
		return 1
	}
	return 2
}

// CountTargets returns the number of keyspaces that the job fills, and so of records per source row. It is at least 1.
func (job *Job) CountTargets() uint64 {
	return cmp.Or(uint64(job.Plan.GetTargetCount()), uint64(len(job.Indexes)), 1)
}

// GetMaxSlotBytes returns the most memory that a worker gives one subtask, by using half its slots.
func (worker *WorkerRegistration) GetMaxSlotBytes() uint64 {
	if worker.IsSlotCountFixed || worker.SlotCount < 4 {
		return worker.SlotBytes
	}
	return 2 * worker.SlotBytes
}

// CountSlots returns how many subtasks a worker runs at once if they ask for slotBytes each.
func (worker *WorkerRegistration) CountSlots(slotBytes uint64) uint64 {
	if slotBytes = min(slotBytes, worker.GetMaxSlotBytes()); slotBytes > worker.SlotBytes {
		return uint64(worker.SlotCount) * worker.SlotBytes / slotBytes
	}
	return uint64(worker.SlotCount)
}

// LimitSlots returns how many of a worker's slotCount slots the job uses if it is the only one.
func (plan *JobPlan) LimitSlots(worker *WorkerRegistration, slotCount uint64) uint64 {
	if limit := plan.GetMaxWorkerSlotCount(); limit > 0 && !worker.IsSlotCountFixed {
		return min(slotCount, uint64(limit))
	}
	return slotCount
}
