package gateway_test

import (
	"database/sql"
	"strings"

	"github.com/stretchr/testify/require"
)

func init() {
	protocolTests["cancel_in_delete_only"] = testCancelInDeleteOnlyFailsNoWriter
	protocolTests["build_names_older_writer"] = testBuildNamesOlderWriter
	protocolTests["drop_behind_older_writer"] = testDropBehindOlderWriterBlocksNobody
}

// waitUntilJobNames returns once a job on table t shows that it waits for the connection.
func (fixture *fixture) waitUntilJobNames(connectionID string) {
	waitUntil(fixture, func() bool {
		reasons := fixture.querySession("b", "SELECT wait_reason FROM rangefill.jobs WHERE table_name = '"+fixture.database+".t'")
		return strings.Contains(reasons, "connection "+connectionID+" on gateway-1")
	})
}

// startWriter opens a transaction on the gateway of session a.
func (fixture *fixture) startWriter(statement string) (writer *sql.Tx, connectionID string) {
	writer, err := fixture.openPool(0).BeginTx(fixture.Context(), nil)
	require.NoError(fixture, err)
	_, err = writer.ExecContext(fixture.Context(), statement)
	require.NoError(fixture, err)
	connectionID, err = queryText(fixture.Context(), writer, "SELECT CONNECTION_ID()")
	require.NoError(fixture, err)
	return writer, connectionID
}

func testBuildNamesOlderWriter(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, code INT)", "BEGIN", "INSERT INTO t VALUES (1, 1)")
	_, waitForBuild := fixture.startStatement("CREATE UNIQUE INDEX by_code ON t (code)")
	fixture.waitUntilJobNames(fixture.query("SELECT CONNECTION_ID()"))

	_, killedID := fixture.startWriter("INSERT INTO t VALUES (2, 2)")
	fixture.execute("COMMIT")
	fixture.waitUntilJobNames(killedID)

	// The index is write_only, and the older writer delays no statement with a duplicate.
	fixture.execute("INSERT INTO t VALUES (3, 3)", "INSERT IGNORE INTO t VALUES (4, 3)", "DELETE FROM t WHERE id = 4", "KILL "+killedID)
	require.Zero(fixture, waitForBuild())
	require.Equal(fixture, "1 | 3", fixture.query("SELECT id FROM t FORCE INDEX (by_code)"))
}

func testDropBehindOlderWriterBlocksNobody(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, code INT, n INT, UNIQUE KEY by_code (code))", "INSERT INTO t VALUES (1, 1, 0)", "BEGIN", "INSERT INTO t VALUES (2, 2, 0)")
	_, waitForDrop := fixture.startStatement("DROP INDEX by_code ON t")
	fixture.waitUntilJobNames(fixture.query("SELECT CONNECTION_ID()"))
	// The older writer still relies on the uniqueness.
	fixture.querySession("b", "INSERT INTO t VALUES (3, 1, 0) ON DUPLICATE KEY UPDATE n = n + 1")
	fixture.execute("UPDATE t SET n = n + 1 WHERE code = 1", "COMMIT")
	require.Zero(fixture, waitForDrop())
	fixture.execute("INSERT INTO t VALUES (3, 1, 0)")
	require.Equal(fixture, "1,1,2 | 2,2,0 | 3,1,0", fixture.query("SELECT * FROM t"))
}

func testCancelInDeleteOnlyFailsNoWriter(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, code INT)", "INSERT INTO t VALUES (1, 1), (2, 2)", "BEGIN", "UPDATE t SET code = 10 WHERE id = 1")
	_, waitForBuild := fixture.startStatement("CREATE INDEX by_code ON t (code)")
	fixture.waitUntilJobNames(fixture.query("SELECT CONNECTION_ID()"))
	writer, writerID := fixture.startWriter("UPDATE t SET code = 20 WHERE id = 2")
	jobID := fixture.querySession("b", "SELECT id FROM rangefill.jobs WHERE table_name = '"+fixture.database+".t'")
	fixture.querySession("b", "CALL rangefill.cancel_job("+jobID+")")
	fixture.execute("COMMIT")
	fixture.waitUntilJobNames(writerID)
	require.NoError(fixture, writer.Commit())
	require.Equal(fixture, 1317, waitForBuild())
}
