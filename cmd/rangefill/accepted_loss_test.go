package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/admin"
)

func (cluster recoveryCluster) waitForRecoveryPlan(recoverableCount, unrecoverableCount int) (plan admin.RecoveryPlan) {
	waitUntil(cluster.t, "the plan of the recovery", func() bool {
		plan = runForJSON[admin.RecoveryPlan](cluster.commandRunner, "range", "recover")
		return len(plan.RecoverableRangeIDs) == recoverableCount && len(plan.UnrecoverableRangeIDs) == unrecoverableCount
	})
	return plan
}

func (cluster recoveryCluster) waitForOnlyMismatchedIndex(table, index string) {
	waitUntil(cluster.t, "the verification", func() bool {
		indexes := cluster.getStatus().UnverifiedIndexes
		return len(indexes) == 1 && indexes[0] == admin.UnverifiedIndex{Table: table, Index: index, IsMismatched: true}
	})
}

func TestIndexThatLostWritesServesNoQuery(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("cluster", "start", "--stores", "5")
	cluster.run("sql", "-e", `DROP TABLE d.items; CREATE TABLE d.codes (id INT PRIMARY KEY, value INT, UNIQUE KEY by_value (value), KEY intact (id, value));
		INSERT INTO d.codes VALUES (1, 1)`)
	cluster.run("range", "check")
	// The scheduler balances an intermediate placement, which can undo a move. It leaves the final one alone.
	waitUntil(t, "the placement of the ranges", func() bool {
		isPlaced := true
		for _, current := range runForJSON[[]admin.RangeStatus](cluster.commandRunner, "range", "list") {
			storeNames := []string{"store-3", "store-4", "store-5"}
			if current.Index == "by_value" {
				storeNames = []string{"store-1", "store-2", "store-3"}
			}
			if current.Table == "d.codes" && (len(current.Learners) > 0 || !slices.Equal(slices.Sorted(slices.Values(current.Replicas)), storeNames)) {
				cluster.run("range", "move", fmt.Sprint(current.ID), "--to", strings.Join(storeNames, ","))
				isPlaced = false
			}
		}
		return isPlaced
	})
	cluster.run("cluster", "stop-node", "store-3")
	cluster.run("sql", "-e", "INSERT INTO d.codes VALUES (2, 2)")
	cluster.destroyNodes("store-1", "store-2")
	require.NoError(t, cluster.LaunchNode(t.Context(), "store-3"))
	waitUntil(t, "the start of store-3", func() bool {
		plan := cluster.run("range", "recover")
		t.Log(plan)
		return strings.Contains(plan, "lack in: index by_value of d.codes.")
	})
	cluster.run("range", "recover", "--accept-loss-of", "store-1,store-2")
	cluster.requireValues("d.codes USE INDEX (by_value) WHERE value = 2", "2")
	require.Contains(t, cluster.runFailing("sql", "-e", "SELECT value FROM d.codes FORCE INDEX (by_value)"), "1712")

	cluster.waitForOnlyMismatchedIndex("d.codes", "by_value")
	cluster.run("index", "verify", "d.codes", "intact")
	cluster.requireValues("d.codes FORCE INDEX (intact)", "1", "2")
	require.Contains(t, cluster.run("sql", "-e", "SHOW INDEX FROM d.codes"), "mismatched")
	require.Contains(t, cluster.runFailing("sql", "-e", "INSERT INTO d.codes VALUES (3, 2)"), "does not match its table")
	cluster.run("sql", "-e", "DROP INDEX by_value ON d.codes; CREATE UNIQUE INDEX by_value ON d.codes (value)")
	cluster.requireValues("d.codes FORCE INDEX (by_value)", "1", "2")
}

func TestIndexThatOldMetaListsAgainServesNoQuery(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("sql", "-e", `CREATE TABLE d.codes (id INT PRIMARY KEY, value INT AUTO_INCREMENT, KEY dropped (value));
		INSERT INTO d.codes VALUES (1, 3), (2, 41), (3, 7)`)
	restore := cluster.copyDirectories(node.RoleMeta)
	cluster.run("cluster", "start")
	cluster.run("sql", "-e", "CREATE INDEX newer ON d.codes (value, id); DROP INDEX dropped ON d.codes")
	restore()
	cluster.startUntilRefused("rangefill cluster accept-old-meta")
	require.NoError(t, cluster.KillNode("worker-1"))
	cluster.run("cluster", "accept-old-meta")
	require.Equal(t, []admin.UnverifiedIndex{{Table: "d.codes", Index: "dropped"}}, cluster.getStatus().UnverifiedIndexes)
	require.NoError(t, cluster.WaitUntilReady(t.Context(), "gateway-1"))
	cluster.requireValues("d.codes WHERE value = 7", "7")
	require.Contains(t, cluster.run("sql", "-e", "SHOW CREATE TABLE d.codes"), "AUTO_INCREMENT=42")
}

func TestRefusedRangeRecoveryChangesNothing(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("range", "check")
	require.NoError(t, cluster.KillNode("store-1"))
	require.NoError(t, cluster.KillNode("store-2"))
	require.Equal(t, []string{"d.items"}, cluster.waitForRecoveryPlan(1, 0).RecoverableKeyspaces)
	require.Contains(t, cluster.runFailing("range", "recover", "--accept-loss-of", "store-1,store-3"), "is alive")
	require.Contains(t, cluster.runFailing("range", "recover", "--accept-loss-of", "store-1,store-9"), "no store has the name")
	require.NoError(t, cluster.KillNode("store-3"))
	cluster.waitForRecoveryPlan(0, 1)
	require.Contains(t, cluster.runFailing("range", "recover", "--accept-loss-of", "store-1,store-2"), "no live store has part of d.items")
	cluster.run("cluster", "start")
	for _, store := range cluster.GetNodes(node.RoleStore) {
		require.NoDirExists(t, filepath.Join(store.DataDirectory, "retired"))
	}
	cluster.requireValues("d.items", "1")
}

func TestRefusedAcceptanceOfOldDisksChangesNothing(t *testing.T) {
	cluster := startRecoveryCluster(t)
	restoreOld := cluster.copyDirectories(node.RoleStore)
	cluster.run("cluster", "start")
	cluster.run("sql", "-e", "INSERT INTO d.items VALUES (2)")
	restoreCurrent := cluster.copyDirectories(node.RoleStore)
	restoreOld()
	cluster.startUntilRefused("rangefill cluster accept-old-disk")
	require.Contains(t, cluster.runFailing("cluster", "accept-old-disk", "store-1", "store-2", "store-3", "store-9"), "store-9")
	for _, member := range cluster.GetNodes(node.RoleMeta) {
		require.NotContains(t, member.ReadLogTail(1000), "old disk is accepted")
	}
	restoreCurrent()
	cluster.run("cluster", "start")
	cluster.requireValues("d.items", "1", "2")
}
