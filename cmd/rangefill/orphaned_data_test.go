package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster/clustertest"
)

func TestAcceptedOldMetaKeepsReplacedAndUnknownKeyspaces(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("sql", "-e", "CREATE TABLE d.imported (id INT PRIMARY KEY, value INT, UNIQUE KEY by_value (value), KEY dropped (value, id))")
	restoreOld := cluster.copyDirectories(node.RoleMeta)
	cluster.run("cluster", "start")
	path := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(path, []byte("id,value\n1,10\n2,20\n"), 0o600))
	cluster.run("import", "--table", "d.imported", path)
	cluster.run("sql", "-e", "DROP INDEX dropped ON d.imported; INSERT INTO d.imported VALUES (3, 30); TRUNCATE d.items; INSERT INTO d.items VALUES (2); CREATE TABLE d.newer (value INT)")
	waitUntil(t, "the deletion of the previous keyspaces", func() bool { return cluster.getStatus().RangeCount == 4 })
	restoreOld()
	cluster.startUntilRefused("rangefill cluster accept-old-meta")
	cluster.run("cluster", "accept-old-meta")
	cluster.requireValues("d.imported FORCE INDEX (PRIMARY)", "10", "20", "30")
	cluster.requireValues("d.items", "2")
	cluster.run("index", "verify", "d.imported", "by_value")
	require.NotContains(t, cluster.run("sql", "-e", "SHOW CREATE TABLE d.imported"), "dropped")

	waitUntil(t, "the report of d.newer", func() bool { return cluster.getStatus().RangeCount == 4 })
	require.Contains(t, cluster.run("cluster", "delete-orphaned-data"), "hold 1 orphaned")
	require.Contains(t, cluster.run("cluster", "delete-orphaned-data", "--accept-data-loss"), "deleting 1 orphaned")
	waitUntil(t, "the deletion of d.newer", func() bool { return cluster.getStatus().RangeCount == 3 })
	cluster.run("range", "check")
}

// The copy shows the import as unfinished, so the recovery cancels it.
func TestAcceptedOldMetaKeepsImportThatHasPublishedSince(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("sql", "-e", "CREATE TABLE d.imported (value INT); SET GLOBAL index_build_max_rows_per_second = 1")
	path := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte("7\n"), 1000), 0o600))
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "import", "--dir", cluster.Directory, "--table", "d.imported", path)
	require.NoError(t, command.Start())
	waitUntil(t, "the scan", func() bool { return strings.Contains(cluster.run("job", "list"), "scan") })
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	restoreOld := cluster.copyDirectories(node.RoleMeta)
	cluster.run("cluster", "start")
	cluster.run("sql", "-e", "SET GLOBAL index_build_max_rows_per_second = 0")
	cluster.run("job", "watch")
	cluster.run("sql", "-e", "INSERT INTO d.imported VALUES (8)")
	restoreOld()
	cluster.startUntilRefused("rangefill cluster accept-old-meta")
	cluster.run("cluster", "accept-old-meta")
	waitUntil(t, "the rollback", func() bool { return strings.Contains(cluster.run("job", "list"), "rolled_back") })

	meta := clustertest.ConnectMeta(t, cluster.Cluster)
	table, err := catalog.New(meta.Runtime, meta.KV, meta).GetTable(t.Context(), "d", "imported")
	require.NoError(t, err)
	record, err := meta.KV.Get(t.Context(), metakv.MakeKeyspaceKey(table.KeyspaceId))
	require.NoError(t, err)
	require.True(t, record.Exists())
	require.Contains(t, cluster.run("sql", "-e", "SELECT SUM(value) FROM d.imported"), "7008")
}

func TestAcceptedOldMetaKeepsRewriteThatHasSwitchedSince(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("sql", "-e", "CREATE TABLE d.changed (value CHAR(1)); INSERT INTO d.changed VALUES ('7')"+strings.Repeat(", ('7')", 999)+"; SET GLOBAL index_build_max_rows_per_second = 1")
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "sql", "--dir", cluster.Directory, "-e", "ALTER TABLE d.changed MODIFY value INT")
	require.NoError(t, command.Start())
	waitUntil(t, "the scan", func() bool { return strings.Contains(cluster.run("job", "list"), "scan") })
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	restoreOld := cluster.copyDirectories(node.RoleMeta)
	cluster.run("cluster", "start")
	cluster.run("sql", "-e", "SET GLOBAL index_build_max_rows_per_second = 0; ALTER TABLE d.changed ADD added INT, MODIFY value BIGINT; INSERT INTO d.changed VALUES (50000000000, 1)")
	restoreOld()
	cluster.startUntilRefused("rangefill cluster accept-old-meta")
	cluster.run("cluster", "accept-old-meta")
	cluster.run("sql", "-e", "SET GLOBAL index_build_max_rows_per_second = 0; ALTER TABLE d.changed ADD later INT")
	require.Contains(t, cluster.run("sql", "-e", "SELECT CONCAT(SUM(value), '/', COUNT(added), '/', COUNT(later)) FROM d.changed"), "50000007000/1/0")
}
