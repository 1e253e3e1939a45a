package kvclient

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// delayedScans delays each response of a scan by the duration of its store.
type delayedScans struct {
	*fakeCluster
	getDelay func(storeID uint64) time.Duration
}

func (cluster delayedScans) ScanBlocks(ctx context.Context, storeID uint64, request *pb.ScanBlocksRequest,
	idleTimeout time.Duration, onResponse func(*pb.ScanBlocksResponse) error,
) error {
	return cluster.fakeCluster.ScanBlocks(ctx, storeID, request, idleTimeout, func(response *pb.ScanBlocksResponse) error {
		time.Sleep(cluster.getDelay(storeID))
		return onResponse(response)
	})
}

// measureScans returns the duration of six concurrent scans of all rows, and the number of stores that then count as slow.
func measureScans(t *testing.T, getDelay func(storeID uint64) time.Duration) (duration time.Duration, slowStoreCount int) {
	cluster := newFakeCluster(1, 2)
	cluster.ranges[0].LeaderStoreId, cluster.ranges[1].LeaderStoreId = 1, 2
	client, startTime := New(concurrency.System, delayedScans{cluster, getDelay}), time.Now()
	var scans sync.WaitGroup
	scanned, errs := make([][]byte, 6), make([]error, 6)
	for index := range scanned {
		scans.Go(func() {
			_, errs[index] = client.ScanBlocks(t.Context(), ScanOptions{Span: keys.MakeKeyspaceSpan(fakeKeyspaceID), JobID: 1}, func(chunk *pb.ScanChunk) error {
				scanned[index] = append(scanned[index], chunk.Blocks[0].Data...)
				return nil
			})
		})
	}
	scans.Wait()
	for index := range scanned {
		require.NoError(t, errs[index])
		require.Equal(t, bytes.Join(listRowKeys(), nil), scanned[index])
	}
	for storeID := range uint64(fakeStoreCount) {
		if client.IsStoreSuspectOrSlow(storeID + 1) {
			slowStoreCount++
		}
	}
	return time.Since(startTime), slowStoreCount
}

func TestScanLeavesOnlyAStoreThatIsSlowerThanTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fastDelay, slowDelay = 10 * time.Millisecond, 300 * time.Millisecond
		fastDuration, _ := measureScans(t, func(uint64) time.Duration { return fastDelay })
		duration, slowStoreCount := measureScans(t, func(storeID uint64) time.Duration {
			if storeID == 2 {
				return slowDelay
			}
			return fastDelay
		})
		require.LessOrEqual(t, duration, fastDuration+2*slowDelay)
		require.Equal(t, 1, slowStoreCount)
		_, slowStoreCount = measureScans(t, func(uint64) time.Duration { return slowDelay })
		require.Zero(t, slowStoreCount)
	})
}
