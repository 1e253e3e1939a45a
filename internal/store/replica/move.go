package replica

import (
	"context"
	"slices"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/multiraft"
)

func (server AdminServer) changeReplicas(ctx context.Context, request *pb.ChangeReplicasRequest) ([]*pb.RangeRoute, *pb.Error) {
	storeIDs := slices.Compact(slices.Sorted(slices.Values(request.VoterStoreIds)))
	if len(storeIDs) == 0 || storeIDs[0] == 0 || len(storeIDs) != len(request.VoterStoreIds) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "voter_store_ids=%v (expected distinct store ids)", request.VoterStoreIds)
	}
	return server.runChange(ctx, request.Header, func(replica *multiraft.Replica, _ multiraft.AppliedState) ([]*pb.RangeRoute, *pb.Error) {
		return server.moveRange(ctx, replica, storeIDs)
	})
}

// moveRange takes the steps of membership.PlanStep. A leader that is leaving hands the rest to its successor.
func (server AdminServer) moveRange(ctx context.Context, replica *multiraft.Replica, storeIDs []uint64) ([]*pb.RangeRoute, *pb.Error) {
	for {
		current := replica.GetPublishedState().State.Range
		next := membership.PlanStep(current, storeIDs)
		if next == nil {
			return []*pb.RangeRoute{replica.MakeRoute()}, nil
		}
		if membership.FindMember(current, replica.ReplicaID).GetRole() == membership.Outgoing {
			return server.handOverMove(ctx, replica, &pb.ChangeReplicasRequest{Header: current.MakeHeader(), VoterStoreIds: storeIDs})
		}
		var rejection *pb.Error
		if membership.IsJoint(next) {
			rejection = server.Manager.waitForCondition(ctx, replica, replica.MakePromotionCondition(next, replica.GetPublishedState().Index))
		}
		if rejection == nil {
			rejection = server.reachPoint(ctx, "replica.move.before_step")
		}
		if rejection == nil {
			command := &pb.RaftCommand{Epoch: current.Epoch, Command: &pb.RaftCommand_ChangeReplicas{ChangeReplicas: next}}
			rejection = server.Manager.proposeCommand(ctx, replica.RangeID, command).Rejection
		}
		if rejection != nil {
			return nil, rejection
		}
	}
}

func (server AdminServer) handOverMove(ctx context.Context, replica *multiraft.Replica, request *pb.ChangeReplicasRequest) ([]*pb.RangeRoute, *pb.Error) {
	successor, err := callLoop(ctx, server.Manager, func(finish func(*pb.Replica)) { finish(replica.ChooseSuccessor()) })
	if err != nil || successor == nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d has no live voter to take over", replica.RangeID)
	}
	if rejection := server.transferLeader(ctx, replica, successor); rejection != nil {
		return nil, rejection
	}
	response := server.Manager.callPeer(ctx, successor.StoreId,
		&pb.PeerRequest{RangeId: replica.RangeID, Request: &pb.PeerRequest_ChangeReplicas{ChangeReplicas: request}}, multiraft.RequestTimeoutTicks)
	return response.Routes, response.Error
}

func (server AdminServer) transferLeader(ctx context.Context, replica *multiraft.Replica, target *pb.Replica) *pb.Error {
	manager := server.Manager
	if target.ReplicaId == replica.ReplicaID {
		return nil
	}
	// Proposals wait during a transfer, and a target with an unapplied membership change would not campaign.
	index := replica.GetPublishedState().Index
	manager.events.postEvents(replica.AnnounceCommitIndex)
	if rejection := manager.waitOnStore(ctx, target.StoreId, replica.RangeID, index, false); rejection != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d cannot take over range_id=%d: %v", target.StoreId, replica.RangeID, rejection)
	}
	ctx, cancel := manager.withTickTimeout(ctx, multiraft.RequestTimeoutTicks)
	defer cancel()
	return manager.waitForCondition(ctx, replica, replica.MakeTransferCondition(target))
}
