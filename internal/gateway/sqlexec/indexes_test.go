package sqlexec

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

// TestIndexes is not parallel, because it reads the process's metrics.
func TestIndexes(t *testing.T) {
	harness := newHarness(t)
	for name, test := range map[string]func(*testing.T){
		"maintenance":      harness.testMaintenance,
		"unique histories": harness.testUniqueHistories,
		"stale entries":    harness.testStaleEntries,
		"respelled entry":  harness.testRespelledEntry,
		"metadata reads":   harness.testMetadataReads,
		"outdated keys":    harness.testOutdatedKeys,
		"read counts":      harness.testReadCounts,
	} {
		t.Run(name, func(t *testing.T) {
			harness.resetData(t, setup.MydbData)
			test(t)
		})
	}
}

// run returns the rows of the last statement as text, or the first error as "error NUMBER".
func (harness *harness) run(ctx *sql.Context, statements ...string) (result string) {
	for _, statement := range statements {
		columns, iterator, _, err := harness.Query(ctx, statement)
		if err != nil {
			return fmt.Sprint("error ", sql.CastSQLError(err).Num)
		}
		if rows, _ := sql.RowIterToRows(ctx, iterator); len(columns) > 0 && strings.HasPrefix(statement, "SELECT") {
			result = fmt.Sprint(rows)
		}
	}
	return result
}

// setIndexState puts the only index of table t in a state, without a backfill.
func (harness *harness) setIndexState(t *testing.T, state pb.IndexState) {
	tables := harness.executor.cluster.Catalog
	table, err := tables.GetTable(t.Context(), "mydb", "t")
	require.NoError(t, err)
	_, err = tables.UpdateTable(t.Context(), table.TableId, func(next *pb.Table) error {
		next.Indexes[0].State = state
		return nil
	})
	require.NoError(t, err)
	// With a PublicTimestamp the state would be that of a drop.
	_, err = tables.UpdateTable(t.Context(), table.TableId, func(next *pb.Table) error {
		next.Indexes[0].PublicTimestamp = 0
		return nil
	})
	require.NoError(t, err)
}

const readEntries = "SELECT v, id FROM t FORCE INDEX (i)"

func (harness *harness) testMaintenance(t *testing.T) {
	ctx := harness.NewContext()
	for state, expected := range map[pb.IndexState]string{
		pb.IndexState_INDEX_STATE_DELETE_ONLY: "[[30 3]]",
		pb.IndexState_INDEX_STATE_WRITE_ONLY:  "[[11 1] [30 3] [40 4]]",
		pb.IndexState_INDEX_STATE_VALIDATING:  "[[11 1] [30 3] [40 4]]",
	} {
		require.Empty(t, harness.run(ctx, "DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT PRIMARY KEY, v INT, other INT, UNIQUE i (v))",
			"INSERT INTO t VALUES (1, 10, 0), (2, 20, 0), (3, 30, 0)"))
		harness.setIndexState(t, state)
		require.Equal(t, "error 1176", harness.run(ctx, readEntries))
		require.NotContains(t, harness.run(ctx, "SELECT index_name FROM information_schema.statistics WHERE table_name = 't'"), "[i]")
		require.Equal(t, "[[4]]", harness.run(ctx, "UPDATE t SET v = 11 WHERE id = 1", "DELETE FROM t WHERE id = 2",
			"UPDATE t SET other = 1 WHERE id = 3", "INSERT INTO t VALUES (4, 40, 0)", "SELECT id FROM t WHERE v = 40"))
		if state != pb.IndexState_INDEX_STATE_DELETE_ONLY {
			require.Equal(t, "error 1062", harness.run(ctx, "INSERT INTO t VALUES (5, 30, 0)"))
		}
		if state == pb.IndexState_INDEX_STATE_VALIDATING {
			waitContext, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
			require.Contains(t, harness.run(ctx.WithContext(waitContext), "REPLACE INTO t VALUES (5, 30, 0)"), "error", "validation could miss the duplicate")
			cancel()
		} else {
			require.Equal(t, "[[3] [5]]", harness.run(ctx, "REPLACE INTO t VALUES (5, 30, 0)", "SELECT id FROM t WHERE v = 30"), "an index that is not public must not delete a row")
			require.Empty(t, harness.run(ctx, "DELETE FROM t WHERE id = 5"))
		}
		harness.setIndexState(t, pb.IndexState_INDEX_STATE_PUBLIC)
		require.Equal(t, expected, harness.run(ctx, readEntries), state)
	}
}

// testUniqueHistories runs every pair of concurrent writes to two rows and one value.
func (harness *harness) testUniqueHistories(t *testing.T) {
	first, second := harness.NewContext(), harness.NewSession()
	require.Empty(t, harness.run(first, "CREATE TABLE t (id INT PRIMARY KEY, v INT, UNIQUE i (v))"))
	require.Empty(t, harness.run(second, "USE mydb"))
	// A row is absent, NULL or 7.
	setRow := map[string]string{
		"absent": "DELETE FROM t WHERE id = %d", "NULL": "INSERT INTO t VALUES (%d, NULL) ON DUPLICATE KEY UPDATE v = NULL",
		"7": "DELETE FROM t WHERE id = %[1]d; INSERT INTO t VALUES (%[1]d, 7)",
	}
	makeWrite := func(id int, value string) []string { return strings.Split(fmt.Sprintf(setRow[value], id), "; ") }
	for _, state := range []pb.IndexState{pb.IndexState_INDEX_STATE_WRITE_ONLY, pb.IndexState_INDEX_STATE_VALIDATING, pb.IndexState_INDEX_STATE_PUBLIC} {
		harness.setIndexState(t, state)
		for initial := range setRow {
			for firstValue := range setRow {
				for secondValue := range setRow {
					history := fmt.Sprintf("%s: row 1 goes from %s to %s while row 2 becomes %s", state, initial, firstValue, secondValue)
					require.Empty(t, harness.run(first, append([]string{"DELETE FROM t"}, makeWrite(1, initial)...)...), history)
					require.Empty(t, harness.run(first, append([]string{"BEGIN"}, makeWrite(1, firstValue)...)...), history)
					var outcome string
					var write sync.WaitGroup
					write.Go(func() { outcome = harness.run(second, append([]string{"BEGIN"}, makeWrite(2, secondValue)...)...) })
					if secondValue == "7" && (initial == "7" || firstValue == "7") {
						// The second write waits for the row lock of the value, or of the row that has it.
						time.Sleep(50 * time.Millisecond)
					} else {
						write.Wait()
					}
					require.Empty(t, harness.run(first, "COMMIT"), history)
					write.Wait()
					switch outcome += harness.run(second, "COMMIT"); {
					case secondValue == "7" && firstValue == "7":
						require.Equal(t, "error 1062", outcome, history)
					default:
						require.Empty(t, outcome, history)
					}
				}
			}
		}
	}
	require.Equal(t, harness.run(first, "SELECT v, id FROM t IGNORE INDEX (i) ORDER BY v, id"), harness.run(first, readEntries))
}

// testStaleEntries plants an entry whose row has another value, as an expired worker can.
func (harness *harness) testStaleEntries(t *testing.T) {
	ctx := harness.NewContext()
	require.Empty(t, harness.run(ctx, "CREATE TABLE t (id INT PRIMARY KEY, v INT, UNIQUE i (v))", "INSERT INTO t VALUES (1, 7)"))
	harness.setIndexState(t, pb.IndexState_INDEX_STATE_ABSENT)
	require.Empty(t, harness.run(ctx, "UPDATE t SET v = 8"))
	harness.setIndexState(t, pb.IndexState_INDEX_STATE_WRITE_ONLY)
	require.Empty(t, harness.run(ctx, "INSERT INTO t VALUES (2, 7)"))
}

// testRespelledEntry changes the entry of a duplicate but not its unique value. The entry could move
// from a span that validation has yet to read to one that it has read.
func (harness *harness) testRespelledEntry(t *testing.T) {
	ctx := harness.NewContext()
	require.Empty(t, harness.run(ctx, "CREATE TABLE t (id INT PRIMARY KEY, v CHAR(1) COLLATE utf8mb4_0900_ai_ci, KEY i (v))",
		"INSERT INTO t VALUES (1, 'b'), (2, 'b'), (3, 'c')"))
	tables := harness.executor.cluster.Catalog
	table, err := tables.GetTable(t.Context(), "mydb", "t")
	require.NoError(t, err)
	_, err = tables.UpdateTable(t.Context(), table.TableId, func(next *pb.Table) error {
		next.Indexes[0].IsUnique, next.Indexes[0].State = true, pb.IndexState_INDEX_STATE_VALIDATING
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, "error 1062", harness.run(ctx, "UPDATE t SET v = 'B' WHERE id = 1"))
	require.Empty(t, harness.run(ctx, "UPDATE t SET v = 'C' WHERE id = 3"))
}

func getReadCounts(t *testing.T) map[string]float64 {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	counts := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "rangefill_gateway_keys_read_total" {
				counts[metric.Label[0].GetValue()] = metric.Counter.GetValue()
			}
		}
	}
	return counts
}

func (harness *harness) testReadCounts(t *testing.T) {
	ctx := harness.NewContext()
	require.Empty(t, harness.run(ctx, "CREATE TABLE t (id INT PRIMARY KEY, customer_id INT, created_at DATETIME, status INT)",
		"INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900) SELECT i, i % 2, FROM_UNIXTIME(i), 0 FROM n",
		"CREATE INDEX i ON t (customer_id, created_at)"))
	for query, expected := range map[string][2]float64{
		"SELECT * FROM t WHERE customer_id = 1 ORDER BY created_at DESC LIMIT 20":                  {20, 20},
		"SELECT id FROM t WHERE customer_id = 1 ORDER BY created_at DESC LIMIT 20":                 {20, 0},
		"SELECT COUNT(*) FROM t WHERE customer_id = 1":                                             {450, 0},
		"SELECT MAX(created_at) FROM t WHERE customer_id = 1":                                      {1, 0},
		"SELECT * FROM (SELECT * FROM t) AS derived WHERE id = 5":                                  {0, 1},
		"UPDATE t SET status = 0 ORDER BY id DESC LIMIT 3":                                         {0, 3},
		"UPDATE t SET status = 0 WHERE customer_id = 1 ORDER BY created_at LIMIT 4":                {4, 4},
		"SELECT MIN(id), MAX(id) FROM t":                                                           {0, 2},
		"SELECT id FROM t WHERE id IN (SELECT status + 1 FROM t WHERE id <= 3) ORDER BY id":        {0, 4},
		"DELETE FROM t WHERE customer_id IN (SELECT id + 1 FROM t WHERE id = 3)":                   {0, 1},
		"SELECT y.status FROM t x LEFT JOIN t y ON y.id = x.status + 1 ORDER BY x.id DESC LIMIT 2": {0, 10},
		"SELECT id FROM t IGNORE INDEX (i) WHERE customer_id = 1":                                  {0, 900},
		"SELECT y.id FROM t x JOIN t y ON y.id = x.customer_id + 1 WHERE x.id <= 3":                {0, 6},
	} {
		before := getReadCounts(t)
		require.NotContains(t, harness.run(ctx, query), "error")
		after := getReadCounts(t)
		require.Equal(t, expected, [2]float64{after["entry"] - before["entry"], after["row"] - before["row"]}, "entries and rows read by %s", query)
	}
	before := getReadCounts(t)
	require.Empty(t, harness.run(ctx, "DELETE FROM t ORDER BY id LIMIT 5"))
	require.Equal(t, 5, int(getReadCounts(t)["row"]-before["row"]))
}

// countingStore counts the reads whose context has a counter.
type countingStore struct{ metakv.Store }

type readCounterKey struct{}

func countRead(ctx context.Context) {
	if counter, isCounted := ctx.Value(readCounterKey{}).(*atomic.Int64); isCounted {
		counter.Add(1)
	}
}

func (store countingStore) Get(ctx context.Context, key string) (metakv.Entry, error) {
	countRead(ctx)
	return store.Store.Get(ctx, key)
}

func (store countingStore) List(ctx context.Context, prefix string) ([]metakv.Entry, int64, error) {
	countRead(ctx)
	return store.Store.List(ctx, prefix)
}

// testMetadataReads checks that a new connection that uses a table in recent use does not read etcd.
func (harness *harness) testMetadataReads(t *testing.T) {
	require.Equal(t, "[]", harness.run(harness.NewContext(), "CREATE TABLE t (id INT PRIMARY KEY, at DATETIME)", "SELECT * FROM t"))
	var readCount atomic.Int64
	ctx := harness.NewSession().WithContext(context.WithValue(t.Context(), readCounterKey{}, &readCount))
	session := ctx.Session.(*Session)
	require.NoError(t, session.SelectDatabase(ctx, "mydb"))
	for _, text := range []string{
		"SET NAMES utf8mb4", "SELECT @@version_comment LIMIT 1", "BEGIN", "INSERT INTO t VALUES (1, NOW())", "COMMIT",
		"SELECT * FROM t x JOIN t y USING (id) WHERE x.id IN (SELECT id FROM t)", "UPDATE t SET at = NOW() ORDER BY id", "DELETE FROM t",
	} {
		statement, _, err := sqlparse.Parse(ctx, text, session.GetParserOptions())
		require.NoError(t, err)
		require.NoError(t, session.DescribeResult(ctx, statement, func(*sql.Context, sql.Schema) {}))
		require.NotContains(t, harness.run(ctx, text), "error")
		require.Zero(t, readCount.Load(), text)
	}
	harness.run(ctx, "SHOW TABLES")
	require.Positive(t, readCount.Load())
}
