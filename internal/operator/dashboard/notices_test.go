package dashboard

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/advisor"
	"rangefill/internal/operator/dashboard/browsertest"
	"rangefill/internal/rpc/pb"
)

// serveState serves the page of a cluster with one healthy node. The caller may add handlers to the mux.
func serveState(t *testing.T, state clusterState) (url string, mux *http.ServeMux) {
	state.status.Nodes = []admin.NodeStatus{{Name: "worker-1", Role: "worker", State: "alive", IsAlive: true}}
	encoded, err := json.Marshal(makeView(state, nil))
	require.NoError(t, err)
	mux = http.NewServeMux()
	(&Dashboard{state: state, encodedView: encoded, refreshedAt: time.Now().Add(time.Hour)}).RegisterHandlers(mux)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL, mux
}

func TestBrowserReportsMismatchedIndexAndInvalidRows(t *testing.T) {
	browser := browsertest.FindBrowser(t)
	table := &pb.Table{
		Database: "d", Name: "t", IsVerificationTracked: true, Indexes: []*pb.Index{{Name: "by_a", KeyspaceId: 2}, {Name: "by_b", KeyspaceId: 3}},
		UnverifiedIndexes: []*pb.UnverifiedIndex{{KeyspaceId: 2, IsMismatched: true}, {KeyspaceId: 3}},
	}
	url, _ := serveState(t, clusterState{
		status: admin.Status{
			Tables:            []catalog.Table{{Table: table}},
			UnverifiedIndexes: []admin.UnverifiedIndex{{Table: "d.t", Index: "by_a", IsMismatched: true}, {Table: "d.t", Index: "by_b"}},
			UnverifiedTables:  []admin.UnverifiedTable{{Table: "d.<u>", ViolationCount: 2}},
		},
		jobs: []*queue.JobStatus{
			{ID: 1, Kind: "index_build", State: "public", Table: "d.t", Indexes: []string{"by_a", "by_b"}, IndexKeyspaceIDs: []uint32{2, 3}},
			{ID: 2, Kind: "index_verify", State: "succeeded", Table: "d.t", Indexes: []string{"by_a"}, IsMismatched: true},
		},
	})
	page := browser.RenderPage(url)
	for _, expected := range []string{
		`"bad">1 indexes are mismatched · 1 tables have invalid rows · 1 indexes are unverified`, "d.t by_a. Remedy", "d.&lt;u&gt;. Remedy",
		`"bad">mismatched: by_a`, `"warning">unverified: by_b`, `"bad">found a mismatch`,
	} {
		require.Contains(t, page, expected)
	}
	require.NotRegexp(t, `healthy|>succeeded<|>public<`, page)
}

func TestBrowserCopiesAdviceVerbatim(t *testing.T) {
	const statement = "DROP INDEX `two  spaces` ON `d`.`t`"
	browser := browsertest.FindBrowser(t)
	url, mux := serveState(t, clusterState{})
	registerJSONHandler(mux, "GET /api/advice", func(*http.Request) (any, error) {
		return advisor.Advice{Proposals: []*advisor.Proposal{}, Redundant: []advisor.Removal{{Statement: statement}}, Unused: []advisor.Removal{}, Warnings: []string{}}, nil
	})
	mux.HandleFunc("GET /static/statements.js", func(writer http.ResponseWriter, _ *http.Request) {
		script, _ := staticFiles.ReadFile("static/statements.js")
		_, _ = io.WriteString(writer, string(script)+`setTimeout(() => {
  getSelection().selectAllChildren(document.querySelector("#advice code"));
  document.body.append("selection=" + getSelection());
}, 2000);`)
	})
	require.Contains(t, browser.RenderPage(url), "selection="+statement)
}
