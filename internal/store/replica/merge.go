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
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/timestampcache"
)

func (server AdminServer) mergeRanges(ctx context.Context, request *pb.MergeRequest) ([]*pb.RangeRoute, *pb.Error) {
	return server.runChange(ctx, request.Left, func(left *multiraft.Replica, applied multiraft.AppliedState) ([]*pb.RangeRoute, *pb.Error) {
		leftDescriptor := applied.State.Range
		rightDescriptor, rejection := server.prepareMerge(ctx, leftDescriptor, request.Right)
		if rejection != nil {
			return nil, rejection
		}
		begin := server.Manager.proposeCommand(ctx, left.RangeID,
			&pb.RaftCommand{Epoch: leftDescriptor.Epoch, Command: &pb.RaftCommand_BeginMerge{BeginMerge: rightDescriptor}})
		if begin.Rejection != nil {
			return nil, begin.Rejection
		}
		// From here on a failure leaves the record to FinishAbandonedChange.
		freeze := &pb.FreezeState{LeftRangeId: left.RangeID, LeftEpoch: leftDescriptor.Epoch, MergeId: begin.Index}
		if rejection := server.freezeRange(ctx, rightDescriptor, freeze); rejection != nil {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "cannot freeze range_id=%d: %v", rightDescriptor.RangeId, rejection)
		}
		commit := server.Manager.proposeCommand(ctx, left.RangeID, &pb.RaftCommand{Command: &pb.RaftCommand_CommitMerge{CommitMerge: begin.Index}})
		if commit.Rejection != nil {
			return nil, commit.Rejection
		}
		return []*pb.RangeRoute{left.MakeRoute()}, nil
	})
}

// prepareMerge returns the right descriptor, unless the merge is bound to fail and would only block the ranges.
func (server AdminServer) prepareMerge(ctx context.Context, left *pb.RangeDescriptor, header *pb.RangeHeader) (*pb.RangeDescriptor, *pb.Error) {
	read := makeRead(header, ReadFromAnyReplica, timestampcache.Scope{})
	result := server.Manager.runRequest(ctx, header.GetRangeId(), read)
	if result.Rejection != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "right range_id=%d: %v", header.GetRangeId(), result.Rejection)
	}
	applied := read.replica.GetPublishedState()
	right := applied.State.Range
	if rejection := multiraft.CheckExactEpoch(right, header.GetEpoch()); rejection != nil {
		return nil, read.replica.AddRoutes(rejection)
	}
	if applied.Merge != nil {
		return nil, multiraft.MakeBusyError(right.RangeId)
	}
	if rejection := multiraft.CheckMergeable(left, right); rejection != nil {
		return nil, rejection
	}
	for _, failure := range server.Manager.waitOnVoters(ctx, right, applied.Index) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d is not ready to merge range_id=%d: %v", failure.storeID, right.RangeId, failure.rejection)
	}
	return right, nil
}

func (server AdminServer) freezeRange(ctx context.Context, right *pb.RangeDescriptor, freeze *pb.FreezeState) *pb.Error {
	if rejection := server.reachPoint(ctx, "replica.merge.before_freeze"); rejection != nil {
		return rejection
	}
	response := server.proposeOnLeader(ctx, right, &pb.RaftCommand{Epoch: right.Epoch, Command: &pb.RaftCommand_Freeze{Freeze: freeze}})
	if response.Error != nil {
		return response.Error
	}
	for _, failure := range server.Manager.waitOnVoters(ctx, right, response.Index) {
		return failure.rejection
	}
	return server.reachPoint(ctx, "replica.merge.before_commit")
}

func (server AdminServer) abortMerge(ctx context.Context, left *multiraft.Replica, merge *pb.MergeState) *pb.Error {
	if !merge.IsAborted {
		abort := server.Manager.proposeCommand(ctx, left.RangeID, &pb.RaftCommand{Command: &pb.RaftCommand_AbortMerge{AbortMerge: merge.MergeId}})
		if abort.Rejection != nil {
			return abort.Rejection
		}
	}
	right := merge.Right
	response := server.proposeOnLeader(ctx, right, &pb.RaftCommand{Epoch: right.Epoch, Command: &pb.RaftCommand_Unfreeze{Unfreeze: &pb.Empty{}}})
	if response.Error != nil && !hasLeftEpoch(right, response.Error) {
		return response.Error
	}
	return server.Manager.proposeCommand(ctx, left.RangeID, &pb.RaftCommand{Command: &pb.RaftCommand_EndMerge{EndMerge: merge.MergeId}}).Rejection
}

// hasLeftEpoch reports whether a rejection proves that the range has a later epoch than
// descriptor's. It then is not frozen at that epoch and never will be.
func hasLeftEpoch(descriptor *pb.RangeDescriptor, rejection *pb.Error) bool {
	return slices.ContainsFunc(rejection.GetRoutes(), func(route *pb.RangeRoute) bool {
		return route.Range.RangeId == descriptor.RangeId && route.Range.Epoch > descriptor.Epoch
	})
}

// proposeOnLeader proposes an idempotent command wherever the range's leader is.
func (server AdminServer) proposeOnLeader(ctx context.Context, descriptor *pb.RangeDescriptor, command *pb.RaftCommand) *pb.PeerResponse {
	request := &pb.PeerRequest{RangeId: descriptor.RangeId, Request: &pb.PeerRequest_Propose{Propose: command}}
	storeID := server.Manager.config.StoreID
	for attemptIndex := 0; ; attemptIndex++ {
		response := server.Manager.callPeer(ctx, storeID, request, peerCallTicks)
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
