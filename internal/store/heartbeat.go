package store

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/identity"
	"rangefill/internal/store/replica"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	heartbeatTimeout  = 5 * time.Second
	// A changed route is reported after minHeartbeatInterval. A full report is sent in pages of
	// reportPageSize every pageInterval, which bounds the load of 300 stores on a new meta leader.
	minHeartbeatInterval = 10 * time.Millisecond
	pageInterval         = 100 * time.Millisecond
	reportPageSize       = 1000
)

// heartbeatSender reports the store to meta and applies the responses. It does not wait for the disk.
type heartbeatSender struct {
	store            *storeNode
	directoryID      uint64
	storeListVersion uint64
	// isAcknowledged is closed by the first response.
	isAcknowledged   chan struct{}
	markAcknowledged func()
	// droppedKeyspaces is lossy: meta repeats a keyspace while the store reports it.
	droppedKeyspaces chan []uint32
	// pages carries reports from collectReports, which may have to read files, to the sender.
	pages chan reportPage
}

type reportPage struct {
	reports []*pb.RangeReport
	requeue func()
}

func newHeartbeatSender(store *storeNode) *heartbeatSender {
	sender := &heartbeatSender{store: store, isAcknowledged: make(chan struct{}), droppedKeyspaces: make(chan []uint32, 1), pages: make(chan reportPage)}
	sender.markAcknowledged = sync.OnceFunc(func() { close(sender.isAcknowledged) })
	return sender
}

func (sender *heartbeatSender) collectReports(ctx context.Context) error {
	manager := sender.store.manager
	for {
		waitContext, cancel := context.WithTimeout(ctx, concurrency.GetTickDelay(heartbeatInterval))
		manager.WaitForReports(waitContext)
		if cancel(); ctx.Err() != nil {
			return nil
		}
		var page reportPage
		if page.reports, page.requeue = manager.CollectReports(reportPageSize); len(page.reports) == 0 {
			continue
		}
		select {
		case <-ctx.Done():
		case sender.pages <- page:
		}
		pause := minHeartbeatInterval
		if len(page.reports) > reportPageSize/2 {
			pause = pageInterval
		}
		_ = concurrency.Sleep(ctx, concurrency.System, pause)
	}
}

func (sender *heartbeatSender) sendPeriodically(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		var page reportPage
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case page = <-sender.pages:
		}
		response, err := sender.sendHeartbeat(ctx, page.reports)
		timer.Reset(concurrency.GetTickDelay(heartbeatInterval))
		switch {
		case status.Code(err) == codes.FailedPrecondition:
			return fmt.Errorf("heartbeat: %w", err)
		case err != nil:
			sender.store.environment.Logger.Debug("heartbeat failed", slog.Any("error", err))
			if page.requeue != nil {
				page.requeue()
			}
		case response.IsRetired:
			return identity.ErrRetired
		case response.Refusal != "":
			sender.store.environment.ReportProblem(response.Refusal)
			return errRefused
		default:
			sender.applyResponse(response)
		}
	}
}

func (sender *heartbeatSender) sendHeartbeat(ctx context.Context, reports []*pb.RangeReport) (*pb.HeartbeatResponse, error) {
	store := sender.store
	statistics := &pb.StoreStatistics{IsDiskFull: store.diskSpace.isFull.Load()}
	store.manager.FillStatistics(statistics)
	store.service.FillStatistics(statistics)
	statistics.IsDiskStalled = statistics.IsDiskStalled || store.identity.IsWriteStalled()
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	request := store.identity.MakeHeartbeat()
	request.Statistics, request.Reports, request.KeyspaceIds, request.StoreListVersion = statistics, reports, store.manager.ListKeyspaceIDs(), sender.storeListVersion
	response, err := store.environment.Meta.Heartbeat(ctx, request)
	if err == nil && !response.IsRetired && response.Refusal == "" {
		store.identity.ApplyHeartbeat(request, response)
	}
	return response, err
}

func (sender *heartbeatSender) applyResponse(response *pb.HeartbeatResponse) {
	store := sender.store
	if response.DirectoryId != sender.directoryID {
		sender.directoryID = response.DirectoryId
		store.manager.QueueFullReport()
	}
	if len(response.Stores) > 0 {
		sender.storeListVersion = response.StoreListVersion
		store.manager.UpdateStores(response.Stores)
	}
	store.service.SetSafePoint(response.SafePoint)
	store.service.SetMedianBuildShare(response.MedianBuildShare)
	if len(response.DroppedKeyspaceIds) > 0 {
		select {
		case sender.droppedKeyspaces <- response.DroppedKeyspaceIds:
		default:
		}
	}
	sender.markAcknowledged()
}

// maintainDisk advances the disk sequence and tracks free space. It blocks while the disk hangs.
func (sender *heartbeatSender) maintainDisk(ctx context.Context) error {
	for store := sender.store; ctx.Err() == nil; {
		store.manager.SetDiskFull(store.diskSpace.checkFreeSpace())
		tickContext, cancel := context.WithTimeout(ctx, concurrency.GetTickDelay(heartbeatInterval))
		_ = store.identity.Fences.Withdrawals.Wait(tickContext)
		cancel()
		if err := store.identity.Advance(ctx, func() error { return store.manager.Sync(ctx) }); err != nil && ctx.Err() == nil {
			return fmt.Errorf("advance the disk sequence: %w", err)
		}
		if store.identity.MakeHeartbeat().ShouldPersistSequence {
			select {
			case sender.pages <- reportPage{}:
			default:
			}
		}
	}
	return nil
}

func (sender *heartbeatSender) dropKeyspaces(ctx context.Context) error {
	admin := replica.AdminServer{Manager: sender.store.manager}
	for {
		select {
		case <-ctx.Done():
			return nil
		case keyspaceIDs := <-sender.droppedKeyspaces:
			// The only rejection is that the store is stopping.
			_, _ = admin.DropKeyspaces(ctx, &pb.DropKeyspacesRequest{KeyspaceIds: keyspaceIDs})
		}
	}
}
