package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/advisor"
	"rangefill/internal/operator/dashboard/browsertest"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
)

// dashboardFixture is one subtest's access to a shared cluster.
type dashboardFixture struct {
	*commandRunner
	cluster *localcluster.Cluster
	browser browsertest.Browser
}

func (fixture dashboardFixture) renderPage(path string) string {
	address := fixture.cluster.GetNodes(node.RoleGateway)[0].HTTPAddress
	return fixture.browser.RenderPage("http://root:" + readRootPassword(fixture.t, fixture.cluster) + "@" + address + path)
}

// waitForPage returns the first page that contains expected.
func (fixture dashboardFixture) waitForPage(path, expected string) (page string) {
	fixture.t.Helper()
	waitUntil(fixture.t, "a page with "+expected, func() bool {
		page = fixture.renderPage(path)
		return strings.Contains(page, expected)
	})
	return page
}

// buildIndex returns the path of the build's page.
func (fixture dashboardFixture) buildIndex(statement string) string {
	fixture.run("sql", "-e", statement)
	jobs := runForJSON[[]queue.JobStatus](fixture.commandRunner, "job", "list")
	return fmt.Sprint("/#job-", jobs[len(jobs)-1].ID)
}

func TestDashboardMatchesClusterState(t *testing.T) {
	browsertest.FindBrowser(t)
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, WorkerCount: 1, GatewayCount: 2})
	newLocalRunner(t, cluster).run("workload", "init", "--rows", "20000")
	for _, test := range []struct {
		name string
		run  func(dashboardFixture)
	}{
		{"build pages", testBuildPages}, {"missing job", testMissingJobPage}, {"rewritten index", testRewrittenIndexAdvice},
		{"paused index job", testRestoreWithPausedIndexJob}, {"stopped stores", testStoppedStores},
	} {
		t.Run(test.name, func(t *testing.T) {
			runner := &commandRunner{t: t, environment: []string{"RANGEFILL_DIR=" + cluster.Directory}}
			test.run(dashboardFixture{runner, cluster, browsertest.FindBrowser(t)})
		})
	}
}

func testMissingJobPage(fixture dashboardFixture) {
	require.NotContains(fixture.t, fixture.waitForPage("/#job-999", "There is no job 999."), "Failed to load")
}

func testBuildPages(fixture dashboardFixture) {
	const query, proposal = "SELECT * FROM shop.orders WHERE amount_cents = 987654321", "CREATE INDEX `idx_amount_cents`"
	t := fixture.t
	fixture.run("sql", "-e", query)
	fixture.waitForPage("/", proposal)
	firstPath := fixture.buildIndex("CREATE INDEX ix ON shop.orders (amount_cents)")
	fixture.waitForPage(firstPath, ">public<")
	require.NotContains(t, fixture.renderPage(firstPath), proposal)

	fixture.run("sql", "-e", "DROP INDEX ix ON shop.orders")
	secondPath := fixture.buildIndex("CREATE INDEX ix ON shop.orders (amount_cents, customer_id)")
	fixture.run("sql", "-e", "ALTER TABLE shop.orders RENAME INDEX ix TO renamed; "+query)
	require.Contains(t, fixture.waitForPage(secondPath, "20K → "), "ix is now renamed on shop.orders</span></span></strong>")
	page := fixture.waitForPage(firstPath, "No statement has read this index")
	require.Contains(t, page, "dropped or rebuilt since: ix</span></span></strong>")
}

func testRewrittenIndexAdvice(fixture dashboardFixture) {
	t, reader := fixture.t, fixture.cluster.GetNodes(node.RoleGateway)[0]
	fixture.run("sql", "-e", `CREATE DATABASE d; CREATE TABLE d.busy (id INT PRIMARY KEY, a INT, KEY by_a (a)); CREATE TABLE d.idle LIKE d.busy;
		INSERT INTO d.busy VALUES (1, 1); SELECT id FROM d.busy FORCE INDEX (by_a) WHERE a = 1; ALTER TABLE d.busy FORCE`)
	requireIdleIndexOnly := func() advisor.Advice {
		advice := runForJSON[advisor.Advice](fixture.commandRunner, "index", "advise")
		require.Len(t, advice.Unused, 1)
		require.Equal(t, "d.idle", advice.Unused[0].Table)
		return advice
	}
	before := requireIdleIndexOnly()
	require.Contains(t, fixture.waitForPage("/", "DROP INDEX `by_a` ON `d`.`idle`"), "<code>-- DROP INDEX `by_a` ON `d`.`idle`")

	fixture.run("cluster", "restart-node", reader.Name)
	require.True(t, requireIdleIndexOnly().ObservedSince.After(before.Unused[0].UnusedSince), "the period starts before the restart")
}

func testRestoreWithPausedIndexJob(fixture dashboardFixture) {
	t, url := fixture.t, "file://"+fixture.t.TempDir()
	fixture.run("sql", "-e", "CREATE INDEX by_customer ON shop.orders (customer_id)")
	fixture.run("backup", "create", "--to", url)
	fixture.setRowLimit("5000")
	_, waitForRestore := fixture.start("backup", "restore", "--from", url, "--table", "shop.orders", "--as", "shop.restored")
	var jobs []queue.JobStatus
	waitUntil(t, "the index job", func() bool {
		jobs = runForJSON[[]queue.JobStatus](fixture.commandRunner, "job", "list")
		return jobs[len(jobs)-1].Kind == "restore_indexes"
	})
	restoreID, indexJobID := fmt.Sprint(jobs[len(jobs)-2].ID), fmt.Sprint(jobs[len(jobs)-1].ID)
	fixture.setRowLimit("1")
	fixture.run("job", "pause", indexJobID)
	expectedReason := "job " + indexJobID + " (restore_indexes of shop.restored) is paused"
	restore := runForJSON[queue.JobStatus](fixture.commandRunner, "job", "show", restoreID)
	require.Less(t, restore.Progress, 1.0)
	require.Zero(t, restore.RowsPerSecond)
	require.Contains(t, restore.WaitReason, expectedReason)
	require.NotContains(t, fixture.waitForPage("/#job-"+restoreID, expectedReason), "<strong>100%")
	fixture.setRowLimit("0")
	fixture.run("job", "resume", indexJobID)
	waitForRestore(0)
}

func testStoppedStores(fixture dashboardFixture) {
	fixture.run("cluster", "stop-node", "store-2")
	fixture.run("cluster", "stop-node", "store-3")
	waitUntil(fixture.t, "unavailable ranges", func() bool {
		return runForJSON[admin.Status](fixture.commandRunner, "cluster", "status").UnavailableRangeCount > 0
	})
	require.NotRegexp(fixture.t, "is dead|range recover", fixture.run("cluster", "status"))
	require.NotRegexp(fixture.t, "is dead|range recover", fixture.waitForPage("/", "store-2 was stopped"))
}
