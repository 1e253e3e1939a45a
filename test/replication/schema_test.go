package replication

import (
	"database/sql"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/replicatest"
	"rangefill/internal/operator/sqlclient"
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
	fixture := replicaFixture{cluster, gateway, replica, session}
	t.Run("bulk_rows", fixture.testBulkRows)
	t.Run("long_keys", fixture.testLongKeys)
	t.Run("large_rows", fixture.testLargeRows)
	t.Run("rotation", fixture.testRotation)
}

// replicaFixture has a session in the database changed, which the replica has too.
type replicaFixture struct {
	cluster *localcluster.Cluster
	gateway server
	replica *replicatest.Replica
	session *sql.Conn
}

// testLongKeys uses definitions that MySQL rejects. The values differ only after the longest prefix that it can index.
func (fixture replicaFixture) testLongKeys(t *testing.T) {
	executeStatements(t, fixture.session, "CREATE DATABASE long_keys",
		"CREATE TABLE long_keys.pages (url TEXT PRIMARY KEY, title VARCHAR(900), slug TINYTEXT DEFAULT 'none', site INT NOT NULL, UNIQUE KEY (site, title), KEY (slug))",
		"INSERT INTO long_keys.pages (url, title, site) VALUES (REPEAT('a', 800), REPEAT('a', 800), 1), (REPEAT('a', 801), REPEAT('a', 801), 1)",
		"ALTER TABLE long_keys.pages ADD body BLOB DEFAULT 'empty'", "UPDATE long_keys.pages SET body = title", "CREATE UNIQUE INDEX by_body ON long_keys.pages (body)",
		"ALTER TABLE long_keys.pages MODIFY url VARCHAR(900) CHARSET ascii", "DELETE FROM long_keys.pages WHERE LENGTH(url) = 801")
	fixture.replica.RequireEqualRows(t, fixture.gateway, "long_keys")
	require.Equal(t, [][]string{{"by_body", "1", "3072"}, {"PRIMARY", "0", "NULL"}, {"site", "1", "NULL"}, {"site", "1", "767"}, {"slug", "1", "63"}}, queryRows(t, fixture.replica,
		"SELECT index_name, non_unique, sub_part FROM information_schema.statistics WHERE table_schema = 'long_keys' ORDER BY index_name, seq_in_index"))
}

// testLargeRows writes events that exceed a packet, and far more than a client that reads nothing can buffer.
func (fixture replicaFixture) testLargeRows(t *testing.T) {
	stalled := fixture.gateway.makeCommand(t, "mysqlbinlog", "--read-from-remote-server", "--stop-never", "binlog.000001")
	output, err := stalled.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, stalled.Start())
	t.Cleanup(func() { _ = stalled.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	executeStatements(t, fixture.session, "CREATE TABLE large (id INT PRIMARY KEY, contents LONGBLOB, document JSON)",
		"INSERT INTO large VALUES (1, REPEAT('ab', 4500000), NULL), (2, '', JSON_OBJECT(REPEAT('k', 65535), 1))", "UPDATE large SET contents = REVERSE(contents)", "UPDATE large SET id = id + 2")
	_, err = fixture.session.ExecContext(t.Context(), "INSERT INTO large VALUES (9, '', JSON_ARRAY(JSON_OBJECT(REPEAT('k', 65536), 1)))")
	require.EqualValues(t, 3151, sqlclient.GetErrorNumber(err), err)
	fixture.replica.WaitForSource(t, fixture.gateway)
	const digestQuery = "SELECT id, MD5(contents), MD5(JSON_KEYS(document)) FROM changed.large ORDER BY id"
	require.Equal(t, queryRows(t, fixture.gateway, digestQuery), queryRows(t, fixture.replica, digestQuery))
	queryRows(t, fixture.session, "DROP TABLE large")
}

// testRotation shortens the retention while the replica is idle, until the first file is purged.
func (fixture replicaFixture) testRotation(t *testing.T) {
	fixture.replica.WaitForSource(t, fixture.gateway)
	replicatest.EnableBinlog(t, fixture.cluster, "--retention", "2s")
	require.Eventually(t, func() bool { return queryRows(t, fixture.gateway, "SHOW BINARY LOGS")[0][0] != "binlog.000001" }, time.Minute, 100*time.Millisecond)
	replicatest.EnableBinlog(t, fixture.cluster, "--retention", "1h")
	purged := queryRows(t, fixture.gateway, "SELECT @@gtid_purged")[0][0]
	queryRows(t, fixture.session, "INSERT INTO unkeyed VALUES (2)")
	fixture.replica.RequireEqualDatabase(t, fixture.gateway, "changed")
	status := queryRows(t, fixture.gateway, "SHOW BINARY LOG STATUS")[0]
	require.Equal(t, status[0], fixture.replica.GetStatus(t)["Source_Log_File"])
	require.Contains(t, fixture.gateway.runProgram(t, "mysqlbinlog", "", "--read-from-remote-server", status[0]), "Previous-GTIDs\n# "+purged+"\n")
	sourceFixture{T: t}.requireStreamError(fixture.gateway.streamAfter(t, ""), "1236.*no longer has")
}

func (fixture replicaFixture) testBulkRows(t *testing.T) {
	cluster, gateway, replica, session, directory := fixture.cluster, fixture.gateway, fixture.replica, fixture.session, t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "rows.csv"), []byte("1,one\n2,two\n"), 0o600))
	queryRows(t, session, "CREATE TABLE imported (id INT PRIMARY KEY, name VARCHAR(9), UNIQUE KEY (name))")
	runCommand(t, cluster, "import", "--table", "changed.imported", filepath.Join(directory, "rows.csv"))
	backupURL := "file://" + filepath.Join(directory, "backup")
	runCommand(t, cluster, "backup", "create", "--to", backupURL)
	runCommand(t, cluster, "backup", "restore", "--from", backupURL, "--table", "changed.imported", "--as", "changed.restored")
	queryRows(t, session, "UPDATE restored SET name = 'zwei' WHERE id = 2")
	replica.RequireEqualDatabase(t, gateway, "changed")
	require.Equal(t, [][]string{{"one"}, {"zwei"}}, queryRows(t, replica, "SELECT name FROM changed.restored ORDER BY id"))
	// The view joined reads totals, which follows it in the backup.
	queryRows(t, session, "DROP DATABASE changed")
	runCommand(t, cluster, "backup", "restore", "--from", backupURL)
	replica.RequireEqualDatabase(t, gateway, "changed")
	queryRows(t, session, "USE changed")
}
