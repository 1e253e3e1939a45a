package jobs

import (
	"fmt"
	"testing"
	"time"

	"rangefill/internal/jobs/sizing"

	"github.com/stretchr/testify/require"
)

func TestClaimIsKeptDuringSlowTransfer(t *testing.T) {
	runWithCluster(t, 50_000, func(t *testing.T, cluster *fakeCluster) {
		cluster.readDelay = 4 * time.Second
		cluster.startWorker(1, sizing.Options{})
		status := cluster.waitForPublic(cluster.submitBuild("by_value"))
		require.Greater(t, status.ElapsedSeconds, 90.0)
		require.Zero(t, status.InterruptedClaimCount)
	})
}

func TestBuildFinishesIfOneMessageExceedsAllTimeouts(t *testing.T) {
	runWithCluster(t, 100, func(_ *testing.T, cluster *fakeCluster) {
		cluster.readDelay, cluster.writeDelay = 70*time.Second, 70*time.Second
		cluster.startWorker(1, sizing.Options{})
		cluster.waitForPublic(cluster.submitBuild("by_value"))
	})
}

func TestBuildsShareOneSlotDespiteSlowFetches(t *testing.T) {
	runWithCluster(t, 1000, func(t *testing.T, cluster *fakeCluster) {
		cluster.readDelay = 2 * time.Second
		require.NoError(t, cluster.jobs.SetRowLimit(t.Context(), 300))
		jobIDs := []uint64{cluster.submitBuild("first"), cluster.submitBuild("second")}
		cluster.startWorker(1, sizing.Options{})
		for _, jobID := range jobIDs {
			cluster.waitForPublic(jobID)
		}
	})
}

func TestManySubtasksWithLongKeysAreClaimed(t *testing.T) {
	runWithCluster(t, 128, func(_ *testing.T, cluster *fakeCluster) {
		cluster.getValue = func(id int) []byte { return fmt.Appendf(nil, "%031000d", id) }
		cluster.startWorker(128, sizing.Options{SubtaskRowCount: 1})
		cluster.waitForPublic(cluster.submitBuild("by_value"))
	})
}
