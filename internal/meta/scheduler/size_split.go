package scheduler

import (
	"context"

	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// Beyond maxRequestedSplitCount unread requests, a range waits for its next report or for the window.
const maxRequestedSplitCount = 256

// planSizeSplit returns nil unless a range exceeds RangeMaxBytes.
func (options Options) planSizeSplit(report *pb.RangeReport) *operation {
	if report.SizeBytes <= options.RangeMaxBytes {
		return nil
	}
	// Parts are half to three quarters full, so they do not split again at once.
	partCount := int(min(report.SizeBytes/(options.RangeMaxBytes/2+1), maxSplitPartCount))
	return &operation{reason: reasonSplit, route: report.Route, partCount: max(partCount, 2), storeID: report.Route.LeaderStoreId}
}

// RequestSplits treats each report of an oversized range as a request to split it now. In a large cluster a cycle
// of the window takes a minute, in which appends can fill a range several times. The directory must have the reports. It does not block.
func (scheduler *Scheduler) RequestSplits(reports []*pb.RangeReport) {
	for _, report := range reports {
		if split := scheduler.config.planSizeSplit(report); split != nil && split.storeID != 0 && !rangeadmin.IsMoving(report.Route.Range) {
			scheduler.requestedSplits.TryPut(split)
		}
	}
}

// runRequestedSplits has slots of its own, so that no split waits for a move.
func (scheduler *Scheduler) runRequestedSplits(ctx context.Context) {
	tasks := concurrency.NewWaitGroup(scheduler.config.Runtime)
	defer tasks.Wait()
	queues := scheduler.makeStoreQueues(ctx, tasks)
	scheduler.requestedSplits.ConsumeItems(ctx, func(split *operation) {
		if scheduler.tryAddPending(split) {
			queues.addOperation(split)
		}
	})
}
