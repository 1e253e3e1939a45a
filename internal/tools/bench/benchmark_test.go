package bench

import (
	"database/sql"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/tools/workload"
)

var (
	rowCountFlag    = flag.Int64("rows", 10_000_000, "rows in the table, or in the imported file")
	clientCountFlag = flag.Int("clients", 8*runtime.GOMAXPROCS(0), "connections of the saturating runs; each sends one statement at a time")
)

// lowClientCount gives the latency of a cluster that has no queues.
const lowClientCount = 2

func startCluster(b *testing.B) *localcluster.Cluster {
	return clustertest.Start(b, localcluster.Config{StoreCount: 6, WorkerCount: 4, GatewayCount: 2, CoreCount: runtime.GOMAXPROCS(0)})
}

func executeStatement(b *testing.B, database *sql.DB, statement string) {
	_, err := database.ExecContext(b.Context(), statement)
	require.NoError(b, err, statement)
}

// statementCase is a statement that must return or change expectedRowCount rows.
type statementCase struct {
	name, text       string
	expectedRowCount int64
	makeArguments    func() []any
}

func makeStatementCases(rowCount int64) []statementCase {
	const table, batchRowCount, listLength, scanRowCount = workload.QualifiedTableName, 500, 100, 100_000
	const insert = "INSERT INTO " + table + " VALUES (?, ?, ?, 0, 100)"
	var insertCount atomic.Int64
	makeRow := func() []any {
		return []any{rowCount + insertCount.Add(1), 1 + rand.Int64N(rowCount/100), "2027-01-01 00:00:00"}
	}
	drawID := func() int64 { return 1 + rand.Int64N(rowCount-batchRowCount) }
	drawRange := func() []any { first := drawID(); return []any{first, first + batchRowCount - 1} }
	drawScanRange := func() []any {
		first := 1 + rand.Int64N(rowCount-scanRowCount)
		return []any{first, first + scanRowCount - 1}
	}
	return []statementCase{
		{"point_read", "SELECT * FROM " + table + " WHERE id = ?", 1, func() []any { return []any{drawID()} }},
		{"index_range_read", "SELECT * FROM " + table + " WHERE customer_id = ? ORDER BY created_at DESC LIMIT 20", 20,
			func() []any { return []any{int64(math.Pow(float64(rowCount/2000), rand.Float64()))} }},
		{"range_read_500", "SELECT * FROM " + table + " WHERE id BETWEEN ? AND ?", batchRowCount, drawRange},
		{"in_list_100", "SELECT * FROM " + table + " WHERE id IN (?" + strings.Repeat(", ?", listLength-1) + ")", listLength, func() (ids []any) {
			for index := range int64(listLength) {
				ids = append(ids, 1+index+listLength*rand.Int64N(rowCount/listLength))
			}
			return ids
		}},
		{"lookup_join_500", "SELECT b.status FROM " + table + " a JOIN " + table + " b ON b.id = a.customer_id WHERE a.id BETWEEN ? AND ?", batchRowCount, drawRange},
		{"count_100000", "SELECT COUNT(*) FROM " + table + " WHERE id BETWEEN ? AND ?", 1, drawScanRange},
		{"group_by_100000", "SELECT id % 10, SUM(amount_cents) FROM " + table + " WHERE id BETWEEN ? AND ? GROUP BY 1", 10, drawScanRange},
		{"top_10_of_100000", "SELECT * FROM " + table + " WHERE id BETWEEN ? AND ? ORDER BY amount_cents DESC LIMIT 10", 10, drawScanRange},
		{"insert", insert, 1, makeRow},
		{"indexed_update", "UPDATE " + table + " SET customer_id = customer_id + 1 WHERE id = ?", 1, func() []any { return []any{drawID()} }},
		{"insert_500", insert + strings.Repeat(", (?, ?, ?, 0, 100)", batchRowCount-1), batchRowCount, func() (arguments []any) {
			for range batchRowCount {
				arguments = append(arguments, makeRow()...)
			}
			return arguments
		}},
		{"update_500", "UPDATE " + table + " SET status = status + 1 WHERE id BETWEEN ? AND ?", batchRowCount, drawRange},
	}
}

// BenchmarkStatements measures closed-loop throughput and latency on a table with one index.
// ops/core-s counts the CPU time of all nodes, but not that of the clients.
func BenchmarkStatements(b *testing.B) {
	cluster := startCluster(b)
	dataset := workload.Dataset{RowCount: uint64(*rowCountFlag), Seed: rand.Uint64(), Keys: workload.IntegerKeys}
	require.NoError(b, workload.Load(b.Context(), clustertest.ConnectMeta(b, cluster), workload.LoadOptions{Dataset: dataset, RangeCount: 100}))
	database, err := cluster.OpenDatabase(workload.ConfigureDriver, func(config *mysql.Config) { config.InterpolateParams = true })
	require.NoError(b, err)
	defer database.Close()
	database.SetMaxIdleConns(*clientCountFlag)
	executeStatement(b, database, workload.CreateIndexStatement)
	for _, statement := range makeStatementCases(*rowCountFlag) {
		for _, protocol := range []string{"prepared", "text"} {
			for _, clientCount := range []int{lowClientCount, *clientCountFlag} {
				b.Run(fmt.Sprintf("%s/%s/clients=%d", statement.name, protocol, clientCount), func(b *testing.B) {
					runClosedLoop(b, cluster, database, statement, protocol == "prepared", clientCount)
				})
			}
		}
	}
}

func runClosedLoop(b *testing.B, cluster *localcluster.Cluster, database *sql.DB, statement statementCase, isPrepared bool, clientCount int) {
	query := func(arguments ...any) (*sql.Rows, error) { return database.Query(statement.text, arguments...) }
	write := func(arguments ...any) (sql.Result, error) { return database.Exec(statement.text, arguments...) }
	if isPrepared {
		prepared, err := database.PrepareContext(b.Context(), statement.text)
		require.NoError(b, err)
		defer prepared.Close()
		query, write = prepared.Query, prepared.Exec
	}
	send := func() (rowCount int64, err error) {
		if !strings.HasPrefix(statement.text, "SELECT") {
			result, err := write(statement.makeArguments()...)
			if err != nil {
				return 0, err
			}
			return result.RowsAffected()
		}
		rows, err := query(statement.makeArguments()...)
		if err != nil {
			return 0, err
		}
		defer rows.Close()
		for rows.Next() {
			rowCount++
		}
		return rowCount, rows.Err()
	}
	var startedCount atomic.Int64
	var mutex sync.Mutex
	var statistics workload.Statistics
	var clients errgroup.Group
	tracker := newUsageTracker(cluster)
	b.ResetTimer()
	for range clientCount {
		clients.Go(func() error {
			for startedCount.Add(1) <= int64(b.N) {
				startTime := time.Now()
				if rowCount, err := send(); err != nil || rowCount != statement.expectedRowCount {
					return fmt.Errorf("row_count=%d, expected %d: %w", rowCount, statement.expectedRowCount, err)
				}
				sample := workload.Sample{Latency: time.Since(startTime)}
				mutex.Lock()
				statistics.Add(sample)
				mutex.Unlock()
			}
			return nil
		})
	}
	require.NoError(b, clients.Wait())
	b.StopTimer()
	usage, latency := tracker.measureUsage(), statistics.Summarize().Reads
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(float64(b.N)/usage.cpuSeconds, "ops/core-s")
	b.ReportMetric(1e6*usage.cpuSecondsByRole[node.RoleGateway]/float64(b.N), "gateway-us/op")
	b.ReportMetric(latency.P50Milliseconds, "p50-ms")
	b.ReportMetric(latency.P99Milliseconds, "p99-ms")
}
