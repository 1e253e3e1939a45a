package multiraft

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/raftlog"
)

// InstallPlan is what a snapshot replaces.
type InstallPlan struct {
	// Response, if set, refuses the snapshot or declares it unnecessary.
	Response *pb.SnapshotResponse
	// reservedSpan covers the snapshot's span and those of the replaced replicas.
	reservedSpan *pb.Span

	// own is the addressed replica, if the store has it.
	own *Replica
	// subsumed are the replicas that the snapshot proves obsolete.
	subsumed []*Replica
	// retained holds the keys of a replaced replica that follow the snapshot's span.
	retained []*pb.RetainedSpan
	// log is the Raft state after the installation.
	log *raftlog.Log
}

func refuseSnapshot(format string, arguments ...any) *InstallPlan {
	return &InstallPlan{Response: &pb.SnapshotResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)}}
}

// PlanInstall decides whether the store needs a snapshot, and reserves nothing.
func (core *Core) PlanInstall(header *pb.SnapshotHeader) *InstallPlan {
	descriptor := header.Record.State.Range
	switch {
	case header.ToStoreId != core.config.StoreID || membership.FindMember(descriptor, header.ToReplicaId).GetStoreId() != header.ToStoreId:
		return refuseSnapshot("snapshot for replica_id=%d on store_id=%d does not belong on store_id=%d", header.ToReplicaId, header.ToStoreId, core.config.StoreID)
	case core.isKeyspaceDropped(descriptor.Span.StartKey):
		return &InstallPlan{Response: &pb.SnapshotResponse{Error: makeDroppedError(descriptor.Span.StartKey)}}
	case core.isBeingInstalled(descriptor):
		return refuseSnapshot("another snapshot overlaps %s", descriptor.Span.FormatHex())
	case header.ToReplicaId < core.readTombstone(descriptor.RangeId).GetMinReplicaId():
		return refuseSnapshot("replica_id=%d of range_id=%d has been destroyed", header.ToReplicaId, descriptor.RangeId)
	}
	core.recordChildSnapshot(header)
	plan := &InstallPlan{reservedSpan: descriptor.Span.CloneVT()}
	if own := core.replicas[descriptor.RangeId]; own != nil && own.ReplicaID == header.ToReplicaId {
		own.processRaftOutput()
		hasEntry, err := own.log.HasEntry(header.Index, header.Term)
		requireSuccess(err)
		isRepair := own.snapshots.isDamaged() && own.applied.Index <= header.Index
		if !isRepair && (own.applied.Index >= header.Index || hasEntry && !own.applier.isBlocked) {
			return &InstallPlan{Response: &pb.SnapshotResponse{IsComplete: true}}
		}
		plan.own = own
	}
	if core.Status.IsDiskFull.Load() && !header.IsNeededForQuorum {
		return &InstallPlan{Response: &pb.SnapshotResponse{Error: core.makeDiskFullError()}}
	}
	for _, other := range core.ListOverlappingReplicas(descriptor.Span, math.MaxInt) {
		if other.RangeID == descriptor.RangeId && other.commitUnappliedSplits(header.Record.RecentSplits) {
			return refuseSnapshot("range_id=%d has yet to apply a split in its log", other.RangeID)
		}
		if other != plan.own {
			// A frozen replica at the start of the span has its left neighbour outside the snapshot.
			isNeeded := bytes.Equal(other.startKey, descriptor.Span.StartKey) && other.changes.isNeededByMerge()
			if isNeeded || !other.isObsolete(descriptor) || other.awaitSplitOutcome(descriptor) {
				// It will split, merge or turn out to be obsolete once it hears from its group.
				other.requestAllStatuses()
				other.election.suspectLeader()
				return refuseSnapshot("range_id=%d at epoch=%d overlaps %s", other.RangeID, other.getDescriptor().Epoch, descriptor.Span.FormatHex())
			}
			plan.subsumed = append(plan.subsumed, other)
		}
		if endKey := other.getDescriptor().Span.EndKey; bytes.Compare(endKey, plan.reservedSpan.EndKey) > 0 {
			plan.reservedSpan.EndKey = endKey
		}
	}
	return plan
}

func (plan *InstallPlan) listReplaced() []*Replica {
	if plan.own == nil {
		return plan.subsumed
	}
	return append(slices.Clip(plan.subsumed), plan.own)
}

// BeginInstall suspends the replicas that the snapshot replaces and reserves their span. Unless
// the plan has a Response, the caller atomically clears the snapshot's span and writes its data and
// records, and then calls FinishInstall.
func (core *Core) BeginInstall(header *pb.SnapshotHeader, records raftlog.Writer, finish func(*InstallPlan)) {
	plan := core.PlanInstall(header)
	for _, replaced := range plan.listReplaced() {
		if replaced.applier.isBusy {
			replaced.applier.runWhenIdle(func() { core.BeginInstall(header, records, finish) })
			return
		}
	}
	defer finish(plan)
	if plan.Response != nil {
		return
	}
	descriptor := header.Record.State.Range
	for _, replaced := range plan.listReplaced() {
		replaced.processRaftOutput()
		requireSuccess(replaced.log.Save(core.storage)) // Checkpoints skip a suspended replica.
		replaced.applier.isBusy, replaced.isInstalling = true, true
		replaced.hideFromViews()
		replaced.requests.failRequests(replaced.makeNotLeaderError())
		replaced.unloadNode()
		plan.retained = append(plan.retained, replaced.retainKeysFrom(records, descriptor.Span.EndKey)...)
	}
	core.deleteRetainedRecords(records, descriptor.Span)
	core.commitBatch()
	core.installs[descriptor.RangeId] = plan.reservedSpan
	for _, obsolete := range plan.subsumed {
		requireSuccess(obsolete.writeRemoval(records, descriptor))
	}
	log := core.storage.OpenLog(descriptor.RangeId, &pb.LogRecord{
		ReplicaId: header.ToReplicaId,
		// A voter may have voted before this store lost it.
		IsRecoveryUnfinished: membership.IsVoter(descriptor, header.ToReplicaId) && core.mayHaveForgottenRange(descriptor),
	})
	if plan.own != nil {
		log = plan.own.log
	}
	var err error
	plan.log, err = log.Restore(records, header.Index, header.Term)
	applied := makeSnapshotState(header)
	requireSuccess(errors.Join(err, applied.WriteAll(records)))
}

func makeSnapshotState(header *pb.SnapshotHeader) AppliedState {
	return AppliedState{header.Record.State, header.Record.Merge, header.Record.Freeze, header.Index, header.Term, header.Record.RecentSplits}
}

// FinishInstall starts the replica that a snapshot has written.
func (core *Core) FinishInstall(header *pb.SnapshotHeader, plan *InstallPlan) {
	applied := makeSnapshotState(header)
	descriptor := applied.State.Range
	delete(core.installs, descriptor.RangeId)
	core.replaceRetainedSpans(plan.reservedSpan, plan.retained...)
	for _, obsolete := range plan.subsumed {
		obsolete.finishRemoval()
	}
	installed := plan.own
	if installed == nil {
		installed = core.newReplica(plan.log, applied)
		core.registerReplica(installed)
		if installed.log.Record.IsRecoveryUnfinished {
			installed.recovery.startRecovery()
		}
	} else {
		installed.viewMutex.Lock()
		installed.published, installed.isHidden = applied, false
		installed.viewMutex.Unlock()
		installed.log, installed.applied, installed.isInstalling = plan.log, applied, false
		installed.loadNode()
		installed.election.suspectLeader()
		installed.election.postponeCampaign(1)
	}
	for _, replaced := range plan.listReplaced() {
		replaced.applier.markIdle()
	}
	core.driver.ReportReplica(installed, true)
	rangeEventCounter.WithLabelValues("snapshot_installed").Inc()
	if !core.isKeyspaceDropped(installed.startKey) {
		core.replayEarlyMessages(installed.RangeID)
	} else if plan.own == nil {
		installed.destroy(nil)
	}
}
