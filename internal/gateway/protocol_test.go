package gateway_test

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/sqlclient"
)

var protocolTests = map[string]func(*fixture){
	"killed_migration":      testDisconnectDuringBuildReleasesNamedLock,
	"past_subqueries":       testPastSubqueriesAreDistinct,
	"past_zones":            testPastTimeWithZone,
	"isolation_levels":      testMixedIsolationLevels,
	"serializable_inserts":  testConcurrentSerializableInserts,
	"index_usage":           testIndexSizesAndReadTimes,
	"statement_statistics":  testStatementStatistics,
	"login_collation":       testLoginCollation,
	"write_results":         testWriteResults,
	"patched_rows":          testPatchedRows,
	"queue_workers":         testQueueWorkers,
	"hot_row_lock_timeout":  testHotRowLockTimeout,
	"autocommit_for_update": testAutocommitForUpdate,
	"cursors":               testCursors,
	"wire_commands":         testWireCommands,
	"binary_values":         testBinaryValues,
	"prepared_descriptions": testPreparedDescriptions,
	"oversized_input":       testOversizedInput,
	"account_logins":        testAccountLogins,
	"logins":                testLogins,
	"prepared_statements":   testPreparedStatements,
	"cached_plans":          testCachedPlans,
	"disconnects":           testDisconnects,
	"cancelled_query":       testDisconnectCancelsQuery,
	"idle_transaction":      testIdleTransactionIsRolledBack,
	"unknown_outcome":       testUnknownOutcomeClosesConnection,
	"repeated_build":        testRepeatedCreateIndex,
	"killed_build":          testKillQueryCancelsBuild,
	"concurrent_jobs":       testConcurrentJobsKeepTableLimits,
	"killed_query":          testKillQuery,
	"listing_during_ddl":    testListingDuringDDL,
	"hot_rows":              testHotRows,
	"large_results":         testLargeResults,
	"multi_statements":      testMultiStatements,
	"stock_client":          testStockClient,
	"commit_release":        testCommitRelease,
	"rejected_ddl":          testRejectedSchemaChanges,
}

func testLogins(fixture *fixture) {
	for name, adjust := range map[string]func(*mysql.Config){
		"wrong password": func(config *mysql.Config) { config.Passwd = "wrong" },
		"no password":    func(config *mysql.Config) { config.Passwd = "" },
		"unknown user":   func(config *mysql.Config) { config.User = "unknown" },
	} {
		require.EqualValues(fixture, 1045, sqlclient.GetErrorNumber(fixture.openPool(0, adjust).PingContext(fixture.Context())), name)
	}
	withUnknownDatabase := fixture.openPool(0, func(config *mysql.Config) { config.DBName = "absent" })
	require.ErrorContains(fixture, withUnknownDatabase.PingContext(fixture.Context()), "1049 (42000): Unknown database 'absent'")
	withGBK := fixture.openPool(0, func(config *mysql.Config) { config.Collation = "gbk_chinese_ci" })
	require.EqualValues(fixture, 1235, sqlclient.GetErrorNumber(withGBK.PingContext(fixture.Context())))
	withoutTLS := fixture.openPool(0, func(config *mysql.Config) { config.TLS, config.TLSConfig = nil, "false" })
	require.NoError(fixture, withoutTLS.PingContext(fixture.Context()))
}

func testPreparedStatements(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id BIGINT UNSIGNED PRIMARY KEY, name VARCHAR(9), data BLOB, at DATETIME(6), ratio DOUBLE, price DECIMAL(9,2))")
	const selectRow = "SELECT * FROM t WHERE id = ?"
	prepared, err := fixture.getSession("a").PrepareContext(fixture.Context(), selectRow)
	require.NoError(fixture, err)
	defer prepared.Close()

	// Preparing must not start the transaction that the next statement uses.
	_, err = fixture.getSession("b").ExecContext(fixture.Context(), "INSERT INTO t VALUES (?, ?, ?, ?, ?, ?), (1, NULL, NULL, NULL, NULL, ?)",
		uint64(1<<63+1), "it's", []byte{0, 0xff}, time.Date(2020, 1, 2, 3, 4, 5, 6000, time.UTC), 0.5, "1.25", nil)
	require.NoError(fixture, err)
	require.Equal(fixture, "9223372036854775809,it's,\x00\xff,2020-01-02 03:04:05.000006,0.5,1.25", fixture.query(selectRow, uint64(1<<63+1)))
	require.Equal(fixture, "1", fixture.query("SELECT ? LIKE ? ESCAPE ?", "a%", "a!%", "!"))
	require.Equal(fixture, "1", fixture.query("SELECT id FROM t WHERE id >= ? ORDER BY id LIMIT ?", 0, 1))

	// A statement that was prepared before an index existed maintains it.
	update, err := fixture.getSession("b").PrepareContext(fixture.Context(), "UPDATE t SET name = ? WHERE id = ?")
	require.NoError(fixture, err)
	defer update.Close()
	for _, name := range []string{"before", "after"} {
		result, err := update.ExecContext(fixture.Context(), name, 1)
		require.NoError(fixture, err)
		rowCount, _ := result.RowsAffected()
		require.EqualValues(fixture, 1, rowCount)
		fixture.execute("CREATE INDEX IF NOT EXISTS by_name ON t (name)")
	}
	require.Equal(fixture, "after | it's", fixture.query("SELECT name FROM t FORCE INDEX (by_name) WHERE name > ?", ""))
}

// testCachedPlans runs each statement with several values, so that all but the first use its plan.
func testCachedPlans(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, k INT, name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, KEY (k, name))")
	for _, step := range []struct {
		statement string
		arguments [][]any
		expected  []string
	}{
		{"INSERT INTO t VALUES (?, ?, ?)", [][]any{{1, 1, "b"}, {2, 1, "A"}, {3, 2, "c"}, {4, nil, "d"}, {0, 3, "e"}}, nil},
		{"SELECT LAST_INSERT_ID() + ?", [][]any{{0}, {1}}, []string{"5", "6"}},
		{"SELECT name FROM t WHERE id = ?", [][]any{{9}, {1}, {2}, {nil}, {"3"}, {"4x"}, {2.5}, {3.0}}, []string{"", "b", "A", "", "c", "d", "", "c"}},
		{"SELECT id FROM t WHERE k = ? ORDER BY name DESC LIMIT ?", [][]any{{"1", 1}, {"1", 2}, {"1x", 2}, {"2", 2}}, []string{"1", "1 | 2", "1 | 2", "3"}},
		{"SELECT COUNT(*), MAX(id) FROM t WHERE k BETWEEN ? AND ? + 1", [][]any{{1, 0}, {2, 2}, {7, 8}}, []string{"2,2", "2,5", "0,NULL"}},
		{"SELECT id FROM t WHERE k IN (?, ?) AND name IN (?, 'z')", [][]any{{1, 2, "a"}, {2, 3, "E"}}, []string{"2", "5"}},
		{"SELECT id FROM t WHERE id > 0 AND name LIKE ?", [][]any{{"%a"}, {"%b"}}, []string{"2", "1"}},
		{"SELECT id, ? FROM t WHERE id = 1 AND ? = 1", [][]any{{"x", 0}, {"y", 1}, {"z", 0}}, []string{"", "1,y", ""}},
		{"UPDATE t SET k = k + ?, name = ? WHERE id = ?", [][]any{{10, "x", 1}, {0, "a", 2}, {30, "z", 3}}, nil},
		{"INSERT INTO t VALUES (?, 0, '') ON DUPLICATE KEY UPDATE k = k + ?", [][]any{{1, 100}, {2, 200}, {6, 1}}, nil},
		{"DELETE FROM t WHERE k = ?", [][]any{{3}, {32}}, nil},
		{"SELECT * FROM t FORCE INDEX (k) WHERE id > ?", [][]any{{0}}, []string{"4,NULL,d | 6,0, | 1,111,x | 2,201,a"}},
	} {
		for position, arguments := range step.arguments {
			if actual := fixture.query(step.statement, arguments...); step.expected != nil {
				require.Equal(fixture, step.expected[position], actual, "%s %v", step.statement, arguments)
			}
		}
	}
	fixture.execute("DROP TABLE t", "CREATE TABLE t (name INT, id INT PRIMARY KEY)", "INSERT INTO t VALUES (7, 1)")
	require.Equal(fixture, "7", fixture.query("SELECT name FROM t WHERE id = ?", 1))
}

func waitUntil(t testing.TB, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isSatisfied(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout")
	}
}

func testDisconnects(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1)")
	getJobStates := func() string {
		return fixture.query("SELECT state FROM rangefill.jobs WHERE table_name = 'disconnects.t'")
	}

	// The schema lease of this transaction holds the build up until its connection closes.
	writerPool := fixture.openPool(1)
	writerPool.SetMaxOpenConns(1)
	for _, statement := range []string{"SET autocommit = 0", "INSERT INTO t VALUES (2, 2)"} {
		_, err := writerPool.ExecContext(fixture.Context(), statement)
		require.NoError(fixture, err)
	}

	ctx, disconnect := context.WithCancel(fixture.Context())
	builderPool := fixture.openPool(0)
	var builder errgroup.Group
	builder.Go(func() error {
		_, err := builderPool.ExecContext(ctx, "CREATE INDEX by_v ON t (v)")
		return err
	})
	waitUntil(fixture, func() bool { return getJobStates() != "" })
	require.Empty(fixture, fixture.query("SHOW INDEX FROM t WHERE Key_name = 'by_v'"))
	disconnect()
	require.ErrorIs(fixture, builder.Wait(), context.Canceled)
	require.NoError(fixture, writerPool.Close())

	waitUntil(fixture, func() bool { return getJobStates() == "public" })
	fixture.execute("CREATE INDEX second ON t (v)")
	require.Equal(fixture, "1", fixture.query("SELECT id FROM t FORCE INDEX (by_v)"))
}

// testKillQuery checks that KILL QUERY ends only a statement that is running.
func testKillQuery(fixture *fixture) {
	connectionID, killer := fixture.query("SELECT CONNECTION_ID()"), fixture.openPool(0)
	killQuery := func() {
		_, err := killer.ExecContext(fixture.Context(), "KILL QUERY "+connectionID)
		require.NoError(fixture, err)
	}
	killQuery()
	require.Equal(fixture, "0", fixture.query("SELECT SLEEP(0.01)"))
	var sleeper errgroup.Group
	sleeper.Go(func() error {
		_, err := queryText(fixture.Context(), fixture.getSession("a"), "SELECT SLEEP(600)")
		return err
	})
	waitUntil(fixture, func() bool {
		description, err := queryText(fixture.Context(), killer, "SELECT db, info FROM information_schema.processlist WHERE id = "+connectionID)
		return err == nil && description == "killed_query,SELECT SLEEP(600)"
	})
	killQuery()
	require.EqualValues(fixture, 1317, sqlclient.GetErrorNumber(sleeper.Wait()))
	require.Equal(fixture, "0", fixture.query("SELECT SLEEP(0.01)"))
}

// testListingDuringDDL checks that a table that vanishes while information_schema is read causes no error.
func testListingDuringDDL(fixture *fixture) {
	pool := fixture.openPool(1)
	changer, ctx := errgroup.WithContext(fixture.Context())
	changer.Go(func() (err error) {
		for _, statement := range slices.Repeat([]string{"CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)", "RENAME TABLE t TO u", "DROP TABLE u"}, 15) {
			if _, err = pool.ExecContext(ctx, statement); err != nil {
				return err
			}
		}
		return io.EOF
	})
	for ctx.Err() == nil {
		fixture.query("SELECT (SELECT COUNT(*) FROM information_schema.tables), (SELECT COUNT(*) FROM information_schema.columns)")
	}
	require.ErrorIs(fixture, changer.Wait(), io.EOF)
}

func testHotRows(fixture *fixture) {
	const clientCount, incrementCount = 16, 15
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, UNIQUE KEY by_n (n))")
	var clients errgroup.Group
	for client := range clientCount {
		pool := fixture.openPool(client)
		clients.Go(func() (err error) {
			for increment := 0; increment < incrementCount && err == nil; increment++ {
				_, err = pool.ExecContext(fixture.Context(), "INSERT INTO t VALUES (?, -1) ON DUPLICATE KEY UPDATE n = n - 1", 1)
			}
			return err
		})
	}
	require.NoError(fixture, clients.Wait())
	require.Equal(fixture, fmt.Sprint(-clientCount*incrementCount), fixture.query("SELECT n FROM t FORCE INDEX (by_n)"))
}

func testLargeResults(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, k INT, padding TEXT, KEY by_k (k))",
		"INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900) SELECT i, -i, REPEAT('x', 1000) FROM n",
		"INSERT INTO t SELECT id + 900, k - 900, padding FROM t", "INSERT INTO t SELECT id + 1800, k - 1800, padding FROM t")
	rows := strings.Split(fixture.query("SELECT id, padding FROM t FORCE INDEX (by_k)"), " | ")
	require.Len(fixture, rows, 3600)
	for position, row := range rows {
		require.Equal(fixture, fmt.Sprint(3600-position, ",", strings.Repeat("x", 1000)), row)
	}
}

func testMultiStatements(fixture *fixture) {
	pool := fixture.openPool(0, func(config *mysql.Config) { config.MultiStatements = true })
	_, err := pool.ExecContext(fixture.Context(), `CREATE TABLE t (v VARCHAR(9) PRIMARY KEY); /* ; */ INSERT INTO t VALUES (';');
		BEGIN; INSERT INTO t VALUES ('b'); COMMIT; INSERT INTO t VALUES ('b'); INSERT INTO t VALUES ('skipped')`)
	require.EqualValues(fixture, 1062, sqlclient.GetErrorNumber(err))
	require.Equal(fixture, "; | b", fixture.query("SELECT v FROM t"))

	single := fixture.openPool(0, func(config *mysql.Config) { config.MultiStatements = false })
	_, err = single.ExecContext(fixture.Context(), "DELETE FROM t; SELECT 1")
	require.EqualValues(fixture, 1064, sqlclient.GetErrorNumber(err))
}

// runClientProgram runs a program of the MariaDB client package against the first gateway.
func (fixture *fixture) runClientProgram(name, input string, arguments ...string) string {
	if _, err := exec.LookPath(name); err != nil {
		fixture.Skipf("%s is not installed", name)
	}
	password, err := node.ReadRootPassword(fixture.cluster.CertsDirectory)
	require.NoError(fixture, err)
	host, port, _ := strings.Cut(fixture.cluster.GetAddresses(node.RoleGateway)[0], ":")
	command := exec.CommandContext(fixture.Context(), name,
		append([]string{"--no-defaults", "--host", host, "--port", port, "--user", node.RootUser, "--password=" + password}, arguments...)...)
	var errorOutput strings.Builder
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	require.NoError(fixture, err, errorOutput.String())
	return string(output)
}

func testStockClient(fixture *fixture) {
	output := fixture.runClientProgram("mariadb", `
		CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9) DEFAULT 'x', data BLOB, at TIMESTAMP(6) NULL, kind ENUM('a','b') DEFAULT 'b');
		INSERT INTO t (name, data, at) VALUES ('it''s ü', X'00ff27', '2020-01-02 03:04:05.6'), (NULL, NULL, NULL);
		CREATE INDEX by_name ON t (name(3) DESC);
		SELECT id FROM t FORCE INDEX (by_name) WHERE name > '';`, "--skip-column-names", "--default-character-set=utf8mb4", fixture.database)
	require.Equal(fixture, "1\n", output)

	dump := fixture.runClientProgram("mariadb-dump", "", "--single-transaction", fixture.database)
	fixture.execute("CREATE DATABASE restored")
	fixture.runClientProgram("mariadb", dump, "restored")
	require.Equal(fixture, fixture.query("SELECT * FROM t"), fixture.query("SELECT * FROM restored.t"))
	require.Equal(fixture, fixture.query("SHOW INDEX FROM t"), fixture.query("SHOW INDEX FROM restored.t"))
}

func testLoginCollation(fixture *fixture) {
	for collation, expected := range map[string]string{"utf8mb4_0900_ai_ci": "1,0", "utf8mb4_general_ci": "1,1", "utf8mb4_bin": "0,1"} {
		pool := fixture.openPool(0, func(config *mysql.Config) { config.Collation = collation })
		actual, err := queryText(fixture.Context(), pool, "SELECT 'a' = 'A', 'a' = 'a '")
		require.NoError(fixture, err)
		assert.Equal(fixture, expected, actual, collation)
	}
}

func testCommitRelease(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY)")
	for sessionName, statements := range map[string][]string{
		"b": {"BEGIN", "INSERT INTO t VALUES (1)", "COMMIT NO RELEASE", "BEGIN", "INSERT INTO t VALUES (2)", "COMMIT WORK RELEASE"},
		"c": {"BEGIN", "INSERT INTO t VALUES (3)", "ROLLBACK RELEASE"},
	} {
		session := fixture.getSession(sessionName)
		for _, statement := range statements {
			_, err := session.ExecContext(fixture.Context(), statement)
			require.NoError(fixture, err, statement)
		}
		require.Error(fixture, session.PingContext(fixture.Context()))
	}
	assert.Equal(fixture, "1 | 2", fixture.query("SELECT id FROM t"))
}

// testRejectedSchemaChanges covers a documented difference: MySQL 8.4 executes both statements, and so commits before each.
func testRejectedSchemaChanges(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY)", "BEGIN", "INSERT INTO t VALUES (1)")
	_, err := queryText(fixture.Context(), fixture.getSession("a"), "ALTER TABLE t ORDER BY id")
	require.EqualValues(fixture, 1235, sqlclient.GetErrorNumber(err))
	fixture.execute("ROLLBACK", "BEGIN", "INSERT INTO t VALUES (2)")
	_, err = queryText(fixture.Context(), fixture.getSession("a"), "CREATE TABLE u (n INT) AS SELECT ? AS id", 1)
	require.Error(fixture, err)
	_, err = queryText(fixture.Context(), fixture.getSession("a"), "INSERT INTO t VALUES (3)")
	require.EqualValues(fixture, 1213, sqlclient.GetErrorNumber(err), "a write was accepted although its transaction is ambiguous")
	fixture.execute("ROLLBACK")
	assert.Equal(fixture, "1", fixture.query("SELECT id FROM t"))
}
