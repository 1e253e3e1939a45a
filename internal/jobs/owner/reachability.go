package owner

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	storeProbeInterval = 5 * time.Second
	// initialUnreachableTimeout doubles with each resignation of a worker, since a store may be unreachable for all.
	initialUnreachableTimeout = 30 * time.Second
	maxUnreachableTimeout     = 10 * time.Minute
	// campaignDelay lets another worker win the election after a resignation.
	campaignDelay = 5 * time.Second
)

// resignIfStoreIsUnreachable ends the term once the owner has failed for timeout to reach a store that meta
// considers alive, which would block its own requests, such as a sample or a seal. It returns false if ctx ends first.
func (term *term) resignIfStoreIsUnreachable(ctx context.Context, timeout time.Duration) (hasResigned bool) {
	var failedStoreID uint64
	var failureUptime time.Duration
	for concurrency.Sleep(ctx, term.Runtime, storeProbeInterval) == nil {
		if storeID := term.probeStore(ctx, failedStoreID); storeID != failedStoreID {
			failedStoreID, failureUptime = storeID, term.Runtime.GetUptime()
		}
		var workerCount int
		term.Mirror.ReadState(func(state *queue.State) { workerCount = len(state.ListWorkers()) })
		if failedStoreID != 0 && term.Runtime.GetUptime()-failureUptime >= timeout && workerCount > 1 {
			term.Logger.Warn("resigning as the owner, since a live store is unreachable", "store_id", failedStoreID, "timeout", timeout)
			// An error means that the term has ended.
			_, _ = queue.CommitUntilKnown(ctx, term.Runtime, term.Metadata,
				[]metakv.Condition{metakv.RequireCreatedAt(term.claim.Key, term.claim.FencingToken)}, metakv.Delete(term.claim.Key))
			return true
		}
	}
	return false
}

// probeStore sends an empty read to one live store: that with preferredID, a suspect one, or any. It returns 0 unless that fails.
func (term *term) probeStore(ctx context.Context, preferredID uint64) (failedStoreID uint64) {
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
