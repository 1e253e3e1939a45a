package replication

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/replicatest"
)

func TestReplicaRepeatsSchemaChanges(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	replica, gateway := replicatest.FollowEmptyCluster(t, cluster), openGateway(t, cluster, 0)
	session := gateway.openSession(t, "CREATE DATABASE changed", "USE changed")
	script, err := os.ReadFile("testdata/schema_changes.sql")
	require.NoError(t, err)
	for paragraph := range strings.SplitSeq(string(script), "\n\n") {
		for line := range strings.Lines(paragraph) {
			if !strings.HasPrefix(line, "--") {
				queryRows(t, session, line)
			}
		}
		replica.RequireEqualDatabase(t, gateway, "changed")
	}
	require.Empty(t, queryRows(t, replica, "SHOW DATABASES LIKE 'other'"))

	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "rows.csv"), []byte("1,one\n2,two\n"), 0o600))
	queryRows(t, session, "CREATE TABLE imported (id INT PRIMARY KEY, name VARCHAR(9), UNIQUE KEY (name))")
	runCommand(t, cluster, "import", "--table", "changed.imported", filepath.Join(directory, "rows.csv"))
	backupURL := "file://" + filepath.Join(directory, "backup")
	runCommand(t, cluster, "backup", "create", "--to", backupURL)
	runCommand(t, cluster, "backup", "restore", "--from", backupURL, "--table", "changed.imported", "--as", "changed.restored")
	queryRows(t, session, "UPDATE restored SET name = 'zwei' WHERE id = 2")
	replica.RequireEqualDatabase(t, gateway, "changed")
	require.Equal(t, [][]string{{"one"}, {"zwei"}}, queryRows(t, replica, "SELECT name FROM changed.restored ORDER BY id"))
}
