package replica

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// peerCallTicks bounds one attempt of a call that needs only a round of replication.
	peerCallTicks = 20
	// maxSnapshotFailureCount is the number of failed snapshots after which a move is undone.
	maxSnapshotFailureCount = 8
)

// AdminServer serves RangeAdmin for a Manager.
type AdminServer struct {
	pb.UnimplementedRangeAdminServer
	Manager *Manager
}

func makeAdminResponse(routes []*pb.RangeRoute, rejection *pb.Error) (*pb.AdminResponse, error) {
	return &pb.AdminResponse{Routes: routes, Error: rejection}, nil
}

// CreateRanges implements pb.RangeAdminServer. The ranges elect a leader at their first request.
func (server AdminServer) CreateRanges(ctx context.Context, request *pb.CreateRangesRequest) (*pb.AdminResponse, error) {
	return makeAdminResponse(nil, server.Manager.createRanges(ctx, request))
}

// DropKeyspaces implements pb.RangeAdminServer.
func (server AdminServer) DropKeyspaces(ctx context.Context, request *pb.DropKeyspacesRequest) (*pb.AdminResponse, error) {
	for _, keyspaceID := range request.KeyspaceIds {
		if rejection := server.Manager.dropKeyspace(ctx, keyspaceID); rejection != nil {
			return makeAdminResponse(nil, rejection)
		}
	}
	return makeAdminResponse(nil, nil)
}

// Split implements pb.RangeAdminServer. Without split keys it may use fewer ids than it is given.
func (server AdminServer) Split(ctx context.Context, request *pb.SplitRequest) (*pb.AdminResponse, error) {
	return makeAdminResponse(server.Manager.splitRange(ctx, request))
}

// Merge implements pb.RangeAdminServer.
func (server AdminServer) Merge(ctx context.Context, request *pb.MergeRequest) (*pb.AdminResponse, error) {
	return makeAdminResponse(server.Manager.mergeRanges(ctx, request))
}

// ChangeReplicas implements pb.RangeAdminServer.
func (server AdminServer) ChangeReplicas(ctx context.Context, request *pb.ChangeReplicasRequest) (*pb.AdminResponse, error) {
	return makeAdminResponse(server.Manager.changeReplicas(ctx, request))
}

// TransferLeader implements pb.RangeAdminServer.
func (server AdminServer) TransferLeader(ctx context.Context, request *pb.TransferLeaderRequest) (*pb.AdminResponse, error) {
	manager := server.Manager
	return makeAdminResponse(manager.runChange(ctx, request.Header, func(replica *replica, applied appliedState) ([]*pb.RangeRoute, *pb.Error) {
		target := applied.state.Range.FindReplica(request.TargetStoreId)
		if target == nil || target.Role == roleLearner || target.Role == roleOutgoing {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "store_id=%d has no voter of range_id=%d", request.TargetStoreId, replica.rangeID)
		}
		rejection := manager.transferLeader(ctx, replica, target)
		return []*pb.RangeRoute{replica.makeRoute()}, rejection
	}))
}

// runChange runs change on the range's leader, unless another one is running. The exclusion only
// avoids wasted work: the commands are validated when they are applied.
func (manager *Manager) runChange(ctx context.Context, header *pb.RangeHeader,
	change func(*replica, appliedState) ([]*pb.RangeRoute, *pb.Error),
) ([]*pb.RangeRoute, *pb.Error) {
	replica, applied, rejection := manager.confirmLeadership(ctx, header)
	if rejection != nil {
		return nil, rejection
	}
	// Events run in order, so the release follows the acquisition even if ctx ends first.
	isAcquired := false
	defer manager.events.postEvents(func() {
		if isAcquired {
			replica.isChanging, replica.abandonedTicks = false, abandonedMoveTicks
		}
	})
	rejection = manager.runInLoop(ctx, func() *pb.Error {
		if replica.isChanging {
			return makeBusyError(replica.rangeID)
		}
		isAcquired, replica.isChanging = true, true
		replica.snapshotFailureCount, replica.snapshotError = 0, nil
		return nil
	})
	if rejection != nil {
		return nil, rejection
	}
	return change(replica, applied)
}

// finishAbandonedChange makes a leader abort a merge, or settle a move, that nobody is driving.
func (replica *replica) finishAbandonedChange() {
	manager, applied := replica.manager, replica.applied
	if replica.isChanging || applied.merge == nil && !isMoving(applied.state.Range) {
		replica.abandonedTicks = 0
		return
	}
	if replica.abandonedTicks++; applied.merge == nil && replica.abandonedTicks < abandonedMoveTicks {
		return
	}
	replica.isChanging = true
	manager.tasks.Go(func() {
		ctx, cancel := manager.withTickTimeout(manager.lifetime, requestTimeoutTicks)
		defer cancel()
		var rejection *pb.Error
		if applied.merge != nil {
			rejection = manager.abortMerge(ctx, replica, applied.merge)
		} else {
			_, rejection = manager.moveRange(ctx, replica, listFinalVoterStores(applied.state.Range))
		}
		manager.config.Logger.Debug("settled an abandoned change", slog.Uint64("range_id", replica.rangeID), slog.Any("error", rejection.AsError()))
		manager.events.postEvents(func() { replica.isChanging, replica.abandonedTicks = false, 0 })
	})
}

func (manager *Manager) reachPoint(ctx context.Context, point string) *pb.Error {
	if err := faults.Reach(ctx, point); err != nil {
		return manager.makeUnavailableError(err)
	}
	return nil
}

func (manager *Manager) splitRange(ctx context.Context, request *pb.SplitRequest) ([]*pb.RangeRoute, *pb.Error) {
	return manager.runChange(ctx, request.Header, func(replica *replica, applied appliedState) ([]*pb.RangeRoute, *pb.Error) {
		split := &pb.SplitRequest{SplitKeys: request.SplitKeys, NewRangeIds: request.NewRangeIds}
		if len(split.SplitKeys) == 0 {
			view, _, rejection := replica.openView()
			if rejection != nil {
				return nil, rejection
			}
			splitKeys, err := manager.config.StateMachine.ChooseSplitKeys(view, len(split.NewRangeIds))
			view.Close()
			if err != nil {
				return nil, manager.makeUnavailableError(err)
			}
			if len(splitKeys) == 0 {
				return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "range_id=%d has too few keys to split", replica.rangeID)
			}
			split.SplitKeys, split.NewRangeIds = splitKeys, split.NewRangeIds[:len(splitKeys)]
		}
		descriptor := applied.state.Range
		result := manager.proposeCommand(ctx, replica.rangeID, &pb.RaftCommand{Epoch: descriptor.Epoch, Command: &pb.RaftCommand_Split{Split: split}})
		if result.rejection != nil {
			return nil, result.rejection
		}
		var routes []*pb.RangeRoute
		for _, part := range manager.listOverlappingReplicas(descriptor.Span, len(split.SplitKeys)+1) {
			routes = append(routes, part.makeRoute())
		}
		return routes, nil
	})
}

func (manager *Manager) changeReplicas(ctx context.Context, request *pb.ChangeReplicasRequest) ([]*pb.RangeRoute, *pb.Error) {
	storeIDs := slices.Compact(slices.Sorted(slices.Values(request.VoterStoreIds)))
	if len(storeIDs) == 0 || storeIDs[0] == 0 || len(storeIDs) != len(request.VoterStoreIds) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "voter_store_ids=%v (expected distinct store ids)", request.VoterStoreIds)
	}
	return manager.runChange(ctx, request.Header, func(replica *replica, _ appliedState) ([]*pb.RangeRoute, *pb.Error) {
		return manager.moveRange(ctx, replica, storeIDs)
	})
}

// moveRange takes the steps of planMembershipStep. A leader that is leaving hands the rest to its successor.
func (manager *Manager) moveRange(ctx context.Context, replica *replica, storeIDs []uint64) ([]*pb.RangeRoute, *pb.Error) {
	for {
		current := replica.getPublishedState().state.Range
		next := planMembershipStep(current, storeIDs)
		if next == nil {
			return []*pb.RangeRoute{replica.makeRoute()}, nil
		}
		if findMember(current, replica.replicaID).GetRole() == roleOutgoing {
			return manager.handOverMove(ctx, replica, &pb.ChangeReplicasRequest{Header: current.MakeHeader(), VoterStoreIds: storeIDs})
		}
		rejection := manager.waitForIncomingVoters(ctx, replica, next)
		if rejection == nil {
			rejection = manager.reachPoint(ctx, "replica.move.before_step")
		}
		if rejection == nil {
			command := &pb.RaftCommand{Epoch: current.Epoch, Command: &pb.RaftCommand_ChangeReplicas{ChangeReplicas: next}}
			rejection = manager.proposeCommand(ctx, replica.rangeID, command).rejection
		}
		if rejection != nil {
			return nil, rejection
		}
	}
}

// waitForIncomingVoters returns once the learners that next promotes have caught up, and the
// voters of next that remain alive would be a quorum.
func (manager *Manager) waitForIncomingVoters(ctx context.Context, replica *replica, next *pb.RangeDescriptor) *pb.Error {
	if !isJoint(next) {
		return nil
	}
	targetIndex := replica.getPublishedState().index
	return manager.watchReplica(ctx, replica, func() (bool, *pb.Error) {
		if !replica.isLeader.Load() {
			return false, replica.makeNotLeaderError()
		}
		if replica.snapshotFailureCount >= maxSnapshotFailureCount || replica.snapshotError.GetCode() == pb.ErrorCode_ERROR_CODE_DISK_FULL {
			return false, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "snapshot of range_id=%d: %v", replica.rangeID, replica.snapshotError)
		}
		isAlive := func(member *pb.Replica) bool { return manager.isStoreAlive(member.StoreId) }
		isCaughtUp := true
		for _, member := range next.Replicas {
			if member.Role == roleIncoming && (!isAlive(member) || !next.HasQuorum(isAlive)) {
				return false, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "move of range_id=%d to store_id=%d: a required store is unreachable", replica.rangeID, member.StoreId)
			}
			isCaughtUp = isCaughtUp && (member.Role != roleIncoming || replica.getMatchIndex(member.ReplicaId) >= targetIndex)
		}
		return isCaughtUp, nil
	})
}

func (manager *Manager) handOverMove(ctx context.Context, replica *replica, request *pb.ChangeReplicasRequest) ([]*pb.RangeRoute, *pb.Error) {
	successor, err := callLoop(ctx, manager, func(finish func(*pb.Replica)) { finish(replica.chooseSuccessor()) })
	if err != nil || successor == nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d has no live voter to take over", replica.rangeID)
	}
	if rejection := manager.transferLeader(ctx, replica, successor); rejection != nil {
		return nil, rejection
	}
	response := manager.callPeer(ctx, successor.StoreId,
		&pb.PeerRequest{RangeId: replica.rangeID, Request: &pb.PeerRequest_ChangeReplicas{ChangeReplicas: request}}, requestTimeoutTicks)
	return response.Routes, response.Error
}

func (manager *Manager) transferLeader(ctx context.Context, replica *replica, target *pb.Replica) *pb.Error {
	if target.ReplicaId == replica.replicaID {
		return nil
	}
	// Proposals wait during a transfer, and a target with an unapplied membership change would not campaign.
	index := replica.getPublishedState().index
	manager.announceCommitIndex(replica)
	if rejection := manager.waitOnStore(ctx, target.StoreId, replica.rangeID, index); rejection != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d cannot take over range_id=%d: %v", target.StoreId, replica.rangeID, rejection)
	}
	ctx, cancel := manager.withTickTimeout(ctx, requestTimeoutTicks)
	defer cancel()
	isStarted := false
	return manager.watchReplica(ctx, replica, func() (bool, *pb.Error) {
		switch isLeader := replica.isLeader.Load(); {
		case replica.leaderID == target.ReplicaId:
			return true, nil
		case isLeader && !isStarted:
			isStarted = true
			replica.startTransfer(target)
		case isLeader && replica.transferEndTick == 0:
			return false, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d did not take over range_id=%d", target.StoreId, replica.rangeID)
		case !isLeader && replica.leaderID != 0:
			return false, replica.makeNotLeaderError()
		}
		return false, nil
	})
}

// announceCommitIndex makes the followers of a leader apply what is committed, without waiting for a tick.
func (manager *Manager) announceCommitIndex(replica *replica) {
	manager.events.postEvents(func() {
		if replica.isActive() && replica.isLeader.Load() {
			replica.sendCommitsEagerly()
			replica.stepLocalMessage(raftpb.MsgBeat)
		}
	})
}

// waitOnStore makes one attempt to wait until a store has applied and synced an index of a range.
func (manager *Manager) waitOnStore(ctx context.Context, storeID, rangeID, index uint64) *pb.Error {
	return manager.callPeer(ctx, storeID, &pb.PeerRequest{RangeId: rangeID, Request: &pb.PeerRequest_WaitForIndex{WaitForIndex: index}}, peerCallTicks).Error
}

func (manager *Manager) waitUntilSynced(ctx context.Context, rangeID, index uint64) *pb.Error {
	replica := manager.findReplica(rangeID)
	if replica == nil {
		return manager.makeMissingRangeError(rangeID)
	}
	if rejection := manager.watchReplica(ctx, replica, func() (bool, *pb.Error) { return replica.applied.index >= index, nil }); rejection != nil {
		return rejection
	}
	return manager.syncDatabase(ctx)
}

// waitOnVoters calls waitOnStore for all voters at once, and returns the failures by store id.
func (manager *Manager) waitOnVoters(ctx context.Context, descriptor *pb.RangeDescriptor, index uint64) map[uint64]*pb.Error {
	failures := map[uint64]*pb.Error{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, member := range descriptor.Replicas {
		if member.Role == roleLearner {
			continue
		}
		group.Go(func() {
			if rejection := manager.waitOnStore(ctx, member.StoreId, descriptor.RangeId, index); rejection != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures[member.StoreId] = rejection
			}
		})
	}
	group.Wait()
	return failures
}

// chooseReplicationTarget returns the same index to every attempt on a sealed range at one epoch.
// A follower that stays behind a stream of writes would never reach the latest one.
func (replica *replica) chooseReplicationTarget(applied appliedState) uint64 {
	if !applied.state.IsSealed {
		return applied.index
	}
	replica.viewMutex.Lock()
	defer replica.viewMutex.Unlock()
	if epoch := applied.state.Range.Epoch; replica.sealTarget.epoch != epoch {
		replica.sealTarget.epoch, replica.sealTarget.index = epoch, applied.index
	}
	return replica.sealTarget.index
}

// WaitUntilReplicated implements Ranges. It makes one attempt; the caller retries ERROR_CODE_UNAVAILABLE.
func (manager *Manager) WaitUntilReplicated(ctx context.Context, header *pb.RangeHeader) error {
	replica, applied, rejection := manager.confirmLeadership(ctx, header)
	if rejection != nil {
		return rejection
	}
	descriptor := applied.state.Range
	manager.announceCommitIndex(replica)
	index := replica.chooseReplicationTarget(applied)
	failures := manager.waitOnVoters(ctx, descriptor, index)
	if len(failures) == 0 {
		return nil
	}
	if rejection := checkExactEpoch(replica.getPublishedState().state.Range, descriptor.Epoch); rejection != nil {
		return replica.addRoutes(rejection)
	}
	return manager.runInLoop(ctx, func() *pb.Error {
		isDurable := descriptor.HasQuorum(func(member *pb.Replica) bool { return failures[member.StoreId] == nil })
		for storeID, failure := range failures {
			if !isDurable || manager.isStoreAlive(storeID) {
				return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d has not synced index=%d of range_id=%d: %v",
					storeID, index, descriptor.RangeId, failure)
			}
		}
		return nil
	}).AsError()
}
