package jobs

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
)

func TestEachSubtaskRedoesAtMostOneCheckpointPerCrash(t *testing.T) {
	const rowCount, checkpointRowCount = 60_000, 2000
	runWithCluster(t, rowCount, func(t *testing.T, cluster *fakeCluster) {
		cluster.readDelay, cluster.writeDelay = 30*time.Millisecond, 500*time.Millisecond
		options := sizing.Options{CheckpointRowLimit: checkpointRowCount, SubtaskRowCount: rowCount / 4}
		jobID, crashCounts := cluster.submitBuild("by_value"), map[uint64]int{}
		for _, progress := range []float64{0.15, 0.3, 0.6, 0.75, 0.85} {
			stopWorker := cluster.startWorker(4, options)
			status := cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool { return status.Progress >= progress })
			stopWorker()
			for _, subtask := range status.ActiveSubtasks {
				crashCounts[subtask.ID]++
			}
		}
		cluster.startWorker(4, options)
		status := cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool { return status.RowsIngested == rowCount })
		cluster.waitForPublic(jobID)
		require.Len(t, crashCounts, 8)
		require.Len(t, status.Subtasks, 8)
		for _, subtask := range status.Subtasks {
			readCount, writeCount := 0.0, cluster.writeCounts[queue.MakeClaimKey(jobID, subtask.ID)]
			for key, count := range cluster.readCounts {
				if key := hex.EncodeToString([]byte(key)); subtask.StartKey <= key && key < subtask.EndKey {
					readCount += count
				}
			}
			if subtask.Phase == "scan" {
				writeCount /= float64(status.RunCopyCount)
			}
			for _, count := range []float64{readCount, writeCount} {
				require.GreaterOrEqual(t, count+1, float64(subtask.RowCount), "%+v", subtask)
				require.LessOrEqual(t, count, float64(int(subtask.RowCount)+crashCounts[subtask.ID]*checkpointRowCount), "%+v", subtask)
			}
		}
	})
}

func removeStore(status *pb.StoreStatus) { status.Store.IsAlive, status.Store.IsLost = false, true }

func TestStoreDeathRepeatsNoScan(t *testing.T) {
	runWithCluster(t, 20_000, func(t *testing.T, cluster *fakeCluster) {
		cluster.writeDelay = 100 * time.Millisecond
		cluster.startWorker(1, sizing.Options{CheckpointRowLimit: 1000})
		jobID := cluster.submitBuild("by_value")
		cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool { return status.RowsScanned >= 18_000 })
		cluster.updateStore(2, removeStore)
		require.Zero(t, cluster.waitForPublic(jobID).RowsRescanned)
	})
}

func TestRunCopiesAreRestoredBetweenStoreLosses(t *testing.T) {
	for name, startLoss := range map[string]func(*pb.StoreStatus){
		"removal": removeStore,
		"death":   func(status *pb.StoreStatus) { status.Store.IsAlive = false },
		"drain":   func(status *pb.StoreStatus) { status.Store.IsDraining = true },
	} {
		for _, phase := range []string{"combine", "ingest"} {
			t.Run(name+" during "+phase, func(t *testing.T) {
				runWithCluster(t, 20_000, func(t *testing.T, cluster *fakeCluster) {
					cluster.writeDelay = 100 * time.Millisecond
					cluster.startWorker(1, sizing.Options{CheckpointRowLimit: 1000, SubtaskRowCount: 10_000, MaxMergeWidth: 4, RunCopyCount: 2})
					jobID := cluster.submitBuild("by_value")
					cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool {
						return len(status.ActiveSubtasks) > 0 && status.ActiveSubtasks[0].Phase == phase && status.ActiveSubtasks[0].CheckpointCount > 1
					})
					// An ingest keeps its claim, and with it an outdated list of copies.
					require.NoError(t, cluster.jobs.SetRowLimit(t.Context(), 1))
					if phase == "combine" {
						require.NoError(t, cluster.jobs.Pause(t.Context(), jobID))
					}
					for storeID := uint64(2); storeID < fakeStoreCount; storeID++ {
						cluster.updateStore(storeID, startLoss)
						time.Sleep(20 * time.Second)
						cluster.updateStore(storeID, removeStore)
					}
					require.NoError(t, cluster.jobs.SetRowLimit(t.Context(), 0))
					if phase == "combine" {
						require.NoError(t, cluster.jobs.Resume(t.Context(), jobID))
					}
					require.Zero(t, cluster.waitForPublic(jobID).RowsRescanned)
				})
			})
		}
	}
}
