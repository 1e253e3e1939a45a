package meta

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// Up to maxInlineReportCount reports are route changes, which do not queue behind full reports.
	maxInlineReportCount = 100
	// reportQueueLength is in pages, of which each store usually has at most one in flight.
	reportQueueLength = 4096
	// reportQueueTimeout is how long a queued page delays its heartbeat's response. It slows the
	// sender down without making the heartbeat time out, which would have the page sent again.
	reportQueueTimeout = registry.LivenessTimeout / 3
	// A store sends all its ranges within fullReportDuration of its first response from a leader, or within
	// shardedReportDuration if the directory is inherited.
	fullReportDuration    = 10 * time.Second
	shardedReportDuration = 75 * time.Second
)

type reportPage struct {
	reports []*pb.RangeReport
	applied concurrency.Event
}

// acceptReports adds reports to the directory, or queues them. Errors are gRPC statuses.
func (leader *leader) acceptReports(reports []*pb.RangeReport) error {
	if index := slices.IndexFunc(reports, func(report *pb.RangeReport) bool { return !directory.IsValid(report) }); index >= 0 {
		return status.Errorf(codes.InvalidArgument, "report %d has the invalid span %s", index, reports[index].GetRoute().GetRange().GetSpan().FormatHex())
	}
	if len(reports) <= maxInlineReportCount {
		leader.applyReports(reports)
		return nil
	}
	page := reportPage{reports: reports, applied: leader.runtime.NewEvent()}
	if !leader.reportQueue.TryPut(page) {
		leader.recordPendingReports()
		return status.Error(codes.ResourceExhausted, "the queue of range reports is full")
	}
	ctx, cancel := leader.runtime.WithTimeout(leader.ctx, reportQueueTimeout)
	defer cancel()
	// A page may belong to a full report, which takes longer in a large cluster.
	if page.applied.Wait(ctx) != nil || leader.hasPendingReports() {
		leader.recordPendingReports()
	}
	return nil
}

// recordPendingReports notes that a store's reports are queued, or that it may not know yet that this leader needs them.
func (leader *leader) recordPendingReports() {
	duration := fullReportDuration
	if leader.isDirectoryInherited {
		duration = shardedReportDuration
	}
	leader.reportDeadlineUptime.Store(int64(leader.runtime.GetUptime() + duration))
}

// hasPendingReports reports whether a live store may have a range that the directory lacks.
func (leader *leader) hasPendingReports() bool {
	return int64(leader.runtime.GetUptime()) < leader.reportDeadlineUptime.Load()
}

// applyQueuedReports applies one page at a time until the leadership ends.
func (leader *leader) applyQueuedReports() error {
	leader.reportQueue.ConsumeItems(leader.ctx, func(page reportPage) {
		leader.applyReports(page.reports)
		page.applied.Set()
	})
	return nil
}

func (leader *leader) applyReports(reports []*pb.RangeReport) {
	leader.directory.Update(reports, concurrency.GetMonotonicTime(leader.runtime))
	leader.scheduler.RequestSplits(reports)
	keyspaceIDs := make([]uint32, len(reports))
	for index, report := range reports {
		keyspaceIDs[index] = keys.GetKeyspaceID(report.Route.Range.Span.StartKey)
	}
	slices.Sort(keyspaceIDs)
	// It fails only when the leadership has ended. The next leader repeats the check.
	_, _ = leader.findDroppedKeyspaces(leader.ctx, slices.Compact(keyspaceIDs))
	reportCount.Add(float64(len(reports)))
}
