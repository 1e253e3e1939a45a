package chaos

import (
	"context"
	"fmt"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/test/history"
)

const (
	contendedValue = 7
	deletedValue   = -1
)

// rowChanges is one transaction. It assigns values, or deletedValue, to rows.
type rowChanges []struct{ rowID, value int }

// uniqueOperations are the transactions on two rows. Row N's own value is 100+N.
var uniqueOperations = []rowChanges{
	{{1, contendedValue}}, {{2, contendedValue}},
	{{1, 101}}, {{2, 102}},
	{{1, deletedValue}}, {{2, deletedValue}},
	// The value moves to the other row within one transaction.
	{{1, 101}, {2, contendedValue}},
}

// apply runs the transaction on the table and, if it commits, on the model.
func (changes rowChanges) apply(cluster *testCluster, session *history.Session, model map[int]int) {
	next := maps.Clone(model)
	statements := []string{"BEGIN"}
	for _, change := range changes {
		_, exists := next[change.rowID]
		next[change.rowID] = change.value
		switch {
		case change.value == deletedValue:
			delete(next, change.rowID)
			statements = append(statements, fmt.Sprintf("DELETE FROM shop.pairs WHERE id = %d", change.rowID))
		case exists:
			statements = append(statements, fmt.Sprintf("UPDATE shop.pairs SET amount = %d WHERE id = %d", change.value, change.rowID))
		default:
			statements = append(statements, fmt.Sprintf("INSERT INTO shop.pairs VALUES (%d, %d)", change.rowID, change.value))
		}
	}
	for _, statement := range append(statements, "COMMIT") {
		if _, err := session.Execute(cluster.makeStepContext(), statement); err != nil {
			require.EqualValues(cluster.t, history.DuplicateKeyErrorNumber, history.GetErrorNumber(err), "%s: %v", statement, err)
			require.True(cluster.t, hasDuplicate(next), "false violation: %s on rows %v: %v", statement, model, err)
			cluster.executeAll(session, "ROLLBACK")
			return
		}
	}
	clear(model)
	maps.Copy(model, next)
}

func hasDuplicate(model map[int]int) bool { return len(model) == 2 && model[1] == model[2] }

const (
	createPairsIndexStatement = "CREATE UNIQUE INDEX idx_amount ON shop.pairs (amount)"
	// oldLeaseStep holds a build in delete_only with an open transaction instead of a fault point.
	oldLeaseStep = "old_schema_lease"
)

func (cluster *testCluster) startHeldPairsBuild(point string, leaseSession *history.Session) (result *build, resume func()) {
	if point == oldLeaseStep {
		cluster.executeAll(leaseSession, "BEGIN", "SELECT * FROM shop.pairs")
		return cluster.startBuildStatement(createPairsIndexStatement, "idx_amount"), func() { cluster.executeAll(leaseSession, "ROLLBACK") }
	}
	wait := cluster.armTrigger(faults.Trigger{Point: point, Action: faults.ActionPause}, cluster.getControllers(node.RoleWorker)...)
	result = cluster.startBuildStatement(createPairsIndexStatement, "idx_amount")
	wait()
	return result, func() { cluster.setTriggers(node.RoleWorker) }
}

// TestUniqueIndexUnderAllShortHistories runs every sequence of two transactions while the owner is
// held at one step of the build. The build must fail if and only if a duplicate remains.
func TestUniqueIndexUnderAllShortHistories(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	for _, step := range []struct {
		point         string
		expectedState pb.IndexState
	}{
		{oldLeaseStep, pb.IndexState_INDEX_STATE_DELETE_ONLY},
		{scanReadPoint, pb.IndexState_INDEX_STATE_WRITE_ONLY},
		{ingestStagedPoint, pb.IndexState_INDEX_STATE_WRITE_ONLY},
		{sealPoint, pb.IndexState_INDEX_STATE_WRITE_ONLY},
		{"worker.validate.before_read", pb.IndexState_INDEX_STATE_VALIDATING},
		{"owner.before_publish", pb.IndexState_INDEX_STATE_VALIDATING},
	} {
		t.Run(step.point, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 1, workerCount: 1, leaseTTL: time.Minute})
			session, leaseSession := cluster.openSession(0, false), cluster.openSession(1, false)
			cluster.executeAll(session, "CREATE TABLE shop.pairs (id BIGINT PRIMARY KEY, amount BIGINT)")
			for _, first := range uniqueOperations {
				for _, second := range uniqueOperations {
					// The NULLs never collide.
					cluster.executeAll(session, "DELETE FROM shop.pairs WHERE id > 0", fmt.Sprintf("INSERT INTO shop.pairs VALUES (1, %d), (2, 102), (3, NULL), (4, NULL)", contendedValue))
					model := map[int]int{1: contendedValue, 2: 102}
					build, resume := cluster.startHeldPairsBuild(step.point, leaseSession)
					cluster.waitUntil("the index is "+step.expectedState.String(), func(ctx context.Context) error {
						table, err := cluster.client.GetTable(ctx, "shop.pairs")
						return expectTrue(err == nil && len(table.Indexes) > 0 && table.Indexes[0].State == step.expectedState, "table=%v error=%v", table, err)
					})
					cluster.recordEvent("history: %v %v", first, second)
					first.apply(cluster, session, model)
					second.apply(cluster, session, model)
					resume()
					if hasDuplicate(model) {
						build.waitForRollback(history.DuplicateKeyErrorNumber)
						continue
					}
					build.waitForPublic()
					require.Equal(t, len(model)+2, cluster.checkReplicas("shop.pairs").RowCount)
					cluster.executeAll(session, "DROP INDEX idx_amount ON shop.pairs")
				}
			}
		})
	}
}

func TestUniqueIndexAfterCrashBetweenIngestAndCheckpoint(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startSmallCluster(t)
	session := cluster.openSession(1, false)
	const copyRowStatement = "INSERT INTO shop.orders SELECT 0, customer_id, created_at, status, amount_cents FROM shop.orders WHERE id = 19999"
	for _, isDuplicate := range []bool{false, true} {
		if isDuplicate {
			cluster.executeAll(session, copyRowStatement)
		}
		cluster.setTriggers(node.RoleWorker, faults.Trigger{Point: ingestCheckpointPoint, Action: faults.ActionCrash, SkipCount: 1})
		build := cluster.startBuild(uniqueIndex)
		if isDuplicate {
			build.waitForRollback(history.DuplicateKeyErrorNumber)
			cluster.checkCluster(0)
		} else {
			require.Positive(t, build.waitForPublic().InterruptedClaimCount)
			cluster.finishRound(build)
		}
	}
}

// TestConcurrentInsertsOfOneValueDuringUniqueBuild races two gateways for each value.
func TestConcurrentInsertsOfOneValueDuringUniqueBuild(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	// The stores lose every row lock, so that only the commit keeps the second insert out.
	t.Run("lost row locks", func(t *testing.T) {
		environment := []string{fmt.Sprintf("%s=%s,%s", faults.DisabledSafeguardsVariable, faults.RowLocks, os.Getenv(faults.DisabledSafeguardsVariable))}
		checkConcurrentInserts(t, environment, func(cluster *testCluster, first, second *history.Session, insertion string) error {
			cluster.executeAll(second, insertion)
			cluster.executeAll(first, "COMMIT")
			_, err := second.Execute(cluster.makeStepContext(), "COMMIT")
			return err
		})
	})
	t.Run("row locks", func(t *testing.T) {
		checkConcurrentInserts(t, nil, func(cluster *testCluster, first, second *history.Session, insertion string) error {
			ctx, result := cluster.makeStepContext(), make(chan error, 1)
			go func() {
				_, err := second.Execute(ctx, insertion)
				result <- err
			}()
			cluster.sleep(500 * time.Millisecond)
			require.Empty(t, result, "the second insert has not waited for the first")
			cluster.executeAll(first, "COMMIT")
			err := <-result
			cluster.executeAll(second, "COMMIT")
			return err
		})
	})
}

// checkConcurrentInserts calls runSecondInsert in each phase of a build, while both sessions have a transaction and the first has
// inserted the value. runSecondInsert commits both, and returns the error of the second.
func checkConcurrentInserts(t *testing.T, environment []string, runSecondInsert func(cluster *testCluster, first, second *history.Session, insertion string) error) {
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 1, workerCount: 1, environment: environment})
	sessions := []*history.Session{cluster.openSession(0, false), cluster.openSession(1, false)}
	cluster.executeAll(sessions[0], "CREATE TABLE shop.pairs (id BIGINT PRIMARY KEY, amount BIGINT)", "INSERT INTO shop.pairs VALUES (0, 0)")
	worker := cluster.controllers["worker-1"]
	points := []string{scanReadPoint, sealPoint, "owner.before_publish"}
	var build *build
	for round, point := range points {
		wait := cluster.armTrigger(faults.Trigger{Point: point, Action: faults.ActionPause}, worker)
		if round == 0 {
			build = cluster.startBuildStatement(createPairsIndexStatement, "idx_amount")
		}
		wait()
		const insertion = "INSERT INTO shop.pairs VALUES (%d, %d)"
		cluster.executeAll(sessions[0], "BEGIN", fmt.Sprintf(insertion, 1+2*round, 1+round))
		cluster.executeAll(sessions[1], "BEGIN")
		err := runSecondInsert(cluster, sessions[0], sessions[1], fmt.Sprintf(insertion, 2+2*round, 1+round))
		require.NotZero(t, history.GetErrorNumber(err), "both inserts committed at %s: error=%v", point, err)
	}
	worker.setTriggers()
	build.waitForPublic()
	require.Equal(t, 1+len(points), cluster.checkReplicas("shop.pairs").RowCount)
}
