package chaos

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/test/history"
)

func (cluster *testCluster) executeAll(session *history.Session, statements ...string) {
	cluster.t.Helper()
	for _, statement := range statements {
		_, err := session.Execute(cluster.makeStepContext(), statement)
		require.NoError(cluster.t, err, statement)
	}
}

// Each commit may fail or succeed. The comparison of table and index shows whether it was correct.
func TestOpenTransactionAcrossBuildMaintainsIndexOrFails(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{leaseTTL: 20 * time.Second})
	session := cluster.openSession(1, true)
	cluster.executeAll(session, "BEGIN", "UPDATE shop.orders SET customer_id = -1 WHERE id = 1", "DELETE FROM shop.orders WHERE id = 2")
	build := cluster.startBuild(customerIndex)
	deadline := time.Now().Add(4 * time.Second)
	build.waitUntil("the job ends or waits", func(status *queue.JobStatus) bool { return isFinished(status) || time.Now().After(deadline) })
	_, err := session.Execute(cluster.makeStepContext(), "COMMIT")
	t.Logf("COMMIT: error=%v", err)
	build.waitForPublic()
	cluster.checkCluster(1)
}

func TestStalledGatewayMaintainsIndexOrFails(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	gateway := cluster.controllers["gateway-2"]
	for round, point := range []string{"", "txn.after_prewrite", "txn.before_commit_primary", "txn.before_resolve_secondaries"} {
		ctx := cluster.makeStepContext()
		preparedSession, transactionSession := cluster.openSession(1, false), cluster.openSession(1, true)
		cluster.executeAll(preparedSession, fmt.Sprintf("PREPARE update_row FROM 'UPDATE shop.orders SET customer_id = customer_id + 1 WHERE id = %d'", 100+round), "EXECUTE update_row")
		cluster.executeAll(transactionSession, "BEGIN", fmt.Sprintf("UPDATE shop.orders SET customer_id = -1 WHERE id IN (%d, %d)", 200+round, 90_000+round))
		committed := make(chan error, 1)
		commit := func() {
			_, err := transactionSession.Execute(ctx, "COMMIT")
			committed <- err
		}
		if point == "" {
			require.NoError(t, cluster.PauseNode(gateway.Name))
			go commit()
		} else {
			wait := cluster.armTrigger(makeStopTrigger(point), gateway)
			go commit()
			wait()
		}
		cluster.startBuild(makeCustomerIndex(fmt.Sprintf("idx_%d", round))).waitForPublic()
		require.NoError(t, cluster.ResumeNode(gateway.Name))
		_, preparedErr := preparedSession.Execute(ctx, "EXECUTE update_row")
		t.Logf("point=%q COMMIT: error=%v, EXECUTE: error=%v", point, <-committed, preparedErr)
		cluster.checkCluster(round + 1)
	}
}

// The gateway stops with a commit timestamp that its lease covers, and with no lock that a scan could meet.
func TestOnePhaseCommitAfterBuildMaintainsIndex(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	gateway, session := cluster.controllers["gateway-2"], cluster.openSession(1, false)
	const update = "UPDATE shop.orders SET customer_id = customer_id + 1 WHERE id = 100"
	// The first commits give the row's leader its low-water mark.
	cluster.executeAll(session, update, update, update)
	wait, answer := cluster.armTrigger(makeStopTrigger("txn.before_commit_primary"), gateway), make(chan error, 1)
	cluster.background.Go(func() {
		_, err := session.Execute(cluster.ctx, update)
		answer <- err
	})
	wait()
	cluster.startBuild(customerIndex).waitForPublic()
	require.NoError(t, cluster.ResumeNode(gateway.Name))
	t.Logf("UPDATE: error=%v", <-answer)
	cluster.checkCluster(1)
}

// A build scans a range above 4,096 rows on any voter, so most leaders only confirm a follower's read.
func TestOnePhaseCommitsAfterFollowerScansMaintainIndex(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	const point, rangeCount, rowsPerRange = "txn.before_commit_primary", 30, 10_000
	cluster := startCluster(t, clusterOptions{rowCount: rangeCount * rowsPerRange, rangeCount: rangeCount})
	gateway := cluster.controllers["gateway-2"]
	updates := map[*history.Session]string{}
	for rangeIndex := range rangeCount {
		session, update := cluster.openSession(1, false), fmt.Sprintf("UPDATE shop.orders SET customer_id = customer_id + 1 WHERE id = %d", rangeIndex*rowsPerRange+100)
		cluster.executeAll(session, update, update, update)
		updates[session] = update
	}
	gateway.setTriggers(faults.Trigger{Point: point, Action: faults.ActionPause})
	var statements sync.WaitGroup
	for session, update := range updates {
		statements.Go(func() { _, _ = session.Execute(cluster.ctx, update) })
	}
	cluster.waitUntil("every update has its commit timestamp", func(context.Context) error {
		return expectTrue(gateway.getPointStatistics()[point].ActionCount >= rangeCount, "one has not")
	})
	resume := gateway.pause()
	cluster.startBuild(customerIndex).waitForPublic()
	resume()
	gateway.setTriggers()
	statements.Wait()
	cluster.checkCluster(1)
}

func TestSnapshotOlderThanIndexDoesNotUseIt(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	session := cluster.openSession(1, false)
	// Reading another table fixes the snapshot without a schema lease on shop.orders.
	cluster.executeAll(session, "CREATE TABLE shop.other (id BIGINT PRIMARY KEY)", "BEGIN", "SELECT * FROM shop.other")
	cluster.startBuild(customerIndex).waitForPublic()
	ctx := cluster.makeStepContext()
	const query = "SELECT id FROM shop.orders %s WHERE customer_id = 7 ORDER BY id"
	expected, err := cluster.openSession(0, false).QueryLines(ctx, fmt.Sprintf(query, "IGNORE INDEX (idx_customer)"))
	require.NoError(t, err)
	require.NotEmpty(t, expected)
	for _, hint := range []string{"", "FORCE INDEX (idx_customer)"} {
		actual, err := session.QueryLines(ctx, fmt.Sprintf(query, hint))
		if history.GetErrorNumber(err) != 0 {
			t.Logf("hint=%q: %v", hint, err)
			break
		}
		require.NoError(t, err)
		require.Len(t, actual, len(expected), "an old snapshot read the index with hint %q", hint)
	}
	cluster.checkCluster(1)
}

// TestNoSchemaStateExposesIndex holds the owner before each of its writes while the recorded
// clients compare hinted and unhinted queries and inspect plans.
func TestNoSchemaStateExposesIndex(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	cluster.startLoad()
	cluster.setTriggers(node.RoleWorker, makeSleepTrigger("owner.", time.Second))
	for _, index := range []indexDefinition{customerIndex, uniqueIndex} {
		cluster.startBuild(index).waitForPublic()
		cluster.sleep(time.Second)
	}
	cluster.dropIndex(customerIndex.Name)
	cluster.sleep(time.Second)
	cluster.checkCluster(1)
	cluster.checkNoOrphanReplica()
}

// waitForGarbageCollection returns once the safe point has passed the time of the call and the
// stores have deleted minimumCount more versions.
func (cluster *testCluster) waitForGarbageCollection(previousCount, minimumCount int) {
	timestamp, err := cluster.client.Meta.GetTimestamp(cluster.makeStepContext())
	require.NoError(cluster.t, err)
	cluster.waitUntil("the safe point advances", func(ctx context.Context) error {
		entry, _ := cluster.client.Meta.KV.Get(ctx, metakv.SafePointKey)
		safePoint, _ := metakv.DecodeNumber(entry)
		return expectTrue(safePoint > timestamp, "safe point is at %s", keys.GetWallTime(safePoint))
	})
	cluster.waitUntil("table garbage is collected", func(context.Context) error {
		collectedCount := cluster.countCollectedVersions() - previousCount
		return expectTrue(collectedCount >= minimumCount, "%d versions are collected, expected %d", collectedCount, minimumCount)
	})
}

func (cluster *testCluster) countCollectedVersions() int {
	return cluster.sumMetric(node.RoleStore, "rangefill_store_collected_versions_total", "")
}

// createGarbage changes the indexed column of 4,000 rows twice and deletes half of them.
func (cluster *testCluster) createGarbage(firstRowID int) {
	condition := fmt.Sprintf("id >= %d AND id < %d", firstRowID, firstRowID+4000)
	update := "UPDATE shop.orders SET customer_id = customer_id + 1 WHERE " + condition
	cluster.executeAll(cluster.openSession(1, false), update, update, "DELETE FROM shop.orders WHERE id % 2 = 0 AND "+condition)
}

func TestGarbageCollectionBetweenScanAndIngestResurrectsNothing(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{metaFlags: []string{"--gc-retention=100ms"}})
	build, resume := cluster.startPausedBuild(ingestStagedPoint, customerIndex)
	build.controlJob("pause")
	resume()
	cluster.createGarbage(1)
	cluster.waitForGarbageCollection(0, 4000)
	cluster.sleep(5 * time.Second) // Several more rounds of collection.
	build.controlJob("resume")
	build.waitForPublic()
	cluster.checkCluster(1)
	// Once the index is public, its tombstones go together with the base entries that they hide.
	cluster.sleep(5 * time.Second)
	cluster.checkCluster(1)
}

func TestBuildOutlastsRetention(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{metaFlags: []string{"--gc-retention=100ms"}, workerFlags: []string{"--checkpoint-rows=2000"}})
	cluster.setRowLimit(15_000)
	build := cluster.startBuild(uniqueIndex)
	for round, phase := range []string{"scan", "ingest"} {
		build.waitForRows(phase, 30_000)
		build.controlJob("pause")
		previousCount := cluster.countCollectedVersions()
		cluster.createGarbage(1 + 50_000*round)
		cluster.waitForGarbageCollection(previousCount, 4000)
		require.Equal(t, "paused", build.getStatus().State)
		build.controlJob("resume")
	}
	build.waitForPublic()
	cluster.checkCluster(1)
}
