package dashboard

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/dashboard/browsertest"
	"rangefill/internal/platform/concurrency"
)

// visitScript focuses a link across two refreshes, and then copies the text of each job's page into the document.
const visitScript = `setTimeout(() => document.querySelector("#jobs a").focus(), 300);
setTimeout(async () => {
  document.body.append("focus=" + document.activeElement.tagName);
  for (const id of [2, 3, 4, 5, 6, 7, 999]) {
    location.hash = "job-" + id;
    await renderSelectedJob();
    document.body.append(document.getElementById("job-page").textContent);
  }
}, 2400);`

func TestBrowserShowsEachJobKindAndKeepsTheFocus(t *testing.T) {
	browser, now := browsertest.FindBrowser(t), time.Now()
	nodes := []admin.NodeStatus{{Name: "worker-1", Role: "worker", State: "dead"}, {Name: "worker-2", Role: "worker", State: "stopped"}}
	state := clusterState{status: admin.Status{Nodes: nodes}, jobs: []*queue.JobStatus{
		{ID: 1, Kind: "index_build", State: "public", Table: "d.t", Indexes: []string{"old"}, IndexKeyspaceIDs: []uint32{9}, CreatedAt: now.Add(-time.Minute), RowsScanned: 5000},
		{ID: 2, Kind: "index_drop", State: "succeeded", Table: "d.t", Indexes: []string{"old"}, CreatedAt: now},
		{ID: 3, Kind: "index_verify", State: "succeeded", Table: "d.t", Indexes: []string{"other"}, CreatedAt: now},
		{ID: 4, Kind: "table_change", State: "rolled_back", Table: "d.t", Error: "invalid row", CreatedAt: now},
		{ID: 5, Kind: "backup", State: "succeeded", CreatedAt: now, Events: []queue.EventStatus{{Time: now, Message: "<b>manifest"}}},
		{ID: 6, Kind: "restore", State: "succeeded", RowsIngested: 7000, CreatedAt: now},
		{ID: 7, Kind: "import", State: "running", Phase: "plan", Table: "d.u", CreatedAt: now, Subtasks: []queue.SubtaskStatus{{Phase: "survey", State: "done"}}},
	}}
	encoded, err := json.Marshal(makeView(state, nil))
	require.NoError(t, err)
	client, mux := &admin.Client{Meta: &metaclient.Client{KV: metakvtest.NewMemory(concurrency.System)}}, http.NewServeMux()
	(&Dashboard{client: client, state: state, encodedView: encoded, refreshedAt: now.Add(time.Hour)}).RegisterHandlers(mux)
	mux.HandleFunc("GET /static/statements.js", func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, visitScript) })
	server := httptest.NewServer(mux)
	defer server.Close()
	page := browser.RenderPage(server.URL)
	for _, expected := range []string{
		"focus=A", `"bad">dead: </span>worker-1`, `"warning">stopped: </span>worker-2`, "dropped or rebuilt since: old",
		"Job 2: index drop old on d.t", "Job 3: index verify other on d.t", "Job 4: table change on d.t",
		"Job 5: backup", "&lt;b&gt;manifest", "Job 6: restore", "7Krows written", "Job 7: import on d.u", "survey1 subtasks", "There is no job 999.",
	} {
		require.Contains(t, page, expected)
	}
}

func TestBuildHistoryGainsTheOutageThatAnotherGatewayMissed(t *testing.T) {
	store, job := metakvtest.NewMemory(concurrency.System), &queue.JobStatus{ID: 1, State: "public", CreatedAt: time.Unix(100, 0), ElapsedSeconds: 10}
	require.NoError(t, storeBuildHistory(t.Context(), store, job, []point{{UnixMilliseconds: 115_000, Seconds: 15}}))
	require.NoError(t, storeBuildHistory(t.Context(), store, job, []point{{UnixMilliseconds: 105_000, Seconds: 1, IsOutage: true, StalledCount: 3}}))
	points, _, err := readBuildHistory(t.Context(), store, job.ID)
	require.NoError(t, err)
	require.Equal(t, []point{{UnixMilliseconds: 115_000, Seconds: 15, IsOutage: true, StalledCount: 3}}, points)
}
