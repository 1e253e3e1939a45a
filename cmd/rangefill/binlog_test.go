package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/binlog/binlogtest"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster/clustertest"
)

func TestBinlogHasImportsAndRestoresAcrossRestart(t *testing.T) {
	cluster := startRecoveryCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	directory := t.TempDir()
	csvPath, backupURL := filepath.Join(directory, "rows.csv"), "file://"+filepath.Join(directory, "backups")
	require.NoError(t, os.WriteFile(csvPath, []byte("id,name\n1,a\n2,b\n"), 0o600))
	require.Contains(t, cluster.run("binlog", "status"), admin.BinlogDisabled)
	require.Equal(t, admin.BinlogRecording, runForJSON[admin.BinlogStatus](cluster.commandRunner, "binlog", "enable", "--tables", "d.names").State)

	cluster.run("sql", "-e", "CREATE TABLE d.names (id INT PRIMARY KEY, name VARCHAR(9), UNIQUE KEY (name)); INSERT INTO d.items VALUES (2)")
	cluster.run("import", "--table", "d.names", csvPath)
	cluster.run("sql", "-e", "UPDATE d.names SET name = 'c' WHERE id = 1")
	cluster.run("backup", "create", "--to", backupURL)
	cluster.run("sql", "-e", "INSERT INTO d.names VALUES (3, 'd'); DROP DATABASE d")
	cluster.run("backup", "restore", "--from", backupURL)
	cluster.run("sql", "-e", "DELETE FROM d.names WHERE id = 2")
	require.NoError(t, cluster.KillAll())
	cluster.run("cluster", "start")
	cluster.run("sql", "-e", "INSERT INTO d.names VALUES (4, 'e')")

	meta := clustertest.ConnectMeta(t, cluster.Cluster)
	reader := binlog.NewReader(kvclient.Connect(meta), meta.KV)
	timestamp, err := meta.GetTimestamp(ctx)
	require.NoError(t, err)
	end, err := reader.FindPositionAt(ctx, timestamp)
	require.NoError(t, err)
	status, err := reader.GetStatus(ctx)
	require.NoError(t, err)
	replica := binlogtest.NewReplica(status.Start)
	require.NoError(t, replica.Connect(ctx, reader, true))
	require.NoError(t, replica.ApplyUntil(ctx, end.NextNumber))
	require.Equal(t, map[string]binlogtest.Rows{"d.names": {"1 c": 1, "4 e": 1}}, replica.Tables, "statements=%q", replica.Statements)

	require.Contains(t, cluster.run("cluster", "status"), "Binlog: recording, lag")
	require.NotContains(t, cluster.run("job", "list"), "binlog")
	cluster.run("job", "cancel", "1")
	require.Contains(t, cluster.runFailing("binlog", "status"), "the binlog has failed")
	require.Contains(t, cluster.run("binlog", "disable"), "deleted")
	require.Nil(t, cluster.getStatus().Binlog)
}
