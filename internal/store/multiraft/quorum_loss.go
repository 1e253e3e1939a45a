package multiraft

// A range that has lost its quorum for good continues from one surviving replica, at an operator's
// command. The survivor cannot tell which of its entries were committed, so it applies all of them.

import (
	"bytes"
	"log/slog"
	"math"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/raftcommand"
	"rangefill/internal/store/rangestate"
)

// ListSurvivors returns the stores of descriptor whose loss is not accepted. It rejects
// if the survivors are a quorum.
func (core *Core) ListSurvivors(descriptor *pb.RangeDescriptor) (storeIDs []uint64, rejection *pb.Error) {
	isSurvivor := func(member *pb.Replica) bool { return !core.peers.isStoreLossAccepted(member.StoreId) }
	if descriptor.HasQuorum(isSurvivor) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d has a quorum of stores whose loss is not accepted", descriptor.RangeId)
	}
	for _, member := range descriptor.Replicas {
		if isSurvivor(member) {
			storeIDs = append(storeIDs, member.StoreId)
		}
	}
	return storeIDs, nil
}

// MakeForcedApplyCondition returns a condition that commits the log without a quorum, and holds once it is applied.
func (replica *Replica) MakeForcedApplyCondition() Condition {
	var finalIndex uint64
	return func() (bool, *pb.Error) {
		if replica.processRaftOutput(); finalIndex == 0 && !replica.applier.isBusy && len(replica.syncWaiters) == 0 {
			finalIndex = replica.findIndexBeforeOwnRemoval()
			replica.forceCommitIndex(finalIndex)
		}
		return finalIndex != 0 && replica.applied.Index >= finalIndex, nil
	}
}

// findIndexBeforeOwnRemoval returns the last index whose application does not destroy the replica.
func (replica *Replica) findIndexBeforeOwnRemoval() uint64 {
	record := replica.log.Record
	entries, err := replica.log.Entries(record.CommitIndex+1, record.LastIndex+1, math.MaxUint64)
	requireSuccess(err)
	for _, entry := range entries {
		_, command, err := raftcommand.Decode(entry.GetType(), entry.Data)
		requireSuccess(err)
		if next := command.GetChangeReplicas(); next != nil && membership.FindMember(next, replica.ReplicaID) == nil {
			return entry.GetIndex() - 1
		}
	}
	return record.LastIndex
}

// BecomeSoleVoter removes all other members, at an epoch above newest's and without a quorum.
func (replica *Replica) BecomeSoleVoter(newest *pb.RangeDescriptor, finish func(*pb.Error)) {
	replica.applier.runWhenIdle(func() { finish(replica.removeOtherMembers(newest)) })
}

// removeOtherMembers requires an idle replica. It also ends a merge in which the range takes part.
func (replica *Replica) removeOtherMembers(newest *pb.RangeDescriptor) *pb.Error {
	core, own := replica.core, replica.getDescriptor()
	switch {
	case replica.isDestroyed:
		return core.MakeMissingRangeError(replica.RangeID)
	case own.Epoch < newest.Epoch && !bytes.Equal(own.Span.EndKey, newest.Span.EndKey):
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the replica of range_id=%d has missed a split or a merge: span=%s (expected %s)",
			replica.RangeID, own.Span.FormatHex(), newest.Span.FormatHex())
	case replica.changes.isNeededByMerge():
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d is frozen for a merge into range_id=%d, which must be recovered first",
			replica.RangeID, replica.applied.Freeze.LeftRangeId)
	}
	core.config.Logger.Warn("continuing a range from its only surviving replica", slog.Uint64("range_id", replica.RangeID),
		slog.Uint64("applied_index", replica.applied.Index))
	next := replica.applied
	next.State, next.Merge, next.Freeze = rangestate.Copy(next.State), nil, nil
	next.State.Range = &pb.RangeDescriptor{
		RangeId: own.RangeId, Span: own.Span, Epoch: max(own.Epoch, newest.Epoch) + 1, NextReplicaId: max(own.NextReplicaId, newest.NextReplicaId),
		Replicas: []*pb.Replica{{StoreId: core.config.StoreID, ReplicaId: replica.ReplicaID}},
	}
	replica.unloadNode()
	replica.recovery.cancelRecovery()
	replica.recovery.saveRecoveryState()
	replica.changes.publishAdminState(next)
	replica.loadNode()
	replica.election.forgetLeader()
	core.driver.ReportReplica(replica, true)
	rangeEventCounter.WithLabelValues("recovered_from_survivor").Inc()
	return nil
}
