package scheduler

import (
	"bytes"
	"slices"
	"time"

	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc/pb"
)

const (
	// From minSplitRate requests per second, a range is split and a store gives up busy leaders. That is
	// about one core's work. Below it, batches within one range save more than parallelism gains.
	minSplitRate = 8000
	// loadCooldown is two of the stores' windows, after which a changed range's load is known.
	loadCooldown = 11 * time.Second
	// A busy leader moves if that lowers the higher of the two stores' rates by 1/minGainDivisor.
	minGainDivisor = 5
)

// collectRangeLoads returns the busy ranges by id. A former leader may still report one.
func collectRangeLoads(stores []registry.Store) map[uint64]*pb.RangeLoad {
	loads := map[uint64]*pb.RangeLoad{}
	for _, store := range stores {
		for _, load := range store.Statistics.GetRangeLoads() {
			if store.IsAlive && load.RequestsPerSecond > loads[load.RangeId].GetRequestsPerSecond() {
				loads[load.RangeId] = load
			}
		}
	}
	return loads
}

// planBusyRange splits a busy range, or moves its leadership to a store that leads less load. Each
// transfer lowers the sum of the squares of the stores' rates, so transfers end.
func (planner *planner) planBusyRange(entry *directory.Entry, load *pb.RangeLoad) *operation {
	descriptor, source := entry.GetRange(), planner.findStore(entry.Report.Route.LeaderStoreId)
	if source == nil || source.total.RequestRate < minSplitRate || planner.now.Sub(entry.ChangeTime) < loadCooldown {
		return nil
	}
	if load.RequestsPerSecond >= minSplitRate && descriptor.Span.ContainsKey(load.SplitKey) && !bytes.Equal(load.SplitKey, descriptor.Span.StartKey) {
		return &operation{reason: reasonSplitLoad, splitKey: load.SplitKey, storeID: source.StoreId}
	}
	var targets []*plannedStore
	for _, replica := range descriptor.Replicas {
		store := planner.stores[replica.StoreId]
		if store.canLeadRange(descriptor) && store.total.RequestRate+int(load.RequestsPerSecond) <= source.total.RequestRate-source.total.RequestRate/minGainDivisor {
			targets = append(targets, store)
		}
	}
	if len(targets) == 0 {
		return nil
	}
	target := slices.MinFunc(targets, func(left, right *plannedStore) int { return left.total.RequestRate - right.total.RequestRate })
	return &operation{reason: reasonSpreadLoad, storeID: target.StoreId}
}
