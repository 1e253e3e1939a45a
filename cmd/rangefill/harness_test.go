package main

import (
	"bytes"
	"context"
	"database/sql"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/tools/workload"
)

// commandTimeout only turns a hang into a failure.
const commandTimeout = 3 * time.Minute

// commandRunner runs the real binary, with RANGEFILL_ variables that name a cluster.
type commandRunner struct {
	t           *testing.T
	environment []string
}

func newLocalRunner(t *testing.T, cluster *localcluster.Cluster) *commandRunner {
	// The cleanup of clustertest does not know the nodes that commands add.
	t.Cleanup(func() {
		current, err := localcluster.Open(cluster.Directory)
		require.NoError(t, err)
		require.NoError(t, current.KillAll())
	})
	return &commandRunner{t: t, environment: []string{"RANGEFILL_DIR=" + cluster.Directory}}
}

func (runner *commandRunner) makeCommand(arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(runner.t.Context(), commandTimeout)
	runner.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, clustertest.BuildBinary(runner.t), arguments...)
	command.Env = append(append(os.Environ(), "GOMAXPROCS=2"), runner.environment...)
	return command
}

// start runs a command in the background. wait requires the exit status, and returns standard
// output after a success and standard error otherwise.
func (runner *commandRunner) start(arguments ...string) (process *os.Process, wait func(expectedStatus int) string) {
	command := runner.makeCommand(arguments...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	require.NoError(runner.t, command.Start())
	return command.Process, func(expectedStatus int) string {
		runner.t.Helper()
		_ = command.Wait() // The exit status is checked below.
		require.Equal(runner.t, expectedStatus, command.ProcessState.ExitCode(), "rangefill %s\n%s%s", strings.Join(arguments, " "), &stdout, &stderr)
		if expectedStatus != 0 {
			return stderr.String()
		}
		return stdout.String()
	}
}

func (runner *commandRunner) run(arguments ...string) string {
	runner.t.Helper()
	_, wait := runner.start(arguments...)
	return wait(0)
}

func (runner *commandRunner) runFailing(arguments ...string) string {
	runner.t.Helper()
	_, wait := runner.start(arguments...)
	return wait(exitFailure)
}

func runForJSON[Report any](runner *commandRunner, arguments ...string) (report Report) {
	runner.t.Helper()
	require.NoError(runner.t, json.Unmarshal([]byte(runner.run(append(arguments, "--json")...)), &report))
	return report
}

func (runner *commandRunner) getStatus() *admin.Status {
	return runForJSON[*admin.Status](runner, "cluster", "status")
}

func readRootPassword(t *testing.T, cluster *localcluster.Cluster) string {
	password, err := node.ReadRootPassword(cluster.CertsDirectory)
	require.NoError(t, err)
	return password
}

func (runner *commandRunner) setRowLimit(limit string) {
	runner.run("sql", "-e", "SET GLOBAL index_build_max_rows_per_second = "+limit)
}

// startSlowBuild starts the standard index under a row limit and returns once a checkpoint is committed.
func (runner *commandRunner) startSlowBuild() (waitForStatement func(expectedStatus int) string) {
	runner.setRowLimit("2000")
	_, waitForStatement = runner.start("sql", "-e", workload.CreateIndexStatement)
	waitUntil(runner.t, "the first checkpoint", func() bool {
		jobs := runForJSON[[]queue.JobStatus](runner, "job", "list")
		return len(jobs) > 0 && !jobs[len(jobs)-1].IsFinished() && jobs[len(jobs)-1].RowsScanned > 0
	})
	return waitForStatement
}

func (runner *commandRunner) finishAndVerifyBuild() {
	runner.setRowLimit("0")
	require.Contains(runner.t, runner.run("job", "watch"), "public")
	require.Contains(runner.t, runner.run("index", "verify", workload.QualifiedTableName, workload.IndexName), "Verified")
}

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(commandTimeout); !isSatisfied(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting for %s", description)
	}
}

// startInserting inserts rows with negative ids until stop, which requires that every acknowledged
// row can be read through the index.
func startInserting(t *testing.T, database *sql.DB) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var acknowledgedIDs []int64
	var inserting sync.WaitGroup
	inserting.Go(func() {
		for id := int64(-1); ctx.Err() == nil; id-- {
			if _, err := database.ExecContext(ctx, "INSERT INTO shop.orders VALUES (?, -1, NOW(6), 0, 1)", id); err == nil {
				acknowledgedIDs = append(acknowledgedIDs, id)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	return func() {
		cancel()
		inserting.Wait()
		rows, err := database.Query("SELECT id FROM shop.orders FORCE INDEX (idx_customer) WHERE customer_id = -1")
		require.NoError(t, err)
		defer rows.Close()
		var actualIDs []int64
		for rows.Next() {
			var id int64
			require.NoError(t, rows.Scan(&id))
			actualIDs = append(actualIDs, id)
		}
		require.NoError(t, rows.Err())
		require.NotEmpty(t, acknowledgedIDs)
		require.Subset(t, actualIDs, acknowledgedIDs)
	}
}
