package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/tools/churn"
)

// blockScanQueries have the same rows, in the same order, on both paths. They omit the choice among equal strings in MIN and MAX.
var blockScanQueries = []string{
	"SELECT * FROM t",
	"SELECT COUNT(*), COUNT(small), COUNT(small + 1), SUM(big), AVG(big), SUM(unsigned_big), SUM(price), AVG(price), MIN(price), MAX(day), MIN(ratio), MAX(kind), BIT_XOR(id) FROM t",
	"SELECT id FROM t WHERE id > 7000 AND price BETWEEN -1.5 AND 2.25 AND small NOT IN (1, 2, 3, 5, 8, 13, 21, 34, 55)",
	"SELECT id FROM t WHERE (small IS NULL OR day < '2020-01-03') AND (ratio > 0.99 OR name LIKE 'a%' AND big < 0)",
	"SELECT name, COUNT(*), SUM(price * small), MIN(id + 0), COUNT(DISTINCT small), SUM(DISTINCT price) FROM t GROUP BY name",
	"SELECT small, kind, MAX(big), SUM(added), SUM(doubled) FROM t WHERE added IS NOT NULL GROUP BY small, kind",
	"SELECT id % 3000 AS remainder, SUM(price), SUM(price / 7) FROM t GROUP BY remainder",
	"SELECT id FROM t WHERE (id + small) % 7 = 0 AND price * small > 1.5 - small OR small DIV 3 <> id % 20 + 1 AND unsigned_big - id > 5 AND id < 99",
	"SELECT YEAR(day) AS year, SUM(price * 0), CONCAT(SUM(price * 0)), AVG(price * (1 - price)), SUM(big * price), SUM(unsigned_big - id) FROM t GROUP BY year",
	"SELECT DATE(day), kind, COUNT(*) FROM t WHERE day IS NOT NULL GROUP BY 1, 2",
	"SELECT COUNT(*) FROM t WHERE CAST(9000 AS UNSIGNED) - id > 0",
	"SELECT price, COUNT(*) FROM t GROUP BY price",
	"SELECT SUM(ratio), STDDEV(price) FROM t WHERE small < 50",
	"SELECT DISTINCT name, small % 7 FROM t",
	"SELECT id, name FROM t ORDER BY small DESC LIMIT 300",
	"SELECT id FROM t WHERE price > 0 ORDER BY small, day DESC LIMIT 5, 900",
	"SELECT id, UPPER(name) AS label FROM t ORDER BY label, kind DESC LIMIT 40",
	"SELECT id FROM t WHERE small = 7 ORDER BY id LIMIT 60",
	"SELECT id FROM t WHERE small = 7 ORDER BY id DESC LIMIT 60",
	"SELECT small, price, id FROM t FORCE INDEX (by_small) WHERE small > 10 AND price < 0",
	"SELECT COUNT(*) FROM t FORCE INDEX (by_small) WHERE small < 20 OR small > 40",
	"SELECT COUNT(*), SUM(b.price) FROM t a STRAIGHT_JOIN t b ON b.big = a.big AND b.small > a.small - 1 WHERE a.small > (SELECT 3)",
	"SELECT id FROM t WHERE 1 / (id % 3001) IS NULL",
	"SELECT COUNT(1 / (id % 3001)) FROM t",
	"SELECT COUNT(*) FROM t WHERE 9223372036854770000 + id > 0",
}

func TestBlockScans(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{StoreCount: 3, WorkerCount: 1, GatewayCount: 1, CoreCount: 8})
	for name, options := range map[string]string{"plain": "", "sharded": "PARTITION BY KEY () PARTITIONS 3"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testBlockScanAnswers(newFixture(t, cluster, name), options)
		})
	}
	t.Run("snapshots", func(t *testing.T) {
		t.Parallel()
		testBlockScanSnapshots(newFixture(t, cluster, "snapshots"))
	})
}

// queryInMode returns the rows, the error and the warnings of a statement.
func (fixture *fixture) queryInMode(mode, statement string) string {
	fixture.execute("SET block_scan_mode = '" + mode + "'")
	rows, err := queryText(fixture.Context(), fixture.getSession("a"), statement)
	if err != nil {
		require.ErrorContains(fixture, err, "Error 1690", statement)
	}
	return fmt.Sprint(rows, err, fixture.query("SHOW WARNINGS"))
}

func (fixture *fixture) compareScanModes(statements ...string) {
	for _, statement := range statements {
		expected := fixture.queryInMode("OFF", statement)
		for _, mode := range []string{"EAGER", "AUTO"} {
			actual := fixture.queryInMode(mode, statement)
			assert.True(fixture, actual == expected, "%s in mode %s:\n%.500s\nexpected\n%.500s", statement, mode, actual, expected)
		}
	}
}

func testBlockScanAnswers(fixture *fixture, tableOptions string) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, dropped INT, small SMALLINT, big BIGINT, unsigned_big BIGINT UNSIGNED, price DECIMAL(6,2), "+
		"ratio DOUBLE, day DATE, name VARCHAR(9), kind ENUM('z', 'y', 'x'), KEY by_small (small, price) INVISIBLE) "+tableOptions,
		"INSERT INTO t WITH RECURSIVE digits (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM digits WHERE n < 69) "+
			"SELECT 2 * n, n, NULLIF(n * 37 % 61, 0), (n * 7919 % 4001 - 2000) * 4611686018427387, 18446744073709551615 - n, (n * 31 % 1999 - 999) / 100, "+
			"SIN(n), DATE '2020-01-01' + INTERVAL n DIV 50 DAY, ELT(n DIV 700 + n % 2, 'a', 'b', 'B', 'c', 'C', 'A'), 1 + n % 3 "+
			"FROM (SELECT 70 * a.n + b.n AS n FROM digits a, digits b) numbers",
		// The rewrite moves the rows into base, and the later writes are in delta.
		"ALTER TABLE t MODIFY dropped VARCHAR(20)", "ALTER TABLE t DROP COLUMN dropped", "ALTER TABLE t ADD COLUMN added INT DEFAULT 5",
		"ALTER TABLE t ADD COLUMN doubled INT AS (2 * added) VIRTUAL",
		"UPDATE t SET small = 7, added = NULLIF(id % 4, 0) WHERE id % 26 = 0", "DELETE FROM t WHERE id % 34 = 0 OR id BETWEEN 4000 AND 5200",
		"INSERT INTO t (id, small, price) SELECT id + 1001, small, -price FROM t WHERE id % 10 = 0")
	for _, statement := range blockScanQueries {
		// Otherwise the modes may choose different keys, which have different orders.
		fixture.execute("SET optimizer_switch = 'use_invisible_indexes=" + map[bool]string{false: "off'", true: "on'"}[strings.Contains(statement, "FORCE")])
		fixture.compareScanModes(statement)
	}
	const total = "SELECT COUNT(*), SUM(big) FROM t"
	require.Contains(fixture, fixture.query("EXPLAIN ANALYZE "+total), "column blocks")
	if tableOptions == "" {
		// The sum overflows from the first row after the limit on.
		rowCount := fixture.query("SELECT COUNT(*) FROM t WHERE id <= 5807")
		require.NotContains(fixture, fixture.queryInMode("AUTO", "SELECT id FROM t WHERE 9223372036854770000 + id > 0 LIMIT "+rowCount), "Error")
	}

	expected := fixture.query(total)
	time.Sleep(10 * time.Millisecond)
	pastTotal := total + " AS OF TIMESTAMP '" + fixture.query("SELECT NOW(6)") + "'"
	fixture.execute("BEGIN", "DELETE FROM t WHERE id = 9002")
	fixture.compareScanModes(total)
	fixture.execute("ROLLBACK", "SET block_scan_mode = 'EAGER'", "BEGIN", total)
	_, err := fixture.getSession("b").ExecContext(fixture.Context(), "UPDATE t SET big = 1 WHERE id = 9002")
	require.NoError(fixture, err)
	require.Equal(fixture, expected, fixture.query(total))
	_, err = fixture.getSession("a").ExecContext(fixture.Context(), "UPDATE t SET big = 2 WHERE id = 9002")
	if err == nil {
		_, err = fixture.getSession("a").ExecContext(fixture.Context(), "COMMIT")
	}
	require.ErrorContains(fixture, err, "Error 1213", "the update may derive from the scanned row")
	require.NotEqual(fixture, expected, fixture.query(total))
	require.Equal(fixture, expected, fixture.query(pastTotal))

	fixture.execute("SET max_execution_time = 100")
	_, err = fixture.getSession("a").ExecContext(fixture.Context(), "SELECT COUNT(*) FROM t WHERE id > 0 AND SHA2(REPEAT(id, 100 * id), 512) = name")
	require.ErrorContains(fixture, err, "Error 3024")
}

// testBlockScanSnapshots scans accounts during transfers between them, and during splits, merges and moves.
func testBlockScanSnapshots(fixture *fixture) {
	const accountCount, minOperationCount, minTransferCount = 2500, 40, 300
	fixture.execute("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT NOT NULL, KEY by_balance (balance))",
		"INSERT INTO accounts WITH RECURSIVE digits (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM digits WHERE n < 49) SELECT 50 * a.n + b.n, 0 FROM digits a, digits b",
		"SET block_scan_mode = 'EAGER'")
	var tasks sync.WaitGroup
	var operationCount, transferCount atomic.Int64
	defer tasks.Wait()
	ctx, cancel := context.WithTimeout(fixture.Context(), 2*time.Minute)
	defer cancel()
	meta, pool := clustertest.ConnectMeta(fixture, fixture.cluster), fixture.openPool(0)
	tasks.Go(func() {
		_, err := churn.Run(ctx, meta, churn.Options{Rate: 20, Seed: rand.Uint64(), OnOperation: func(churn.Operation) { operationCount.Add(1) }})
		assert.NoError(fixture, err)
	})
	for range 4 {
		tasks.Go(func() {
			for ctx.Err() == nil {
				payer, payee := rand.IntN(accountCount/2), accountCount/2+rand.IntN(accountCount/2)
				if _, err := pool.ExecContext(ctx, fmt.Sprintf("UPDATE accounts SET balance = balance + IF(id = %d, -1, 1) WHERE id IN (%[1]d, %d)", payer, payee)); err == nil {
					transferCount.Add(1)
				}
			}
		})
	}
	for operationCount.Load() < minOperationCount || transferCount.Load() < minTransferCount {
		require.NoError(fixture, ctx.Err())
		for _, key := range []string{"PRIMARY", "by_balance"} {
			statement := fmt.Sprintf("SELECT COUNT(*), SUM(balance), SUM(ABS(balance)) >= %d FROM accounts FORCE INDEX (%s)", 2*transferCount.Load(), key)
			require.Equal(fixture, fmt.Sprint(accountCount, ",0,1"), fixture.query(statement), statement)
		}
	}
}
