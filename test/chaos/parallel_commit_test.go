package chaos

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/faults"
	"rangefill/test/history"
)

const (
	stagingPoint                = "txn.after_staging"
	conflictErrorNumber         = 1213
	createIndexedPairsStatement = "CREATE TABLE shop.pairs (id BIGINT PRIMARY KEY, amount BIGINT, KEY idx_amount (amount))"
)

// startStagingCluster starts gateways that leave the staged locks which data of format 3 can hold.
func startStagingCluster(t *testing.T, options clusterOptions) *testCluster {
	options.environment = []string{fmt.Sprintf("%s=%s,%s", faults.DisabledSafeguardsVariable, faults.CommitRecord, os.Getenv(faults.DisabledSafeguardsVariable))}
	return startCluster(t, options)
}

// The index is still empty, so the update finds no duplicate. Its gateway then stops until the job has ended.
func TestParallelCommitAcrossValidationAddsNoDuplicate(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	for _, point := range []string{"txn.before_commit_primary", stagingPoint} {
		t.Run(point, func(t *testing.T) {
			t.Parallel()
			cluster := startStagingCluster(t, clusterOptions{rowCount: 1000, rangeCount: 1, workerCount: 1})
			gateway, session := cluster.controllers["gateway-2"], cluster.openSession(1, false)
			cluster.executeAll(session, "CREATE TABLE shop.pairs (id BIGINT PRIMARY KEY, amount BIGINT)", "INSERT INTO shop.pairs VALUES (1, 7), (2, 100)")
			build, resumeBuild := cluster.startHeldPairsBuild(ingestStagedPoint, nil)
			cluster.obtainLowWaterMarks(session)
			wait, answer := cluster.armTrigger(makeStopTrigger(point), gateway), make(chan error, 1)
			cluster.background.Go(func() {
				_, err := session.Execute(cluster.ctx, "UPDATE shop.pairs SET amount = 7 WHERE id = 2")
				answer <- err
			})
			wait()
			resumeBuild()
			status := build.waitUntil("the job ends", isFinished)
			require.NoError(t, cluster.ResumeNode(gateway.Name))
			updateErr := <-answer
			t.Logf("state=%s UPDATE: error=%v", status.State, updateErr)
			amounts, err := cluster.openSession(0, false).QueryLines(cluster.makeStepContext(), "SELECT amount FROM shop.pairs FORCE INDEX (PRIMARY) ORDER BY id")
			require.NoError(t, err)
			if status.State == "public" {
				require.Equal(t, []string{"7", "105"}, amounts, "a unique index has a duplicate")
				require.EqualValues(t, history.DuplicateKeyErrorNumber, history.GetErrorNumber(updateErr))
			} else {
				build.waitForRollback(history.DuplicateKeyErrorNumber)
				require.Equal(t, []string{"7", "7"}, amounts)
				require.NoError(t, updateErr)
			}
			cluster.checkReplicas("shop.pairs")
		})
	}
}

// The gateway acknowledges its updates and resolves none of their locks, so no key records the commits.
func TestStagedCommitsSurviveWithoutTheirGateway(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	for name, runStep := range map[string]func(*testCluster){
		"dropped_index": func(cluster *testCluster) { cluster.executeIdempotent("DROP INDEX idx_unique ON shop.orders") },
		"new_index":     func(cluster *testCluster) { cluster.startBuild(makeCustomerIndex("idx_later")).waitForPublic() },
		"power_loss":    func(cluster *testCluster) { cutPower(cluster.getControllers(node.RoleStore))() },
		"churn":         func(cluster *testCluster) { defer cluster.startChurn(60)(); cluster.waitForGarbageCollection(0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const updateCount = 200
			cluster := startStagingCluster(t, clusterOptions{storeCount: 4, rowCount: 20_000, metaFlags: []string{"--gc-retention=5s"}})
			cluster.startBuild(customerIndex, uniqueIndex).waitForPublic()
			gateway, session := cluster.controllers["gateway-2"], cluster.openSession(1, false)
			updateRows := func(value int) {
				for index := range updateCount {
					cluster.executeAll(session, fmt.Sprintf("UPDATE shop.orders SET customer_id = %d WHERE id = %d", value, 1+index*cluster.options.rowCount/updateCount))
				}
			}
			updateRows(-1)
			gateway.setTriggers(faults.Trigger{Point: "txn.before_resolve_secondaries", Action: faults.ActionError})
			previousCount := gateway.getPointStatistics()[stagingPoint].VisitCount
			updateRows(-2)
			require.Greater(t, gateway.getPointStatistics()[stagingPoint].VisitCount, previousCount, "no update used a parallel commit")
			gateway.kill(false)()

			runStep(cluster)
			cluster.waitForGarbageCollection(0, 0)
			counts, err := cluster.openSession(0, false).QueryLines(cluster.makeStepContext(), "SELECT COUNT(*) FROM shop.orders FORCE INDEX (PRIMARY) WHERE customer_id = -2")
			require.NoError(t, err)
			require.Equal(t, []string{fmt.Sprint(updateCount)}, counts, "an acknowledged write is lost")
			cluster.checkCluster(len(cluster.getTable().Indexes))
		})
	}
}

// A snapshot reads the index between an update's commit timestamp and its prewrites, so only the row is staged.
// The gateway then dies. Once the index is gone, nothing shows that its lock was not staged.
func TestDroppedIndexCommitsNothingBelowItsReaders(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	for name, statement := range map[string]string{"drop_index": "DROP INDEX idx_amount ON shop.pairs", "truncate_table": "TRUNCATE TABLE shop.pairs"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startStagingCluster(t, clusterOptions{rowCount: 1000, rangeCount: 1, workerCount: 1})
			gateway, writer, reader := cluster.controllers["gateway-2"], cluster.openSession(1, false), cluster.openSession(0, false)
			cluster.executeAll(writer, createIndexedPairsStatement, "INSERT INTO shop.pairs VALUES (2, 100)")
			cluster.obtainLowWaterMarks(writer)
			wait := cluster.armTrigger(faults.Trigger{Point: "txn.before_commit_primary", Action: faults.ActionPause}, gateway)
			cluster.background.Go(func() { _, _ = writer.Execute(cluster.ctx, "UPDATE shop.pairs SET amount = 7 WHERE id = 2") })
			wait()
			ctx := cluster.makeStepContext()
			cluster.executeAll(reader, "BEGIN")
			expected, err := reader.QueryLines(ctx, "SELECT amount FROM shop.pairs FORCE INDEX (idx_amount) WHERE amount > 0")
			require.NoError(t, err)
			cluster.armTrigger(faults.Trigger{Point: stagingPoint, Action: faults.ActionPause}, gateway)()
			gateway.kill(false)()

			cluster.executeAll(cluster.openSession(0, false), statement)
			actual, err := reader.QueryLines(ctx, "SELECT amount FROM shop.pairs WHERE id = 2")
			if name == "drop_index" || history.GetErrorNumber(err) != conflictErrorNumber {
				require.NoError(t, err)
				require.Equal(t, expected, actual, "one snapshot has two values of a row")
			}
		})
	}
}

// An acknowledged row is still staged when two of the index's three stores die.
func TestIndexWithoutQuorumIsDroppedWithoutLoss(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startStagingCluster(t, clusterOptions{storeCount: 5, rowCount: 1000, rangeCount: 1, workerCount: 1})
	gateway, session := cluster.controllers["gateway-2"], cluster.openSession(1, false)
	cluster.executeAll(session, createIndexedPairsStatement, "INSERT INTO shop.pairs VALUES (2, 100)")
	cluster.separatePairsIndex(t)
	cluster.obtainLowWaterMarks(session)
	gateway.setTriggers(faults.Trigger{Point: "txn.before_resolve_secondaries", Action: faults.ActionError})
	cluster.obtainLowWaterMarks(session)
	gateway.kill(false)()
	cutPower(cluster.getControllers(node.RoleStore)[3:])

	startTime, session := time.Now(), cluster.openSession(0, false)
	cluster.executeAll(session, "DROP INDEX idx_amount ON shop.pairs")
	t.Logf("drop_seconds=%.1f", time.Since(startTime).Seconds())
	require.Less(t, time.Since(startTime), time.Minute, "the reader hold of the dead gateway lasts 30 s")
	amounts, err := session.QueryLines(cluster.makeStepContext(), "SELECT amount FROM shop.pairs")
	require.NoError(t, err)
	require.Equal(t, []string{"110"}, amounts)
}

// startClusterWithUndecidedCommit kills a gateway after it has acknowledged the amount 110, together with two of the index's three stores.
// Unless keepsOrdersAvailable is set, shop.orders may lose its quorum too.
func startClusterWithUndecidedCommit(t *testing.T, keepsOrdersAvailable bool) (_ *testCluster, restorePower func()) {
	cluster := startCluster(t, clusterOptions{storeCount: 5, rowCount: 1000, rangeCount: 1, workerCount: 1})
	gateway, session := cluster.controllers["gateway-2"], cluster.openSession(1, false)
	cluster.executeAll(session, createIndexedPairsStatement, "INSERT INTO shop.pairs VALUES (2, 100)")
	if keepsOrdersAvailable {
		orders, err := cluster.client.GetTable(cluster.makeStepContext(), history.Table)
		require.NoError(t, err)
		cluster.moveFirstRange(t, orders.KeyspaceId, "store-1,store-2,store-3")
	}
	cluster.separatePairsIndex(t)
	cluster.obtainLowWaterMarks(session)
	gateway.setTriggers(faults.Trigger{Point: "txn.before_resolve_secondaries", Action: faults.ActionError})
	previousCount := gateway.getPointStatistics()[stagingPoint].VisitCount
	cluster.obtainLowWaterMarks(session)
	require.Greater(t, gateway.getPointStatistics()[stagingPoint].VisitCount, previousCount, "no update used a parallel commit")
	gateway.kill(false)()
	return cluster, cutPower(cluster.getControllers(node.RoleStore)[3:])
}

func TestRowOutlivesItsGatewayAndIndex(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster, restorePower := startClusterWithUndecidedCommit(t, false)
	requireAmount := func(key string) {
		startTime := time.Now()
		amounts, err := cluster.openSession(0, false).QueryLines(cluster.makeStepContext(), "SELECT amount FROM shop.pairs FORCE INDEX ("+key+") WHERE amount > 0")
		require.NoError(t, err)
		require.Equal(t, []string{"110"}, amounts)
		t.Logf("key=%s read_seconds=%.1f", key, time.Since(startTime).Seconds())
	}
	requireAmount("PRIMARY")
	restorePower()
	requireAmount("idx_amount")
}

// separatePairsIndex leaves one store in common between shop.pairs and its index.
func (cluster *testCluster) separatePairsIndex(t *testing.T) {
	table, err := cluster.client.GetTable(cluster.makeStepContext(), "shop.pairs")
	require.NoError(t, err)
	cluster.moveFirstRange(t, table.KeyspaceId, "store-1,store-2,store-3")
	cluster.moveFirstRange(t, table.Indexes[0].KeyspaceId, "store-3,store-4,store-5")
}

func (cluster *testCluster) moveFirstRange(t *testing.T, keyspaceID uint32, storeNames string) {
	reports, err := cluster.listRanges(cluster.makeStepContext(), keyspaceID)
	require.NoError(t, err)
	cluster.runCommand("range", "move", fmt.Sprint(reports[0].Route.Range.RangeId), "--to", storeNames)
}

// obtainLowWaterMarks raises the amount of row 2 by 5, after which the leaders of table and index stage locks.
func (cluster *testCluster) obtainLowWaterMarks(session *history.Session) {
	for range 5 {
		cluster.executeAll(session, "UPDATE shop.pairs SET amount = amount + 1 WHERE id = 2")
		cluster.sleep(12 * pollInterval)
	}
}
