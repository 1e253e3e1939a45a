package chaos

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/test/history"
)

// indexDefinition is an index on history.Table.
type indexDefinition struct {
	history.IndexProbe
	keyParts              string
	isUnique, isInvisible bool
}

func makeCustomerIndex(name string) indexDefinition {
	return indexDefinition{
		IndexProbe: history.IndexProbe{Name: name, Expression: "customer_id", Columns: "id, customer_id, created_at"},
		keyParts:   "customer_id, created_at",
	}
}

var (
	customerIndex = makeCustomerIndex("idx_customer")
	// The workload never repeats an amount_cents, and bulk-loaded rows never agree in all three columns.
	uniqueIndex = indexDefinition{
		IndexProbe: history.IndexProbe{Name: "idx_unique", Expression: "created_at", Columns: "id, created_at, amount_cents"},
		keyParts:   "created_at, amount_cents, customer_id", isUnique: true,
	}
)

func formatCreateStatement(indexes []indexDefinition) string {
	var clauses []string
	for _, index := range indexes {
		kind, option := "INDEX", ""
		if index.isInvisible {
			option = " INVISIBLE"
		}
		if index.isUnique {
			kind = "UNIQUE INDEX"
		}
		if len(indexes) == 1 {
			return fmt.Sprintf("CREATE %s %s ON %s (%s)%s", kind, index.Name, history.Table, index.keyParts, option)
		}
		clauses = append(clauses, fmt.Sprintf("ADD %s %s (%s)%s", kind, index.Name, index.keyParts, option))
	}
	return "ALTER TABLE " + history.Table + " " + strings.Join(clauses, ", ")
}

// openSession connects to one gateway for the rest of the test.
func (cluster *testCluster) openSession(gatewayIndex int, isPrepared bool) (session *history.Session) {
	cluster.waitUntil("the gateway accepts a connection", func(ctx context.Context) (err error) {
		session, err = history.OpenSession(ctx, cluster.gateways.Addresses[gatewayIndex], cluster.gateways.Password, isPrepared)
		return err
	})
	// Closing waits for a running statement, which ends with cluster.ctx.
	context.AfterFunc(cluster.ctx, session.Close)
	return session
}

// executeIdempotent retries a statement on any gateway until it succeeds.
func (cluster *testCluster) executeIdempotent(statement string) {
	cluster.t.Helper()
	ctx := cluster.makeStepContext()
	require.NoError(cluster.t, cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) error {
		_, err := session.Execute(ctx, statement)
		return err
	}), statement)
}

func (cluster *testCluster) setRowLimit(rowsPerSecond int) {
	cluster.executeIdempotent(fmt.Sprintf("SET GLOBAL index_build_max_rows_per_second = %d", rowsPerSecond))
}

// startLoad starts the recorded workload, which checkCluster ends.
func (cluster *testCluster) startLoad() {
	recorder, err := history.Start(cluster.makeStepContext(), history.Config{
		Gateways: cluster.gateways, Seed: cluster.options.seed, ClientCount: 24, RequestInterval: 30 * time.Millisecond,
		IsIndexPublic: cluster.client.IsIndexPublic,
	})
	require.NoError(cluster.t, err)
	cluster.recorder = recorder
	cluster.recordEvent("load started: time 0 of the history was %s ago", recorder.GetElapsedTime())
}

// startChurn splits, merges and moves ranges until stop is called.
func (cluster *testCluster) startChurn(operationsPerSecond int) (stop func()) {
	ctx, cancel := context.WithCancel(cluster.ctx)
	command := cluster.makeCommand(ctx, "churn", "--rate", strconv.Itoa(operationsPerSecond), "--seed", fmt.Sprint(cluster.options.seed))
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, 5*time.Second
	pipe, err := command.StdoutPipe()
	require.NoError(cluster.t, err)
	command.Stderr = command.Stdout
	require.NoError(cluster.t, command.Start())
	// The first line follows the connection to the meta nodes, which a fault would prevent.
	reader, exited := bufio.NewReader(pipe), make(chan struct{})
	_, _ = reader.Peek(1)
	cluster.background.Go(func() {
		defer close(exited)
		output, _ := io.ReadAll(reader)
		err := command.Wait()
		cluster.recordEvent("churn ended: %s", output[max(len(output)-500, 0):])
		if ctx.Err() == nil {
			cluster.t.Errorf("churn exited early: %v: %s", err, output)
		}
	})
	return sync.OnceFunc(func() {
		cancel()
		<-exited
	})
}

// build is a submitted job and the statement that waits for it.
type build struct {
	cluster *testCluster
	indexes []indexDefinition
	jobID   uint64
	// statementErr is valid once answered is closed.
	answered     chan struct{}
	statementErr error
}

// startBuild sends one statement that creates the indexes, and returns once its job exists.
func (cluster *testCluster) startBuild(indexes ...indexDefinition) *build {
	for _, index := range indexes {
		if cluster.recorder != nil {
			cluster.recorder.ProbeIndex(index.IndexProbe)
		}
	}
	result := cluster.startBuildStatement(formatCreateStatement(indexes), indexes[0].Name)
	result.indexes = indexes
	return result
}

func (cluster *testCluster) startBuildStatement(statement, indexName string) *build {
	cluster.t.Helper()
	result := &build{cluster: cluster, answered: make(chan struct{})}
	session := cluster.openSession(0, false)
	previousJob, err := cluster.client.FindJob(cluster.makeStepContext(), indexName)
	require.NoError(cluster.t, err)
	cluster.recordEvent("%s", statement)
	cluster.background.Go(func() {
		defer close(result.answered)
		defer session.Close()
		_, result.statementErr = session.Execute(cluster.ctx, statement)
		cluster.recordEvent("statement for %s returned: error=%v", indexName, result.statementErr)
	})
	cluster.waitUntil("the job exists", func(ctx context.Context) error {
		isAnswered := result.isAnswered()
		job, err := cluster.client.FindJob(ctx, indexName)
		if job == nil || previousJob != nil && job.ID == previousJob.ID {
			require.False(cluster.t, isAnswered && err == nil, "%s created no job: %v", statement, result.statementErr)
			return fmt.Errorf("no job: error=%w", err)
		}
		result.jobID = job.ID
		return nil
	})
	return result
}

func (build *build) isAnswered() bool {
	select {
	case <-build.answered:
		return true
	default:
		return false
	}
}

func isFinished(status *queue.JobStatus) bool {
	return status.IsFinished()
}

// waitUntil returns the first status that satisfies condition. It fails if the job ends before that.
func (build *build) waitUntil(description string, condition func(*queue.JobStatus) bool) (status *queue.JobStatus) {
	t := build.cluster.t
	t.Helper()
	build.cluster.waitUntil(description, func(ctx context.Context) (err error) {
		if status, err = build.cluster.client.Jobs.GetStatus(ctx, build.jobID); err != nil || condition(status) {
			return err
		}
		require.False(t, isFinished(status), "the job ended in state %s with error %q; expected that %s", status.State, status.Error, description)
		return fmt.Errorf("state=%s phase=%s rows_scanned=%d rows_ingested=%d active_subtasks=%d wait_reason=%q",
			status.State, status.Phase, status.RowsScanned, status.RowsIngested, len(status.ActiveSubtasks), status.WaitReason)
	})
	return status
}

func (build *build) getStatus() *queue.JobStatus {
	return build.waitUntil("the job has a status", func(*queue.JobStatus) bool { return true })
}

func (build *build) waitForState(state string) *queue.JobStatus {
	build.cluster.t.Helper()
	return build.waitUntil("the job is "+state, func(status *queue.JobStatus) bool { return status.State == state })
}

// waitForRows returns once checkpoints of the scan or ingest phase cover rowCount rows.
func (build *build) waitForRows(phase string, rowCount int) *queue.JobStatus {
	build.cluster.t.Helper()
	return build.waitUntil(fmt.Sprintf("the %s has committed %d rows", phase, rowCount), func(status *queue.JobStatus) bool {
		return !isFinished(status) && map[string]uint64{"scan": status.RowsScanned, "ingest": status.RowsIngested}[phase] >= uint64(rowCount)
	})
}

func (build *build) waitForAnswer() error {
	build.cluster.t.Helper()
	build.cluster.waitUntil("the statement returns", func(context.Context) error { return expectTrue(build.isAnswered(), "it is running") })
	return build.statementErr
}

// waitForPublic also checks that the statement returned no SQL error; its connection may have closed.
func (build *build) waitForPublic() *queue.JobStatus {
	build.cluster.t.Helper()
	status := build.waitForState("public")
	err := build.waitForAnswer()
	require.Zero(build.cluster.t, history.GetErrorNumber(err), "the index is public, but the statement returned %v", err)
	return status
}

// waitForRollback checks that the statement returned errorNumber, unless its connection closed.
func (build *build) waitForRollback(errorNumber uint16) {
	build.cluster.t.Helper()
	build.waitForState("rolled_back")
	err := build.waitForAnswer()
	require.Error(build.cluster.t, err, "the job rolled back, but the statement succeeded")
	require.Contains(build.cluster.t, []uint16{0, errorNumber}, history.GetErrorNumber(err), "statement error: %v", err)
}

// controlJob runs `rangefill job pause|resume|cancel`.
func (build *build) controlJob(verb string) {
	build.cluster.t.Helper()
	build.cluster.recordEvent("job %s %d", verb, build.jobID)
	build.cluster.runCommand("job", verb, fmt.Sprint(build.jobID))
}

func (cluster *testCluster) getTable() *pb.Table {
	table, err := cluster.client.GetTable(cluster.makeStepContext(), history.Table)
	require.NoError(cluster.t, err)
	return table
}

func (cluster *testCluster) getIndex(name string) *pb.Index {
	indexes := cluster.getTable().Indexes
	position := slices.IndexFunc(indexes, func(index *pb.Index) bool { return index.Name == name })
	require.NotEqual(cluster.t, -1, position, "index %s is not in the catalog", name)
	return indexes[position]
}

func (cluster *testCluster) dropIndex(name string) {
	call := cluster.recorder.GetElapsedTime()
	_, err := cluster.openSession(0, false).Execute(cluster.makeStepContext(), "DROP INDEX "+name+" ON "+history.Table)
	require.NoError(cluster.t, err)
	cluster.recorder.RecordIndexEvent(history.IndexDropped, name, call, "")
}

// checkCluster ends the load and checks every guarantee on a cluster without active faults.
func (cluster *testCluster) checkCluster(expectedIndexCount int) {
	t := cluster.t
	t.Helper()
	cluster.waitForAllNodes()
	if cluster.recorder != nil {
		recorded, err := cluster.recorder.Finish(cluster.makeStepContext())
		require.NoError(t, err)
		require.NoError(t, history.Check(recorded))
		t.Log(recorded.Summarize())
		cluster.recordEvent("history checked")
	}
	cluster.waitForFullReplication()
	report := cluster.checkReplicas(history.Table)
	require.Equal(t, expectedIndexCount, report.IndexCount, "public indexes")
	cluster.checkNoResidue()
}

func (cluster *testCluster) waitForAllNodes() {
	cluster.t.Helper()
	for _, controller := range cluster.getControllers() {
		cluster.waitUntil(controller.Name+" is ready", func(ctx context.Context) error {
			return expectTrue(cluster.GetHealth(ctx, controller.Node).IsReady, "log: %s", controller.ReadLogTail(5))
		})
	}
}

func (cluster *testCluster) checkReplicas(tableName string) history.ReplicaReport {
	cluster.t.Helper()
	report, err := cluster.client.CheckReplicas(cluster.makeStepContext(), tableName)
	require.NoError(cluster.t, err)
	cluster.recordEvent("replicas checked: %+v", report)
	return report
}

func (cluster *testCluster) listRanges(ctx context.Context, keyspaceID uint32) ([]*pb.RangeReport, error) {
	return cluster.client.Meta.ListRanges(ctx, keys.MakeKeyspaceSpan(keyspaceID))
}

func listKeyspaceIDs(table *pb.Table) []uint32 {
	keyspaceIDs := []uint32{table.KeyspaceId}
	for _, index := range table.Indexes {
		keyspaceIDs = append(keyspaceIDs, index.KeyspaceId)
	}
	return keyspaceIDs
}

func (cluster *testCluster) waitForFullReplication() {
	cluster.t.Helper()
	for _, keyspaceID := range listKeyspaceIDs(cluster.getTable()) {
		cluster.waitUntil("every range has 3 live voters", func(ctx context.Context) error {
			reports, err := cluster.listRanges(ctx, keyspaceID)
			for _, report := range reports {
				if storeIDs, _ := cluster.client.ListLiveVoters(ctx, report.Route.Range); len(storeIDs) < 3 || membership.IsJoint(report.Route.Range) {
					cluster.sleep(10 * pollInterval)
					return fmt.Errorf("range %v has live voters %v", report.Route.Range, storeIDs)
				}
			}
			return err
		})
	}
	cluster.recordEvent("fully replicated")
}

// checkNoResidue checks that finished jobs leave no claim, subtask, run or non-public index.
func (cluster *testCluster) checkNoResidue() {
	cluster.t.Helper()
	for _, index := range cluster.getTable().Indexes {
		require.Equal(cluster.t, pb.IndexState_INDEX_STATE_PUBLIC, index.State, "index %s", index.Name)
	}
	for _, prefix := range []string{"backfill/status/", "backfill/data/", metakv.RunOwnerPrefix} {
		cluster.waitUntil("etcd has no key under "+prefix, func(ctx context.Context) error {
			entries, _, err := cluster.client.Meta.KV.List(ctx, prefix)
			if len(entries) > 0 {
				return fmt.Errorf("%d keys remain, such as %s", len(entries), entries[0].Key)
			}
			return err
		})
	}
	cluster.waitUntil("no run file remains", func(context.Context) error {
		runCount := cluster.sumMetric(node.RoleStore, "rangefill_store_files", `kind="run"`)
		return expectTrue(runCount == 0, "%d remain", runCount)
	})
	cluster.recordEvent("no residue")
}

// checkNoOrphanReplica checks that the stores hold only the replicas of history.Table and its indexes.
func (cluster *testCluster) checkNoOrphanReplica() {
	cluster.t.Helper()
	keyspaceIDs := listKeyspaceIDs(cluster.getTable())
	cluster.waitUntil("no replica of a dropped index remains", func(ctx context.Context) error {
		var expectedCount, actualCount int
		for _, keyspaceID := range keyspaceIDs {
			reports, err := cluster.listRanges(ctx, keyspaceID)
			if err != nil {
				return err
			}
			for _, report := range reports {
				expectedCount += len(report.Route.Range.Replicas)
			}
		}
		response, err := cluster.client.Meta.ListStores(ctx)
		if err != nil {
			return err
		}
		for _, status := range response.Stores {
			if !status.Store.IsLost {
				actualCount += int(status.Statistics.GetReplicaCount())
			}
		}
		return expectTrue(actualCount == expectedCount, "the stores hold %d replicas, expected %d", actualCount, expectedCount)
	})
}
