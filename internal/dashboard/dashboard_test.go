package dashboard

import (
	"encoding/json"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/admin"
	"rangefill/internal/backfill/queue"
)

func TestViewOfALargeClusterStaysSmall(t *testing.T) {
	status := &admin.Status{RangeCount: 400_000}
	for index := range 360 {
		status.Nodes = append(status.Nodes, admin.NodeStatus{Name: fmt.Sprint("store-", index), State: "alive", Store: &admin.StoreStatus{}})
	}
	job := &queue.JobStatus{State: "running"}
	for index := range 50_000 {
		state := "pending"
		if index%2 == 0 {
			state = "done"
		}
		job.Subtasks = append(job.Subtasks, queue.SubtaskStatus{Phase: "scan", State: state, StartKey: fmt.Sprintf("%d%05d", index%2, index)})
	}
	result := makeView(status, []*queue.JobStatus{job}, &history{})
	cells := result.Jobs[0].Maps[0].Cells
	require.Len(t, cells, maxCellCount)
	require.Zero(t, cells[0].PendingCount)
	require.Zero(t, cells[maxCellCount-1].DoneCount)
	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	require.Less(t, len(encoded), 256<<10)
}

func TestHistoryRecordsRatesAndNodeChanges(t *testing.T) {
	var history history
	now := time.Now()
	history.recordSample(now, []admin.NodeStatus{{Name: "store-1", State: "alive"}}, []*queue.JobStatus{{ID: 1, RowsScanned: 100}}, latency{})
	history.recordSample(now.Add(2*time.Second), []admin.NodeStatus{{Name: "store-1", State: "dead"}}, []*queue.JobStatus{{ID: 1, RowsScanned: 500}}, latency{})
	require.Len(t, history.points, 1)
	require.Equal(t, 200.0, history.points[0].ScanRowsPerSecond)
	require.Len(t, history.nodeEvents, 1)
	require.Equal(t, "store-1 is dead", history.nodeEvents[0].Message)
}

func TestQuantileInterpolates(t *testing.T) {
	require.Zero(t, buckets{}.getQuantile(0.99))
	require.InDelta(t, 1.5, buckets{1: 98, 2: 100, math.Inf(1): 100}.getQuantile(0.99), 1e-9)
	require.Equal(t, 2.0, buckets{1: 0, 2: 0, math.Inf(1): 100}.getQuantile(0.99))
}
