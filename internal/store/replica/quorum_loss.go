package replica

// A range that has lost its quorum for good continues from one surviving replica, at an operator's
// command. The survivor cannot tell which of its entries were committed, so it applies all of them.

import (
	"bytes"
	"context"
	"log/slog"
	"math"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// RecoverRange implements pb.RangeAdminServer.
func (server AdminServer) RecoverRange(ctx context.Context, request *pb.RecoverRangeRequest) (*pb.AdminResponse, error) {
	manager, newest := server.Manager, request.Range
	if request.StoreId != manager.config.StoreID || newest.GetSpan().IsEmpty() {
		return makeAdminResponse(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST,
			"store_id=%d (expected %d), range={%v} (expected a span)", request.StoreId, manager.config.StoreID, newest))
	}
	survivor := manager.findReplica(newest.RangeId)
	if survivor == nil {
		return makeAdminResponse(nil, manager.makeMissingRangeError(newest.RangeId))
	}
	if own := survivor.getPublishedState().state.Range; own.Epoch > newest.Epoch {
		newest = own
	}
	if !newest.HasQuorum(func(member *pb.Replica) bool { return member.StoreId == request.StoreId }) {
		if rejection := manager.recoverFromSurvivor(ctx, survivor, newest); rejection != nil {
			return makeAdminResponse(nil, rejection)
		}
	}
	return makeAdminResponse([]*pb.RangeRoute{survivor.makeRoute()}, manager.syncDatabase(ctx))
}

func (manager *Manager) recoverFromSurvivor(ctx context.Context, survivor *replica, newest *pb.RangeDescriptor) *pb.Error {
	ctx, cancel := manager.withTickTimeout(ctx, 4*requestTimeoutTicks)
	defer cancel()
	if rejection := manager.checkBestSurvivor(ctx, survivor, newest); rejection != nil {
		return rejection
	}
	var finalIndex uint64
	rejection := manager.watchReplica(ctx, survivor, func() (bool, *pb.Error) {
		if survivor.processRaftOutput(); finalIndex == 0 && !survivor.isBusy && len(survivor.syncWaiters) == 0 {
			finalIndex = survivor.findIndexBeforeOwnRemoval()
			survivor.forceCommitIndex(finalIndex)
		}
		return finalIndex != 0 && survivor.applied.index >= finalIndex, nil
	})
	if rejection != nil {
		return rejection
	}
	return manager.waitInLoop(ctx, func(finish func(*pb.Error)) {
		survivor.runWhenIdle(func() { finish(survivor.becomeSoleVoter(newest)) })
	})
}

// checkBestSurvivor refuses unless accepted losses have ended the quorum, and no other survivor has a more recent log.
func (manager *Manager) checkBestSurvivor(ctx context.Context, survivor *replica, newest *pb.RangeDescriptor) *pb.Error {
	var otherStoreIDs []uint64
	var own logPosition
	rejection := manager.runInLoop(ctx, func() *pb.Error {
		if newest.HasQuorum(func(member *pb.Replica) bool { return !manager.isLossAccepted(member.StoreId) }) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d has a quorum of stores whose loss is not accepted", newest.RangeId)
		}
		for _, member := range newest.Replicas {
			if member.StoreId != manager.config.StoreID && !manager.isLossAccepted(member.StoreId) {
				otherStoreIDs = append(otherStoreIDs, member.StoreId)
			}
		}
		own = survivor.getLogPosition()
		return nil
	})
	if rejection != nil {
		return rejection
	}
	for _, storeID := range otherStoreIDs {
		response := manager.callPeer(ctx, storeID, &pb.PeerRequest{RangeId: newest.RangeId, Request: &pb.PeerRequest_DescribeLog{DescribeLog: &pb.Empty{}}}, peerCallTicks)
		other := logPosition{response.Term, response.Index}
		switch {
		case response.Error != nil:
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d may hold a more recent replica of range_id=%d: %v", storeID, newest.RangeId, response.Error)
		case own.isBefore(other) || own == other && storeID < manager.config.StoreID:
			rejection := pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "store_id=%d holds the most recent replica of range_id=%d", storeID, newest.RangeId)
			rejection.Routes = []*pb.RangeRoute{{Range: newest, LeaderStoreId: storeID}}
			return rejection
		}
	}
	return nil
}

// describeLog answers checkBestSurvivor. A replica that has never existed has an empty log.
func (manager *Manager) describeLog(ctx context.Context, rangeID uint64) *pb.PeerResponse {
	response, err := callLoop(ctx, manager, func(finish func(*pb.PeerResponse)) {
		response := &pb.PeerResponse{}
		if member := manager.replicas[rangeID]; member != nil {
			response.Term, response.Index = member.log.Record.LastTerm, member.log.Record.LastIndex
		}
		finish(response)
	})
	if err != nil {
		return &pb.PeerResponse{Error: manager.makeUnavailableError(err)}
	}
	return response
}

// findIndexBeforeOwnRemoval returns the last index whose application does not destroy the replica.
func (replica *replica) findIndexBeforeOwnRemoval() uint64 {
	record := replica.log.Record
	entries, err := replica.log.Entries(record.CommitIndex+1, record.LastIndex+1, math.MaxUint64)
	requireSuccess(err)
	for _, entry := range entries {
		_, command, err := decodeCommand(entry.GetType(), entry.Data)
		requireSuccess(err)
		if next := command.GetChangeReplicas(); next != nil && findMember(next, replica.replicaID) == nil {
			return entry.GetIndex() - 1
		}
	}
	return record.LastIndex
}

// becomeSoleVoter requires an idle replica. It also ends a merge in which the range takes part.
func (replica *replica) becomeSoleVoter(newest *pb.RangeDescriptor) *pb.Error {
	manager, own := replica.manager, replica.getDescriptor()
	switch {
	case replica.isDestroyed:
		return manager.makeMissingRangeError(replica.rangeID)
	case own.Epoch < newest.Epoch && !bytes.Equal(own.Span.EndKey, newest.Span.EndKey):
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the replica of range_id=%d has missed a split or a merge: span=%s (expected %s)",
			replica.rangeID, own.Span.FormatHex(), newest.Span.FormatHex())
	case replica.isNeededByMerge():
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d is frozen for a merge into range_id=%d, which must be recovered first",
			replica.rangeID, replica.applied.freeze.LeftRangeId)
	}
	manager.config.Logger.Warn("continuing a range from its only surviving replica", slog.Uint64("range_id", replica.rangeID),
		slog.Uint64("applied_index", replica.applied.index))
	next := replica.applied
	next.state, next.merge, next.freeze = rangestate.Copy(next.state), nil, nil
	next.state.Range = &pb.RangeDescriptor{
		RangeId: own.RangeId, Span: own.Span, Epoch: max(own.Epoch, newest.Epoch) + 1, NextReplicaId: max(own.NextReplicaId, newest.NextReplicaId),
		Replicas: []*pb.Replica{{StoreId: manager.config.StoreID, ReplicaId: replica.replicaID}},
	}
	replica.unloadNode()
	replica.cancelRecovery()
	replica.saveRecoveryState()
	replica.publishAdminState(next)
	replica.loadNode()
	replica.forgetLeader()
	manager.reports.addReplica(replica, true)
	rangeEventCounter.WithLabelValues("recovered_from_survivor").Inc()
	return nil
}
