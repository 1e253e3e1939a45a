package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
)

func TestSurplusRunCopiesAreDeletedAfterAnOutage(t *testing.T) {
	runWithCluster(t, 20_000, func(t *testing.T, cluster *fakeCluster) {
		countFiles := func() (fileCount int) {
			cluster.runLocked(func() {
				for _, files := range cluster.runFiles {
					fileCount += len(files)
				}
			})
			return fileCount
		}
		cluster.writeDelay = 100 * time.Millisecond
		cluster.startWorker(1, sizing.Options{CheckpointRowLimit: 500})
		jobID := cluster.submitBuild("by_value")
		cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool { return status.RowsScanned >= 18_000 })
		require.NoError(t, cluster.jobs.Pause(t.Context(), jobID))
		time.Sleep(time.Second)
		expectedCount := countFiles()
		for storeID := uint64(2); storeID <= fakeStoreCount; storeID++ {
			cluster.updateStore(storeID, func(status *pb.StoreStatus) { status.Store.IsAlive = false })
			time.Sleep(20 * time.Second)
			require.Greater(t, countFiles(), expectedCount)
			cluster.updateStore(storeID, func(status *pb.StoreStatus) { status.Store.IsAlive = true })
			time.Sleep(5 * time.Second)
			require.Equal(t, expectedCount, countFiles())
		}
		cluster.updateStore(2, removeStore)
		require.NoError(t, cluster.jobs.Resume(t.Context(), jobID))
		require.Zero(t, cluster.waitForPublic(jobID).RowsRescanned)
	})
}

func TestRestoredRunCopiesRemainIfAStoreReturnsWithoutItsFiles(t *testing.T) {
	runWithCluster(t, 20_000, func(t *testing.T, cluster *fakeCluster) {
		cluster.writeDelay = 100 * time.Millisecond
		cluster.startWorker(1, sizing.Options{CheckpointRowLimit: 500})
		jobID := cluster.submitBuild("by_value")
		cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool { return status.RowsScanned >= 18_000 })
		require.NoError(t, cluster.jobs.Pause(t.Context(), jobID))
		time.Sleep(time.Second)
		cluster.updateStore(2, func(status *pb.StoreStatus) { status.Store.IsAlive = false })
		cluster.runLocked(func() { clear(cluster.runFiles[2]) })
		time.Sleep(15 * time.Second)
		cluster.updateStore(2, func(status *pb.StoreStatus) { status.Store.IsAlive = true })
		time.Sleep(3 * time.Second)
		cluster.runLocked(func() {
			copyCounts := map[string]int{}
			for _, files := range cluster.runFiles {
				for name := range files {
					copyCounts[name]++
				}
			}
			require.NotEmpty(t, copyCounts)
			for name, count := range copyCounts {
				assert.Equal(t, 2, count, name)
			}
		})
	})
}
