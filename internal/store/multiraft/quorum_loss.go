package multiraft

// A range that has lost its quorum for good continues from one surviving replica, at an operator's
// command. The survivor cannot tell which of its entries were committed, so it applies all of them.

import (
	"bytes"
	"log/slog"
	"math"
	"slices"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/raftcommand"
	"rangefill/internal/store/rangestate"
)

// recoveryMargin exceeds the epochs and replica ids that the lost stores have used without the survivor's knowledge.
// A tombstone on any store may hold such a descriptor, and would otherwise destroy the recovered replicas as obsolete.
const recoveryMargin = 1 << 20

// ListSurvivors returns the stores of descriptor whose loss is not accepted. It also rejects
// if the survivors are a quorum.
func (core *Core) ListSurvivors(descriptor *pb.RangeDescriptor) (storeIDs []uint64, rejection *pb.Error) {
	isSurvivor := func(member *pb.Replica) bool { return !core.peers.isStoreLossAccepted(member.StoreId) }
	for _, member := range descriptor.Replicas {
		if isSurvivor(member) {
			storeIDs = append(storeIDs, member.StoreId)
		}
	}
	if descriptor.HasQuorum(isSurvivor) {
		return storeIDs, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d has a quorum of stores whose loss is not accepted", descriptor.RangeId)
	}
	return storeIDs, nil
}

// FindSuccessor returns the descriptor that has made this store destroy its replica of a range, or nil.
func (registry *Registry) FindSuccessor(rangeID uint64) *pb.RangeDescriptor {
	tombstone, _ := registry.tombstones.ReadTombstone(rangeID)
	return tombstone.GetSuccessor()
}

// IsReplicaRemoved reports whether the store has destroyed that replica because of a later descriptor.
func (registry *Registry) IsReplicaRemoved(rangeID, replicaID uint64) (bool, error) {
	tombstone, err := registry.tombstones.ReadTombstone(rangeID)
	return tombstone.GetSuccessor() != nil && replicaID < tombstone.GetMinReplicaId(), err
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
// following holds the ranges after newest, in key order. minEpoch is RecoverRangeRequest.min_epoch.
func (replica *Replica) BecomeSoleVoter(newest *pb.RangeDescriptor, following []*pb.RangeDescriptor, minEpoch uint64, finish func(*pb.Error)) {
	replica.applier.runWhenIdle(func() { finish(replica.removeOtherMembers(newest, following, minEpoch)) })
}

// removeOtherMembers requires an idle replica. It also ends a merge in which the range takes part.
func (replica *Replica) removeOtherMembers(newest *pb.RangeDescriptor, following []*pb.RangeDescriptor, minEpoch uint64) *pb.Error {
	core, own := replica.core, replica.getDescriptor()
	switch {
	case replica.isDestroyed:
		return core.MakeMissingRangeError(replica.RangeID)
	case replica.changes.isNeededByMerge():
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d is frozen for a merge into range_id=%d, which must be recovered first",
			replica.RangeID, replica.applied.Freeze.LeftRangeId)
	}
	states, absorbed := []*pb.RangeState{replica.applied.State}, []*Replica(nil)
	if own.Epoch < newest.Epoch {
		if states, absorbed = replica.planMissedChanges(newest, following); states == nil {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the replicas of store_id=%d cannot form range_id=%d: span=%s (expected %s)",
				core.storeID, replica.RangeID, own.Span.FormatHex(), newest.Span.FormatHex())
		}
	}
	core.config.Logger.Warn("continuing a range from its only surviving replica", slog.Uint64("range_id", replica.RangeID),
		slog.Uint64("applied_index", replica.applied.Index))
	next := replica.applied
	next.State, next.Merge, next.Freeze = rangestate.Copy(states[0]), nil, nil
	next.State.Range = &pb.RangeDescriptor{
		RangeId: own.RangeId, Span: states[0].Range.Span, Replicas: []*pb.Replica{{StoreId: core.config.StoreID, ReplicaId: replica.ReplicaID}},
		Epoch: max(own.Epoch, newest.Epoch, minEpoch) + recoveryMargin, NextReplicaId: max(own.NextReplicaId, newest.NextReplicaId, minEpoch) + recoveryMargin,
	}
	replica.unloadNode()
	replica.recovery.cancelRecovery()
	replica.recovery.saveRecoveryState()
	var children []*Replica
	for _, state := range states[1:] {
		// A child lacks the writes before the split, so its log must precede that of any other replica.
		child := core.writeReplicaAt(state, LogPosition{1, 1}, 0)
		child.recovery.startRecovery()
		children = append(children, child)
	}
	for _, right := range absorbed {
		right.hideFromViews()
		requireSuccess(right.writeRemoval(core.storage, next.State.Range))
	}
	replica.changes.publishAdminState(next)
	for _, right := range absorbed {
		right.finishRemoval()
	}
	for _, child := range children {
		core.registerReplica(child)
	}
	replica.loadNode()
	replica.election.forgetLeader()
	core.driver.ReportReplica(replica, true)
	rangeEventCounter.WithLabelValues("recovered_from_survivor").Inc()
	return nil
}

// isMergedInto reports whether the replica is frozen for a merge, and later has its first key in a newer range.
func (replica *Replica) isMergedInto(later *pb.RangeDescriptor) bool {
	own := replica.getDescriptor()
	return replica.applied.Freeze.GetLeftRangeId() != 0 && later.RangeId != own.RangeId && later.Epoch > own.Epoch && later.Span.ContainsKey(own.Span.StartKey)
}

// planMissedChanges repeats the merges and splits that lead to newest. It returns the replica's state
// and those of its children, and the frozen neighbours that it absorbs, or nil if a span is missing.
func (replica *Replica) planMissedChanges(newest *pb.RangeDescriptor, following []*pb.RangeDescriptor) (states []*pb.RangeState, absorbed []*Replica) {
	state, own := replica.applied.State, replica.getDescriptor()
	members := own.Replicas
	if _, rejection := replica.core.ListSurvivors(own); rejection != nil && newest.FindReplica(replica.core.storeID) != nil {
		// The former members are a quorum, which would serve a child beside the range that has its keys.
		members = newest.Replicas
	}
	makeDescriptor := func(rangeID uint64, span *pb.Span) *pb.RangeDescriptor {
		return &pb.RangeDescriptor{RangeId: rangeID, Span: span, Replicas: members, Epoch: own.Epoch, NextReplicaId: max(own.NextReplicaId, newest.NextReplicaId)}
	}
	for {
		right := replica.core.FindReplicaByKey(state.Range.Span.EndKey)
		if right == nil || !right.isMergedInto(newest) && !slices.ContainsFunc(following, right.isMergedInto) {
			break
		}
		if right.applier.isBusy {
			return nil, nil
		}
		merged := makeDescriptor(own.RangeId, &pb.Span{StartKey: own.Span.StartKey, EndKey: right.getDescriptor().Span.EndKey})
		state, absorbed = rangestate.Merge(state, right.applied.State, merged), append(absorbed, right)
	}
	if !state.Range.Span.ContainsSpan(newest.Span) {
		return nil, nil
	}
	whole, parts := state.Range.Span, []*pb.RangeDescriptor{newest}
	for ; !bytes.Equal(parts[len(parts)-1].Span.EndKey, whole.EndKey); following = following[1:] {
		if len(following) == 0 || following[0].Span.IsEmpty() || !bytes.Equal(following[0].Span.StartKey, parts[len(parts)-1].Span.EndKey) ||
			replica.core.replicas[following[0].RangeId] != nil {
			return nil, nil
		}
		parts = append(parts, makeDescriptor(following[0].RangeId, following[0].Span.Intersect(whole)))
	}
	return rangestate.Split(state, parts), absorbed
}
