package multiraft

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rangefill/internal/rpc/pb"
)

const (
	// limitUnsavedEntries holds the event loop for a millisecond per 40,000 replicas, so with ampleSpareBytes it runs only every ampleSpaceCheckTicks.
	ampleSpareBytes      = 4 << 30
	ampleSpaceCheckTicks = 32
	// MinAvailableBytes is the free space that log entries leave to votes, deletions and flushes.
	MinAvailableBytes = 8 << 20
	// An entry takes up to backlogAmplification times its size: in the WAL, and in Pebble's log and tables.
	backlogAmplification = 4
	// Appends of up to maxSmallBacklogBytes may use MinAvailableBytes, up to a total of maxReserveBacklogBytes.
	maxSmallBacklogBytes   = 64 << 10
	maxReserveBacklogBytes = 512 << 10
	// backlogDecayTicks exceeds the usual time until an entry is applied.
	backlogDecayTicks = 8
	// A store retains logs for a full peer while 1/retentionSpaceDivisor of its own disk is free.
	retentionSpaceDivisor = 4
)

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

func (core *Core) getDiskUsage() vfs.DiskUsage {
	if core.config.GetDiskUsage != nil {
		if usage := core.config.GetDiskUsage(); usage != nil {
			return *usage
		}
	}
	return vfs.DiskUsage{AvailBytes: math.MaxUint64}
}

// getSpareBytes returns the free space above MinAvailableBytes.
func (core *Core) getSpareBytes() uint64 {
	return max(core.getDiskUsage().AvailBytes, MinAvailableBytes) - MinAvailableBytes
}

// admitBacklog reports whether the disk has space for the committed entries of an append. The backlogs of all ranges can
// arrive at once, before any leader learns of a full disk. Uncommitted entries need no limit, since full disks stop new writes.
func (replica *Replica) admitBacklog(message *pb.RaftMessage) bool {
	core, sizeBytes := replica.core, uint64(0)
	for _, entry := range message.Entries {
		if entry.Index > replica.log.Record.CommitIndex && entry.Index <= message.CommitIndex {
			sizeBytes += uint64(len(entry.Data))
		}
	}
	if sizeBytes == 0 {
		return true
	}
	if replica.processRaftOutput(); message.Index > replica.log.Record.LastIndex {
		return true // Raft rejects the append, which makes the leader send one at a time.
	}
	if core.backlogBytes+sizeBytes > core.getSpareBytes() {
		if sizeBytes > maxSmallBacklogBytes || core.reserveBacklogBytes+sizeBytes > maxReserveBacklogBytes {
			return false
		}
		core.reserveBacklogBytes += sizeBytes
	}
	core.backlogBytes += backlogAmplification * sizeBytes
	return true
}

// limitUnsavedEntries truncates the applied entries that a checkpoint, an election or a restart would copy from
// the WAL to Pebble's log and tables, if both copies would not fit. A member that needs them gets a snapshot.
func (core *Core) limitUnsavedEntries(replicas []*Replica) {
	remainingBytes := core.getSpareBytes() / 2
	for _, replica := range replicas {
		if !replica.isActive() || replica.log.IsSaved() {
			continue
		}
		if cachedBytes := replica.log.GetCachedBytes(); cachedBytes <= remainingBytes {
			remainingBytes -= cachedBytes
		} else {
			replica.processRaftOutput()
			requireSuccess(replica.log.Truncate(core.storage, min(replica.applied.Index, replica.log.Record.LastIndex)))
		}
	}
}

// isLogNeededByFullDisk reports whether a large log must stay for a member that has fallen behind on a full disk. That member needs
// space for a snapshot beside its old data, so a log that is smaller than the range lets it rejoin a quorum with less space.
func (replication *logReplication) isLogNeededByFullDisk() bool {
	replica := replication.replica
	usage := replica.core.getDiskUsage()
	return replication.isLogRetained && !replica.core.Status.IsDiskFull.Load() && usage.AvailBytes >= usage.TotalBytes/retentionSpaceDivisor &&
		replica.log.Record.SizeBytes <= replica.estimateSnapshotBytes()
}

// isBehindOnExhaustedDisk reports whether a member lacks committed entries for which it may have no space.
func (replica *Replica) isBehindOnExhaustedDisk(storeID, matchIndex uint64) bool {
	target := replica.core.peers.byStoreID[storeID]
	return target != nil && target.isDiskExhausted && matchIndex < replica.log.Record.CommitIndex
}
