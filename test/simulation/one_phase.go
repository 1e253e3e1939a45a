package simulation

import (
	"context"
	"slices"

	"rangefill/internal/catalog"
	"rangefill/internal/store/timestampcache"
)

// leaderTracker is the read tracker of one leader and one epoch of a range.
type leaderTracker struct {
	*timestampcache.Cache
	storeID, epoch uint64
}

func (world *world) getTracker(current *simulatedRange) *leaderTracker {
	if tracker := current.tracker; tracker == nil || tracker.storeID != current.leaderStoreID || tracker.epoch != current.state.Range.Epoch {
		current.tracker = &leaderTracker{Cache: timestampcache.New(&world.keyReads), storeID: current.leaderStoreID, epoch: current.state.Range.Epoch}
	}
	return current.tracker
}

// commitInOnePhase commits a transaction that holds no lock on its row. The request can arrive after
// the gateway has given up and released its lease, and at another leader.
func (gateway *gateway) commitInOnePhase(ctx context.Context, lease *catalog.Lease, pending *transaction) {
	world := gateway.world
	pending.unlockedWriteCount = 1
	commitTimestamp := world.issueTimestamp()
	if lease.CheckTimestamp(commitTimestamp) != nil {
		world.finishTransaction(pending, 0)
		return
	}
	delay, isAbandoned := world.drawDelay(), world.drawFault(world.config.LateApplyProbability)
	if isAbandoned {
		delay = world.drawDuration(0, leaseTTL)
	}
	world.server.Go(func() {
		_ = world.server.sleep(ctx, delay)
		if !world.admitCommit(ctx, pending.writes[0].key, commitTimestamp) {
			world.statistics.RefusedCommitCount++
			world.finishTransaction(pending, 0)
			return
		}
		// Reads wait for the appended entry as they do for a lock.
		pending.unlockedWriteCount = 0
		_ = world.server.sleep(ctx, min(world.drawDelay(), leaseTTL))
		world.statistics.OnePhaseCommitCount++
		world.finishTransaction(pending, commitTimestamp)
	})
	if !isAbandoned {
		_ = pending.resolved.Wait(ctx)
	}
}

func (world *world) admitCommit(ctx context.Context, rowKey []byte, commitTimestamp uint64) bool {
	ranges := world.keyspaces[0].ranges
	position := slices.IndexFunc(ranges, func(current *simulatedRange) bool { return current.state.Range.Span.ContainsKey(rowKey) })
	tracker := world.getTracker(ranges[position])
	if request := tracker.RequestLowWaterMark(); request != nil {
		floorTimestamp := world.issueTimestamp()
		world.server.Go(func() {
			_ = world.server.sleep(ctx, world.drawDelay())
			request.SetLowWaterMark(floorTimestamp)
		})
	}
	return tracker.AdmitCommit(commitTimestamp, [][]byte{rowKey})
}
