package queue

import "rangefill/internal/rpc/pb"

// Scheduling is all that the owner and the workers know about a kind of subtask.
type Scheduling struct {
	// IsRowLimited means that RowLimitSetting applies.
	IsRowLimited bool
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
	default:
		return Scheduling{}
	}
}
