package multiraft

import "rangefill/internal/rpc/pb"

// A store without any free space cannot even delete data, so a leader protects the reserves of its followers too.

// needsFullFollower reports whether a leader has a quorum only with a full disk.
func (replica *Replica) needsFullFollower() bool {
	descriptor, peers := replica.getDescriptor(), &replica.core.peers
	return !descriptor.HasQuorum(func(member *pb.Replica) bool {
		found := peers.byStoreID[member.StoreId]
		return found == nil || !found.isDead && !found.isDiskFull
	}) && descriptor.HasQuorum(func(member *pb.Replica) bool { return peers.isStoreAlive(member.StoreId) })
}

// IsSnapshotNeededForQuorum reports whether target must accept a snapshot even if its disk is full.
func (replica *Replica) IsSnapshotNeededForQuorum(target *pb.Replica) bool {
	return target.Role != pb.ReplicaRole_REPLICA_ROLE_LEARNER && replica.needsFullFollower()
}

// shouldWithholdEntries reports whether a follower's disk is exhausted, and the range has a quorum without such disks.
func (replica *Replica) shouldWithholdEntries(storeID uint64) bool {
	peers := replica.core.peers.byStoreID
	target := peers[storeID]
	return target != nil && target.isDiskExhausted && replica.getDescriptor().HasQuorum(func(member *pb.Replica) bool {
		found := peers[member.StoreId]
		return found == nil || !found.isDead && !found.isDiskExhausted
	})
}
