package gateway_test

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
)

func testCachedCounterIsNotLowered(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, u INT UNIQUE)", "INSERT INTO t (u) VALUES (1)")
	connectionID := fixture.querySession("b", "SELECT CONNECTION_ID()")
	result := fixture.startWaiter(fixture.Context(), "INSERT INTO t (u) VALUES (1)"+strings.Repeat(", (1)", 999)+" ON DUPLICATE KEY UPDATE u = SLEEP(600)")
	waitUntil(fixture, func() bool { return strings.Contains(fixture.query("SHOW CREATE TABLE t"), "AUTO_INCREMENT=1002") })
	fixture.execute("INSERT INTO t VALUES (500, 2)")
	_, err := fixture.openPool(1).ExecContext(fixture.Context(), "KILL QUERY "+connectionID)
	require.NoError(fixture, err)
	require.Equal(fixture, "error 1317", <-result)
	fixture.execute("INSERT INTO t VALUES (900, 3)", "INSERT INTO t (u) VALUES (4)")
	require.Equal(fixture, "1002", fixture.query("SELECT id FROM t WHERE u = 4"))
}

func testWaitingInsertTakesNewValue(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id SMALLINT AUTO_INCREMENT PRIMARY KEY, v INT)", "LOCK TABLES t WRITE", "INSERT INTO t (v) VALUES (1)")
	result := fixture.startWaiter(fixture.Context(), "INSERT INTO t (v) VALUES (3)")
	fixture.execute("INSERT INTO t (v) VALUES (2)", "UNLOCK TABLES")
	require.Empty(fixture, <-result)
	require.Equal(fixture, "1 | 2 | 3", fixture.query("SELECT v FROM t ORDER BY id"))
}

func testUpsertSkipsExistingValue(fixture *fixture) {
	meta := clustertest.ConnectMeta(fixture, fixture.cluster)
	var rows []string
	for value := range 99 {
		rows = append(rows, fmt.Sprintf("(%d)", value))
	}
	for _, keys := range []string{"PRIMARY KEY (u), KEY (id)", "PRIMARY KEY (u), UNIQUE (id)", "PRIMARY KEY (id), UNIQUE (u)"} {
		for upsert, expectedIDs := range map[string]string{
			"INSERT INTO t VALUES (NULL, 1) ON DUPLICATE KEY UPDATE id = VALUES(id)": "101 | 102",
			"INSERT INTO t (u) VALUES (200), (200) ON DUPLICATE KEY UPDATE u = 201":  "101 | 103",
		} {
			// The second INSERT reserves 101 as a spare value.
			fixture.execute("DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT AUTO_INCREMENT, u INT, "+keys+")",
				"INSERT INTO t (u) VALUES "+strings.Join(rows, ","), "INSERT INTO t (u) VALUES (100)")
			fixture.querySession("b", "INSERT INTO t VALUES (101, 101)")
			if !strings.Contains(keys, "UNIQUE") {
				// Such a table has no spare values, so only an outdated counter repeats one.
				table, err := catalog.New(concurrency.System, meta.KV, meta).GetTable(fixture.Context(), fixture.database, "t")
				require.NoError(fixture, err)
				_, err = meta.KV.Commit(fixture.Context(), nil, metakv.Put(catalog.MakeSequenceKey(table.Table, 0), metakv.EncodeNumber(101)))
				require.NoError(fixture, err)
			}
			fixture.execute(upsert)
			require.Equal(fixture, expectedIDs, fixture.query("SELECT id FROM t WHERE id > 100 ORDER BY id"), "%s: %s", keys, upsert)
		}
	}
}

// testFailingQueryTakesNoValues checks the counter's revision, because a concurrent insert would prevent the return of taken values.
func testFailingQueryTakesNoValues(fixture *fixture) {
	fixture.execute("CREATE TABLE s (n INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO s VALUES ()"+strings.Repeat(", ()", 999),
		"CREATE TABLE t (id SMALLINT AUTO_INCREMENT UNIQUE, p INT PRIMARY KEY, u INT UNIQUE CHECK (u <> 0))", "INSERT INTO t (p, u) VALUES (900, 900)")
	meta := clustertest.ConnectMeta(fixture, fixture.cluster)
	expectedCounters, _, err := meta.KV.List(fixture.Context(), metakv.SequencePrefix)
	require.NoError(fixture, err)
	for outputs, expectedNumber := range map[string]int{"n, -n": 1062, "-n, n": 1062, "n % 800, NULL": 1062, "-n, 1 + n % 800": 1062, "-n, 900 - n": 3819} {
		require.Equal(fixture, expectedNumber, fixture.getErrorNumber("INSERT INTO t (p, u) SELECT "+outputs+" FROM s"), outputs)
		counters, _, err := meta.KV.List(fixture.Context(), metakv.SequencePrefix)
		require.NoError(fixture, err)
		require.Equal(fixture, expectedCounters, counters, outputs)
	}
	fixture.execute("INSERT INTO t (p) SELECT -n FROM s", "REPLACE INTO t (p, u) SELECT n, n FROM s",
		"BEGIN", "DELETE FROM t WHERE p > 0", "INSERT INTO t (p, u) SELECT n, n FROM s", "COMMIT")
	require.Equal(fixture, "2000,3001", fixture.query("SELECT COUNT(*), MAX(id) FROM t"))
}
