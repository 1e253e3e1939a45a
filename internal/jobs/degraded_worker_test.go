package jobs

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// degradedTransport delivers the responses of ReadFiles at one byte per byteInterval.
type degradedTransport struct {
	*fakeCluster
	byteInterval time.Duration
	// isResetting ends each stream after its first byte.
	isResetting bool
}

func (transport degradedTransport) ReadFiles(ctx context.Context, storeID uint64, request *pb.ReadFilesRequest, _ time.Duration, onResponse func(*pb.ReadFilesResponse) error) error {
	for _, value := range transport.readExtents(storeID, request).Data {
		if err := concurrency.Sleep(ctx, concurrency.System, transport.byteInterval); err != nil {
			return err
		}
		if err := onResponse(&pb.ReadFilesResponse{Data: []byte{value}}); err != nil {
			return err
		}
		if transport.isResetting {
			return syscall.ECONNRESET
		}
	}
	return nil
}

func TestHealthyWorkerTakesOverFromDegradedWorkers(t *testing.T) {
	for name, transport := range map[string]degradedTransport{
		"slow transfers":    {byteInterval: time.Second},
		"failing transfers": {byteInterval: time.Second, isResetting: true},
		"no transfers":      {byteInterval: buildTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12_000, func(t *testing.T, cluster *fakeCluster) {
				transport.fakeCluster = cluster
				options := sizing.Options{SubtaskRowCount: 1000}
				cluster.startNamedWorker("healthy", cluster, 12, options)
				for index := range 2 {
					cluster.startNamedWorker(fmt.Sprint("degraded-", index), transport, 12, options)
				}
				time.Sleep(time.Second)
				status := cluster.waitForPublic(cluster.submitBuild("by_value"))
				require.NotZero(t, status.InterruptedClaimCount)
				// Each degraded worker holds a subtask at most once, for 30 s and 60 s of virtual time.
				require.Less(t, status.ElapsedSeconds, 100.0)
			})
		})
	}
}

func TestEquallySlowWorkersKeepTheirClaims(t *testing.T) {
	runWithCluster(t, 100_000, func(t *testing.T, cluster *fakeCluster) {
		cluster.readDelay = 4 * time.Second
		for _, name := range []string{"first", "second"} {
			cluster.startNamedWorker(name, cluster, 1, sizing.Options{SubtaskRowCount: 50_000})
		}
		time.Sleep(time.Second)
		status := cluster.waitForPublic(cluster.submitBuild("by_value"))
		require.Greater(t, status.ElapsedSeconds, 60.0)
		require.Zero(t, status.InterruptedClaimCount)
	})
}
