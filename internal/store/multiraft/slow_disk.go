package multiraft

// A leader answers a write only after its own sync, whereas a slow follower delays nobody. A store
// whose disk is much slower than its peers' therefore hands its leaders over. See journal/slow-disks.md.

import (
	"log/slog"
	"slices"
)

const (
	// The latency of a disk is the median of its latest syncSampleCount syncs of the WAL.
	syncSampleCount = 9
	// A disk is slow once it has been, for slowDiskTicks, both above minSlowSyncMicroseconds and
	// slowDiskFactor times the latency of most peers.
	minSlowSyncMicroseconds = 20_000
	slowDiskFactor          = 8
	slowDiskTicks           = 10
)

type diskSpeed struct {
	syncMicroseconds   [syncSampleCount]uint64
	syncCount          int
	medianMicroseconds uint64
	slowTickCount      int
}

// RecordSyncDuration reports how long a sync of the WAL took.
func (core *Core) RecordSyncDuration(microseconds uint64) {
	core.disk.syncMicroseconds[core.disk.syncCount%syncSampleCount] = microseconds
	core.disk.syncCount++
}

func (disk *diskSpeed) isMuchSlowerThan(other *peer) bool {
	return disk.medianMicroseconds >= max(minSlowSyncMicroseconds, slowDiskFactor*other.syncMicroseconds)
}

func (core *Core) detectSlowDisk() {
	disk, samples := &core.disk, core.disk.syncMicroseconds
	slices.Sort(samples[:])
	disk.medianMicroseconds = samples[syncSampleCount/2]
	peerCount, fasterCount := 0, 0
	for _, other := range core.peers.all {
		if !other.isDead && other.syncMicroseconds != 0 {
			if peerCount++; disk.isMuchSlowerThan(other) {
				fasterCount++
			}
		}
	}
	if disk.slowTickCount++; 2*fasterCount <= peerCount {
		disk.slowTickCount = 0
	}
	if core.Status.IsDiskSlow.Store(disk.slowTickCount >= slowDiskTicks); disk.slowTickCount != slowDiskTicks {
		return
	}
	core.config.Logger.Warn("the disk is much slower than those of other stores; the store hands over its leaders", slog.Uint64("sync_microseconds", disk.medianMicroseconds))
	for _, replica := range core.ListReplicas() {
		if replica.IsLeader() {
			replica.unquiesceLater()
		}
	}
}

// handOverFromSlowDisk runs at a leader's tick. Proposals wait during a transfer, so the successor
// must be up to date, and failed attempts are far apart.
func (election *election) handOverFromSlowDisk() {
	replica, core := election.replica, election.replica.core
	if !core.Status.IsDiskSlow.Load() || election.transferEndTick != 0 || core.tick < election.nextHandOverTick {
		return
	}
	if successor := election.chooseSuccessor(); successor != nil && core.disk.isMuchSlowerThan(core.peers.getPeer(successor.StoreId)) &&
		!core.peers.getPeer(successor.StoreId).isDiskFull && replica.replication.getMatchIndex(successor.ReplicaId) >= replica.log.Record.CommitIndex {
		election.nextHandOverTick = core.tick + 10*transferTimeoutTicks
		election.startTransfer(successor)
	}
}
