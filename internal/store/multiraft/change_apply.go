package multiraft

import (
	"fmt"
	"slices"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/raftcommand"
	"rangefill/internal/store/rangestate"
)

// applyAdminEntry applies the first committed entry, or reports that it has to wait.
func (changes *rangeChanges) applyAdminEntry() (isApplied bool) {
	replica := changes.replica
	entry := replica.applier.committedEntries[0]
	proposalID, command, err := raftcommand.Decode(entry.GetType(), entry.Data)
	if err != nil {
		requireSuccess(fmt.Errorf("apply range_id=%d at index=%d: %w", replica.RangeID, entry.GetIndex(), err))
	}
	rejection := checkAdminCommand(&replica.applied, command)
	if rejection == nil && command.GetCommitMerge() != 0 && !changes.isRightReplicaReady() {
		return false
	}
	entries := replica.applier.takeCommittedEntries(1)
	pending := replica.requests.takeProposal(entry.GetTerm(), proposalID)
	next := replica.applied
	next.Index, next.Term = entry.GetIndex(), entry.GetTerm()
	if rejection == nil {
		changes.executeAdminCommand(next, command)
	} else {
		changes.publishAdminState(next)
	}
	if pending != nil {
		pending.finishRequest(Result{Index: next.Index, Rejection: rejection})
	}
	if !replica.isDestroyed {
		replica.applier.acknowledgeApply(entries)
	}
	return true
}

func (changes *rangeChanges) executeAdminCommand(next AppliedState, command *pb.RaftCommand) {
	switch change := command.Command.(type) {
	case *pb.RaftCommand_Split:
		changes.applySplit(next, change.Split, command.SplitTimestamp)
		return
	case *pb.RaftCommand_CommitMerge:
		changes.applyMerge(next)
		return
	case *pb.RaftCommand_ChangeReplicas:
		changes.applyMembership(next, change.ChangeReplicas)
		return
	case *pb.RaftCommand_BeginMerge:
		next.Merge = &pb.MergeState{MergeId: next.Index, Right: change.BeginMerge}
	case *pb.RaftCommand_AbortMerge:
		next.Merge = &pb.MergeState{MergeId: next.Merge.MergeId, Right: next.Merge.Right, IsAborted: true}
	case *pb.RaftCommand_EndMerge:
		next.Merge = nil
		rangeEventCounter.WithLabelValues("merge_aborted").Inc()
	case *pb.RaftCommand_Freeze:
		next.Freeze = change.Freeze
	case *pb.RaftCommand_Unfreeze:
		// The new epoch also rejects a freeze that is still on its way.
		next.Freeze, next.State = nil, rangestate.Copy(next.State)
		next.State.Range = next.State.Range.CloneVT()
		next.State.Range.Epoch++
	default:
		requireSuccess(fmt.Errorf("apply range_id=%d at index=%d: %w: command type=%T", changes.replica.RangeID, next.Index, raftcommand.ErrUnknownFormat, change))
	}
	changes.publishAdminState(next)
}

// publishAdminState commits next together with everything else in the pending batch.
func (changes *rangeChanges) publishAdminState(next AppliedState) {
	replica := changes.replica
	core := replica.core
	replica.assertSuccessorDescriptor(next.State.Range)
	requireSuccess(next.WriteAll(core.storage))
	core.commitBatch()
	isNewEpoch := next.State.Range.Epoch != replica.getDescriptor().Epoch
	replica.viewMutex.Lock()
	replica.published = next
	replica.viewMutex.Unlock()
	replica.applied = next
	if changes.hasUnfinishedChange() {
		replica.unquiesce()
	}
	if isNewEpoch && replica.IsLeader() {
		core.driver.ReportReplica(replica, true)
	}
}

func (changes *rangeChanges) applySplit(next AppliedState, split *pb.SplitRequest, timestamp uint64) {
	replica := changes.replica
	core, parent := replica.core, next.State.Range
	bounds := slices.Concat([][]byte{parent.Span.StartKey}, split.SplitKeys, [][]byte{parent.Span.EndKey})
	var descriptors []*pb.RangeDescriptor
	for position, rangeID := range slices.Concat([]uint64{parent.RangeId}, split.NewRangeIds) {
		descriptors = append(descriptors, &pb.RangeDescriptor{
			RangeId: rangeID, Span: &pb.Span{StartKey: bounds[position], EndKey: bounds[position+1]},
			Replicas: parent.Replicas, Epoch: parent.Epoch + 1, NextReplicaId: parent.NextReplicaId, CreationTimestamp: max(timestamp, parent.CreationTimestamp),
		})
	}
	states := rangestate.Split(next.State, descriptors)
	children := core.writeSplitChildren(states[1:], replica.ReplicaID, replica.election.leaderID)
	// An earlier process may have had the children.
	if isForgotten := next.Index <= replica.log.Record.RecoveredIndex; isForgotten || replica.recovery.isRecovering {
		for _, child := range children {
			if !isForgotten {
				child.recovery.fencedStoreIDs = replica.recovery.fencedStoreIDs
			}
			child.recovery.startRecovery()
		}
	}
	replica.viewMutex.Lock()
	replica.formerEndKey = parent.Span.EndKey
	replica.viewMutex.Unlock()
	next.State = states[0]
	next.recordSplit()
	changes.publishAdminState(next)
	// Every replica reports all parts: all of them may apply the split as followers, and one part alone leaves a hole in the directory.
	core.driver.ReportReplica(replica, true)
	for _, child := range children {
		core.registerReplica(child)
		core.replayEarlyMessages(child.RangeID)
		core.driver.ReportReplica(child, true)
		if replica.IsLeader() {
			child.election.suspectLeader()
			child.election.campaignIfDue()
		} else {
			child.election.postponeCampaign(1)
			child.unquiesceLater()
		}
	}
	rangeEventCounter.WithLabelValues("split").Inc()
	core.driver.ReachFaultPoint("replica.split.after_apply")
}

// writeSplitChildren omits a child that this store has already had and destroyed.
func (core *Core) writeSplitChildren(states []*pb.RangeState, replicaID, leaderID uint64) []*Replica {
	var children []*Replica
	for _, state := range states {
		if replicaID < core.readTombstone(state.Range.RangeId).GetMinReplicaId() {
			requireSuccess(core.storage.ClearSpan(state.Range.Span))
		} else {
			children = append(children, core.writeNewReplica(state, leaderID))
		}
	}
	return children
}

// MissingFrozenReplicaWarning is logged when a merge cannot be applied.
const MissingFrozenReplicaWarning = "the frozen replica of a merge is missing; the range waits for a snapshot"

// isRightReplicaReady reports whether the frozen right replica can be absorbed now. It was frozen
// on every store before the merge was proposed, so only a restored disk can lack it.
func (changes *rangeChanges) isRightReplicaReady() bool {
	replica := changes.replica
	merge := replica.applied.Merge
	right := replica.core.replicas[merge.Right.RangeId]
	if right != nil && right.applier.isBusy {
		right.applier.runWhenIdle(replica.markDirty)
		return false
	}
	wasBlocked := replica.applier.isBlocked
	replica.applier.isBlocked = right == nil || right.applied.Freeze.GetMergeId() != merge.MergeId ||
		right.applied.Freeze.GetLeftRangeId() != replica.RangeID
	if replica.applier.isBlocked {
		if !wasBlocked {
			replica.core.config.Logger.Warn(MissingFrozenReplicaWarning, "range_id", replica.RangeID, "right_range_id", merge.Right.RangeId)
		}
		replica.unquiesce()
	}
	return !replica.applier.isBlocked
}

func (changes *rangeChanges) applyMerge(next AppliedState) {
	core := changes.replica.core
	right := core.replicas[next.Merge.Right.RangeId]
	merged := next.State.Range.CloneVT()
	merged.Span.EndKey = right.getDescriptor().Span.EndKey
	merged.Epoch = max(merged.Epoch, right.getDescriptor().Epoch) + 1
	next.State, next.Merge = rangestate.Merge(next.State, right.applied.State, merged), nil
	right.hideFromViews()
	requireSuccess(right.writeRemoval(core.storage, merged))
	changes.publishAdminState(next)
	right.finishRemoval()
	rangeEventCounter.WithLabelValues("merge").Inc()
	core.driver.ReachFaultPoint("replica.merge.after_apply")
}

func (changes *rangeChanges) applyMembership(next AppliedState, descriptor *pb.RangeDescriptor) {
	replica := changes.replica
	previous := replica.getDescriptor()
	if membership.FindMember(descriptor, replica.ReplicaID) == nil {
		replica.destroy(descriptor)
		return
	}
	next.State = rangestate.Copy(next.State)
	next.State.Range = descriptor
	changes.publishAdminState(next)
	replica.loadNode().ApplyConfChange(membership.MakeConfChange(previous, descriptor))
	rangeEventCounter.WithLabelValues("membership_change").Inc()
	if !replica.IsLeader() {
		return
	}
	for _, member := range descriptor.Replicas {
		if membership.FindMember(previous, member.ReplicaId) == nil {
			replica.snapshots.startSnapshot(member)
		}
	}
	for _, member := range previous.Replicas {
		if membership.FindMember(descriptor, member.ReplicaId) == nil {
			status := &pb.ReplicaStatus{Range: descriptor, RecentSplits: next.RecentSplits}
			replica.sendMessage(member.StoreId, member.ReplicaId, &pb.RaftMessage{Kind: kindStatusResponse, Status: status})
			if snapshot := replica.snapshots.findOutgoing(member.ReplicaId); snapshot != nil {
				snapshot.cancel()
			}
		}
	}
}
