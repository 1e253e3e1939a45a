package gateway_test

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

func TestTableLocksExclude(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2})
	tests := map[string]func(*fixture){
		"expiry": testExpiredLockFencesCommit, "early_reader": testReaderSkipsStateUnderLock, "own_changes": testHolderChangesLockedTable,
		"disconnect": testDisconnectEndsLockWait, "deadlock": testDeadlockWithNamedLock, "waiting_drop": testWaitingDropDatabaseKeepsAllTables,
	}
	for name, statement := range map[string]string{
		"drop_database": "DROP DATABASE drop_database", "drop_table": "DROP TABLE t", "rename_table": "RENAME TABLE t TO u", "truncate_table": "TRUNCATE t",
	} {
		tests[name] = func(fixture *fixture) {
			fixture.execute("LOCK TABLES t READ")
			result := fixture.startWaiter(fixture.Context(), statement)
			require.Equal(fixture, "200", fixture.query("SELECT SUM(v) FROM t"))
			require.Empty(fixture, result)
			fixture.execute("UNLOCK TABLES")
			require.Empty(fixture, <-result)
		}
	}
	for name, statement := range map[string]string{
		"drop_view": "DROP VIEW outer_view", "replace_view": "CREATE OR REPLACE VIEW inner_view AS SELECT 2 AS total", "drop_view_database": "DROP DATABASE drop_view_database",
	} {
		tests[name] = func(fixture *fixture) {
			fixture.execute("CREATE VIEW inner_view AS SELECT 1 AS total", "CREATE VIEW outer_view AS SELECT total FROM inner_view", "LOCK TABLES outer_view READ")
			result := fixture.startWaiter(fixture.Context(), statement)
			require.Equal(fixture, "1", fixture.query("SELECT total FROM outer_view"))
			require.Empty(fixture, result)
			fixture.execute("UNLOCK TABLES")
			require.Empty(fixture, <-result)
		}
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			fixture := newFixture(t, cluster, name)
			fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 100), (2, 100)")
			test(fixture)
		})
	}
}

// startWaiter gives a statement of session "b" time to reach its wait. The channel receives its rows or its error.
func (fixture *fixture) startWaiter(ctx context.Context, statement string) <-chan string {
	result, session := make(chan string, 1), fixture.getSession("b")
	go func() {
		rows, err := queryText(ctx, session, statement)
		if err != nil {
			rows = fmt.Sprint("error ", sqlclient.GetErrorNumber(err))
		}
		result <- rows
	}()
	time.Sleep(300 * time.Millisecond)
	return result
}

func testExpiredLockFencesCommit(fixture *fixture) {
	fixture.execute("CREATE TABLE totals (v INT)", "SET autocommit = 0", "LOCK TABLES t READ, totals WRITE",
		"SELECT SUM(v) FROM t", "COMMIT", "INSERT INTO totals VALUES (200)")
	store := clustertest.ConnectMeta(fixture, fixture.cluster).KV
	entries, _, err := store.List(fixture.Context(), "table-lock-holders/")
	require.NoError(fixture, err)
	require.NotEmpty(fixture, entries)
	for _, entry := range entries {
		require.NoError(fixture, store.RevokeLease(fixture.Context(), entry.Lease))
	}
	require.Empty(fixture, <-fixture.startWaiter(fixture.Context(), "DELETE FROM t"))
	_, err = queryText(fixture.Context(), fixture.getSession("a"), "COMMIT")
	require.EqualValues(fixture, 1213, sqlclient.GetErrorNumber(err))
	_, err = queryText(fixture.Context(), fixture.getSession("a"), "TRUNCATE totals")
	require.EqualValues(fixture, 1100, sqlclient.GetErrorNumber(err))
}

func testReaderSkipsStateUnderLock(fixture *fixture) {
	fixture.execute("LOCK TABLES t WRITE", "UPDATE t SET v = 50 WHERE id = 1")
	result := fixture.startWaiter(fixture.Context(), "SELECT SLEEP(1), (SELECT SUM(v) FROM t)")
	fixture.execute("UPDATE t SET v = 150 WHERE id = 2", "UNLOCK TABLES")
	require.Equal(fixture, "0,200", <-result)
}

func testHolderChangesLockedTable(fixture *fixture) {
	fixture.execute("LOCK TABLES t READ")
	fixture.querySession("b", "CREATE TABLE copied LIKE t")
	// An autocommit INSERT would remove a copied READ lock instead of failing.
	fixture.querySession("b", "BEGIN")
	fixture.querySession("b", "INSERT INTO copied VALUES (1, 1)")
	fixture.querySession("b", "COMMIT")
	fixture.execute("LOCK TABLES t WRITE", "TRUNCATE t", "CREATE INDEX by_v ON t (v)", "RENAME TABLE t TO u", "INSERT INTO u VALUES (1, 1)")
	require.Equal(fixture, "1", <-fixture.startWaiter(fixture.Context(), "SELECT COUNT(*) FROM copied"))
	result := fixture.startWaiter(fixture.Context(), "SELECT COUNT(*) FROM u")
	fixture.execute("DROP TABLE u", "UNLOCK TABLES")
	require.Equal(fixture, "error 1146", <-result)
}

func testDisconnectEndsLockWait(fixture *fixture) {
	fixture.execute("LOCK TABLES t READ")
	require.Equal(fixture, "1", <-fixture.startWaiter(fixture.Context(), "SELECT GET_LOCK('disconnect', 0)"))
	ctx, disconnect := context.WithCancel(fixture.Context())
	fixture.startWaiter(ctx, "LOCK TABLES t WRITE")
	disconnect()
	waitUntil(fixture, func() bool { return fixture.query("SELECT IS_FREE_LOCK('disconnect')") == "1" })
}

func testDeadlockWithNamedLock(fixture *fixture) {
	fixture.execute("SELECT GET_LOCK('deadlock', 0)")
	require.Empty(fixture, <-fixture.startWaiter(fixture.Context(), "LOCK TABLES t READ"))
	other, otherError := fixture.getSession("b"), make(chan error, 1)
	go func() {
		_, err := queryText(fixture.Context(), other, "SELECT GET_LOCK('deadlock', 30)")
		_, unlockError := queryText(fixture.Context(), other, "UNLOCK TABLES")
		otherError <- cmp.Or(unlockError, err)
	}()
	_, err := queryText(fixture.Context(), fixture.getSession("a"), "LOCK TABLES t WRITE")
	fixture.execute("SELECT RELEASE_ALL_LOCKS()")
	require.EqualValues(fixture, 3058, sqlclient.GetErrorNumber(cmp.Or(err, <-otherError)))
}

func testWaitingDropDatabaseKeepsAllTables(fixture *fixture) {
	fixture.execute("CREATE TABLE earlier LIKE t", "LOCK TABLES t READ")
	result := fixture.startWaiter(fixture.Context(), "DROP DATABASE waiting_drop")
	assert.Equal(fixture, "earlier | t", fixture.query("SHOW TABLES"))
	fixture.execute("UNLOCK TABLES")
	require.Empty(fixture, <-result)
}
