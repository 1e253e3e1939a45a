package multiraft

import (
	"math"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// A blocked replica acknowledges no split, but may have done so before it was blocked. It cannot create the children,
// so it keeps its log until they have had a quorum without it. Meanwhile a repair of its files may let it apply the split.

// childLookupIntervalTicks separates a blocked replica's lookups in meta's directory.
const childLookupIntervalTicks = 10

// childInquiry is what a blocked replica has learned about the ranges within its span.
type childInquiry struct {
	// descriptors holds the latest applied descriptor of each range.
	descriptors map[uint64]*pb.RangeDescriptor
	// isReleased holds the ranges whose snapshots show that waiting for them is needless or futile.
	isReleased     map[uint64]bool
	nextLookupTick uint64
}

// isChildIndependent reports whether the child at position of a split has committed a change or was released, or the split was rejected.
func (inquiry *childInquiry) isChildIndependent(command *pb.RaftCommand, position int) bool {
	split := command.GetSplit()
	for rangeID, descriptor := range inquiry.descriptors {
		if descriptor.Span.ContainsKey(split.SplitKeys[position]) && descriptor.Epoch > command.Epoch &&
			(descriptor.Epoch > command.Epoch+1 || inquiry.isReleased[rangeID] || !slices.Contains(split.NewRangeIds, rangeID)) {
			return true
		}
	}
	return false
}

// awaitSplitChildren reports whether a child of a split up to committedIndex may still rest on the blocked replica's log.
func (replica *Replica) awaitSplitChildren(committedIndex uint64) (isWaiting bool) {
	if replica.changes.childInquiry == nil {
		replica.changes.childInquiry = &childInquiry{descriptors: map[uint64]*pb.RangeDescriptor{}, isReleased: map[uint64]bool{}}
	}
	core, inquiry := replica.core, replica.changes.childInquiry
	if core.tick < inquiry.nextLookupTick {
		return true
	}
	for _, command := range replica.listSplitCommands(committedIndex) {
		for position, key := range command.GetSplit().SplitKeys {
			if replica.getDescriptor().Span.ContainsKey(key) && !inquiry.isChildIndependent(command, position) {
				isWaiting, inquiry.nextLookupTick = true, core.tick+childLookupIntervalTicks
				core.driver.LookupRanges(&pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)})
			}
		}
	}
	return isWaiting
}

// recordChildDescriptor passes an applied descriptor to the blocked replicas that it overlaps.
func (core *Core) recordChildDescriptor(descriptor *pb.RangeDescriptor, isReleased bool) {
	for _, replica := range core.ListOverlappingReplicas(descriptor.Span, math.MaxInt) {
		if inquiry := replica.changes.childInquiry; inquiry != nil && descriptor.Epoch >= inquiry.descriptors[descriptor.RangeId].GetEpoch() {
			inquiry.descriptors[descriptor.RangeId] = descriptor
			inquiry.isReleased[descriptor.RangeId] = inquiry.isReleased[descriptor.RangeId] || isReleased
		}
	}
}

// recordChildSnapshot releases a range that has committed an entry. It also releases one that has no live
// quorum without this store, since only this snapshot can give it a second copy.
func (core *Core) recordChildSnapshot(header *pb.SnapshotHeader) {
	descriptor := header.Record.State.Range
	core.recordChildDescriptor(descriptor, header.Index > initialIndex || !descriptor.HasQuorum(func(member *pb.Replica) bool {
		return member.StoreId != core.storeID && core.peers.isStoreAlive(member.StoreId) && !core.peers.isDeadInMeta(member.StoreId)
	}))
}
