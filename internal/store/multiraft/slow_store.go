package multiraft

// A leader answers a write only after its own sync, whereas a slow follower delays nobody. A store whose
// disk, process or network is much slower than its peers' therefore hands its leaders over. See journal/slow-disks.md.

import (
	"log/slog"
	"slices"
	"time"

	"rangefill/internal/platform/failuredetector"
)

const (
	// The latency of a disk is the median of its latest syncSampleCount syncs of the WAL.
	syncSampleCount = 9
	// A store is slow once its latency has been, for slowStoreTicks, both above minSlowMicroseconds and
	// failuredetector.SlownessFactor times that of most peers. One that is pausing has few ticks, and does not wait for them.
	minSlowMicroseconds = 20_000
	slowStoreTicks      = 10
	// A slow store forgets its syncs after syncExpiryTicks without one, since it receives no replica that would cause more.
	syncExpiryTicks = 100
)

type storeSpeed struct {
	syncMicroseconds [syncSampleCount]uint64
	syncCount        int
	lastSyncTick     uint64
	tickDelays       failuredetector.TickDelays
	// latencyMicroseconds is compared with the peers' reportedMicroseconds, which also includes short
	// pauses. Stores that share a busy host thus do not find each other fast.
	latencyMicroseconds, reportedMicroseconds uint64
	slowTickCount                             int
}

// RecordSyncDuration reports how long a sync of the WAL took.
func (core *Core) RecordSyncDuration(microseconds uint64) {
	core.speed.syncMicroseconds[core.speed.syncCount%syncSampleCount] = microseconds
	core.speed.syncCount++
	core.speed.lastSyncTick = core.tick
}

// RecordTickDelay reports how late a tick has reached the event loop.
func (core *Core) RecordTickDelay(delay time.Duration) { core.speed.tickDelays.RecordDelay(delay) }

func (speed *storeSpeed) isMuchSlowerThan(other *peer) bool {
	return speed.latencyMicroseconds >= max(minSlowMicroseconds, failuredetector.SlownessFactor*other.syncMicroseconds)
}

// updateLatencies counts each percent of lost packets as 10 ms.
func (speed *storeSpeed) updateLatencies(retransmittedPerMillion uint64) (isPausing bool) {
	samples, delays := speed.syncMicroseconds, speed.tickDelays.ComputeSummary()
	slices.Sort(samples[:])
	speed.latencyMicroseconds = max(samples[syncSampleCount/2], uint64(delays.Median.Microseconds()), retransmittedPerMillion)
	speed.reportedMicroseconds = max(speed.latencyMicroseconds, uint64(delays.Repeated.Microseconds()))
	if delays.IsPausing() {
		speed.latencyMicroseconds = speed.reportedMicroseconds
	}
	return delays.IsPausing()
}

func (core *Core) detectSlowStore() {
	speed := &core.speed
	if core.Status.IsSlow.Load() && core.tick >= speed.lastSyncTick+syncExpiryTicks {
		clear(speed.syncMicroseconds[:])
	}
	if speed.slowTickCount++; speed.updateLatencies(core.Status.RetransmittedPerMillion.Load()) {
		speed.slowTickCount += slowStoreTicks
	}
	peerCount, fasterCount := 0, 0
	for _, other := range core.peers.all {
		if !other.isDead && other.syncMicroseconds != 0 {
			if peerCount++; speed.isMuchSlowerThan(other) {
				fasterCount++
			}
		}
	}
	if 2*fasterCount <= peerCount {
		speed.slowTickCount = 0
	}
	isSlow := speed.slowTickCount >= slowStoreTicks
	if wasSlow := core.Status.IsSlow.Swap(isSlow); wasSlow || !isSlow {
		return
	}
	core.config.Logger.Warn("the disk, the CPU or the network is much slower than those of other stores; the store hands over its leaders",
		slog.Uint64("latency_microseconds", speed.latencyMicroseconds), slog.Duration("pause_duration", speed.tickDelays.ComputeSummary().Repeated))
	for _, replica := range core.ListReplicas() {
		if replica.IsLeader() {
			replica.unquiesceLater()
		}
	}
}

// handOverFromSlowStore runs at a leader's tick. Proposals wait during a transfer, so the successor
// must be up to date, and failed attempts are far apart.
func (election *election) handOverFromSlowStore() {
	replica, core := election.replica, election.replica.core
	if !core.Status.IsSlow.Load() || election.transferEndTick != 0 || core.tick < election.nextHandOverTick {
		return
	}
	if successor := election.chooseSuccessor(); successor != nil && core.speed.isMuchSlowerThan(core.peers.getPeer(successor.StoreId)) &&
		!core.peers.getPeer(successor.StoreId).isDiskFull && replica.replication.getMatchIndex(successor.ReplicaId) >= replica.log.Record.CommitIndex {
		election.nextHandOverTick = core.tick + 10*transferTimeoutTicks
		election.startTransfer(successor)
	}
}
