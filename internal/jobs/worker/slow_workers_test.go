package worker

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// countFirstClaims returns the claims that an idle worker-0 requests. Each of 10 workers with 8 slots has finished one
// subtask, and that of worker-0 took slowness times as long as the others.
func countFirstClaims(t *testing.T, slowness, pendingCount uint64, isBesideStores bool) (claimCount int) {
	const workerCount, slotCount = 10, 8
	store := metakvtest.NewMemory(concurrency.System)
	operations := queue.MakeJobOperations(&pb.Job{Id: 1, State: pb.JobState_JOB_STATE_RUNNING, SubtaskCount: workerCount + pendingCount})
	for index := range workerCount + pendingCount {
		subtask := &pb.Subtask{Id: index + 1, Span: &pb.Span{EndKey: []byte("z")}, PreferredWorker: "worker-0", IsFinishedBesideStore: isBesideStores}
		if name := fmt.Sprint("worker-", index); index < workerCount {
			operations = append(operations, metakv.Put(queue.MakeWorkerKey(name), queue.Encode(&pb.WorkerRegistration{Name: name, SlotCount: slotCount})))
			subtask.NextKey, subtask.FinishingWorker, subtask.LastCheckpointRowCount, subtask.LastCheckpointMicroseconds = subtask.Span.EndKey, name, 1, 1
		}
		if index == 0 {
			subtask.LastCheckpointMicroseconds = slowness
		}
		operations = append(operations, metakv.Put(queue.MakeSubtaskKey(1, subtask.Id), queue.Encode(subtask)))
	}
	_, err := store.Commit(t.Context(), nil, operations...)
	require.NoError(t, err)
	mirror := queue.NewMirror(concurrency.System, store, slog.Default())
	go mirror.Run(t.Context())
	require.NoError(t, mirror.WaitForState(t.Context(), func(state *queue.State) bool {
		current := &worker{Config: Config{Runtime: concurrency.System, Registration: state.ListWorkers()[0]}, lease: 1, requestedClaims: map[subtaskID]bool{}}
		current.updateLoad(state)
		requests, _ := current.selectClaims(state)
		for _, request := range requests {
			claimCount += len(request.subtasks)
		}
		return true
	}))
	return claimCount
}

func TestSlowWorkerClaimsLessNearTheEndOfAPhase(t *testing.T) {
	require.Equal(t, 8, countFirstClaims(t, 1, 10, false), "an ordinary worker")
	require.Equal(t, 8, countFirstClaims(t, 4, 400, false), "a slow worker, with five rounds left")
	require.Equal(t, 3, countFirstClaims(t, 4, 10, false), "a slow worker, in the last round")
	require.Equal(t, 1, countFirstClaims(t, 1000, 10, false), "a very slow worker")
}

func TestSlowWorkerBesideStoresAlwaysClaimsLess(t *testing.T) {
	require.Equal(t, 8, countFirstClaims(t, 1, 400, true))
	require.Equal(t, 2, countFirstClaims(t, 2, 400, true))
}
