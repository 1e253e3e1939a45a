package multiraft

// A store P that has fenced a dead store S sends it nothing more. P's status from then on covers all
// that S and P did together, as an answer to a later process of S would. P leaves that status with
// the other members, who relay it when S recovers, so S need not wait for P. S accepts it only if
// meta confirms that P has kept the fence until S registered. See journal/old-disks.md.

import (
	"slices"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
)

// fencedStatusIntervalTicks separates the repetitions that cover lost messages, new ranges and
// withdrawals of other fences.
const fencedStatusIntervalTicks = 30

// fencedStatusRetentionTicks covers the delay of meta's store list, and the interval in which a
// returning store is alive in that list but has not yet asked for the statuses.
const fencedStatusRetentionTicks = 3000

type fenceAnnouncement struct {
	storeIDs []uint64
	tick     uint64
}

// AnnounceFences reports that the store blocks all batches to storeIDs, and has listed them on disk at diskSequence.
func (core *Core) AnnounceFences(storeIDs []uint64, diskSequence uint64) {
	if last := core.lastFenceAnnouncement; slices.Equal(storeIDs, last.storeIDs) && core.tick < last.tick+fencedStatusIntervalTicks {
		return
	}
	if core.lastFenceAnnouncement = (fenceAnnouncement{storeIDs, core.tick}); len(storeIDs) == 0 {
		return
	}
	version := &pb.FenceVersion{StoreId: core.storeID, ProcessId: core.config.ProcessID, DiskSequence: diskSequence}
	for _, replica := range core.ListReplicas() {
		for _, member := range replica.getDescriptor().Replicas {
			if slices.Contains(storeIDs, member.StoreId) {
				replica.recovery.sendFencedStatus(member.StoreId, version)
			}
		}
	}
}

func (recovery *recovery) sendFencedStatus(fencedStoreID uint64, version *pb.FenceVersion) {
	replica := recovery.replica
	replica.processRaftOutput()
	record := replica.log.Record
	if !replica.isActive() || record.IsRecoveryUnfinished {
		return
	}
	status := &pb.ReplicaStatus{FencedStatuses: []*pb.FencedStatus{{
		Version: version, FencedStoreId: fencedStoreID, ReplicaId: replica.ReplicaID, Epoch: replica.getDescriptor().Epoch,
		Term: record.Term, LastTerm: record.LastTerm, LastIndex: record.LastIndex,
	}}}
	for _, member := range replica.getDescriptor().Replicas {
		if member.ReplicaId != replica.ReplicaID && member.StoreId != fencedStoreID {
			replica.sendMessage(member.StoreId, member.ReplicaId, &pb.RaftMessage{Kind: kindFencedStatus, Status: status})
		}
	}
}

// keepFencedStatuses holds the latest status for each pair of stores.
func (recovery *recovery) keepFencedStatuses(statuses []*pb.FencedStatus) {
	recovery.lastFencedStatusTick = recovery.replica.core.tick
	// Queued batches may refer to the old slice.
	relayed := slices.Clone(recovery.replica.log.Record.RelayedStatuses)
	for _, status := range statuses {
		relayed = append(slices.DeleteFunc(relayed, func(kept *pb.FencedStatus) bool {
			return kept.ReplicaId == status.ReplicaId && kept.FencedStoreId == status.FencedStoreId
		}), status)
	}
	// No sync is needed, because the addressee checks the version of a status.
	requireSuccess(recovery.replica.log.SaveRelayedStatuses(recovery.replica.core.storage, relayed))
}

// dropUnneededFencedStatuses frees the statuses once each fenced store has returned or left the range,
// and no status has arrived for fencedStatusRetentionTicks.
func (recovery *recovery) dropUnneededFencedStatuses() {
	replica := recovery.replica
	if !replica.isActive() || len(replica.log.Record.RelayedStatuses) == 0 || replica.core.tick < recovery.lastFencedStatusTick+fencedStatusRetentionTicks {
		return
	}
	if !slices.ContainsFunc(replica.log.Record.RelayedStatuses, func(status *pb.FencedStatus) bool {
		return replica.getDescriptor().FindReplica(status.FencedStoreId) != nil &&
			(replica.core.peers.isDeadInMeta(status.FencedStoreId) || replica.core.peers.isDeadInMeta(status.Version.GetStoreId()))
	}) {
		requireSuccess(replica.log.SaveRelayedStatuses(replica.core.storage, nil))
	}
}

// recordFencedStatuses lets relayed statuses stand for the voters that have not answered.
func (recovery *recovery) recordFencedStatuses(statuses []*pb.FencedStatus) {
	core, descriptor := recovery.replica.core, recovery.newestDescriptor
	for _, status := range statuses {
		isFenceKept := slices.ContainsFunc(core.config.Proof.MinFenceVersions, func(minVersion *pb.FenceVersion) bool {
			return minVersion.StoreId == status.Version.GetStoreId() && minVersion.ProcessId == status.Version.ProcessId && minVersion.DiskSequence <= status.Version.DiskSequence
		})
		member := membership.FindMember(descriptor, status.ReplicaId)
		if isFenceKept && status.FencedStoreId == core.storeID && status.Epoch <= descriptor.Epoch && member != nil &&
			recovery.isStatusNeeded(member) && !recovery.isFenced(member) {
			recovery.voterStatuses = append(recovery.voterStatuses, voterStatus{member.ReplicaId, member.StoreId, status.Term, LogPosition{status.LastTerm, status.LastIndex}, true})
		}
	}
}
