package jobs

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
)

func TestScanOfLargeJobStartsBeforeIngestSubtasksExist(t *testing.T) {
	const subtaskRowCount = 10
	runWithCluster(t, subtaskRowCount*(2*owner.MaxPageOperationCount+10), func(t *testing.T, cluster *fakeCluster) {
		cluster.startWorker(16, sizing.Options{SubtaskRowCount: subtaskRowCount})
		jobID := cluster.submitBuild("by_value")
		var subtaskCounts []uint64
		require.NoError(t, cluster.metadata.Watch(t.Context(), queue.MakeJobKey(jobID), 1, func(changes []metakv.Entry) bool {
			for _, change := range changes {
				job := &pb.Job{}
				require.NoError(t, job.UnmarshalVT(change.Value))
				subtaskCounts = slices.Compact(append(subtaskCounts, job.SubtaskCount))
			}
			return len(subtaskCounts) < 3
		}))
		require.EqualValues(t, cluster.rowCount/subtaskRowCount, subtaskCounts[2]-subtaskCounts[1], "the ingest subtasks")
		cluster.waitForPublic(jobID)
	})
}
