package multiraft

import (
	"bytes"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
)

// ReplicaStatus describes a replica for diagnosis.
type ReplicaStatus struct {
	RangeID, StoreID, ReplicaID uint64
	Applied                     AppliedState
	Log                         *pb.LogRecord
	Role                        raft.StateType
	// LeaderID is 0 if the replica knows no leader.
	LeaderID uint64
	// IsLogSaved means that no entry depends on the WAL.
	IsLogSaved, IsQuiescent, IsRecovering, IsApplyBlocked bool
}

// GetStatus returns a copy of the replica's state.
func (replica *Replica) GetStatus() ReplicaStatus {
	return ReplicaStatus{
		RangeID: replica.RangeID, StoreID: replica.core.config.StoreID, ReplicaID: replica.ReplicaID,
		Applied: replica.applied, Log: replica.log.Record.CloneVT(), Role: replica.election.role, LeaderID: replica.election.leaderID,
		IsLogSaved: replica.log.IsSaved(), IsQuiescent: !replica.isTicking && !replica.applier.isDeferred, IsRecovering: replica.recovery.isRecovering, IsApplyBlocked: replica.applier.isBlocked,
	}
}

func (status ReplicaStatus) String() string {
	descriptor := status.Applied.State.Range
	return fmt.Sprintf("span=%s range_id=%d store_id=%d replica_id=%d epoch=%d members=%v applied_index=%d log={%v} role=%v leader_id=%d "+
		"is_quiescent=%t is_recovering=%t is_apply_blocked=%t merge_id=%d freeze={%v}",
		descriptor.Span.FormatHex(), status.RangeID, status.StoreID, status.ReplicaID, descriptor.Epoch, descriptor.Replicas, status.Applied.Index, status.Log,
		status.Role, status.LeaderID, status.IsQuiescent, status.IsRecovering, status.IsApplyBlocked, status.Applied.Merge.GetMergeId(), status.Applied.Freeze)
}

func (replica *Replica) failInvariant(format string, values ...any) {
	panic(fmt.Sprintf("invariant violated: %s: %v", fmt.Sprintf(format, values...), replica.GetStatus()))
}

// assertInvariants runs after every iteration that has touched an active replica.
func (replica *Replica) assertInvariants() {
	switch record, applied := replica.log.Record, &replica.applied; {
	case record.TruncatedIndex > applied.Index || applied.Index > record.CommitIndex || record.CommitIndex > record.LastIndex:
		replica.failInvariant("expected truncated_index <= applied_index <= commit_index <= last_index")
	case applied.Term > record.LastTerm || record.LastTerm > record.Term:
		replica.failInvariant("applied_term=%d (expected applied_term <= last_term <= term)", applied.Term)
	case replica.recovery.isRecovering && !record.IsRecoveryUnfinished:
		replica.failInvariant("the log record lacks the running recovery")
	case replica.IsLeader() && (record.IsRecoveryUnfinished || record.Term < record.MinVoteTerm):
		replica.failInvariant("a replica leads before it has recovered")
	}
}

func (replica *Replica) assertFollowsAppliedIndex(entry *raftpb.Entry) {
	if entry.GetIndex() != replica.applied.Index+1 {
		replica.failInvariant("applying entry_index=%d (expected %d)", entry.GetIndex(), replica.applied.Index+1)
	}
}

func (replica *Replica) assertSuccessorDescriptor(next *pb.RangeDescriptor) {
	current := replica.getDescriptor()
	if next.RangeId != current.RangeId || !bytes.Equal(next.Span.StartKey, replica.startKey) || next.Epoch <= current.Epoch && !next.EqualVT(current) {
		replica.failInvariant("next_descriptor={%v} (expected the same range and start key at a higher epoch)", next)
	}
}

func (registry *Registry) assertSpanIsFree(added *Replica) {
	for _, other := range registry.ListOverlappingReplicas(added.getDescriptor().Span, 1) {
		added.failInvariant("the span overlaps descriptor={%v}", other.getDescriptor())
	}
}
