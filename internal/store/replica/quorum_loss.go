package replica

import (
	"context"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
)

// RecoverRange implements pb.RangeAdminServer.
func (server AdminServer) RecoverRange(ctx context.Context, request *pb.RecoverRangeRequest) (*pb.AdminResponse, error) {
	manager, newest := server.Manager, request.Range
	if request.StoreId != manager.config.StoreID || newest.GetSpan().IsEmpty() {
		return makeAdminResponse(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST,
			"store_id=%d (expected %d), range={%v} (expected a span)", request.StoreId, manager.config.StoreID, newest))
	}
	survivor := manager.registry.FindReplica(newest.RangeId)
	if survivor == nil {
		return makeAdminResponse(nil, manager.registry.MakeMissingRangeError(newest.RangeId))
	}
	if own := survivor.GetPublishedState().State.Range; own.Epoch > newest.Epoch {
		newest = own
	}
	if !newest.HasQuorum(func(member *pb.Replica) bool { return member.StoreId == request.StoreId }) {
		if rejection := server.recoverFromSurvivor(ctx, survivor, newest, request.FollowingRanges); rejection != nil {
			return makeAdminResponse(nil, rejection)
		}
	}
	return makeAdminResponse([]*pb.RangeRoute{survivor.MakeRoute()}, manager.syncDatabase(ctx))
}

func (server AdminServer) recoverFromSurvivor(ctx context.Context, survivor *multiraft.Replica, newest *pb.RangeDescriptor, following []*pb.RangeDescriptor) *pb.Error {
	manager := server.Manager
	ctx, cancel := manager.withTickTimeout(ctx, 4*multiraft.RequestTimeoutTicks)
	defer cancel()
	if rejection := server.checkBestSurvivor(ctx, newest); rejection != nil {
		return rejection
	}
	if rejection := manager.waitForCondition(ctx, survivor, survivor.MakeForcedApplyCondition()); rejection != nil {
		return rejection
	}
	return manager.waitInLoop(ctx, func(finish func(*pb.Error)) { survivor.BecomeSoleVoter(newest, following, finish) })
}

// checkBestSurvivor refuses unless accepted losses have ended the quorum, and no other survivor has a more recent log.
func (server AdminServer) checkBestSurvivor(ctx context.Context, newest *pb.RangeDescriptor) *pb.Error {
	manager := server.Manager
	var storeIDs []uint64
	rejection := manager.runInLoop(ctx, func() (rejection *pb.Error) {
		storeIDs, rejection = manager.core.ListSurvivors(newest)
		return rejection
	})
	if rejection != nil {
		return rejection
	}
	best, bestStoreID := multiraft.LogPosition{}, manager.config.StoreID
	for _, storeID := range storeIDs {
		response := manager.callPeer(ctx, storeID, &pb.PeerRequest{RangeId: newest.RangeId, Request: &pb.PeerRequest_DescribeLog{DescribeLog: &pb.Empty{}}}, peerCallTicks)
		if response.Error != nil {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d may hold a more recent replica of range_id=%d: %v", storeID, newest.RangeId, response.Error)
		}
		if position := (multiraft.LogPosition{Term: response.Term, Index: response.Index}); best.IsBefore(position) {
			best, bestStoreID = position, storeID
		}
	}
	if bestStoreID != manager.config.StoreID {
		rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "store_id=%d holds the most recent replica of range_id=%d", bestStoreID, newest.RangeId)
		rejection.Routes = []*pb.RangeRoute{{Range: newest, LeaderStoreId: bestStoreID}}
	}
	return rejection
}

// describeLog answers checkBestSurvivor. A replica that has never existed has an empty log.
func (manager *Manager) describeLog(ctx context.Context, rangeID uint64) *pb.PeerResponse {
	response, err := callLoop(ctx, manager, func(finish func(*pb.PeerResponse)) {
		response := &pb.PeerResponse{}
		if member := manager.registry.FindReplica(rangeID); member != nil {
			record := member.GetStatus().Log
			response.Term, response.Index = record.LastTerm, record.LastIndex
		}
		finish(response)
	})
	if err != nil {
		return &pb.PeerResponse{Error: manager.registry.MakeUnavailableError(err)}
	}
	return response
}
