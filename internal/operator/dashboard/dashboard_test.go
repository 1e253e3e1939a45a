package dashboard

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
)

func TestHistoryContinuesDuringAnOutage(t *testing.T) {
	var history history
	now := time.Now()
	history.recordSample(now, clusterState{jobs: []*queue.JobStatus{{ID: 1, RowsScanned: 100}}}, traffic{})
	history.recordSample(now.Add(2*time.Second), clusterState{err: context.DeadlineExceeded}, traffic{errorCount: 6, stalledCount: 8})
	history.recordSample(now.Add(4*time.Second), clusterState{jobs: []*queue.JobStatus{{ID: 1, RowsScanned: 500}}}, traffic{})
	require.Equal(t, []point{
		{UnixMilliseconds: now.UnixMilli() + 2000, Seconds: 2, ErrorsPerSecond: 3, StalledCount: 8, IsOutage: true},
		{UnixMilliseconds: now.UnixMilli() + 4000, Seconds: 2, ScanRowsPerSecond: 100},
	}, history.points)
}

func TestBuildHistoryJoinsGatewaysAndKeepsASpike(t *testing.T) {
	store, job := metakvtest.NewMemory(concurrency.System), &queue.JobStatus{ID: 1, State: "running", CreatedAt: time.Unix(100, 0)}
	var observed []point
	for second := range int64(1000) {
		observed = append(observed, point{UnixMilliseconds: 1000 * second, Seconds: 1, WriteP99Milliseconds: 5})
	}
	observed[200].WriteP99Milliseconds = 900
	require.NoError(t, storeBuildHistory(t.Context(), store, job, observed[:500]))
	job.State, job.ElapsedSeconds = "public", 799.5
	require.NoError(t, storeBuildHistory(t.Context(), store, job, observed[400:]))
	points, _, err := readBuildHistory(t.Context(), store, job.ID)
	require.NoError(t, err)
	require.Len(t, points, maxStoredPointCount)
	var total point
	for _, stored := range points {
		total = mergePoints(total, stored)
	}
	require.Equal(t, point{UnixMilliseconds: 900_000, Seconds: 860, WriteP99Milliseconds: 900}, total)
}

func TestFailedBuildOutlastsLaterSuccesses(t *testing.T) {
	jobs := []*queue.JobStatus{{ID: 1, State: "public", ElapsedSeconds: 100}, {ID: 2, State: "rolled_back"}}
	for index := range 2 * maxFinishedJobCount {
		jobs = append(jobs, &queue.JobStatus{ID: uint64(index + 3), State: "public", ElapsedSeconds: 1})
	}
	listed := makeView(clusterState{jobs: jobs}, nil).Jobs
	require.Len(t, listed, maxFinishedJobCount+1)
	require.Equal(t, []uint64{1, 2}, []uint64{listed[0].ID, listed[maxFinishedJobCount].ID})
}

func TestQuantileInterpolates(t *testing.T) {
	require.Zero(t, buckets{}.getQuantile(0.99))
	require.InDelta(t, 1.5, buckets{1: 98, 2: 100, math.Inf(1): 100}.getQuantile(0.99), 1e-9)
	require.Equal(t, 2.0, buckets{1: 0, 2: 0, math.Inf(1): 100}.getQuantile(0.99))
}
