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
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		timer.Reset(concurrency.GetTickDelay(heartbeatInterval))
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-manager.GetReportSignal():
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
			return errRetired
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
	statistics.IsDiskStalled = statistics.IsDiskStalled || store.identity.isWriteStalled()
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	return store.environment.Meta.Heartbeat(ctx, &pb.HeartbeatRequest{
		StoreId: store.identity.storeID, DiskSequence: store.identity.durableSequence.Load(), Statistics: statistics,
		Reports: reports, KeyspaceIds: store.manager.ListKeyspaceIDs(), StoreListVersion: sender.storeListVersion,
		MetaPosition: store.identity.metaPosition.Load(),
	})
}

func (sender *heartbeatSender) applyResponse(response *pb.HeartbeatResponse) {
	store := sender.store
	store.identity.metaPosition.Store(response.MetaPosition)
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
