package worker

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// selectOnAllWorkers returns, per job, how often each subtask is requested when idle workers first
// see jobs with the given numbers of pending subtasks.
func selectOnAllWorkers(t *testing.T, workerCount int, slotCount uint32, subtaskCounts ...uint64) map[uint64]map[uint64]int {
	store := metakvtest.NewMemory(concurrency.System)
	putRecord := func(key string, record queue.Record) {
		_, err := store.Commit(t.Context(), nil, metakv.Put(key, queue.Encode(record)))
		require.NoError(t, err)
	}
	var registrations []*pb.WorkerRegistration
	for index := range workerCount {
		registrations = append(registrations, &pb.WorkerRegistration{Name: fmt.Sprint("worker-", index), SlotCount: slotCount})
		putRecord(queue.MakeWorkerKey(registrations[index].Name), registrations[index])
	}
	requestCounts := map[uint64]map[uint64]int{}
	for position, subtaskCount := range subtaskCounts {
		jobID := uint64(position + 1)
		requestCounts[jobID] = map[uint64]int{}
		putRecord(queue.MakeJobKey(jobID), &pb.Job{Id: jobID, State: pb.JobState_JOB_STATE_RUNNING, SubtaskCount: subtaskCount})
		for id := uint64(1); id <= subtaskCount; id++ {
			putRecord(queue.MakeSubtaskKey(jobID, id), &pb.Subtask{Id: id, Span: &pb.Span{EndKey: []byte("z")}})
		}
	}
	mirror := queue.NewMirror(concurrency.System, store, slog.Default())
	go mirror.Run(t.Context())
	require.NoError(t, mirror.WaitForState(t.Context(), func(state *queue.State) bool {
		for _, registration := range registrations {
			current := &worker{Config: Config{Runtime: concurrency.System, Registration: registration}, lease: 1, requestedClaims: map[subtaskID]bool{}}
			current.updateLoad(state)
			requests, _ := current.selectClaims(state)
			for _, request := range requests {
				for _, subtask := range request.subtasks {
					requestCounts[request.jobID][subtask.Record.Id]++
				}
			}
		}
		return true
	}))
	return requestCounts
}

func TestWorkersRequestDisjointSubtasks(t *testing.T) {
	for subtaskCount, expectedClaimCount := range map[uint64]int{1: 1, 100: 100, 5000: 720} {
		requestCounts := selectOnAllWorkers(t, 60, 12, subtaskCount)[1]
		require.Len(t, requestCounts, expectedClaimCount)
		for id, count := range requestCounts {
			require.Equal(t, 1, count, "subtask_id=%d", id)
		}
	}
}

func TestJobsShareSlots(t *testing.T) {
	requestCounts := selectOnAllWorkers(t, 4, 6, 1000, 1000, 2)
	require.Len(t, requestCounts[3], 2)
	require.InDelta(t, 11, len(requestCounts[1]), 1)
	require.InDelta(t, 11, len(requestCounts[2]), 1)
}

func TestLimitersOfAllWorkersSumToRowLimit(t *testing.T) {
	const duration = 100 * time.Second
	for _, rowLimit := range []uint64{1, 1000, 5_000_000} {
		var totalRowCount uint64
		for _, claimCount := range []int{1, 2, 7} {
			var limiter rateLimiter
			start := time.Unix(0, 0)
			limiter.setShare(start, rowLimit, claimCount, 10)
			for now := start; now.Sub(start) < duration; {
				grant, delay := limiter.acquireRows(now, 1<<20)
				totalRowCount, now = totalRowCount+grant, now.Add(delay)
			}
		}
		expectedRowCount := rowLimit * uint64(duration.Seconds())
		require.LessOrEqual(t, totalRowCount, expectedRowCount)
		require.InEpsilon(t, expectedRowCount, totalRowCount, 0.05)
	}
}

func TestLimiterIgnoresClockJumps(t *testing.T) {
	var limiter rateLimiter
	now := time.Unix(0, 0)
	limiter.setShare(now, 1000, 1, 1)
	limiter.refillTokens(now.Add(time.Hour))
	require.LessOrEqual(t, limiter.availableRows, 501.0)
	limiter.refillTokens(now)
	require.Positive(t, limiter.availableRows)
}
