package jobs

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
)

func countSubtasks(status *queue.JobStatus, phase string) int {
	return len(slices.DeleteFunc(slices.Clone(status.Subtasks), func(subtask queue.SubtaskStatus) bool { return subtask.Phase != phase }))
}

func TestScanOfLargeJobStartsBeforeIngestSubtasksExist(t *testing.T) {
	const subtaskRowCount, partitionCount = 10, 3*owner.MaxPageOperationCount + 10
	runWithCluster(t, subtaskRowCount*partitionCount, func(t *testing.T, cluster *fakeCluster) {
		cluster.writeDelay = time.Second
		cluster.startWorker(1, sizing.Options{SubtaskRowCount: subtaskRowCount})
		jobID := cluster.submitBuild("by_value")
		status := cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool { return len(status.ActiveSubtasks) > 0 })
		require.GreaterOrEqual(t, countSubtasks(status, "scan"), partitionCount)
		require.Zero(t, countSubtasks(status, "ingest"))
		status = cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool { return countSubtasks(status, "ingest") > 0 })
		require.Equal(t, partitionCount, countSubtasks(status, "ingest"))
		require.Equal(t, "scan", status.Phase)
	})
}

func TestIngestSubtasksFollowAScanThatEndsBeforeTheFirstInspection(t *testing.T) {
	const subtaskRowCount = 10
	runWithCluster(t, subtaskRowCount*(owner.MaxPageOperationCount/2+1), func(t *testing.T, cluster *fakeCluster) {
		cluster.startWorker(16, sizing.Options{SubtaskRowCount: subtaskRowCount})
		require.Less(t, cluster.waitForPublic(cluster.submitBuild("by_value")).ElapsedSeconds, owner.SupervisionInterval.Seconds())
	})
}
