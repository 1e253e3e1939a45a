package replica

import (
	"context"
	"fmt"
	"log/slog"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/timestampcache"
)

const (
	// deferralsPerTick makes the deferral period 4 ms at the default tick.
	deferralsPerTick = 25
)

// coreDriver implements multiraft.Driver.
type coreDriver struct{ *Manager }

func (driver coreDriver) SendBatch(batch *pb.RaftBatch) {
	driver.transport.Send(batch)
}

func (driver coreDriver) StartSync(target multiraft.SyncTarget) {
	driver.syncers[target].startSync()
}

func (driver coreDriver) RecycleWALFile() {
	driver.tasks.Go(func() {
		if err := driver.config.WAL.RecycleFile(); err != nil {
			driver.stopWithCause(fmt.Errorf("recycle a WAL file: %w", err))
		}
	})
}

func (driver coreDriver) StartDeferralTimer() {
	if delay := driver.tickInterval / deferralsPerTick; driver.startPollerTimer != nil {
		driver.startPollerTimer(delay)
	} else {
		driver.startTimer(&driver.deferralTimer, delay, driver.core.EndDeferral)
	}
}

func (driver coreDriver) StartApply(task *multiraft.ApplyTask) {
	driver.scheduler.addTask(task.IsUrgent, task.IsShort, func() { driver.runApplyTask(task) })
}

func (driver coreDriver) SendSnapshot(sender *multiraft.Replica, target *pb.Replica) (cancel func()) {
	ctx, cancel := context.WithCancel(driver.lifetime)
	isNeededForQuorum := sender.IsSnapshotNeededForQuorum(target)
	driver.tasks.Go(func() {
		defer cancel()
		index, err := driver.snapshots.sendSnapshot(ctx, sender, target, isNeededForQuorum)
		if err != nil {
			driver.config.Logger.Debug("snapshot failed", slog.Uint64("range_id", sender.RangeID), slog.Uint64("peer_store_id", target.StoreId), slog.Any("error", err))
			driver.sleepTicks(ctx, snapshotRetryTicks)
		}
		driver.events.postEvents(func() { sender.FinishSnapshot(target, index, err) })
	})
	return cancel
}

func (driver coreDriver) FetchFile(file *pb.FileReference, storeIDs []uint64) {
	driver.tasks.Go(func() {
		// Only each message has a timeout, because a slow link needs any time for the whole file.
		ctx := driver.lifetime
		err := faults.Reach(ctx, "replica.ingest.before_fetch")
		if err == nil {
			err = driver.config.StateMachine.FetchFile(ctx, file, storeIDs)
		}
		if err != nil {
			driver.config.Logger.Debug("cannot fetch an ingested file", slog.String("file", file.Name), slog.Any("error", err))
			// The leader resends the entry; this pause bounds the rate of attempts.
			driver.sleepTicks(ctx, 1)
		}
		driver.events.postEvents(func() { driver.core.FinishFetch(file, err == nil) })
	})
}

func (driver coreDriver) LocateStores(requester *multiraft.Replica, key []byte) {
	if driver.config.LocateStores == nil {
		return
	}
	driver.startTask(multiraft.RequestTimeoutTicks, func(ctx context.Context) {
		storeIDs := driver.config.LocateStores(ctx, key)
		driver.events.postEvents(func() { requester.RequestStatuses(storeIDs) })
	})
}

func (driver coreDriver) LookupRanges(span *pb.Span) {
	driver.startTask(multiraft.RequestTimeoutTicks, func(ctx context.Context) {
		descriptors := driver.config.LookupRanges(ctx, span)
		driver.events.postEvents(func() { driver.core.ReleaseRetainedSpans(descriptors) })
	})
}

func (driver coreDriver) RequestTimestamp(request *timestampcache.LowWaterMarkRequest) {
	driver.startTask(multiraft.RequestTimeoutTicks, func(ctx context.Context) {
		timestamp, err := driver.config.GetTimestamp(ctx)
		if err != nil {
			timestamp = 0
		}
		driver.events.postEvents(func() { request.SetLowWaterMark(timestamp) })
	})
}

func (driver coreDriver) FetchPeerTimestamp(storeIDs []uint64) {
	driver.startTask(multiraft.RequestTimeoutTicks, func(ctx context.Context) {
		if timestamp := driver.tryGetTimestamp(ctx); timestamp != 0 {
			driver.events.postEvents(func() { driver.core.SetPeerTimestamps(storeIDs, timestamp) })
		}
	})
}

// tryGetTimestamp returns 0 unless the oracle answers soon.
func (manager *Manager) tryGetTimestamp(ctx context.Context) uint64 {
	const timeoutTicks = 5
	ctx, cancel := manager.withTickTimeout(ctx, timeoutTicks)
	defer cancel()
	if getTimestamp := manager.config.GetTimestamp; getTimestamp != nil {
		if timestamp, err := getTimestamp(ctx); err == nil {
			return timestamp
		}
	}
	return 0
}

func (driver coreDriver) ServePeerRequest(storeID uint64, request *pb.PeerRequest) {
	driver.startTask(multiraft.RequestTimeoutTicks, func(ctx context.Context) {
		response := driver.executePeerRequest(ctx, request)
		response.RequestId = request.RequestId
		driver.events.postEvents(func() { driver.core.SendPeerResponse(storeID, response) })
	})
}

func (driver coreDriver) FinishAbandonedChange(leader *multiraft.Replica, applied multiraft.AppliedState) {
	driver.startTask(multiraft.RequestTimeoutTicks, func(ctx context.Context) {
		var rejection *pb.Error
		if server := (AdminServer{Manager: driver.Manager}); applied.Merge != nil {
			rejection = server.abortMerge(ctx, leader, applied.Merge)
		} else {
			_, rejection = server.moveRange(ctx, leader, membership.ListFinalVoterStores(applied.State.Range))
		}
		driver.config.Logger.Debug("finished an abandoned change", slog.Uint64("range_id", leader.RangeID), slog.Any("error", rejection.AsError()))
		driver.events.postEvents(leader.EndChange)
	})
}

func (driver coreDriver) ReportReplica(changed *multiraft.Replica, isRouteChanged bool) {
	driver.reports.addReplica(changed, isRouteChanged)
}

func (driver coreDriver) ReachFaultPoint(name string) {
	_ = faults.Reach(driver.lifetime, name)
}
