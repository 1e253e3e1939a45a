package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
)

// recoveryCluster has the table d.items without a primary key, with one row.
type recoveryCluster struct {
	*localcluster.Cluster
	*commandRunner
}

func startRecoveryCluster(t *testing.T) recoveryCluster {
	t.Parallel()
	local := clustertest.Start(t, localcluster.Config{WorkerCount: 1})
	cluster := recoveryCluster{local, newLocalRunner(t, local)}
	cluster.run("sql", "-e", "CREATE DATABASE d; CREATE TABLE d.items (value INT); INSERT INTO d.items VALUES (1)")
	return cluster
}

// copyDirectories stops the cluster and copies the data of the roles. restore stops it and puts the copies back.
func (cluster recoveryCluster) copyDirectories(roles ...node.Role) (restore func()) {
	return cluster.copyNodes(cluster.GetNodes(roles...))
}

func (cluster recoveryCluster) copyNodes(members []localcluster.Node) (restore func()) {
	t := cluster.t
	require.NoError(t, cluster.Stop(t.Context()))
	directory := t.TempDir()
	for _, member := range members {
		require.NoError(t, exec.Command("cp", "-a", member.DataDirectory, directory).Run())
	}
	return func() {
		require.NoError(t, cluster.Stop(t.Context()))
		for _, member := range members {
			require.NoError(t, os.RemoveAll(member.DataDirectory))
			require.NoError(t, os.Rename(filepath.Join(directory, member.Name), member.DataDirectory))
		}
	}
}

func (cluster recoveryCluster) destroyNodes(names ...string) {
	for _, name := range names {
		require.NoError(cluster.t, cluster.KillNode(name))
		require.NoError(cluster.t, os.RemoveAll(filepath.Join(cluster.Directory, "data", name)))
	}
}

// startUntilRefused starts all nodes and waits until every store is refused with the command.
func (cluster recoveryCluster) startUntilRefused(command string) {
	for _, member := range cluster.GetNodes() {
		require.NoError(cluster.t, cluster.LaunchNode(cluster.t.Context(), member.Name))
	}
	for _, store := range cluster.GetNodes(node.RoleStore) {
		waitUntil(cluster.t, "the refusal", func() bool { return strings.Contains(cluster.getStatus().FindNode(store.Name).Problem, command) })
	}
}

func (cluster recoveryCluster) requireValues(table string, expected ...string) {
	cluster.t.Helper()
	require.Equal(cluster.t, expected, strings.Fields(cluster.run("sql", "-e", "SELECT value FROM "+table+" ORDER BY value"))[1:])
}

func TestOldMetaDirectoriesAreRefusedUntilAccepted(t *testing.T) {
	cluster := startRecoveryCluster(t)
	restoreOld, restoreOldAgain := cluster.copyDirectories(node.RoleMeta), cluster.copyDirectories(node.RoleMeta)
	restoreAfterAcceptance := cluster.copyDirectories(node.RoleMeta)
	cluster.run("cluster", "start")
	require.Contains(t, cluster.runFailing("cluster", "accept-old-meta"), "no running store")
	cluster.run("sql", "-e", "CREATE TABLE d.newer (value INT); INSERT INTO d.newer VALUES (7); INSERT INTO d.items VALUES (2)")
	restoreCurrent := cluster.copyDirectories(node.RoleMeta)
	restoreOld()
	cluster.startUntilRefused("rangefill cluster accept-old-meta")
	restoreCurrent()
	cluster.run("cluster", "start")
	cluster.requireValues("d.newer", "7")

	restoreOldAgain()
	cluster.startUntilRefused("rangefill cluster accept-old-meta")
	cluster.run("cluster", "accept-old-meta")
	// A reused keyspace id would show the row of d.newer, and a reused row id would overwrite value 2.
	cluster.run("sql", "-e", "CREATE TABLE d.other (value INT); INSERT INTO d.other VALUES (8), (9); INSERT INTO d.items VALUES (3)")
	cluster.requireValues("d.other", "8", "9")
	cluster.requireValues("d.items", "1", "2", "3")

	restoreAfterAcceptance()
	cluster.startUntilRefused("rangefill cluster accept-old-meta")
	cluster.run("cluster", "accept-old-meta")
	cluster.run("sql", "-e", "CREATE TABLE d.third (value INT PRIMARY KEY); INSERT INTO d.third VALUES (10)")
	cluster.requireValues("d.third", "10")
}

func TestOldStoreDirectoriesAreRefusedUntilAccepted(t *testing.T) {
	cluster := startRecoveryCluster(t)
	restoreOld, restoreOldAgain := cluster.copyDirectories(node.RoleStore), cluster.copyDirectories(node.RoleStore)
	cluster.run("cluster", "start")
	cluster.run("sql", "-e", "INSERT INTO d.items VALUES (2)")
	restoreCurrent := cluster.copyDirectories(node.RoleStore)
	restoreOld()
	cluster.startUntilRefused("rangefill cluster accept-old-disk")
	restoreCurrent()
	cluster.run("cluster", "start")
	cluster.requireValues("d.items", "1", "2")

	restoreAbandoned := cluster.copyNodes(cluster.GetNodes(node.RoleStore)[:1])
	restoreOldAgain()
	cluster.startUntilRefused("rangefill cluster accept-old-disk")
	cluster.run("cluster", "accept-old-disk", "store-1", "store-2", "store-3")
	cluster.requireValues("d.items", "1")

	cluster.run("cluster", "start") // No replica awaits store-1 any more.
	cluster.run("range", "check")
	restoreAbandoned()
	cluster.run("cluster", "start")
	require.DirExists(t, filepath.Join(cluster.GetNodes(node.RoleStore)[0].DataDirectory, "retired"))
	cluster.requireValues("d.items", "1")
}

func TestStoreKeepsItsFilesIfPebbleLosesItsManifest(t *testing.T) {
	cluster := startRecoveryCluster(t)
	require.NoError(t, cluster.KillNode("store-1"))
	paths, err := filepath.Glob(filepath.Join(cluster.Directory, "data/store-1/store/pebble/marker.manifest.*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	cluster.runFailing("cluster", "restart-node", "store-1")
	log, err := os.ReadFile(filepath.Join(cluster.Directory, "logs/store-1.log"))
	require.NoError(t, err)
	require.Contains(t, string(log), "move that directory aside")

	require.NoError(t, os.WriteFile(paths[0], nil, 0o600))
	cluster.run("cluster", "restart-node", "store-1")
	cluster.run("range", "check")
}

func TestRangeRecoveryWaitsForStoreThatHasNotReported(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("cluster", "add-node", "--role", "store")
	require.NoError(t, cluster.KillNode("store-3"))
	cluster.run("range", "move", "1", "--to", "store-1,store-2,store-4")
	cluster.run("sql", "-e", "INSERT INTO d.items VALUES (2)")
	cluster.run("range", "check")
	cluster.run("cluster", "stop")
	for _, name := range []string{"meta-1", "meta-2", "meta-3", "store-3", "gateway-1"} {
		require.NoError(t, cluster.LaunchNode(t.Context(), name))
	}
	waitUntil(t, "the report of the removed replica", func() bool {
		return len(runForJSON[admin.RecoveryPlan](cluster.commandRunner, "range", "recover").RecoverableRangeIDs) == 1
	})
	require.Contains(t, cluster.runFailing("range", "recover", "--accept-loss-of", "store-1,store-2"), "[store-4] may hold")
	cluster.run("cluster", "restart-node", "store-4")
	waitUntil(t, "the report of store-4", func() bool { return strings.Contains(cluster.run("range", "list"), "store-4") })
	cluster.run("range", "recover", "--accept-loss-of", "store-1,store-2")
	cluster.requireValues("d.items", "1", "2")
}

func TestRangeIsRecoveredFromItsLastReplica(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("range", "check") // Every replica has applied the row.
	cluster.destroyNodes("store-1", "store-2")
	cluster.run("cluster", "restart-node", "store-1")
	waitUntil(t, "an unavailable range", func() bool { return cluster.getStatus().UnavailableRangeCount == 1 })
	require.Regexp(t, "(?s)UNAVAILABLE.*store-2 is dead.*rangefill range recover", cluster.run("cluster", "status"))
	require.Contains(t, cluster.runFailing("cluster", "remove-node", "store-2"), "rangefill range recover")
	require.Contains(t, cluster.run("range", "recover"), "--accept-loss-of store-1@")
	require.Contains(t, cluster.runFailing("range", "recover", "--accept-loss-of", "store-3"), "is alive")

	plan := runForJSON[admin.RecoveryPlan](cluster.commandRunner, "range", "recover")
	require.Contains(t, cluster.run("range", "recover", "--accept-loss-of", strings.Join(plan.DeadStores, ",")), "Recovered 1 ranges")
	cluster.run("sql", "-e", "INSERT INTO d.items VALUES (2)")
	cluster.run("cluster", "start")
	waitUntil(t, "the repair", func() bool { return len(cluster.getStatus().RangeProblems) == 0 })
	require.NoError(t, cluster.KillNode("store-3"))
	require.Regexp(t, "(?s)store-2 is dead.*1 ranges are unavailable.*all ranges are available again", cluster.run("cluster", "events"))
	cluster.requireValues("d.items", "1", "2")
}

func TestMetaIsRecoveredFromItsLastMember(t *testing.T) {
	cluster := startRecoveryCluster(t)
	// Without meta-3, every commit needs meta-1.
	require.NoError(t, cluster.StopNode(t.Context(), "meta-3"))
	cluster.run("sql", "-e", "CREATE TABLE d.newer (value INT); INSERT INTO d.newer VALUES (7)")
	require.NoError(t, cluster.KillNode("meta-2"))
	arguments := []string{"cluster", "recover-meta", "--data-dir", cluster.GetNodes(node.RoleMeta)[0].DataDirectory, "--accept-data-loss"}
	require.Contains(t, cluster.runFailing(arguments...), "stop its meta node")
	require.NoError(t, cluster.KillNode("meta-1"))
	cluster.destroyNodes("meta-2")
	cluster.run(arguments...)
	cluster.run("cluster", "restart-node", "meta-1")
	waitUntil(t, "the restart of the gateway", func() bool { return cluster.makeCommand("sql", "-e", "SELECT * FROM d.items").Run() == nil })
	cluster.requireValues("d.newer", "7")

	// An empty disk and a former member's disk both rejoin. The latter has seen far higher
	// sequences, as it has if the survivor is an old backup.
	identityPath := filepath.Join(cluster.GetNodes(node.RoleMeta)[2].DataDirectory, "meta", "member.json")
	contents, err := os.ReadFile(identityPath)
	require.NoError(t, err)
	edited := regexp.MustCompile(`("peer_sequences":\{[^,]+)(,[^}]+)`).ReplaceAll(contents, []byte("${1}0000${2}0000"))
	require.NotEqual(t, contents, edited)
	edited = regexp.MustCompile(`,"checksum":\d+`).ReplaceAll(edited, nil)
	require.NoError(t, os.WriteFile(identityPath, edited, 0o600))
	cluster.run("cluster", "start")
	require.NoError(t, cluster.StopNode(t.Context(), "meta-1"))
	cluster.run("sql", "-e", "CREATE INDEX by_value ON d.newer (value)")
	require.NoError(t, cluster.KillNode("meta-2"))
	cluster.run("cluster", "restart-node", "meta-1")
	cluster.requireValues("d.newer", "7")
}

func TestCopyOfStoppedClusterIsRestored(t *testing.T) {
	cluster := startRecoveryCluster(t)
	restore := cluster.copyDirectories(node.RoleMeta, node.RoleStore)
	cluster.run("cluster", "start")
	cluster.run("sql", "-e", "DROP TABLE d.items")
	restore()
	cluster.run("cluster", "start")
	cluster.run("sql", "-e", "INSERT INTO d.items VALUES (2)")
	cluster.requireValues("d.items", "1", "2")
}

func TestRollingRestartWaitsForAPausedStore(t *testing.T) {
	cluster := startRecoveryCluster(t)
	metaPID, storePID := cluster.GetPID("meta-3"), cluster.GetPID("store-1")
	require.NoError(t, cluster.PauseNode("store-3"))
	_, wait := cluster.start("cluster", "rolling-restart")
	waitUntil(t, "the last meta node's restart", func() bool { return cluster.GetLatestPID("meta-3") != metaPID })
	require.Never(t, func() bool { return cluster.GetPID("store-1") != storePID }, 4*time.Second, 50*time.Millisecond)
	require.NoError(t, cluster.ResumeNode("store-3"))
	wait(0)
	require.NotEqual(t, storePID, cluster.GetPID("store-1"))
}
