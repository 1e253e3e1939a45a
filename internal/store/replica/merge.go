package replica

// A merge is a transaction whose record is in the left range's log:
//
//  1. left:  begin_merge, which excludes every other change of the left descriptor.
//  2. right: freeze, after which the range rejects reads and writes.
//  3. Every replica of the right range applies and syncs the freeze.
//  4. left:  commit_merge, at which each store absorbs its own right replica.
//
// A leader of the left range that finds a record without a coordinator proposes abort_merge, which
// excludes commit_merge, then unfreeze on the right range, then end_merge. The right range never
// decides by itself, so it cannot resume after the left one has taken over its keys.

import (
	"context"
	"slices"

	"rangefill/internal/rpc/pb"
)

func (manager *Manager) mergeRanges(ctx context.Context, request *pb.MergeRequest) ([]*pb.RangeRoute, *pb.Error) {
	return manager.runChange(ctx, request.Left, func(left *replica, applied appliedState) ([]*pb.RangeRoute, *pb.Error) {
		leftDescriptor := applied.state.Range
		rightDescriptor, rejection := manager.prepareMerge(ctx, leftDescriptor, request.Right)
		if rejection != nil {
			return nil, rejection
		}
		begin := manager.proposeCommand(ctx, left.rangeID,
			&pb.RaftCommand{Epoch: leftDescriptor.Epoch, Command: &pb.RaftCommand_BeginMerge{BeginMerge: rightDescriptor}})
		if begin.rejection != nil {
			return nil, begin.rejection
		}
		// From here on a failure leaves the record to finishAbandonedChange.
		freeze := &pb.FreezeState{LeftRangeId: left.rangeID, LeftEpoch: leftDescriptor.Epoch, MergeId: begin.index}
		if rejection := manager.freezeRange(ctx, rightDescriptor, freeze); rejection != nil {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "cannot freeze range_id=%d: %v", rightDescriptor.RangeId, rejection)
		}
		commit := manager.proposeCommand(ctx, left.rangeID, &pb.RaftCommand{Command: &pb.RaftCommand_CommitMerge{CommitMerge: begin.index}})
		if commit.rejection != nil {
			return nil, commit.rejection
		}
		return []*pb.RangeRoute{left.makeRoute()}, nil
	})
}

// prepareMerge returns the right descriptor, unless the merge is bound to fail and would only block the ranges.
func (manager *Manager) prepareMerge(ctx context.Context, left *pb.RangeDescriptor, header *pb.RangeHeader) (*pb.RangeDescriptor, *pb.Error) {
	result := manager.submitRequest(ctx, header.GetRangeId(), &request{epoch: header.GetEpoch(), mode: ReadFromAnyReplica})
	if result.rejection != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "right range_id=%d: %v", header.GetRangeId(), result.rejection)
	}
	applied := result.replica.getPublishedState()
	right := applied.state.Range
	if rejection := checkExactEpoch(right, header.GetEpoch()); rejection != nil {
		return nil, result.replica.addRoutes(rejection)
	}
	if applied.merge != nil {
		return nil, makeBusyError(right.RangeId)
	}
	if rejection := checkMergeable(left, right); rejection != nil {
		return nil, rejection
	}
	for storeID, failure := range manager.waitOnVoters(ctx, right, applied.index) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d is not ready to merge range_id=%d: %v", storeID, right.RangeId, failure)
	}
	return right, nil
}

func (manager *Manager) freezeRange(ctx context.Context, right *pb.RangeDescriptor, freeze *pb.FreezeState) *pb.Error {
	if rejection := manager.reachPoint(ctx, "replica.merge.before_freeze"); rejection != nil {
		return rejection
	}
	response := manager.proposeOnLeader(ctx, right, &pb.RaftCommand{Epoch: right.Epoch, Command: &pb.RaftCommand_Freeze{Freeze: freeze}})
	if response.Error != nil {
		return response.Error
	}
	for _, failure := range manager.waitOnVoters(ctx, right, response.Index) {
		return failure
	}
	return manager.reachPoint(ctx, "replica.merge.before_commit")
}

func (manager *Manager) abortMerge(ctx context.Context, left *replica, merge *pb.MergeState) *pb.Error {
	if !merge.IsAborted {
		abort := manager.proposeCommand(ctx, left.rangeID, &pb.RaftCommand{Command: &pb.RaftCommand_AbortMerge{AbortMerge: merge.MergeId}})
		if abort.rejection != nil {
			return abort.rejection
		}
	}
	right := merge.Right
	response := manager.proposeOnLeader(ctx, right, &pb.RaftCommand{Epoch: right.Epoch, Command: &pb.RaftCommand_Unfreeze{Unfreeze: &pb.Empty{}}})
	if response.Error != nil && !hasLeftEpoch(right, response.Error) {
		return response.Error
	}
	rangeEventCounter.WithLabelValues("merge_aborted").Inc()
	return manager.proposeCommand(ctx, left.rangeID, &pb.RaftCommand{Command: &pb.RaftCommand_EndMerge{EndMerge: merge.MergeId}}).rejection
}

// hasLeftEpoch reports whether a rejection proves that the range has a later epoch than
// descriptor's. It then is not frozen at that epoch and never will be.
func hasLeftEpoch(descriptor *pb.RangeDescriptor, rejection *pb.Error) bool {
	return slices.ContainsFunc(rejection.GetRoutes(), func(route *pb.RangeRoute) bool {
		return route.Range.RangeId == descriptor.RangeId && route.Range.Epoch > descriptor.Epoch
	})
}

// proposeOnLeader proposes an idempotent command wherever the range's leader is.
func (manager *Manager) proposeOnLeader(ctx context.Context, descriptor *pb.RangeDescriptor, command *pb.RaftCommand) *pb.PeerResponse {
	request := &pb.PeerRequest{RangeId: descriptor.RangeId, Request: &pb.PeerRequest_Propose{Propose: command}}
	storeID := manager.config.StoreID
	for attemptIndex := 0; ; attemptIndex++ {
		response := manager.callPeer(ctx, storeID, request, peerCallTicks)
		switch response.Error.GetCode() {
		case pb.ErrorCode_ERROR_CODE_NOT_LEADER, pb.ErrorCode_ERROR_CODE_RANGE_NOT_FOUND, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		default:
			return response
		}
		if attemptIndex == 2*len(descriptor.Replicas) || hasLeftEpoch(descriptor, response.Error) || ctx.Err() != nil {
			return response
		}
		storeID = descriptor.Replicas[attemptIndex%len(descriptor.Replicas)].StoreId
		if routes := response.Error.Routes; len(routes) > 0 && routes[0].LeaderStoreId != 0 {
			storeID = routes[0].LeaderStoreId
		}
	}
}
