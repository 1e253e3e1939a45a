package queue

import "rangefill/internal/rpc/pb"

// Scheduling is all that the owner and the workers know about a kind of subtask.
type Scheduling struct {
	// IsRowLimited means that RowLimitSetting applies.
	IsRowLimited bool
	// KeepsSlots means that the limit does not reduce the slots, because only some kinds of job acquire rows for the subtask.
	KeepsSlots bool
	// IsUrgent means that the subtask is claimed before the other pending ones of its job.
	IsUrgent bool
	// NeedsFinalRuns means that the subtask can be claimed only while Job.IsReadyToIngest.
	NeedsFinalRuns bool
}

// GetScheduling returns the zero value for a kind without special rules.
func GetScheduling(kind pb.SubtaskKind) Scheduling {
	switch kind {
	case pb.SubtaskKind_SUBTASK_KIND_SCAN, pb.SubtaskKind_SUBTASK_KIND_LOAD:
		return Scheduling{IsRowLimited: true}
	case pb.SubtaskKind_SUBTASK_KIND_COMBINE:
		// A combine precedes the pending scans, so that it overlaps the running ones.
		return Scheduling{IsUrgent: true}
	case pb.SubtaskKind_SUBTASK_KIND_INGEST:
		return Scheduling{IsRowLimited: true, NeedsFinalRuns: true}
	case pb.SubtaskKind_SUBTASK_KIND_VALIDATE, pb.SubtaskKind_SUBTASK_KIND_COUNT:
		return Scheduling{IsRowLimited: true, KeepsSlots: true}
	default:
		return Scheduling{}
	}
}
