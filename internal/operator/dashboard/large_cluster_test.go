package dashboard

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/meta/events"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/dashboard/browsertest"
)

// makeLargeView returns the view of the largest measured cluster (docs/scale.md) in mid-ingest, with
// a full history and one dead store.
func makeLargeView() *view {
	const subtaskCount, doneCount, claimCount, workerCount = 8192, 3000, 720, 60
	status := &admin.Status{RangeCount: 400_000, UnavailableRangeCount: 2}
	for role, count := range map[node.Role]int{node.RoleMeta: 3, node.RoleStore: 300, node.RoleWorker: workerCount, node.RoleGateway: 24} {
		for index := range count {
			member := admin.NodeStatus{Name: fmt.Sprint(role, "-", index+1), Role: role, Zone: fmt.Sprint("zone-", index%3), State: "alive", IsAlive: true}
			if role == node.RoleStore {
				member.Store = &admin.StoreStatus{ReplicaCount: 4000, LeaderCount: 1333, AvailableBytes: 900 << 30, BuildShare: 1, ForegroundP99Milliseconds: 4}
			}
			member.IsOwner = member.Name == "worker-47"
			status.Nodes = append(status.Nodes, member)
		}
	}
	job := &queue.JobStatus{
		ID: 1, Table: "shop.orders", Indexes: []string{"idx_customer"}, State: "running", Phase: "ingest", Progress: 0.68,
		RowsTotal: 12e9, RowsScanned: 12e9, RowsIngested: 4.4e9, RowsPerSecond: 150e6, ETASeconds: 51, ElapsedSeconds: 112,
	}
	for index := range subtaskCount {
		scan := queue.SubtaskStatus{ID: uint64(index + 1), Phase: "scan", State: "done", StartKey: fmt.Sprintf("%08x", index)}
		ingest := queue.SubtaskStatus{ID: scan.ID + subtaskCount, Phase: "ingest", State: "pending", StartKey: scan.StartKey}
		if index < doneCount {
			ingest.State = "done"
		} else if index < doneCount+claimCount {
			ingest.State, ingest.Worker, ingest.FencingToken = "running", fmt.Sprint("worker-", index%workerCount+1), int64(100_000+index)
			job.ActiveSubtasks = append(job.ActiveSubtasks, ingest)
		}
		job.Subtasks = append(job.Subtasks, scan, ingest)
	}
	var recorded history
	startTime := time.Now()
	for second := range maxPointCount {
		sample := queue.JobStatus{ID: 1, RowsIngested: uint64(second) * 150e6}
		recorded.recordSample(startTime.Add(time.Duration(second)*time.Second), clusterState{jobs: []*queue.JobStatus{&sample}},
			traffic{statementCount: 70_000, errorCount: 17_500, readP99Milliseconds: 8, stalledCount: 40, longestStallMilliseconds: 12_000})
	}
	status.FindNode("store-271").State, status.FindNode("store-271").IsAlive = "dead", false
	failure := events.Event{Time: startTime, Kind: events.KindNode, Message: "store-271 is dead", IsProblem: true}
	return makeView(clusterState{status: *status, jobs: []*queue.JobStatus{job}, events: slices.Repeat([]events.Event{failure}, events.MaxEventCount)}, recorded.points)
}

func TestViewOfALargeClusterStaysSmall(t *testing.T) {
	result := makeLargeView()
	cells := result.Jobs[0].Maps[1].Cells
	require.Len(t, cells, maxCellCount)
	require.Zero(t, cells[0].PendingCount)
	require.Zero(t, cells[maxCellCount-1].DoneCount)
	for _, member := range result.Nodes {
		require.Equal(t, member.Role == node.RoleStore && member.Name != "store-271", member.Store != nil, member.Name)
	}
	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	require.Less(t, len(encoded), 384<<10)
}

func TestBrowserListsTheOwnerAndAFailedStoreFirstInALargeCluster(t *testing.T) {
	browser := browsertest.FindBrowser(t)
	encoded, err := json.Marshal(makeLargeView())
	require.NoError(t, err)
	mux := http.NewServeMux()
	(&Dashboard{encodedView: encoded, refreshedAt: time.Now().Add(time.Hour)}).RegisterHandlers(mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	page := browser.RenderPage(server.URL)
	for _, expected := range []string{
		"1 of 387 nodes need attention", "400,000 ranges", "8,192 subtasks", "store-271 is dead", "12 claims",
		"25% of statements fail", "2 ranges are unavailable", "40 statements are stalled", "writes: none", "68%</strong><span class=\"muted\">of all phases",
	} {
		require.Contains(t, page, expected)
	}
	require.Less(t, strings.Index(page, ">store-271</td>"), strings.Index(page, ">store-1</td>"))
	require.Less(t, strings.Index(page, ">worker-47</td>"), strings.Index(page, ">worker-1</td>"))
}
