package replica

import (
	"bytes"
	"fmt"
	"slices"

	"rangefill/internal/faults"
	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// applyAdminEntry applies the first committed entry, or reports that it has to wait.
func (replica *replica) applyAdminEntry() (isApplied bool) {
	entry := replica.committedEntries[0]
	proposalID, command, err := decodeCommand(entry.GetType(), entry.Data)
	if err != nil {
		requireSuccess(fmt.Errorf("apply range_id=%d at index=%d: %w", replica.rangeID, entry.GetIndex(), err))
	}
	rejection := checkAdminCommand(&replica.applied, command)
	if rejection == nil && command.GetCommitMerge() != 0 && !replica.isRightReplicaReady() {
		return false
	}
	entries := replica.takeCommittedEntries(1)
	pending := replica.takeProposal(entry.GetTerm(), proposalID)
	next := replica.applied
	next.index, next.term = entry.GetIndex(), entry.GetTerm()
	if rejection == nil {
		replica.executeAdminCommand(next, command)
	} else {
		replica.publishAdminState(next)
	}
	if pending != nil {
		pending.finishRequest(requestResult{index: next.index, rejection: rejection})
	}
	if !replica.isDestroyed {
		replica.acknowledgeApply(entries)
	}
	return true
}

// checkAdminCommand decides from replicated state alone, so all replicas agree.
func checkAdminCommand(applied *appliedState, command *pb.RaftCommand) *pb.Error {
	descriptor := applied.state.Range
	if isMergeDecision(command) {
		return checkMergeDecision(applied, command)
	}
	if rejection := checkExactEpoch(descriptor, command.Epoch); rejection != nil {
		return rejection
	}
	isRepeatedFreeze := applied.freeze != nil && applied.freeze.EqualVT(command.GetFreeze())
	switch {
	case command.GetUnfreeze() != nil || isRepeatedFreeze:
		return nil
	case applied.merge != nil || applied.freeze != nil:
		return makeBusyError(descriptor.RangeId)
	case command.GetChangeReplicas() != nil:
		return nil
	case isMoving(descriptor):
		return makeBusyError(descriptor.RangeId)
	case command.GetSplit() != nil:
		return checkSplit(descriptor, command.GetSplit())
	case command.GetBeginMerge() != nil:
		return checkMergeable(descriptor, command.GetBeginMerge())
	default:
		return nil
	}
}

func checkMergeDecision(applied *appliedState, command *pb.RaftCommand) *pb.Error {
	merge := applied.merge
	if merge != nil && (command.GetAbortMerge() == merge.MergeId ||
		command.GetCommitMerge() == merge.MergeId && !merge.IsAborted || command.GetEndMerge() == merge.MergeId && merge.IsAborted) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d: the merge has already been decided", applied.state.Range.RangeId)
}

func makeBusyError(rangeID uint64) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d is in another split, merge or move", rangeID)
}

func checkSplit(descriptor *pb.RangeDescriptor, split *pb.SplitRequest) *pb.Error {
	if len(split.SplitKeys) == 0 || len(split.SplitKeys) != len(split.NewRangeIds) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "split of range_id=%d has %d keys for %d new ranges",
			descriptor.RangeId, len(split.SplitKeys), len(split.NewRangeIds))
	}
	previousKey := descriptor.Span.StartKey
	for _, key := range split.SplitKeys {
		if bytes.Compare(key, previousKey) <= 0 || !descriptor.Span.ContainsKey(key) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "split key %x is out of order or not inside %s", key, descriptor.Span.FormatHex())
		}
		previousKey = key
	}
	return nil
}

func checkMergeable(left, right *pb.RangeDescriptor) *pb.Error {
	if !bytes.Equal(left.Span.EndKey, right.Span.StartKey) || keys.GetKeyspaceID(left.Span.StartKey) != keys.GetKeyspaceID(right.Span.StartKey) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "spans %s and %s are not adjacent in one keyspace", left.Span.FormatHex(), right.Span.FormatHex())
	}
	if isMoving(right) {
		return makeBusyError(right.RangeId)
	}
	if leftStores, rightStores := listFinalVoterStores(left), listFinalVoterStores(right); !slices.Equal(leftStores, rightStores) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "range_id=%d is on stores %v but range_id=%d is on %v",
			left.RangeId, leftStores, right.RangeId, rightStores)
	}
	return nil
}

func (replica *replica) executeAdminCommand(next appliedState, command *pb.RaftCommand) {
	switch change := command.Command.(type) {
	case *pb.RaftCommand_Split:
		replica.applySplit(next, change.Split)
		return
	case *pb.RaftCommand_CommitMerge:
		replica.applyMerge(next)
		return
	case *pb.RaftCommand_ChangeReplicas:
		replica.applyMembership(next, change.ChangeReplicas)
		return
	case *pb.RaftCommand_BeginMerge:
		next.merge = &pb.MergeState{MergeId: next.index, Right: change.BeginMerge}
	case *pb.RaftCommand_AbortMerge:
		next.merge = &pb.MergeState{MergeId: next.merge.MergeId, Right: next.merge.Right, IsAborted: true}
	case *pb.RaftCommand_EndMerge:
		next.merge = nil
	case *pb.RaftCommand_Freeze:
		next.freeze = change.Freeze
	case *pb.RaftCommand_Unfreeze:
		// The new epoch also rejects a freeze that is still on its way.
		next.freeze, next.state = nil, rangestate.Copy(next.state)
		next.state.Range = next.state.Range.CloneVT()
		next.state.Range.Epoch++
	default:
		requireSuccess(fmt.Errorf("apply range_id=%d at index=%d: %w: command type=%T", replica.rangeID, next.index, ErrUnknownFormat, change))
	}
	replica.publishAdminState(next)
}

// publishAdminState commits next together with everything else in the event loop's batch.
func (replica *replica) publishAdminState(next appliedState) {
	manager := replica.manager
	requireSuccess(next.writeAll(manager.batch))
	manager.commitBatch()
	isNewEpoch := next.state.Range.Epoch != replica.getDescriptor().Epoch
	replica.viewMutex.Lock()
	replica.published = next
	replica.viewMutex.Unlock()
	replica.applied = next
	if replica.hasUnfinishedChange() {
		replica.wakeUp()
	}
	if isNewEpoch && replica.isLeader.Load() {
		manager.reports.addReplica(replica, true)
	}
}

func (replica *replica) applySplit(next appliedState, split *pb.SplitRequest) {
	manager, parent := replica.manager, next.state.Range
	bounds := slices.Concat([][]byte{parent.Span.StartKey}, split.SplitKeys, [][]byte{parent.Span.EndKey})
	var descriptors []*pb.RangeDescriptor
	for position, rangeID := range slices.Concat([]uint64{parent.RangeId}, split.NewRangeIds) {
		descriptors = append(descriptors, &pb.RangeDescriptor{
			RangeId: rangeID, Span: &pb.Span{StartKey: bounds[position], EndKey: bounds[position+1]},
			Replicas: parent.Replicas, Epoch: parent.Epoch + 1, NextReplicaId: parent.NextReplicaId,
		})
	}
	states := rangestate.Split(next.state, descriptors)
	children := manager.writeSplitChildren(states[1:], replica.replicaID, replica.leaderID)
	// An earlier process may have had the children.
	if isForgotten := next.index <= replica.log.Record.RecoveredIndex; isForgotten || replica.isAbstaining {
		for _, child := range children {
			child.canSkipFencedStores = replica.canSkipFencedStores && !isForgotten
			child.startRecovery()
		}
	}
	replica.viewMutex.Lock()
	replica.formerEndKey = parent.Span.EndKey
	replica.viewMutex.Unlock()
	next.state = states[0]
	replica.publishAdminState(next)
	for _, child := range children {
		manager.registerReplica(child)
		manager.replayEarlyMessages(child.rangeID)
		// Every replica reports the child, because all of them may apply the split as followers.
		manager.reports.addReplica(child, true)
		if replica.isLeader.Load() {
			child.suspectLeader()
			child.campaignIfDue()
		} else {
			child.postponeCampaign(1)
			child.wakeUpLater()
		}
	}
	rangeEventCounter.WithLabelValues("split").Inc()
	_ = faults.Reach(manager.lifetime, "replica.split.after_apply")
}

// writeSplitChildren omits a child that this store has already had and destroyed.
func (manager *Manager) writeSplitChildren(states []*pb.RangeState, replicaID, leaderID uint64) []*replica {
	var children []*replica
	for _, state := range states {
		if replicaID < manager.readTombstone(state.Range.RangeId).GetMinReplicaId() {
			requireSuccess(manager.clearSpan(manager.batch, state.Range.Span))
		} else {
			children = append(children, manager.writeNewReplica(state, leaderID))
		}
	}
	return children
}

// isRightReplicaReady reports whether the frozen right replica can be absorbed now. It was frozen
// on every store before the merge was proposed, so only a restored disk can lack it.
func (replica *replica) isRightReplicaReady() bool {
	merge := replica.applied.merge
	right := replica.manager.replicas[merge.Right.RangeId]
	if right != nil && right.isBusy {
		right.runWhenIdle(replica.markDirty)
		return false
	}
	replica.isApplyBlocked = right == nil || right.applied.freeze.GetMergeId() != merge.MergeId ||
		right.applied.freeze.GetLeftRangeId() != replica.rangeID
	if replica.isApplyBlocked {
		replica.wakeUp()
	}
	return !replica.isApplyBlocked
}

func (replica *replica) applyMerge(next appliedState) {
	manager := replica.manager
	right := manager.replicas[next.merge.Right.RangeId]
	merged := next.state.Range.CloneVT()
	merged.Span.EndKey = right.getDescriptor().Span.EndKey
	merged.Epoch = max(merged.Epoch, right.getDescriptor().Epoch) + 1
	next.state, next.merge = rangestate.Merge(next.state, right.applied.state, merged), nil
	right.hideFromViews()
	requireSuccess(right.writeRemoval(manager.batch, merged))
	replica.publishAdminState(next)
	right.finishRemoval()
	rangeEventCounter.WithLabelValues("merge").Inc()
	_ = faults.Reach(manager.lifetime, "replica.merge.after_apply")
}

func (replica *replica) applyMembership(next appliedState, descriptor *pb.RangeDescriptor) {
	previous := replica.getDescriptor()
	if findMember(descriptor, replica.replicaID) == nil {
		replica.destroy(descriptor)
		return
	}
	next.state = rangestate.Copy(next.state)
	next.state.Range = descriptor
	replica.publishAdminState(next)
	replica.loadNode().ApplyConfChange(makeConfChange(previous, descriptor))
	rangeEventCounter.WithLabelValues("membership_change").Inc()
	if !replica.isLeader.Load() {
		return
	}
	for _, member := range descriptor.Replicas {
		if findMember(previous, member.ReplicaId) == nil {
			replica.startSnapshot(member)
		}
	}
	for _, member := range previous.Replicas {
		if findMember(descriptor, member.ReplicaId) == nil {
			replica.sendMessage(member.StoreId, member.ReplicaId, &pb.RaftMessage{Kind: kindStatusResponse, Status: &pb.ReplicaStatus{Range: descriptor}})
			if snapshot := replica.snapshots[member.ReplicaId]; snapshot != nil {
				snapshot.cancel()
			}
		}
	}
}
