package jobs

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// blockedScanTransport fails every scan.
type blockedScanTransport struct{ *fakeCluster }

func (blockedScanTransport) ScanBlocks(context.Context, uint64, *pb.ScanBlocksRequest, time.Duration, func(*pb.ScanBlocksResponse) error) error {
	return errStoreDead
}

// partitionedTransport also fails the other reads.
type partitionedTransport struct{ blockedScanTransport }

func (partitionedTransport) SampleRows(context.Context, uint64, *pb.SampleRowsRequest) (*pb.SampleRowsResponse, error) {
	return nil, errStoreDead
}

func (partitionedTransport) ReadFiles(context.Context, uint64, *pb.ReadFilesRequest, time.Duration, func(*pb.ReadFilesResponse) error) error {
	return errStoreDead
}

func TestStalledClaimEndsDespiteFrequentOwnerChanges(t *testing.T) {
	runWithCluster(t, 12_000, func(t *testing.T, cluster *fakeCluster) {
		options := sizing.Options{SubtaskRowCount: 1000}
		cluster.startNamedWorker("healthy", cluster, 12, options)
		cluster.startNamedWorker("blocked", blockedScanTransport{cluster}, 12, options)
		time.Sleep(time.Second)
		go func() {
			for concurrency.Sleep(t.Context(), concurrency.System, 20*time.Second) == nil {
				_, _ = cluster.metadata.Commit(t.Context(), nil, metakv.Delete(metakv.OwnerKey))
			}
		}()
		status := cluster.waitForPublic(cluster.submitBuild("by_value"))
		require.NotZero(t, status.InterruptedClaimCount)
		require.Less(t, status.ElapsedSeconds, 100.0)
	})
}

func TestOwnerResignsIfItCannotReachLiveStores(t *testing.T) {
	runWithCluster(t, 12_000, func(t *testing.T, cluster *fakeCluster) {
		cluster.startNamedWorker("partitioned", partitionedTransport{blockedScanTransport{cluster}}, 1, sizing.Options{})
		time.Sleep(time.Second)
		cluster.startNamedWorker("healthy", cluster, 1, sizing.Options{})
		require.Less(t, cluster.waitForPublic(cluster.submitBuild("by_value")).ElapsedSeconds, 150.0)
		election, err := cluster.metadata.Get(t.Context(), metakv.OwnerKey)
		require.NoError(t, err)

		cluster.updateStore(2, func(status *pb.StoreStatus) { status.Store.IsAlive = false })
		time.Sleep(10 * time.Minute)
		laterElection, err := cluster.metadata.Get(t.Context(), metakv.OwnerKey)
		require.NoError(t, err)
		require.Equal(t, election, laterElection)
	})
}
