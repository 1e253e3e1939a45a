package scheduler

import (
	"context"

	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// Beyond maxRequestedSplitCount started splits and as many queued ones, a range waits for its next report or the next pass.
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

// RequestSplits treats each report of an oversized range as a request to split it now. The passes of a large cluster are
// ten seconds apart, in which appends can fill a range several times. The directory must have the reports. It does not block.
func (scheduler *Scheduler) RequestSplits(reports []*pb.RangeReport) {
	for _, report := range reports {
		if split := scheduler.config.planSizeSplit(report); split != nil && split.storeID != 0 && !rangeadmin.IsMoving(report.Route.Range) {
			scheduler.requestedSplits.TryPut(split)
		}
	}
}

// runRequestedSplits has slots of its own, so that no split waits for a move.
func (scheduler *Scheduler) runRequestedSplits(ctx context.Context) {
	executions, ctx := concurrency.NewGroup(ctx, scheduler.config.Runtime, maxRequestedSplitCount)
	slots := map[uint64]*concurrency.Semaphore{}
	scheduler.requestedSplits.ConsumeItems(ctx, func(split *operation) {
		if !scheduler.tryAddPending(split) {
			return
		}
		storeSlots := scheduler.getStoreSlots(slots, split.storeID)
		executions.Go(func() error {
			scheduler.runOperation(ctx, split, storeSlots)
			return nil
		})
	})
	_ = executions.Wait()
}
