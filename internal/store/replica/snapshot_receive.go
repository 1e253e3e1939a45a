package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"rangefill/internal/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

// SnapshotReceiver is the receiving end of a snapshot stream.
type SnapshotReceiver interface {
	Send(response *pb.SnapshotResponse) error
	Recv() (*pb.SnapshotChunk, error)
}

// installPlan is what a snapshot replaces. Without response, the snapshot is needed.
type installPlan struct {
	response *pb.SnapshotResponse
	// own is the addressed replica, if the store has it.
	own *replica
	// subsumed are the replicas that the snapshot proves obsolete.
	subsumed []*replica
	// clearedSpan covers the snapshot's span and theirs.
	clearedSpan *pb.Span
	// log and changes are the Raft state and the records after the installation.
	log     *raftlog.Log
	changes changeSet
}

// ReceiveSnapshot serves one snapshot stream. Nothing changes until the whole snapshot has arrived;
// then one atomic write replaces the data, the records and the log.
func (manager *Manager) ReceiveSnapshot(ctx context.Context, stream SnapshotReceiver) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	header := first.Header
	if header.GetRecord().GetState().GetRange().GetSpan().IsEmpty() {
		return errors.New("snapshot stream does not start with a header")
	}
	if err := checkReplicaRecord(header.Record); err != nil {
		return fmt.Errorf("snapshot of range_id=%d: %w", header.Record.State.Range.RangeId, err)
	}
	plan, err := callLoop(ctx, manager, func(finish func(*installPlan)) { finish(manager.planInstall(header)) })
	if err != nil {
		return err
	}
	response := plan.response
	if response == nil {
		if response, err = manager.receiveAndInstall(ctx, stream, header); err != nil {
			return err
		}
	}
	if response.IsComplete {
		if err := manager.Sync(ctx); err != nil {
			return err
		}
	}
	return stream.Send(response)
}

func (manager *Manager) receiveAndInstall(ctx context.Context, stream SnapshotReceiver, header *pb.SnapshotHeader) (*pb.SnapshotResponse, error) {
	select {
	case manager.incomingSnapshotSlots <- struct{}{}:
		defer func() { <-manager.incomingSnapshotSlots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := stream.Send(&pb.SnapshotResponse{}); err != nil {
		return nil, err
	}
	staging := newSnapshotStaging(manager, header)
	defer staging.release()
	for isLast := false; !isLast; {
		chunk, err := stream.Recv()
		if err == nil {
			isLast, err = chunk.IsLast, staging.addChunk(chunk)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := errors.Join(staging.finishBody(), faults.Reach(ctx, "replica.snapshot.before_install")); err != nil {
		return nil, err
	}
	// From here on ctx is ignored: an installation that has begun must end.
	ctx = context.WithoutCancel(ctx)
	plan, err := callLoop(ctx, manager, func(finish func(*installPlan)) { manager.beginInstall(header, finish) })
	if err != nil {
		return nil, err
	}
	if plan.response != nil {
		return plan.response, nil
	}
	if err := staging.commit(ctx, plan); err != nil {
		manager.stop(fmt.Errorf("install snapshot of range_id=%d: %w", header.Record.State.Range.RangeId, err))
		return nil, err
	}
	_ = faults.Reach(ctx, "replica.snapshot.after_install")
	rejection := manager.runInLoop(ctx, func() *pb.Error {
		manager.finishInstall(header, plan)
		return nil
	})
	return &pb.SnapshotResponse{Error: rejection, IsComplete: rejection == nil}, nil
}

func refuseSnapshot(format string, arguments ...any) *installPlan {
	return &installPlan{response: &pb.SnapshotResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)}}
}

func (manager *Manager) planInstall(header *pb.SnapshotHeader) *installPlan {
	descriptor := header.Record.State.Range
	switch {
	case header.ToStoreId != manager.config.StoreID || findMember(descriptor, header.ToReplicaId).GetStoreId() != header.ToStoreId:
		return refuseSnapshot("snapshot for replica_id=%d on store_id=%d does not belong on store_id=%d", header.ToReplicaId, header.ToStoreId, manager.config.StoreID)
	case manager.isKeyspaceDropped(descriptor.Span.StartKey):
		return &installPlan{response: &pb.SnapshotResponse{Error: makeDroppedError(descriptor.Span.StartKey)}}
	case manager.isBeingInstalled(descriptor):
		return refuseSnapshot("another snapshot overlaps %s", descriptor.Span.FormatHex())
	case header.ToReplicaId < manager.readTombstone(descriptor.RangeId).GetMinReplicaId():
		return refuseSnapshot("replica_id=%d of range_id=%d has been destroyed", header.ToReplicaId, descriptor.RangeId)
	}
	plan := &installPlan{clearedSpan: descriptor.Span.CloneVT()}
	if own := manager.replicas[descriptor.RangeId]; own != nil && own.replicaID == header.ToReplicaId {
		own.processRaftOutput()
		hasEntry, err := own.log.HasEntry(header.Index, header.Term)
		requireSuccess(err)
		isRepair := own.isDamaged() && own.applied.index <= header.Index
		if !isRepair && (own.applied.index >= header.Index || hasEntry && !own.isApplyBlocked) {
			return &installPlan{response: &pb.SnapshotResponse{IsComplete: true}}
		}
		plan.own = own
	}
	if manager.isDiskFull.Load() {
		return &installPlan{response: &pb.SnapshotResponse{Error: manager.makeDiskFullError()}}
	}
	for _, other := range manager.listOverlappingReplicas(descriptor.Span, math.MaxInt) {
		if other != plan.own {
			// A frozen replica at the start of the span has its left neighbour outside the snapshot.
			isNeeded := bytes.Equal(other.startKey, descriptor.Span.StartKey) && other.isNeededByMerge()
			if isNeeded || !other.isObsolete(descriptor) {
				// It will split, merge or turn out to be obsolete once it hears from its group.
				other.requestAllStatuses()
				other.suspectLeader()
				return refuseSnapshot("range_id=%d at epoch=%d overlaps %s", other.rangeID, other.getDescriptor().Epoch, descriptor.Span.FormatHex())
			}
			plan.subsumed = append(plan.subsumed, other)
		}
		if endKey := other.getDescriptor().Span.EndKey; bytes.Compare(endKey, plan.clearedSpan.EndKey) > 0 {
			plan.clearedSpan.EndKey = endKey
		}
	}
	return plan
}

func (plan *installPlan) listReplicas() []*replica {
	if plan.own == nil {
		return plan.subsumed
	}
	return append(slices.Clip(plan.subsumed), plan.own)
}

// beginInstall suspends the replicas that the snapshot replaces and reserves their span.
func (manager *Manager) beginInstall(header *pb.SnapshotHeader, finish func(*installPlan)) {
	plan := manager.planInstall(header)
	for _, replaced := range plan.listReplicas() {
		if replaced.isBusy {
			replaced.runWhenIdle(func() { manager.beginInstall(header, finish) })
			return
		}
	}
	defer finish(plan)
	if plan.response != nil {
		return
	}
	descriptor := header.Record.State.Range
	for _, replaced := range plan.listReplicas() {
		replaced.processRaftOutput()
		requireSuccess(replaced.log.Save(manager.batch)) // Checkpoints skip a suspended replica.
		replaced.isBusy, replaced.isInstalling = true, true
		replaced.hideFromViews()
		replaced.failRequests(replaced.makeNotLeaderError())
		replaced.unloadNode()
	}
	manager.commitBatch()
	manager.installs[descriptor.RangeId] = plan.clearedSpan
	plan.changes = changeSet{}
	for _, obsolete := range plan.subsumed {
		requireSuccess(obsolete.writeRemoval(plan.changes, descriptor))
	}
	log := raftlog.New(manager.config.DB, descriptor.RangeId, &pb.LogRecord{
		ReplicaId: header.ToReplicaId,
		// A voter may have voted before this store lost it.
		IsRecoveryUnfinished: isVoter(descriptor, header.ToReplicaId) && manager.mayHaveForgotten(),
	})
	if plan.own != nil {
		log = plan.own.log
	}
	var err error
	plan.log, err = log.Restore(plan.changes, header.Index, header.Term)
	applied := makeSnapshotState(header)
	requireSuccess(errors.Join(err, applied.writeAll(plan.changes)))
}

func makeSnapshotState(header *pb.SnapshotHeader) appliedState {
	return appliedState{header.Record.State, header.Record.Merge, header.Record.Freeze, header.Index, header.Term}
}

func (manager *Manager) finishInstall(header *pb.SnapshotHeader, plan *installPlan) {
	applied := makeSnapshotState(header)
	descriptor := applied.state.Range
	delete(manager.installs, descriptor.RangeId)
	for _, obsolete := range plan.subsumed {
		obsolete.finishRemoval()
	}
	installed := plan.own
	if installed == nil {
		installed = manager.newReplica(plan.log, applied)
		manager.registerReplica(installed)
		if installed.log.Record.IsRecoveryUnfinished {
			installed.startRecovery()
		}
	} else {
		installed.viewMutex.Lock()
		installed.published, installed.isHidden = applied, false
		installed.viewMutex.Unlock()
		installed.log, installed.applied, installed.isInstalling = plan.log, applied, false
		installed.loadNode()
		installed.suspectLeader()
		installed.postponeCampaign(1)
	}
	for _, replaced := range plan.listReplicas() {
		replaced.markIdle()
	}
	manager.reports.addReplica(installed, true)
	rangeEventCounter.WithLabelValues("snapshot_installed").Inc()
	if !manager.isKeyspaceDropped(installed.startKey) {
		manager.replayEarlyMessages(installed.rangeID)
	} else if plan.own == nil {
		installed.destroy(nil)
	}
}
