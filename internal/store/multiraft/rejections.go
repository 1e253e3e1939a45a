package multiraft

import (
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// makeNotLeaderError names the leader only if the replica believes in one.
func (replica *Replica) makeNotLeaderError() *pb.Error {
	rejection := pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "store_id=%d does not lead range_id=%d", replica.core.config.StoreID, replica.RangeID)
	rejection.Routes = []*pb.RangeRoute{{Range: replica.getDescriptor()}}
	if replica.election.leaderID != 0 && replica.election.leaderID != replica.ReplicaID {
		rejection.Routes[0].LeaderStoreId = replica.findStoreID(replica.election.leaderID)
	}
	return rejection
}

// MakeMissingRangeError explains why the store has no replica.
func (registry *Registry) MakeMissingRangeError(rangeID uint64) *pb.Error {
	rejection := pb.NewError(pb.ErrorCode_ERROR_CODE_RANGE_NOT_FOUND, "store_id=%d has no replica of range_id=%d", registry.storeID, rangeID)
	tombstone, err := registry.tombstones.ReadTombstone(rangeID)
	if tombstone == nil || err != nil {
		return rejection
	}
	if tombstone.Successor == nil {
		return makeDroppedError(tombstone.StartKey)
	}
	route := &pb.RangeRoute{Range: tombstone.Successor}
	if holder := registry.FindReplicaByKey(tombstone.StartKey); holder != nil {
		if holderRoute := holder.MakeRoute(); holderRoute.Range.Epoch >= route.Range.Epoch {
			route = holderRoute
		}
	}
	rejection.Routes = []*pb.RangeRoute{route}
	return rejection
}

// MakeStallError sends the client to another replica.
func (registry *Registry) MakeStallError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "the disk of store_id=%d is stalled", registry.storeID)
}

// MakeUnavailableError rejects a request that has had no effect.
func (registry *Registry) MakeUnavailableError(cause error) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d: %v", registry.storeID, cause)
}

func (registry *Registry) makeDiskFullError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "the disk of store_id=%d is full", registry.storeID)
}

func makeDroppedError(key []byte) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED, "keyspace_id=%d has been dropped", keys.GetKeyspaceID(key))
}

func makePeerDeadError(storeID uint64) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "store_id=%d is unreachable", storeID)
}

// MakeUnknownOutcomeError rejects a proposal that may be in a log.
func MakeUnknownOutcomeError(cause any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the command may still be applied: %v", cause)
}

// MakeFrozenError rejects a request to the right range of a merge.
func MakeFrozenError(rangeID uint64) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d is frozen for a merge", rangeID)
}

// MakeBusyError rejects a range change during another.
func MakeBusyError(rangeID uint64) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d is in another split, merge or move", rangeID)
}

// CheckExactEpoch guards descriptor changes. Unlike rangestate.CheckEpoch, tests cannot disable it.
func CheckExactEpoch(descriptor *pb.RangeDescriptor, epoch uint64) *pb.Error {
	if epoch == descriptor.Epoch {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_EPOCH, "range_id=%d: epoch=%d (expected %d)", descriptor.RangeId, epoch, descriptor.Epoch)
}
