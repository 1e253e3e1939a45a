package main

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/tools/bench"
	"rangefill/internal/tools/workload"
)

func TestBuildResumesAfterEveryProcessIsKilled(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	runner := newLocalRunner(t, cluster)
	runner.run("workload", "init", "--rows", "200000", "--ranges", "20")
	stopInserting := startInserting(t, clustertest.OpenDatabase(t, cluster))
	waitForStatement := runner.startSlowBuild()
	jobBefore := runForJSON[queue.JobStatus](runner, "job", "show", "1")
	statusBefore, password := runner.getStatus(), readRootPassword(t, cluster)

	for _, member := range statusBefore.Nodes {
		require.NoError(t, syscall.Kill(member.PID, syscall.SIGKILL))
	}
	statusAfter := runForJSON[admin.Status](runner, "cluster", "start")
	require.Contains(t, waitForStatement(exitFailure), "outcome is unknown")
	require.Equal(t, statusBefore.SQLAddresses, statusAfter.SQLAddresses)
	require.Equal(t, password, readRootPassword(t, cluster))
	jobAfter := runForJSON[queue.JobStatus](runner, "job", "show", "1")
	require.Equal(t, "running", jobAfter.State)
	require.GreaterOrEqual(t, jobAfter.RowsScanned, jobBefore.RowsScanned)
	runner.finishAndVerifyBuild()
	stopInserting()
	runner.run("range", "check")

	runner.run("cluster", "stop")
	for _, member := range runner.getStatus().Nodes {
		require.False(t, member.IsAlive, member.Name)
	}
	require.Contains(t, runner.runFailing("job", "list"), "rangefill cluster start")
}

func TestClientCommands(t *testing.T) {
	runner := newLocalRunner(t, clustertest.Start(t, localcluster.Config{StoreCount: 4}))
	require.Equal(t, "[]\n", runner.run("job", "list", "--json"))
	require.Contains(t, runner.runFailing("job", "show", "7"), "rangefill job list")
	require.Contains(t, runner.runFailing("index", "verify", "shop.orders", "x"), "not found")
	runner.run("workload", "init", "--rows", "100000", "--ranges", "2")
	require.Contains(t, runner.runFailing("workload", "init", "--rows", "10"), "DROP TABLE")

	require.Equal(t, "n\n100000\na\tb\nNULL\tx\\ty\n", runner.run("sql", "-D", "shop", "-e", `SELECT COUNT(*) n FROM orders; SELECT NULL a, 'x\ty' b`))
	require.JSONEq(t, `[{"id": 1, "s": "1"}]`, runner.run("sql", "--json", "-e", "SELECT id, '1' s FROM shop.orders WHERE id = 1"))
	require.Contains(t, runner.runFailing("sql", "-e", "INSERT INTO shop.orders VALUES (1, 1, NOW(), 1, 1)"), "1062")

	runner.run("range", "split", "--table", "shop.orders", "--count", "12")
	ranges := runForJSON[[]admin.RangeStatus](runner, "range", "list", "--table", "shop.orders")
	require.Len(t, ranges, 12)
	runner.run("range", "move", fmt.Sprint(ranges[0].ID), "--to", "store-2,store-3,store-4")
	runner.run("churn", "--rate", "10", "--duration", "1s")
	require.Contains(t, runner.run("index", "estimate", "shop.orders", "customer_id,created_at"), "Index size")

	waitForStatement := runner.startSlowBuild()
	require.Equal(t, "paused", runForJSON[queue.JobStatus](runner, "job", "pause").State)
	require.Equal(t, "running", runForJSON[queue.JobStatus](runner, "job", "resume").State)
	runner.run("job", "cancel")
	runner.runFailing("job", "watch")
	require.Contains(t, waitForStatement(exitFailure), "1317")

	waitForStatement = runner.startSlowBuild()
	traffic := runForJSON[struct{ Total workload.Summary }](runner, "workload", "run", "--rate", "100", "--duration", "2s")
	require.Equal(t, 1.0, traffic.Total.ServedShare, traffic.Total.LastError)
	runner.finishAndVerifyBuild()
	waitForStatement(0)
	require.NotEmpty(t, runForJSON[[]admin.RangeStatus](runner, "range", "list", "--table", "shop.orders", "--index", workload.IndexName))
}

func TestWorkloadVariants(t *testing.T) {
	runner := newLocalRunner(t, clustertest.Start(t, localcluster.Config{}))
	for _, flags := range [][]string{
		{"--keys", "text", "--hot-customer-share", "0.4"},
		{"--keys", "uuid", "--row-bytes", "500"},
		{"--row-bytes", "3300", "--padding-columns", "55"},
	} {
		arguments := append([]string{"workload", "init", "--rows", "5000", "--seed", "1"}, flags...)
		_, waitForShard := runner.start(append(arguments, "--shard", "1/2")...)
		runner.run(append(arguments, "--shard", "0/2")...)
		waitForShard(0)
		require.Equal(t, "n\n5000\n", runner.run("sql", "-e", "SELECT COUNT(DISTINCT id) n FROM shop.orders"))
		traffic := runForJSON[struct{ Total workload.Summary }](runner, "workload", "run", "--rate", "100", "--duration", "1s")
		require.Equal(t, 1.0, traffic.Total.ServedShare, traffic.Total.LastError)
		runner.run("sql", "-e", workload.CreateIndexStatement)
		runner.run("index", "verify", workload.QualifiedTableName, workload.IndexName)
		runner.run("sql", "-e", "DROP TABLE shop.orders")
	}

	runner.run("sql", "-e", `CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, customer_id BIGINT NOT NULL,
		created_at DATETIME(6) NOT NULL, status INT NOT NULL, amount_cents BIGINT NOT NULL)`)
	runner.run("workload", "run", "--rate", "50", "--duration", "500ms", "--read-share", "1")
	runner.run("workload", "init", "--rows", "100")
	runner.run("sql", "-e", "UPDATE shop.orders SET amount_cents = 0")
	require.Contains(t, runner.runFailing("workload", "run", "--rate", "100", "--duration", "1m"), workload.ErrWrongResult.Error())
}

func TestProductionTrafficServesEveryClass(t *testing.T) {
	runner := newLocalRunner(t, clustertest.Start(t, localcluster.Config{}))
	runner.run("workload", "init", "--rows", "3000", "--schema", "production", "--keys", "uuid")
	const countStatement = "SELECT COUNT(*) FROM shop.orders WHERE canceled_at < '2025-01-01'"
	initialCount, prefix := runner.run("sql", "-e", countStatement), filepath.Join(t.TempDir(), "samples.")
	traffic := runForJSON[struct{ Total workload.Summary }](runner, "workload", "run", "--rate", "50", "--read-share", "0.5", "--hot-row-rate", "20", "--duration", "3s", "--class-sample-prefix", prefix)
	require.Equal(t, 1.0, traffic.Total.ServedShare, traffic.Total.LastError)
	for _, class := range workload.Classes {
		samples, err := os.ReadFile(prefix + string(class))
		require.NoError(t, err)
		require.NotEmpty(t, samples, class)
		require.EqualValues(t, traffic.Total.Classes[class].ServedCount, bytes.Count(samples, []byte("\n")), class)
	}
	require.NotEqual(t, initialCount, runner.run("sql", "-e", countStatement), "expected the purge to delete loaded rows")
	runner.run("sql", "-e", "UPDATE shop.orders SET carrier_id = 0")
	require.Contains(t, runner.runFailing("workload", "run", "--rate", "100", "--read-share", "1", "--hot-row-rate", "0", "--duration", "1m"), workload.ErrWrongResult.Error())
}

var smallBenchArguments = []string{
	"bench", "--rows", "400000", "--ranges", "20", "--stores", "4", "--workers", "3", "--gateways", "1", "--lease-ttl", "3s",
	"--write-rate", "50", "--read-rate", "50", "--churn-rate", "10", "--baseline-duration", "1s", "--row-limit", "150000",
}

func TestChaosBenchmark(t *testing.T) {
	directory := t.TempDir()
	report := runForJSON[bench.Report](&commandRunner{t: t}, append(smallBenchArguments, "--scenario", "chaos", "--dir", directory)...)
	require.True(t, report.IsVerified)
	require.Equal(t, 3, report.CrashCount)
	require.Equal(t, 1, report.PauseCount)
	require.Equal(t, 20, report.RangeCount)
	for _, value := range []any{report.ChurnOperationCount, report.InterruptedClaimCount, report.BuildP99Milliseconds, report.BaselineP99Milliseconds} {
		require.Positive(t, value)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestInterruptedBenchmarkLeavesNothing(t *testing.T) {
	directory := t.TempDir()
	process, wait := (&commandRunner{t: t}).start(append(smallBenchArguments, "--scenario", "live", "--dir", directory)...)
	var gateway localcluster.Node
	waitUntil(t, "the gateway", func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		if len(paths) == 0 {
			return false
		}
		cluster, err := localcluster.Open(paths[0])
		if err != nil {
			return false
		}
		gateway = cluster.GetNodes(node.RoleGateway)[0]
		return cluster.GetHealth(t.Context(), gateway).IsReady
	})
	require.NoError(t, process.Signal(os.Interrupt))
	require.Contains(t, wait(exitFailure), "interrupted")
	_, err := net.Dial("tcp", gateway.HTTPAddress)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
