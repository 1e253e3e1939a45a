package gateway_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
)

// TestSequences runs one test at a time, because they delete counters and count forwarded statements.
func TestSequences(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2})
	for name, test := range map[string]func(*fixture){
		"concurrent_batches": testConcurrentBatches, "repeated_row_ids": testRepeatedRowIDs,
		"initial_counter": testCounterIsPublishedWithTable, "hot_row": testGeneratingStatementIsNotForwarded, "retries": testRetriesReuseValues,
		"cached_counter": testCachedCounterIsNotLowered, "lock_wait": testWaitingInsertTakesNewValue, "upsert_collision": testUpsertSkipsExistingValue,
		"failing_query": testFailingQueryTakesNoValues, "recovery_margin": testValueBeyondMarginAdvancesPosition,
		"prefetch": testNextBlockIsReservedEarly, "prefetch_in_rewrites": testPrefetchedValuesAscendThroughRewrites,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, cluster, name)) })
	}
}

func testConcurrentBatches(fixture *fixture) {
	const clientCount, batchCount = 8, 20
	fixture.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, batch INT)")
	var group errgroup.Group
	for client := range clientCount {
		pool := fixture.openPool(client)
		group.Go(func() (err error) {
			for index := 0; index < batchCount && err == nil; index++ {
				rows := strings.Repeat(fmt.Sprintf(",(%d)", client*batchCount+index), 1+10*index)
				_, err = pool.ExecContext(fixture.Context(), "INSERT INTO t (batch) VALUES "+rows[1:])
			}
			return err
		})
	}
	require.NoError(fixture, group.Wait())
	require.Empty(fixture, fixture.query("SELECT batch FROM t GROUP BY batch HAVING MAX(id) - MIN(id) + 1 <> COUNT(*)"))
}

// testRepeatedRowIDs deletes the counter, as accept-old-meta does, while a gateway still holds a block.
func testRepeatedRowIDs(fixture *fixture) {
	meta := clustertest.ConnectMeta(fixture, fixture.cluster)
	for _, statements := range [][]string{
		{"BEGIN", "INSERT INTO t VALUES (3)", "COMMIT"}, {"INSERT INTO t VALUES (3)"}, {"INSERT IGNORE INTO t VALUES (3)"}, {"REPLACE INTO t VALUES (3)"},
	} {
		fixture.execute("DROP TABLE IF EXISTS t", "CREATE TABLE t (v INT)", "INSERT INTO t VALUES (1)"+strings.Repeat(", (1)", 98), "INSERT INTO t VALUES (1)")
		_, err := meta.KV.Commit(fixture.Context(), nil, metakv.DeletePrefix(metakv.SequencePrefix))
		require.NoError(fixture, err)
		_, err = fixture.getSession("b").ExecContext(fixture.Context(), "INSERT INTO t VALUES (2), (2)")
		require.NoError(fixture, err)
		fixture.execute(statements...)
		require.Equal(fixture, "1,100 | 2,2 | 3,1", fixture.query("SELECT v, COUNT(*) FROM t GROUP BY v ORDER BY v"), statements)
	}
}

func testCounterIsPublishedWithTable(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT=1000")
	meta := clustertest.ConnectMeta(fixture, fixture.cluster)
	table, err := catalog.New(concurrency.System, meta.KV, meta).GetTable(fixture.Context(), fixture.database, "t")
	require.NoError(fixture, err)
	counter, err := meta.KV.Get(fixture.Context(), catalog.MakeSequenceKey(table.Table, 0))
	require.NoError(fixture, err)
	require.Equal(fixture, table.Revision, counter.CreateRevision)
	fixture.execute("INSERT INTO t VALUES ()")
	require.Equal(fixture, "1000", fixture.query("SELECT id FROM t"))
}

func testGeneratingStatementIsNotForwarded(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, n BIGINT, revision INT AUTO_INCREMENT UNIQUE)", "INSERT INTO t (id, n) VALUES (1, 0)")
	originIndex := fixture.startContention()
	pool := fixture.openPool(originIndex)
	isForwarded := func(statement string) bool {
		forwardCount := fixture.countForwards(originIndex)
		_, err := pool.ExecContext(fixture.Context(), statement)
		require.NoError(fixture, err)
		return fixture.countForwards(originIndex) > forwardCount
	}
	waitUntil(fixture, func() bool { return isForwarded("UPDATE t SET n = n + 1 WHERE id = 1") })
	require.False(fixture, isForwarded("REPLACE INTO t (id, n) VALUES (1, 0)"))

	// This statement meets the hot row before it generates a value.
	fixture.execute("CREATE TABLE log (id INT AUTO_INCREMENT PRIMARY KEY, n BIGINT)")
	isForwarded("INSERT INTO log VALUES ()" + strings.Repeat(", ()", 98))
	isForwarded("INSERT INTO log VALUES ()")
	waitUntil(fixture, func() bool { return isForwarded("UPDATE t SET n = n + 1 WHERE id = 1") })
	isForwarded("INSERT INTO log (n) SELECT n FROM t WHERE id = 1 FOR UPDATE")
	require.Equal(fixture, "101", fixture.query("SELECT MAX(id) FROM log"))
}

func testRetriesReuseValues(fixture *fixture) {
	const clientCount, upsertCount = 8, 20
	fixture.execute("CREATE TABLE t (id SMALLINT AUTO_INCREMENT PRIMARY KEY, u INT UNIQUE, n INT DEFAULT 0)")
	var group errgroup.Group
	for client := range clientCount {
		pool := fixture.openPool(client)
		group.Go(func() (err error) {
			for index := 0; index < upsertCount && err == nil; index++ {
				_, err = pool.ExecContext(fixture.Context(), "INSERT INTO t (u) VALUES (1), (2) ON DUPLICATE KEY UPDATE n = n + 1")
			}
			return err
		})
	}
	require.NoError(fixture, group.Wait())
	fixture.execute("INSERT INTO t VALUES ()")
	require.Equal(fixture, fmt.Sprint(2*clientCount*upsertCount+1), fixture.query("SELECT MAX(id) FROM t"))
}

func testNextBlockIsReservedEarly(fixture *fixture) {
	const initialRowCount, batchLength, batchCount = 16_000, 16, 300
	fixture.execute("CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO t VALUES ()"+strings.Repeat(",()", initialRowCount-1))
	meta := clustertest.ConnectMeta(fixture, fixture.cluster)
	tables := catalog.New(concurrency.System, meta.KV, meta)
	table, err := tables.GetTable(fixture.Context(), fixture.database, "t")
	require.NoError(fixture, err)
	nextID := uint64(initialRowCount + 1)
	for range batchCount {
		fixture.execute("INSERT INTO t VALUES ()" + strings.Repeat(",()", batchLength-1))
		nextID += batchLength
		require.Eventually(fixture, func() bool {
			counter, _ := tables.GetAutoIncrement(fixture.Context(), table.Table)
			return counter >= nextID+batchLength
		}, time.Minute, time.Millisecond, "the next batch would wait for meta")
		require.Contains(fixture, fixture.query("SHOW CREATE TABLE t"), fmt.Sprint("AUTO_INCREMENT=", nextID))
	}
	require.Empty(fixture, fixture.query("SELECT 1 FROM t HAVING MAX(id) <> COUNT(*)"), "one gateway leaves no gap")
}

// testPrefetchedValuesAscendThroughRewrites moves the counter to other keys. It deletes each row, so that no conflict hides a repeated value.
func testPrefetchedValuesAscendThroughRewrites(fixture *fixture) {
	const batchLength = 16
	fixture.execute("CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, v INT)")
	var isDone atomic.Bool
	var issuedIDs sync.Map
	var group errgroup.Group
	for gatewayIndex := range 2 {
		pool := fixture.openPool(gatewayIndex)
		group.Go(func() error {
			for batchCount, lastID := 0, int64(0); batchCount < 100 || !isDone.Load(); batchCount++ {
				result, err := pool.ExecContext(fixture.Context(), "INSERT INTO t VALUES ()"+strings.Repeat(",()", batchLength-1))
				if err != nil {
					return err
				}
				firstID, _ := result.LastInsertId()
				for id := firstID; id < firstID+batchLength; id++ {
					if _, isRepeated := issuedIDs.Swap(id, nil); isRepeated || id <= lastID {
						return fmt.Errorf("id=%d is repeated, or not above last_id=%d", id, lastID)
					}
					lastID = id
				}
				if _, err := pool.ExecContext(fixture.Context(), "DELETE FROM t WHERE id BETWEEN ? AND ?", firstID, lastID); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for range 3 {
		fixture.execute("ALTER TABLE t MODIFY v VARCHAR(20)", "ALTER TABLE t MODIFY v INT")
	}
	isDone.Store(true)
	require.NoError(fixture, group.Wait())
}
