package owner

import (
	"context"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/takeover"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// resignIfStoreIsUnreachable probes the stores, and ends the term once monitor decides so. It returns false if ctx ends first.
func (term *Term) resignIfStoreIsUnreachable(ctx context.Context, monitor *takeover.ReachabilityMonitor) (hasResigned bool) {
	monitor.StartTerm()
	for concurrency.Sleep(ctx, term.Runtime, takeover.StoreProbeInterval) == nil {
		failedStoreID := term.probeStore(ctx, monitor.FailedStoreID)
		var workerCount int
		term.Mirror.ReadState(func(state *queue.State) { workerCount = len(state.ListWorkers()) })
		if monitor.ObserveProbe(failedStoreID, workerCount, term.Runtime.GetUptime()) {
			term.Logger.Warn("resigning as the owner, since a live store is unreachable", "store_id", failedStoreID)
			// An error means that the term has ended.
			_, _ = queue.CommitUntilKnown(ctx, term.Runtime, term.Metadata,
				[]metakv.Condition{metakv.RequireCreatedAt(term.Claim.Key, term.Claim.FencingToken)}, metakv.Delete(term.Claim.Key))
			return true
		}
	}
	return false
}

// probeStore sends an empty read to one live store: that with preferredID, a suspect one, or any. It returns 0 unless that fails.
func (term *Term) probeStore(ctx context.Context, preferredID uint64) (failedStoreID uint64) {
	stores, _ := term.Cluster.ListStores(ctx)
	var storeIDs []uint64
	for _, status := range stores {
		if status.Store.IsAlive && !status.Store.IsLost {
			storeIDs = append(storeIDs, status.Store.StoreId)
		}
	}
	if len(storeIDs) == 0 {
		return 0
	}
	index := slices.Index(storeIDs, preferredID)
	if index < 0 {
		index = slices.IndexFunc(storeIDs, term.KV.IsStoreSuspect)
	}
	if index < 0 {
		index = int(term.Runtime.Uint64() % uint64(len(storeIDs)))
	}
	if term.KV.ReadFiles(ctx, storeIDs[index], &pb.ReadFilesRequest{Kind: pb.FileKind_FILE_KIND_SEGMENT}, func() []byte { return nil }) == nil {
		return 0
	}
	return storeIDs[index]
}
