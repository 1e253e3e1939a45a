package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/replica"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	heartbeatTimeout  = 5 * time.Second
	// A changed route is reported after minHeartbeatInterval, and a longer page is followed by intervalPerReport for each report.
	minHeartbeatInterval = 10 * time.Millisecond
	intervalPerReport    = 100 * time.Microsecond
	// intervalPerStore limits the heartbeats with reports to 10,000 per second in any cluster.
	intervalPerStore = 100 * time.Microsecond
	// A leader that has inherited its directory gets the full report in shards, one per heartbeatInterval.
	reportShardCount = 127
)

// heartbeatSender reports the store to meta and applies the responses. It does not wait for the disk.
type heartbeatSender struct {
	store            *storeNode
	directoryID      uint64
	storeListVersion uint64
	storeCount       atomic.Int64
	// isAcknowledged is set by the first response.
	isAcknowledged concurrency.Event
	// droppedKeyspaces is lossy: meta repeats a keyspace while the store reports it.
	droppedKeyspaces *concurrency.Queue[[]uint32]
	// isDue asks for a heartbeat at once.
	isDue concurrency.Signal
	// isSyncDue is true while meta waits for the disk to have its position.
	isSyncDue atomic.Bool
	// nextPage carries reports from collectReports, which may have to read files, to the sender.
	nextPage    atomic.Pointer[reportPage]
	isPageTaken concurrency.Signal
	// recentPages were acknowledged, but may not have reached the meta followers.
	recentPages []*reportPage
	// pendingShardCount shards of a full report are not queued yet. The next is due at nextShardUptime.
	pendingShardCount uint64
	nextShardUptime   time.Duration
	// nextDamageReportUptime is the earliest time of a heartbeat with is_database_damaged.
	nextDamageReportUptime time.Duration
}

type reportPage struct {
	reports               []*pb.RangeReport
	requeue               func()
	acknowledgementUptime time.Duration
}

func newHeartbeatSender(store *storeNode) *heartbeatSender {
	return &heartbeatSender{
		store: store, isAcknowledged: store.runtime.NewEvent(), droppedKeyspaces: concurrency.NewQueue[[]uint32](store.runtime, 1),
		isDue: store.runtime.NewSignal(), isPageTaken: store.runtime.NewSignal(),
	}
}

// waitUntilTick calls wait with a context that ends at the next multiple of heartbeatInterval. It
// returns false once ctx has ended.
func (sender *heartbeatSender) waitUntilTick(ctx context.Context, wait func(context.Context) error) bool {
	runtime := sender.store.runtime
	tickContext, cancel := runtime.WithTimeout(ctx, heartbeatInterval-runtime.GetUptime()%heartbeatInterval)
	defer cancel()
	_ = wait(tickContext)
	return ctx.Err() == nil
}

func (sender *heartbeatSender) collectReports(ctx context.Context) error {
	manager := sender.store.manager
	for sender.waitUntilTick(ctx, func(ctx context.Context) error { manager.WaitForReports(ctx); return nil }) {
		var page reportPage
		if page.reports, page.requeue = manager.CollectReports(metaclient.GetReportPageLength(int(sender.storeCount.Load()))); len(page.reports) == 0 {
			continue
		}
		reportCount := len(page.reports) // The sender owns the page from here on.
		sender.nextPage.Store(&page)
		sender.isDue.Notify()
		_ = sender.isPageTaken.Wait(ctx)
		_ = concurrency.Sleep(ctx, sender.store.runtime, max(time.Duration(reportCount)*intervalPerReport, time.Duration(sender.storeCount.Load())*intervalPerStore, minHeartbeatInterval))
	}
	return nil
}

func (sender *heartbeatSender) sendPeriodically(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender.store.runtime.Go(func() { sender.store.Meta.FollowPosition(ctx, func(*pb.MetaPosition) { sender.isDue.Notify() }) })
	for sender.isDue.Notify(); sender.waitUntilTick(ctx, sender.isDue.Wait); {
		page := cmp.Or(sender.nextPage.Swap(nil), &reportPage{})
		if len(page.reports) > 0 {
			sender.isPageTaken.Notify()
		}
		response, err := sender.sendHeartbeat(ctx, page)
		switch {
		case status.Code(err) == codes.FailedPrecondition || errors.Is(err, errRefused):
			return fmt.Errorf("heartbeat: %w", err)
		case err != nil:
			sender.store.Logger.Debug("heartbeat failed", slog.Any("error", err))
		case response.IsRetired:
			return errRefused // The registration shows whether the node may join as a new store.
		case response.Refusal != "":
			sender.store.Host.ReportProblem(response.Refusal)
			return errRefused
		default:
			sender.queueMissingReports(response, page)
			sender.applyResponse(response)
		}
	}
	return nil
}

// sendHeartbeat requeues and empties page unless meta has acknowledged it.
func (sender *heartbeatSender) sendHeartbeat(ctx context.Context, page *reportPage) (*pb.HeartbeatResponse, error) {
	store := sender.store
	// The age is read before the damage, so that no pass is reported without its findings.
	statistics := &pb.StoreStatistics{IsDiskFull: store.diskSpace.isFull.Load(), ScrubAgeMilliseconds: store.getScrubAgeMilliseconds()}
	store.manager.FillStatistics(statistics)
	store.service.FillStatistics(statistics)
	statistics.IsDatabaseDamaged = store.damage.isFound.Load()
	statistics.IsDiskStalled = statistics.IsDiskStalled || store.identity.IsWriteStalled()
	ctx, cancel := sender.store.runtime.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	request := store.identity.MakeHeartbeat()
	request.Statistics, request.Reports, request.KeyspaceIds, request.StoreListVersion = statistics, page.reports, store.manager.ListKeyspaceIDs(), sender.storeListVersion
	if uptime := store.runtime.GetUptime(); store.damage.isFound.Load() && uptime >= sender.nextDamageReportUptime {
		request.IsDatabaseDamaged, sender.nextDamageReportUptime = true, uptime+damageReportInterval
	}
	response, err := store.Meta.HeartbeatWithOptionalReports(ctx, request)
	if page.requeue != nil && (err != nil || len(request.Reports) == 0) {
		page.requeue()
		*page = reportPage{}
	}
	if err == nil && !response.IsRetired && response.Refusal == "" {
		if response.MetaPosition.GetAcceptanceId() != request.MetaPosition.GetAcceptanceId() {
			// The accepted history may have admitted a peer under a start sequence that this process takes for a superseded one.
			return nil, errRefused
		}
		store.identity.ApplyHeartbeat(request, response)
		if response.MaxScrubAgeMilliseconds > 0 {
			store.service.RequestScrub(time.Duration(response.MaxScrubAgeMilliseconds) * time.Millisecond)
		}
	}
	return response, err
}

// queueMissingReports brings a new leader's directory up to date. response has acknowledged page.
func (sender *heartbeatSender) queueMissingReports(response *pb.HeartbeatResponse, page *reportPage) {
	manager, uptime := sender.store.manager, sender.store.runtime.GetUptime()
	switch {
	case response.DirectoryId == sender.directoryID:
	case response.IsDirectoryInherited && sender.directoryID != 0:
		for _, recent := range sender.recentPages {
			recent.requeue()
		}
		sender.recentPages, sender.pendingShardCount = nil, reportShardCount
	default:
		manager.QueueReports(0, 1)
	}
	sender.directoryID = response.DirectoryId
	if sender.pendingShardCount > 0 && uptime >= sender.nextShardUptime {
		sender.pendingShardCount--
		sender.nextShardUptime = uptime.Truncate(heartbeatInterval) + heartbeatInterval
		manager.QueueReports(sender.pendingShardCount, reportShardCount)
	}
	for len(sender.recentPages) > 0 && uptime-sender.recentPages[0].acknowledgementUptime > metaclient.MaxDirectoryLag {
		sender.recentPages = sender.recentPages[1:]
	}
	if page.requeue != nil {
		sender.recentPages = append(sender.recentPages, &reportPage{requeue: page.requeue, acknowledgementUptime: uptime})
	}
}

func (sender *heartbeatSender) applyResponse(response *pb.HeartbeatResponse) {
	store := sender.store
	if len(response.Stores) > 0 {
		sender.storeListVersion = response.StoreListVersion
		sender.storeCount.Store(int64(len(response.Stores)))
		store.manager.UpdateStores(response.Stores)
	}
	store.service.SetSafePoint(response.SafePoint, response.KeyspaceSafePoints...)
	if len(response.DroppedKeyspaceIds) > 0 {
		sender.droppedKeyspaces.TryPut(response.DroppedKeyspaceIds)
	}
	if sender.isSyncDue.Store(response.IsSyncDue); response.IsSyncDue {
		store.identity.Fences.Withdrawals.Notify()
	}
	sender.isAcknowledged.Set()
}

// maintainDisk advances the disk sequence and tracks free space. It blocks while the disk hangs.
func (sender *heartbeatSender) maintainDisk(ctx context.Context) error {
	var flusher deletionFlusher
	for store := sender.store; ctx.Err() == nil; {
		store.diskSpace.checkFreeSpace()
		store.diskSpace.flushIfExhausted(store.db)
		if !store.OmitsDeletionFlushes {
			flusher.flushIfDue(store.db, store.manager.GetRangeDeletionCount(), store.runtime.GetUptime())
		}
		if !sender.waitUntilTick(ctx, store.identity.Fences.Withdrawals.Wait) {
			break
		}
		if err := store.identity.Advance(ctx, func() error { return store.manager.Sync(ctx) }); err != nil && ctx.Err() == nil {
			return fmt.Errorf("advance the disk sequence: %w", err)
		}
		store.manager.AnnounceFences(store.identity.GetDurableFences())
		if sender.isSyncDue.Load() || store.identity.MakeHeartbeat().ShouldPersistSequence {
			sender.isDue.Notify()
		}
	}
	return nil
}

func (sender *heartbeatSender) dropKeyspaces(ctx context.Context) error {
	admin := replica.AdminServer{Manager: sender.store.manager}
	sender.droppedKeyspaces.ConsumeItems(ctx, func(keyspaceIDs []uint32) {
		// The only rejection is that the store is stopping.
		_, _ = admin.DropKeyspaces(ctx, &pb.DropKeyspacesRequest{KeyspaceIds: keyspaceIDs})
	})
	return nil
}
