package jobs

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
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

func TestRunsAreCoarseOnlyInAFinalizedCluster(t *testing.T) {
	const rowCount = 20_000
	options := sizing.Options{CheckpointRowLimit: 500, SubtaskRowCount: 1500, MaxMergeWidth: 16}
	previous, current := clusterversion.NewGate(clusterversion.CoarseRuns.MinVersion-1), clusterversion.NewGate(clusterversion.Current)
	for name, gates := range map[string][2]*clusterversion.Gate{
		"never finalized": {previous, previous}, "finalized during the scan": {previous, current}, "finalized": {current, current},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, rowCount, func(t *testing.T, cluster *fakeCluster) {
				cluster.writeDelay = 100 * time.Millisecond
				jobID := cluster.submitBuild("by_value")
				runUntil := func(gate *clusterversion.Gate, isReached func(status *queue.JobStatus, runCount int) bool) {
					cluster.gate = gate
					defer cluster.startWorker(2, options)()
					hasCoarseRun := false
					cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool {
						fineCount, coarseCount := cluster.countRuns(jobID)
						hasCoarseRun = hasCoarseRun || coarseCount > 0
						return isReached(status, fineCount+coarseCount)
					})
					require.Equal(t, gate == current, hasCoarseRun)
				}
				runUntil(gates[0], func(_ *queue.JobStatus, runCount int) bool { return runCount >= 6 })
				runUntil(gates[1], func(status *queue.JobStatus, _ int) bool { return status.RowsIngested > 0 })
				cluster.startWorker(2, options)
				status := cluster.waitForPublic(jobID)
				require.EqualValues(t, rowCount, status.RowsIngested)
				hasLateCombine := slices.ContainsFunc(status.Events, func(event queue.EventStatus) bool { return strings.Contains(event.Message, "in groups of") })
				if gates[0] == gates[1] {
					require.Equal(t, gates[0] == previous, hasLateCombine)
				}
			})
		})
	}
}
