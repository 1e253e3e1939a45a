package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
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
