package worker

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	pacingInterval = 250 * time.Millisecond
	// slotsPerFullShare is the number of claims that a store with a build share of 1 justifies: two
	// for each unit of background work that it admits at once.
	slotsPerFullShare = 32
)

// followStoreBudgets limits the claims to what the stores admit, while any job is active.
//
// Back-pressure alone slows all subtasks equally. They then finish reading together, and sort and
// write in one burst, which sets the foreground p99. See journal/admission.md.
func (worker *worker) followStoreBudgets(ctx context.Context) {
	mirror := worker.Mirror
	for {
		mirror.Lock()
		err := mirror.WaitUntil(ctx, func() bool { return len(mirror.GetState().ListJobs()) > 0 })
		mirror.Unlock()
		if err != nil {
			return
		}
		if stores, err := worker.Stores.ListStores(ctx); err == nil {
			slotCount := computePacedSlotCount(stores)
			mirror.Lock()
			if slotCount != worker.pacedSlotCount {
				worker.pacedSlotCount, worker.isChanged = slotCount, true
				mirror.Broadcast()
			}
			mirror.Unlock()
		}
		if concurrency.Sleep(ctx, worker.Runtime, pacingInterval) != nil {
			return
		}
	}
}

// computePacedSlotCount returns how many claims all workers may hold together, or 0 for no limit.
// It follows the median store; a few busy stores protect themselves by back-pressure.
func computePacedSlotCount(stores []*pb.StoreStatus) float64 {
	var shares []float64
	for _, status := range stores {
		if share := status.Statistics.GetBuildShare(); status.Store.IsAlive && share > 0 {
			shares = append(shares, share)
		}
	}
	slices.Sort(shares)
	if len(shares) == 0 || shares[len(shares)/2] == 1 {
		return 0
	}
	return shares[len(shares)/2] * slotsPerFullShare * float64(len(shares))
}
