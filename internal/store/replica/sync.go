package replica

import (
	"context"
	"slices"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/timestampcache"
)

// Sync returns once everything committed to the database before the call is durable. A slow call
// counts as a disk stall.
func (manager *Manager) Sync(ctx context.Context) error {
	return manager.syncDatabase(ctx).AsError()
}

func (manager *Manager) syncDatabase(ctx context.Context) *pb.Error {
	return manager.waitInLoop(ctx, func(finish func(*pb.Error)) {
		manager.core.RunAfterDatabaseSync(true, func() { finish(nil) })
	})
}

// waitOnStore makes one attempt to wait until a store has applied and synced an index of a range.
func (manager *Manager) waitOnStore(ctx context.Context, storeID, rangeID, index uint64, acceptsEarlierSync bool) *pb.Error {
	request := &pb.PeerRequest{RangeId: rangeID, Request: &pb.PeerRequest_WaitForIndex{WaitForIndex: index}, AcceptsEarlierSync: acceptsEarlierSync}
	return manager.callPeer(ctx, storeID, request, peerCallTicks).Error
}

func (manager *Manager) waitUntilSynced(ctx context.Context, rangeID, index uint64, acceptsEarlierSync bool) *pb.Error {
	replica := manager.registry.FindReplica(rangeID)
	if replica == nil {
		return manager.registry.MakeMissingRangeError(rangeID)
	}
	if rejection := manager.waitForCondition(ctx, replica, replica.MakeAppliedCondition(index)); rejection != nil {
		return rejection
	}
	// A sync may outlast the attempt that requested it, so the next attempt must not need another.
	if acceptsEarlierSync && replica.SyncedIndex.Load() >= index {
		return nil
	}
	return manager.waitInLoop(ctx, func(finish func(*pb.Error)) {
		manager.core.RunAfterDatabaseSync(true, func() {
			replica.SyncedIndex.Store(max(replica.SyncedIndex.Load(), index))
			finish(nil)
		})
	})
}

type voterFailure struct {
	storeID   uint64
	rejection *pb.Error
}

// waitOnVoters calls waitOnStore for all voters at once.
func (manager *Manager) waitOnVoters(ctx context.Context, descriptor *pb.RangeDescriptor, index uint64) []voterFailure {
	failures, group := make([]voterFailure, len(descriptor.Replicas)), concurrency.NewWaitGroup(manager.runtime)
	for position, member := range descriptor.Replicas {
		if member.Role != membership.Learner {
			group.Go(func() {
				failures[position] = voterFailure{member.StoreId, manager.waitOnStore(ctx, member.StoreId, descriptor.RangeId, index, true)}
			})
		}
	}
	group.Wait()
	return slices.DeleteFunc(failures, func(failure voterFailure) bool { return failure.rejection == nil })
}

// WaitUntilReplicated implements Ranges. It makes one attempt; the caller retries ERROR_CODE_UNAVAILABLE.
func (manager *Manager) WaitUntilReplicated(ctx context.Context, header *pb.RangeHeader) error {
	replica, applied, rejection := manager.confirmLeadership(ctx, header)
	if rejection != nil {
		return rejection
	}
	descriptor := applied.State.Range
	manager.events.postEvents(replica.AnnounceCommitIndex)
	index := replica.ChooseReplicationTarget(applied)
	failures := manager.waitOnVoters(ctx, descriptor, index)
	if len(failures) == 0 {
		return nil
	}
	if rejection := multiraft.CheckExactEpoch(replica.GetPublishedState().State.Range, descriptor.Epoch); rejection != nil {
		return replica.AddRoutes(rejection)
	}
	return manager.runInLoop(ctx, func() *pb.Error {
		isDurable := descriptor.HasQuorum(func(member *pb.Replica) bool {
			return !slices.ContainsFunc(failures, func(failure voterFailure) bool { return failure.storeID == member.StoreId })
		})
		for _, failure := range failures {
			if !isDurable || manager.core.IsStoreAlive(failure.storeID) {
				return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d has not synced index=%d of range_id=%d: %v",
					failure.storeID, index, descriptor.RangeId, failure.rejection)
			}
		}
		return nil
	}).AsError()
}

// ProbeFullyApplied implements Ranges.
func (manager *Manager) ProbeFullyApplied(ctx context.Context, headers []*pb.RangeHeader, scope timestampcache.Scope) ([][]uint64, error) {
	return callLoop(ctx, manager, func(finish func([][]uint64)) {
		startSequences := make([][]uint64, len(headers))
		for index, header := range headers {
			if replica := manager.registry.FindReplica(header.GetRangeId()); replica != nil {
				startSequences[index] = replica.ProbeFullyApplied(header.Epoch, scope)
			}
		}
		finish(startSequences)
	})
}
