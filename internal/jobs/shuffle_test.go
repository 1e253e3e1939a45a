package jobs

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
)

func (cluster *fakeCluster) countRuns(jobID uint64) (fineCount, coarseCount int) {
	entries, _, err := cluster.metadata.List(cluster.t.Context(), queue.MakeRunKey(jobID, ""))
	require.NoError(cluster.t, err)
	for _, entry := range entries {
		run := queue.Run{Record: &pb.Run{}}
		if require.NoError(cluster.t, run.Record.UnmarshalVT(entry.Value)); run.IsCoarse() {
			coarseCount++
		}
	}
	return len(entries) - coarseCount, coarseCount
}

func TestCoarseRunsAreCombinedDuringTheScan(t *testing.T) {
	runWithCluster(t, 20_000, func(t *testing.T, cluster *fakeCluster) {
		cluster.writeDelay = 100 * time.Millisecond
		cluster.startWorker(2, sizing.Options{CheckpointRowLimit: 500, SubtaskRowCount: 1500, MaxMergeWidth: 16})
		jobID := cluster.submitBuild("by_value")
		cluster.waitForStatus(jobID, func(*queue.JobStatus) bool {
			_, coarseCount := cluster.countRuns(jobID)
			return coarseCount > 0
		})
		isLateCombine := func(event queue.EventStatus) bool { return strings.Contains(event.Message, "in groups of") }
		require.False(t, slices.ContainsFunc(cluster.waitForPublic(jobID).Events, isLateCombine))
	})
}
