package main

import (
	"crypto/tls"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/dashboard/browsertest"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
	"rangefill/internal/rpc"
)

// No lease can expire within the test's timeouts, so the build ends only if every node hands over.
func TestRollingRestartWaitsForNoLease(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{GatewayCount: 2, LeaseTTL: time.Hour})
	runner := newLocalRunner(t, cluster)
	runner.run("workload", "init", "--rows", "500000", "--ranges", "20")
	stopInserting := startInserting(t, clustertest.OpenDatabase(t, cluster))
	runner.startSlowBuild()
	statusBefore := runner.getStatus()
	runner.run("cluster", "rolling-restart")
	for index, member := range runner.getStatus().Nodes {
		require.NotEqual(t, statusBefore.Nodes[index].PID, member.PID)
	}
	require.Equal(t, "running", runForJSON[queue.JobStatus](runner, "job", "show").State)
	runner.finishAndVerifyBuild()
	stopInserting()
}

func TestBuildSurvivesTheLossOfAZone(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{StoreCount: 6, WorkerCount: 3, GatewayCount: 2, ZoneCount: 3, LeaseTTL: 3 * time.Second})
	runner := newLocalRunner(t, cluster)
	runner.run("workload", "init", "--rows", "200000", "--ranges", "30")
	stopInserting := startInserting(t, clustertest.OpenDatabase(t, cluster))
	runner.startSlowBuild()
	for _, member := range cluster.GetNodes() {
		if member.Zone == "zone-1" {
			require.NoError(t, cluster.KillNode(member.Name))
		}
	}
	runner.finishAndVerifyBuild()
	stopInserting()
}

func TestNodesCanBeAddedDrainedAndReplaced(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	runner := newLocalRunner(t, cluster)
	runner.run("workload", "init", "--rows", "50000", "--ranges", "10")
	isStoreUnused := func(name string) bool {
		for _, status := range runForJSON[[]admin.RangeStatus](runner, "range", "list") {
			if len(status.Replicas) != 3 || strings.Contains(strings.Join(status.Replicas, " "), name) {
				return false
			}
		}
		return true
	}

	require.Contains(t, runner.runFailing("cluster", "remove-node", "store-1"), "store")
	runner.run("cluster", "add-node", "--role", "store")
	runner.run("cluster", "remove-node", "store-1")
	require.True(t, isStoreUnused("store-1"))

	runner.run("cluster", "add-node", "--role", "store")
	require.NoError(t, cluster.KillNode("store-2"))
	runner.run("cluster", "remove-node", "store-2")
	waitUntil(t, "the repair", func() bool { return isStoreUnused("store-2") })

	require.NoError(t, cluster.KillNode("meta-1"))
	runner.run("cluster", "remove-node", "meta-1")
	runner.run("cluster", "add-node", "--role", "meta")
	runner.run("cluster", "remove-node", "worker-1")

	// The new meta node must vote now.
	require.NoError(t, cluster.PauseNode("meta-2"))
	var names []string
	for _, member := range runner.getStatus().Nodes {
		names = append(names, member.Name)
		require.Equal(t, member.Name != "meta-2", member.IsAlive, member.Name)
	}
	require.Equal(t, []string{"meta-2", "meta-3", "meta-4", "store-3", "store-4", "store-5", "worker-2", "gateway-1"}, names)
	require.Equal(t, "n\n50000\n", runner.run("sql", "-e", "SELECT COUNT(*) n FROM shop.orders"))
	require.NoError(t, cluster.KillNode("meta-2"))
	runner.run("cluster", "restart-node", "meta-2")
	runner.run("cluster", "restart-node", "store-2")
	require.Equal(t, "alive", runner.getStatus().FindNode("store-2").State, "a lost store rejoins under a new id")
	runner.run("range", "check")
}

func TestCredentialsAreRequired(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{WorkerCount: 1})
	credentials, err := rpc.LoadCredentials(cluster.CertsDirectory)
	require.NoError(t, err)
	password, err := node.ReadRootPassword(cluster.CertsDirectory)
	require.NoError(t, err)
	withCertificate, withoutCertificate := credentials.MakeTLSConfig(), credentials.MakeTLSConfig()
	withoutCertificate.Certificates = nil
	getStatusCode := func(url string, tlsConfig *tls.Config) int {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, Timeout: commandTimeout}
		response, err := client.Get(url)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
	for _, member := range cluster.GetNodes() {
		require.Equal(t, http.StatusOK, getStatusCode("http://"+member.HTTPAddress+node.HealthPath, nil))
		for _, path := range []string{"/", "/api/view", "/metrics", "/debug/pprof/heap"} {
			require.Equal(t, http.StatusUnauthorized, getStatusCode("http://"+member.HTTPAddress+path, nil))
			require.Equal(t, http.StatusUnauthorized, getStatusCode("https://root:wrong@"+member.HTTPAddress+path, withoutCertificate))
		}
		require.Equal(t, http.StatusOK, getStatusCode("https://root:"+password+"@"+member.HTTPAddress+"/metrics", withoutCertificate))
		require.Equal(t, http.StatusOK, getStatusCode("https://"+member.HTTPAddress+"/debug/pprof/heap", withCertificate))
		require.Zero(t, getStatusCode("https://"+member.Address+"/version", withoutCertificate), member.Name)
	}

	runner := &commandRunner{t: t}
	joinAddress, otherCerts := cluster.GetAddresses(node.RoleMeta)[0], filepath.Join(t.TempDir(), "certs")
	require.NotContains(t, runner.run("cluster", "status", "--json", "--join", joinAddress, "--certs-dir", cluster.CertsDirectory), password)
	runner.run("certs", "create", "--certs-dir", otherCerts)
	require.Contains(t, runner.runFailing("job", "list", "--join", joinAddress, "--certs-dir", otherCerts, "--connect-timeout", "1s"), "certificate")
	store := cluster.GetNodes(node.RoleStore)[0]
	require.Contains(t, runner.runFailing("store", "--join", joinAddress, "--certs-dir", cluster.CertsDirectory, "--data-dir", store.DataDirectory), "in use")
}

func TestJobControlRequiresThePrivilege(t *testing.T) {
	const accessDeniedErrorNumber = 1227
	cluster := clustertest.Start(t, localcluster.Config{})
	runner := newLocalRunner(t, cluster)
	runner.run("workload", "init", "--rows", "100000")
	runner.run("sql", "-e", "CREATE USER app IDENTIFIED BY 'secret'; GRANT ALL ON shop.* TO app; GRANT SELECT, EXECUTE ON rangefill.* TO app")
	waitForStatement := runner.startSlowBuild()
	database, err := cluster.OpenDatabase(func(config *mysql.Config) { config.User, config.Passwd = "app", "secret" })
	require.NoError(t, err)
	defer database.Close()
	for _, statement := range []string{
		"CALL rangefill.resume_job(1)", "CALL rangefill.pause_job(1)", "CALL rangefill.cancel_job(1)", "SET GLOBAL index_build_max_rows_per_second = 0",
	} {
		_, err := database.ExecContext(t.Context(), statement)
		require.EqualValues(t, accessDeniedErrorNumber, sqlclient.GetErrorNumber(err), "%s: %v", statement, err)
	}
	require.Equal(t, "running", runForJSON[queue.JobStatus](runner, "job", "show").State)
	runner.run("sql", "-e", "CALL rangefill.cancel_job(1)")
	require.Contains(t, waitForStatement(1), "cancelled")
}

func TestDashboardInBrowser(t *testing.T) {
	browser := browsertest.FindBrowser(t)
	cluster := clustertest.Start(t, localcluster.Config{})
	runner := newLocalRunner(t, cluster)
	runner.run("workload", "init", "--rows", "500000")
	runner.run("sql", "-e", "CREATE TABLE shop.`<img src=x>` (id INT PRIMARY KEY, name TEXT); INSERT INTO shop.`<img src=x>` VALUES (1, '<b>'), (2, '<b>')")
	runner.runFailing("sql", "-e", "CREATE UNIQUE INDEX `<i>` ON shop.`<img src=x>` (name(10))")
	runner.startSlowBuild()
	require.NoError(t, cluster.KillNode("store-1"))
	waitUntil(t, "the store's liveness to expire", func() bool {
		return !runForJSON[*admin.Status](runner, "cluster", "status", "--join", cluster.GetAddresses(node.RoleMeta)[0], "--certs-dir", cluster.CertsDirectory).FindNode("store-1").IsAlive
	})

	page := browser.RenderPage("http://root:" + readRootPassword(t, cluster) + "@" + cluster.GetNodes(node.RoleGateway)[0].HTTPAddress + "/")
	for _, expected := range []string{"idx_customer on shop.orders", "row limit", `class="running"`, "owner", "1 of 9 nodes need attention", "shop.&lt;img src=x&gt;", "'&lt;b&gt;'"} {
		require.Contains(t, page, expected)
	}
	require.NotContains(t, page, "<img")
	require.NotContains(t, page, "<b>")
}
