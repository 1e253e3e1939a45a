package jobs

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
)

func (cluster *fakeCluster) countRunFiles(storeIDs ...uint64) (fileCount int) {
	cluster.runLocked(func() {
		for _, storeID := range storeIDs {
			fileCount += len(cluster.runFiles[storeID])
		}
	})
	return fileCount
}

// startPausedBuild returns a job that has written most of its runs.
func (cluster *fakeCluster) startPausedBuild() (jobID uint64) {
	cluster.writeDelay = 100 * time.Millisecond
	cluster.startWorker(1, sizing.Options{CheckpointRowLimit: 500})
	jobID = cluster.submitBuild("by_value")
	cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool { return status.RowsScanned >= 18_000 })
	require.NoError(cluster.t, cluster.jobs.Pause(cluster.t.Context(), jobID))
	time.Sleep(time.Second)
	require.NotZero(cluster.t, cluster.countRunFiles(2))
	return jobID
}

func TestMissingRunCopiesOnLiveStoresAreRestored(t *testing.T) {
	runWithCluster(t, 20_000, func(t *testing.T, cluster *fakeCluster) {
		jobID := cluster.startPausedBuild()
		for storeID := uint64(1); storeID <= fakeStoreCount; storeID++ {
			cluster.runLocked(func() { clear(cluster.runFiles[storeID]) })
			time.Sleep(40 * time.Second)
		}
		require.NoError(t, cluster.jobs.Resume(t.Context(), jobID))
		require.Zero(t, cluster.waitForPublic(jobID).RowsRescanned)
	})
}

func TestRunCopiesLeaveStoreThatPausesBuild(t *testing.T) {
	runWithCluster(t, 20_000, func(t *testing.T, cluster *fakeCluster) {
		jobID := cluster.startPausedBuild()
		expectedCount := cluster.countRunFiles(1, 2, 3, 4, 5)
		for _, storeID := range []uint64{1, 3, 4, 5} {
			cluster.setUsableBytes(storeID, "", 1<<30)
		}
		cluster.setUsableBytes(2, "", 0)
		cluster.updateStore(2, func(status *pb.StoreStatus) { status.Statistics.IsDiskFull = true })
		require.NoError(t, cluster.jobs.UpdateJob(t.Context(), jobID, func(job *pb.Job) error {
			job.IsPausedByFullDisk = true
			return nil
		}))
		time.Sleep(10 * time.Second)
		require.Zero(t, cluster.countRunFiles(2))
		require.Equal(t, expectedCount, cluster.countRunFiles(1, 3, 4, 5))
		require.Zero(t, cluster.waitForPublic(jobID).RowsRescanned)
	})
}

func TestInputsOfCombineAreDeletedDuringPause(t *testing.T) {
	runWithCluster(t, 20_000, func(t *testing.T, cluster *fakeCluster) {
		countObsoleteRuns := func(jobID uint64) int {
			entries, _, err := cluster.metadata.List(t.Context(), queue.MakeObsoleteKey(jobID, ""))
			require.NoError(t, err)
			return len(entries)
		}
		cluster.writeDelay = 100 * time.Millisecond
		cluster.startWorker(1, sizing.Options{CheckpointRowLimit: 1000, MaxMergeWidth: 4})
		jobID := cluster.submitBuild("by_value")
		cluster.waitForStatus(jobID, func(*queue.JobStatus) bool { return countObsoleteRuns(jobID) > 0 })
		require.NoError(t, cluster.jobs.Pause(t.Context(), jobID))
		time.Sleep(5 * time.Second)
		require.Zero(t, countObsoleteRuns(jobID))
		require.Equal(t, "paused", cluster.getStatus(jobID).State)
	})
}

// fullDiskTransport rejects the files of all stores but the first.
type fullDiskTransport struct{ *fakeCluster }

func (transport fullDiskTransport) PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest, idleTimeout time.Duration) (*pb.BulkResponse, error) {
	if storeID != 1 {
		return &pb.BulkResponse{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_DISK_FULL}}, nil
	}
	return transport.fakeCluster.PutFile(ctx, storeID, request, idleTimeout)
}

func TestRetriesOfPausedBuildLeaveNoRunFiles(t *testing.T) {
	runWithCluster(t, 1000, func(t *testing.T, cluster *fakeCluster) {
		cluster.startNamedWorker("worker", fullDiskTransport{cluster}, 1, sizing.Options{})
		jobID := cluster.submitBuild("by_value")
		time.Sleep(time.Minute)
		cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool { return status.State == "paused" })
		require.LessOrEqual(t, cluster.countRunFiles(1), 1)
	})
}

func TestTruncatedRunCopiesAreReplaced(t *testing.T) {
	runWithCluster(t, 20_000, func(t *testing.T, cluster *fakeCluster) {
		jobID := cluster.startPausedBuild()
		for storeID := uint64(1); storeID <= fakeStoreCount; storeID++ {
			cluster.runLocked(func() {
				for name, file := range cluster.runFiles[storeID] {
					cluster.runFiles[storeID][name] = file[:len(file)/2]
				}
			})
			time.Sleep(40 * time.Second)
		}
		require.NoError(t, cluster.jobs.Resume(t.Context(), jobID))
		require.Zero(t, cluster.waitForPublic(jobID).RowsRescanned)
	})
}

func TestStoreThatReturnsLosesItsRunCopies(t *testing.T) {
	runWithCluster(t, 20_000, func(t *testing.T, cluster *fakeCluster) {
		cluster.startPausedBuild()
		cluster.updateStore(2, func(status *pb.StoreStatus) { status.Store.IsAlive = false })
		time.Sleep(20 * time.Second)
		cluster.updateStore(2, func(status *pb.StoreStatus) { status.Store.IsAlive = true })
		time.Sleep(5 * time.Second)
		require.Zero(t, cluster.countRunFiles(2), "nothing has verified their contents")
	})
}
