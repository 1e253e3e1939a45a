package dashboard

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/admin"
	"rangefill/internal/backfill/queue"
)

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
