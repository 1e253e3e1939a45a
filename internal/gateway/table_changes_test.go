package gateway_test

import (
	"cmp"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/sqlengine/sqlerror"
)

func init() {
	protocolTests["changes_fail_no_write"] = testTableChangesFailNoWrite
	protocolTests["constraint_precedes_validation"] = testConstraintIsEnforcedBeforeValidation
	protocolTests["concurrent_table_changes"] = testConcurrentTableChangesAllApply
	protocolTests["snapshot_outlasts_rewrite"] = testSnapshotOutlastsRewrite
	protocolTests["tools_on_changed_table"] = testToolsReadChangedTable
}

// testTableChangesFailNoWrite runs prepared statements on a hot row, and transactions on rows of their own.
func testTableChangesFailNoWrite(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT NOT NULL, KEY (n))", "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
	var isStopped atomic.Bool
	var total atomic.Int64
	var writers errgroup.Group
	ctx := fixture.Context()
	startWriter := func(addOne func() error) {
		writers.Go(func() (err error) {
			for ; err == nil && !isStopped.Load(); time.Sleep(time.Millisecond) {
				err = addOne()
				total.Add(1)
			}
			return err
		})
	}
	for gatewayIndex := range 2 {
		pool := fixture.openPool(gatewayIndex)
		increment, err := pool.PrepareContext(ctx, "UPDATE t SET n = n + 1 WHERE id = ?")
		require.NoError(fixture, err)
		defer increment.Close()
		getError := func(_ sql.Result, err error) error { return err }
		for range 3 {
			startWriter(func() error { return getError(increment.ExecContext(ctx, 1)) })
		}
		startWriter(func() error {
			transaction, err := pool.BeginTx(ctx, nil)
			if err != nil {
				return err
			}
			var count float64
			err = transaction.QueryRowContext(ctx, "SELECT n FROM t WHERE id = ?", 2+gatewayIndex).Scan(&count)
			time.Sleep(30 * time.Millisecond)
			return cmp.Or(err, getError(transaction.ExecContext(ctx, "UPDATE t SET n = ? WHERE id = ?", count+1, 2+gatewayIndex)),
				getError(transaction.ExecContext(ctx, "INSERT INTO t (n) VALUES (0)")), transaction.Commit())
		})
	}
	defer isStopped.Store(true)
	fixture.execute("ALTER TABLE t ADD a INT DEFAULT 1 FIRST", "ALTER TABLE t MODIFY n DECIMAL(9) NOT NULL PARTITION BY KEY () PARTITIONS 2", "ALTER TABLE t DROP a")
	isStopped.Store(true)
	require.NoError(fixture, writers.Wait())
	for _, key := range []string{"PRIMARY", "n"} {
		require.Equal(fixture, fmt.Sprint(total.Load()), fixture.query("SELECT SUM(n) FROM t FORCE INDEX ("+key+")"))
	}
}

func testConstraintIsEnforcedBeforeValidation(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
	writer, connectionID := fixture.startWriter("INSERT INTO t VALUES (1, NULL)")
	_, waitForChange := fixture.startStatement("ALTER TABLE t MODIFY v INT NOT NULL")
	fixture.waitUntilJobNames(connectionID)
	_, waitForInsert := fixture.startStatement("INSERT INTO t VALUES (2, NULL)")
	require.EqualValues(fixture, sqlerror.InvalidNull, waitForInsert())
	require.NoError(fixture, writer.Commit())
	require.EqualValues(fixture, sqlerror.InvalidNull, waitForChange())
	fixture.execute("INSERT INTO t VALUES (2, NULL)")
}

func testConcurrentTableChangesAllApply(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT, w INT, KEY old (w))", "INSERT INTO t VALUES (1, 2, 3)")
	var waits []func() int
	for _, clause := range []string{"ADD INDEX by_v (v)", "ADD a INT DEFAULT 4 FIRST", "MODIFY w CHAR(1)", "ADD b INT DEFAULT 5 FIRST", "DROP INDEX old", "ADD INDEX by_w (w, v)"} {
		_, waitForResult := fixture.startStatement("ALTER TABLE t " + clause)
		waits = append(waits, waitForResult)
	}
	for position, waitForResult := range waits {
		require.Zero(fixture, waitForResult(), "position=%d", position)
	}
	require.Equal(fixture, "4,5,3", fixture.query("SELECT a, b, w FROM t FORCE INDEX (by_v) WHERE v = 2"))
	require.Equal(fixture, "2", fixture.query("SELECT v FROM t FORCE INDEX (by_w) WHERE w = '3'"))
	require.NotContains(fixture, fixture.query("SHOW CREATE TABLE t"), "`old`")
}

func testSnapshotOutlastsRewrite(fixture *fixture) {
	// The garbage collector looks for retired keyspaces every 500 ms.
	const collectionDelay = 2 * time.Second
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY (v))", "INSERT INTO t VALUES (1, 2)")
	fixture.querySession("b", "BEGIN")
	require.Equal(fixture, "1,2", fixture.querySession("b", "SELECT * FROM t"))
	fixture.execute("ALTER TABLE t MODIFY v DECIMAL(9, 1)", "UPDATE t SET v = 3")
	time.Sleep(collectionDelay)
	require.Equal(fixture, "1,2", fixture.querySession("b", "SELECT * FROM t"))
	require.Equal(fixture, "1", fixture.querySession("b", "SELECT id FROM t WHERE v = 2"))
	fixture.querySession("b", "COMMIT")
	require.Equal(fixture, "1,3.0", fixture.querySession("b", "SELECT * FROM t"))
}

func testToolsReadChangedTable(fixture *fixture) {
	runCommand := func(arguments ...string) {
		output, err := exec.CommandContext(fixture.Context(), clustertest.BuildBinary(fixture), append(arguments, "--dir", fixture.cluster.Directory)...).CombinedOutput()
		require.NoError(fixture, err, "%s", output)
	}
	directory, table := fixture.TempDir(), fixture.database+".t"
	require.NoError(fixture, os.WriteFile(directory+"/rows.csv", []byte("id,a\n1,5\n2,\\N\n"), 0o600))
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, gone INT)", "ALTER TABLE t DROP gone, ADD a INT DEFAULT 5 FIRST, ADD twice INT AS (a * 2)")
	runCommand("import", "--table", table, directory+"/rows.csv")
	fixture.execute("ALTER TABLE t ADD b CHAR(1) DEFAULT 'x' AFTER a", "INSERT INTO t (id, b) VALUES (3, NULL)", "CREATE INDEX both_kinds ON t (b, twice)")
	runCommand("index", "verify", table, "both_kinds")
	const query, expected = "SELECT * FROM t FORCE INDEX (both_kinds) ORDER BY id", "5,x,1,10 | NULL,x,2,NULL | 5,NULL,3,10"
	require.Equal(fixture, expected, fixture.query(query))
	fixture.runClientProgram("mariadb", fixture.runClientProgram("mariadb-dump", "", "--single-transaction", "--databases", fixture.database))
	require.Equal(fixture, expected, fixture.query(query))
}
