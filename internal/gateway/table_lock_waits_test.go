package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
)

func TestTableLockWaits(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2})
	tests := map[string]func(*fixture){"released_lock": testReleasedLockLeavesWaitForGraph, "second_reader": testDeadlockThroughSecondReader}
	for name, statement := range map[string]string{"renamed": "RENAME TABLE t TO former", "dropped": "DROP TABLE t"} {
		tests[name] = func(fixture *fixture) {
			fixture.execute("INSERT INTO u VALUES (7)", "LOCK TABLES t WRITE, u WRITE")
			result := fixture.startWaiter(fixture.Context(), "LOCK TABLES t WRITE")
			fixture.execute(statement, "RENAME TABLE u TO t", "UNLOCK TABLES")
			require.Empty(fixture, <-result)
			require.Equal(fixture, "7", fixture.querySession("b", "SELECT id FROM t"))
		}
	}
	for name, statement := range map[string]string{"later_lock_in_database": "DROP DATABASE later_lock_in_database", "later_lock_in_list": "DROP TABLE later, t, u"} {
		tests[name] = func(fixture *fixture) {
			fixture.execute("CREATE TABLE later LIKE t", "LOCK TABLES u READ")
			result := fixture.startWaiter(fixture.Context(), statement)
			fixture.querySession("c", "LOCK TABLES t READ")
			fixture.execute("UNLOCK TABLES", "SELECT SLEEP(0.5)")
			assert.Equal(fixture, "later | t | u", fixture.query("SHOW TABLES"))
			fixture.querySession("c", "UNLOCK TABLES")
			require.Empty(fixture, <-result)
		}
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			fixture := newFixture(t, cluster, name)
			fixture.execute("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u LIKE t")
			test(fixture)
		})
	}
}

func (fixture *fixture) querySession(name, statement string) string {
	rows, err := queryText(fixture.Context(), fixture.getSession(name), statement)
	require.NoError(fixture, err, statement)
	return rows
}

// waitForEdgeCount waits until edgeCount sessions have recorded a wait.
func (fixture *fixture) waitForEdgeCount(edgeCount int) {
	store := clustertest.ConnectMeta(fixture, fixture.cluster).KV
	waitUntil(fixture, func() bool {
		entries, _, err := store.List(fixture.Context(), "sql/named-locks/holders/")
		actualCount := 0
		for _, entry := range entries {
			actualCount += min(len(entry.Value), 1)
		}
		return err == nil && actualCount == edgeCount
	})
}

func testReleasedLockLeavesWaitForGraph(fixture *fixture) {
	fixture.querySession("b", "SELECT GET_LOCK('unrelated', 0)")
	fixture.execute("LOCK TABLES t WRITE")
	result := fixture.startWaiter(fixture.Context(), "LOCK TABLES t WRITE")
	fixture.waitForEdgeCount(1)
	fixture.execute("UNLOCK TABLES")
	require.Empty(fixture, <-result)
	fixture.querySession("b", "UNLOCK TABLES")
	entries, _, err := clustertest.ConnectMeta(fixture, fixture.cluster).KV.List(fixture.Context(), "sql/named-locks/table-locks/")
	require.NoError(fixture, err)
	require.Empty(fixture, entries)
}

func testDeadlockThroughSecondReader(fixture *fixture) {
	fixture.querySession("b", "SELECT GET_LOCK('second_reader', 0)")
	fixture.querySession("c", "LOCK TABLES t READ")
	fixture.execute("LOCK TABLES t READ")
	result := fixture.startWaiter(fixture.Context(), "INSERT INTO t VALUES (1)")
	fixture.waitForEdgeCount(1)
	_, err := queryText(fixture.Context(), fixture.getSession("a"), "SELECT GET_LOCK('second_reader', 3)")
	assert.ErrorContains(fixture, err, "3058")
	fixture.execute("UNLOCK TABLES")
	fixture.querySession("c", "UNLOCK TABLES")
	require.Empty(fixture, <-result)
}
