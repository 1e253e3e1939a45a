package replica

import (
	"context"
	"slices"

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
		return makeAdminResponse(nil, server.recoverFromRetainedSpans(ctx, newest, request.MinEpoch))
	}
	if own := survivor.GetPublishedState().State.Range; own.Epoch > newest.Epoch {
		newest = own
	}
	if !newest.HasQuorum(func(member *pb.Replica) bool { return member.StoreId == request.StoreId }) {
		if rejection := server.recoverFromSurvivor(ctx, survivor, newest, request); rejection != nil {
			return makeAdminResponse(nil, rejection)
		}
	}
	return makeAdminResponse([]*pb.RangeRoute{survivor.MakeRoute()}, manager.syncDatabase(ctx))
}

func (server AdminServer) recoverFromSurvivor(ctx context.Context, survivor *multiraft.Replica, newest *pb.RangeDescriptor, request *pb.RecoverRangeRequest) *pb.Error {
	manager := server.Manager
	ctx, cancel := manager.withTickTimeout(ctx, 4*multiraft.RequestTimeoutTicks)
	defer cancel()
	var storeIDs []uint64
	rejection := manager.runInLoop(ctx, func() (rejection *pb.Error) {
		storeIDs, rejection = manager.core.ListSurvivors(newest)
		return rejection
	})
	if rejection != nil {
		return rejection
	}
	if rejection := server.checkBestSurvivor(ctx, newest, storeIDs); rejection != nil {
		return rejection
	}
	if rejection := manager.waitForCondition(ctx, survivor, survivor.MakeForcedApplyCondition()); rejection != nil {
		return rejection
	}
	return manager.waitInLoop(ctx, func(finish func(*pb.Error)) {
		survivor.BecomeSoleVoter(newest, request.FollowingRanges, request.MinEpoch, finish)
	})
}

// recoverFromRetainedSpans continues a range whose replicas were all on stores whose loss is accepted.
func (server AdminServer) recoverFromRetainedSpans(ctx context.Context, newest *pb.RangeDescriptor, minEpoch uint64) *pb.Error {
	manager := server.Manager
	var storeIDs []uint64
	rejection := manager.runInLoop(ctx, func() *pb.Error {
		// Survivors without a replica form no quorum, however many they are.
		storeIDs, _ = manager.core.ListSurvivors(newest)
		if len(storeIDs) == len(newest.Replicas) || !slices.Contains(storeIDs, manager.config.StoreID) {
			return manager.registry.MakeMissingRangeError(newest.RangeId)
		}
		return nil
	})
	if rejection != nil {
		return rejection
	}
	if rejection := server.checkBestSurvivor(ctx, newest, storeIDs); rejection != nil {
		return rejection
	}
	if rejection := manager.runInLoop(ctx, func() *pb.Error { return manager.core.RestoreRetainedSpans(newest, minEpoch) }); rejection != nil {
		return rejection
	}
	return manager.syncDatabase(ctx)
}

// checkBestSurvivor refuses if another of the surviving storeIDs has a more recent log or, if none has a log, a
// descriptor of the range's keys. That store is about to apply the split, or has seen the range move on.
func (server AdminServer) checkBestSurvivor(ctx context.Context, newest *pb.RangeDescriptor, storeIDs []uint64) (rejection *pb.Error) {
	manager, isDescriptorKnown := server.Manager, false
	best, bestStoreID := multiraft.LogPosition{}, manager.config.StoreID
	for _, storeID := range storeIDs {
		response := manager.callPeer(ctx, storeID, &pb.PeerRequest{RangeId: newest.RangeId, Request: &pb.PeerRequest_DescribeLog{DescribeLog: newest.Span}}, peerCallTicks)
		if response.Error != nil {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d may hold a more recent replica of range_id=%d: %v", storeID, newest.RangeId, response.Error)
		}
		if position := (multiraft.LogPosition{Term: response.Term, Index: response.Index}); best.IsBefore(position) {
			best, bestStoreID = position, storeID
		}
		isDescriptorKnown = isDescriptorKnown || len(response.Routes) > 0
	}
	if best.Term == 0 && isDescriptorKnown {
		return manager.registry.MakeMissingRangeError(newest.RangeId)
	}
	if bestStoreID != manager.config.StoreID {
		rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "store_id=%d holds the most recent replica of range_id=%d", bestStoreID, newest.RangeId)
		rejection.Routes = []*pb.RangeRoute{{Range: newest, LeaderStoreId: bestStoreID}}
	}
	return rejection
}

// describeLog answers checkBestSurvivor. A replica that has never existed has an empty log, and retained data has term 0.
func (manager *Manager) describeLog(ctx context.Context, rangeID uint64, span *pb.Span) *pb.PeerResponse {
	response, err := callLoop(ctx, manager, func(finish func(*pb.PeerResponse)) {
		response := &pb.PeerResponse{}
		if member := manager.registry.FindReplica(rangeID); member != nil {
			record := member.GetStatus().Log
			response.Term, response.Index = record.LastTerm, record.LastIndex
		} else {
			response.Index = manager.core.JoinRetainedSpans(&pb.RangeDescriptor{Span: span}).GetAppliedIndex()
			response.Routes = manager.registry.MakeMissingRangeError(rangeID).Routes
			for _, other := range manager.registry.ListOverlappingReplicas(span, 1) {
				response.Routes = append(response.Routes, other.MakeRoute())
			}
		}
		finish(response)
	})
	if err != nil {
		return &pb.PeerResponse{Error: manager.registry.MakeUnavailableError(err)}
	}
	return response
}
