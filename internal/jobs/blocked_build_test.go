package jobs

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
)

// blockedColumnTransport fails the scans of the first column until isHealed is set.
type blockedColumnTransport struct {
	*fakeCluster
	isHealed atomic.Bool
}

func (transport *blockedColumnTransport) ScanBlocks(ctx context.Context, storeID uint64, request *pb.ScanBlocksRequest, timeout time.Duration,
	onResponse func(*pb.ScanBlocksResponse) error,
) error {
	if slices.Contains(request.FieldIndexes, 0) && !transport.isHealed.Load() {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no quorum")
	}
	return transport.fakeCluster.ScanBlocks(ctx, storeID, request, timeout, onResponse)
}

func TestBlockedBuildYieldsItsSlot(t *testing.T) {
	runWithCluster(t, 10_000, func(t *testing.T, cluster *fakeCluster) {
		transport := &blockedColumnTransport{fakeCluster: cluster}
		require.NoError(t, cluster.jobs.SetRowLimit(t.Context(), 200))
		cluster.startNamedWorker("worker", transport, 1, sizing.Options{})
		blockedJobID := cluster.submitIndex(&pb.Index{Name: "blocked", Parts: []*pb.KeyPart{{ColumnIndex: 1}, {ColumnIndex: 0}}})
		time.Sleep(20 * time.Minute)
		require.Equal(t, "scan", cluster.getStatus(blockedJobID).Phase)
		require.Less(t, cluster.waitForPublic(cluster.submitBuild("healthy")).ElapsedSeconds, 150.0)
		transport.isHealed.Store(true)
		cluster.waitForPublic(blockedJobID)
	})
}

func TestWaitReasonNamesTheRowLimitAndEveryStoreFault(t *testing.T) {
	runWithCluster(t, 10_000, func(t *testing.T, cluster *fakeCluster) {
		healthyStores := slices.Clone(cluster.stores)
		cluster.stores[0], cluster.stores[1] = healthyStores[0].CloneVT(), healthyStores[1].CloneVT()
		cluster.stores[0].Store.Name, cluster.stores[1].Store.Name = "store-1", "store-2"
		cluster.stores[0].Store.IsAlive, cluster.stores[1].Statistics = false, &pb.StoreStatistics{IsDiskStalled: true, BuildShare: 1}
		require.NoError(t, cluster.jobs.SetRowLimit(t.Context(), 200))
		cluster.startNamedWorker("worker", cluster, 1, sizing.Options{})
		jobID := cluster.submitBuild("limited")
		time.Sleep(30 * time.Second)
		require.Regexp(t, "^row limit: .*=200; stalled disk: store-2; unreachable store: store-1$", cluster.getStatus(jobID).WaitReason)
		cluster.Lock()
		cluster.stores = healthyStores
		cluster.Unlock()
		cluster.waitForPublic(jobID)
	})
}
