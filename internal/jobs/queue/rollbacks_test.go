package queue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestListRollbacksFindsEveryJobAmongSubtasks(t *testing.T) {
	ctx, store := t.Context(), metakvtest.NewMemory(concurrency.System)
	var expectedIDs, actualIDs []uint64
	// The number of subtasks rises, so that the pages end at every kind of key.
	for jobID := uint64(1); jobID <= 3*jobPageLength; jobID++ {
		job := &pb.Job{Id: jobID, State: pb.JobState_JOB_STATE_RUNNING}
		if jobID%5 != 0 {
			job.State, expectedIDs = pb.JobState_JOB_STATE_ROLLING_BACK, append(expectedIDs, jobID)
		}
		value, err := job.MarshalVT()
		require.NoError(t, err)
		operations := []metakv.Operation{metakv.Put(MakeJobKey(jobID), value)}
		for subtaskID := range jobID / 2 {
			operations = append(operations, metakv.Put(MakeSubtaskKey(jobID, subtaskID+1), nil), metakv.Put(MakeClaimKey(jobID, subtaskID+1), []byte("worker")))
		}
		_, err = store.Commit(ctx, nil, operations...)
		require.NoError(t, err)
	}
	jobs, _, err := NewClient(concurrency.System, store).ListRollbacks(ctx)
	require.NoError(t, err)
	for _, job := range jobs {
		actualIDs = append(actualIDs, job.Id)
	}
	require.Equal(t, expectedIDs, actualIDs)
}
