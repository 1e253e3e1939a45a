package jobs

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	stripedRowCount, stripedRunRowCount = 16_000, 1000
	stripedStoreCount, testStripeCount  = 12, 4
)

var stripedOptions = sizing.Options{SubtaskRowCount: stripedRunRowCount, StripeCount: testStripeCount}

func runWithStripedCluster(t *testing.T, test func(t *testing.T, cluster *fakeCluster)) {
	runWithCluster(t, stripedRowCount, func(t *testing.T, cluster *fakeCluster) {
		for storeID := uint64(fakeStoreCount + 1); storeID <= stripedStoreCount; storeID++ {
			cluster.runFiles[storeID] = map[string][]byte{}
			cluster.stores = append(cluster.stores, &pb.StoreStatus{Store: &pb.StoreAddress{StoreId: storeID, IsAlive: true, Address: fmt.Sprintf("store-%d:1", storeID)}})
		}
		cluster.readDelay, cluster.writeDelay = 10*time.Millisecond, 10*time.Millisecond
		test(t, cluster)
	})
}

// interceptingTransport calls beforeTransfer, whose error fails the transfer, for each file of a run that is written or read.
type interceptingTransport struct {
	*fakeCluster
	beforeTransfer func(ctx context.Context, storeID uint64, fileName string, isWrite bool) error
}

func (transport interceptingTransport) PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest, idleTimeout time.Duration) (*pb.BulkResponse, error) {
	if request.Kind == pb.FileKind_FILE_KIND_RUN {
		if err := transport.beforeTransfer(ctx, storeID, request.File.Name, true); err != nil {
			return nil, err
		}
	}
	return transport.fakeCluster.PutFile(ctx, storeID, request, idleTimeout)
}

func (transport interceptingTransport) ReadFiles(ctx context.Context, storeID uint64, request *pb.ReadFilesRequest, idleTimeout time.Duration, onResponse func(*pb.ReadFilesResponse) error) error {
	// The owner probes stores with requests that have no extent.
	if len(request.Extents) > 0 {
		if err := transport.beforeTransfer(ctx, storeID, request.Extents[0].Name, false); err != nil {
			return err
		}
	}
	return transport.fakeCluster.ReadFiles(ctx, storeID, request, idleTimeout, onResponse)
}

func getStripeSuffix(fileName string) string { return fileName[strings.LastIndex(fileName, "-"):] }

func TestEachStripeIsReadFromOneGroupOfStores(t *testing.T) {
	runWithStripedCluster(t, func(t *testing.T, cluster *fakeCluster) {
		storesByStripe := map[string]map[uint64]bool{}
		cluster.startNamedWorker("worker", interceptingTransport{cluster, func(_ context.Context, storeID uint64, fileName string, isWrite bool) error {
			cluster.Lock()
			defer cluster.Unlock()
			if suffix := getStripeSuffix(fileName); storesByStripe[suffix] == nil {
				storesByStripe[suffix] = map[uint64]bool{}
			} else if !isWrite {
				storesByStripe[suffix][storeID] = true
			}
			return nil
		}}, 1, stripedOptions)
		cluster.waitForPublic(cluster.submitBuild("by_value"))
		require.Len(t, storesByStripe, testStripeCount)
		for _, storeIDs := range storesByStripe {
			require.Len(t, storeIDs, stripedStoreCount/testStripeCount)
		}
	})
}

func TestLostStripeRescansOnlyItsRun(t *testing.T) {
	runWithStripedCluster(t, func(t *testing.T, cluster *fakeCluster) {
		var isLost atomic.Bool
		// The merges of the first stripe have read the run when both copies of its last stripe vanish.
		cluster.startNamedWorker("worker", interceptingTransport{cluster, func(_ context.Context, _ uint64, fileName string, isWrite bool) error {
			if !isWrite && getStripeSuffix(fileName) == "-3" && !isLost.Swap(true) {
				cluster.runLocked(func() {
					for _, files := range cluster.runFiles {
						delete(files, fileName)
					}
				})
			}
			return nil
		}}, 1, stripedOptions)
		status := cluster.waitForPublic(cluster.submitBuild("by_value"))
		require.Positive(t, status.RowsRescanned)
		require.Less(t, status.RowsRescanned, uint64(2*stripedRunRowCount))
	})
}

func TestRunIsNotCommittedBeforeItsLastStripe(t *testing.T) {
	runWithStripedCluster(t, func(t *testing.T, cluster *fakeCluster) {
		stopWorker := cluster.startNamedWorker("worker", interceptingTransport{cluster, func(_ context.Context, _ uint64, fileName string, _ bool) error {
			if getStripeSuffix(fileName) == "-1" {
				return errStoreDead
			}
			return nil
		}}, 1, stripedOptions)
		jobID := cluster.submitBuild("by_value")
		time.Sleep(5 * time.Second)
		require.Equal(t, 2*(testStripeCount-1), cluster.countRunFiles(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12))
		require.Zero(t, cluster.getStatus(jobID).RowsScanned)
		stopWorker()
		cluster.startWorker(1, stripedOptions)
		require.Zero(t, cluster.waitForPublic(jobID).RowsRescanned)
	})
}

func TestSlowStoreIsReplacedByAnother(t *testing.T) {
	const slowStoreID, slowDuration = 2, 4 * time.Second
	for name, delaysWrites := range map[string]bool{"uploads": true, "fetches": false} {
		t.Run(name, func(t *testing.T) {
			runWithStripedCluster(t, func(t *testing.T, cluster *fakeCluster) {
				var cancelledCount, finishedCount atomic.Int64
				cluster.startNamedWorker("worker", interceptingTransport{cluster, func(ctx context.Context, storeID uint64, _ string, isWrite bool) (err error) {
					if storeID != slowStoreID || isWrite != delaysWrites {
						return nil
					}
					if err = concurrency.Sleep(ctx, concurrency.System, slowDuration); err != nil {
						cancelledCount.Add(1)
					} else {
						finishedCount.Add(1)
					}
					return err
				}}, 1, stripedOptions)
				status := cluster.waitForStatus(cluster.submitBuild("by_value"), (*queue.JobStatus).IsFinished)
				require.EqualValues(t, stripedRowCount, status.RowsIngested)
				require.Positive(t, cancelledCount.Load())
				require.Zero(t, finishedCount.Load())
			})
		})
	}
}
