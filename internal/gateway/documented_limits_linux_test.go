package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

// limitCase is one limit of docs/sql.md.
type limitCase struct {
	name string
	// acceptedSize is the documented value, less any overhead of the statement or the encoding.
	acceptedSize int
	// makeStatements returns statements that run in an empty database until one fails.
	makeStatements func(size int) []string
	// expectedOutcome is the error or warning at ten times acceptedSize.
	expectedOutcome int
	// isQuery is set if makeStatements returns one query, which also runs as a view.
	isQuery bool
}

func makeQueryCase(name string, acceptedSize, expectedOutcome int, makeQuery func(size int) string) limitCase {
	return limitCase{name, acceptedSize, func(size int) []string { return []string{makeQuery(size)} }, expectedOutcome, true}
}

// makeStatementCase substitutes the size for %d in format.
func makeStatementCase(name string, acceptedSize, expectedOutcome int, setup, format string) limitCase {
	return limitCase{name, acceptedSize, func(size int) []string { return []string{setup, fmt.Sprintf(format, size)} }, expectedOutcome, false}
}

// makeViewChain returns the statements for viewCount views, each of which substitutes its predecessor for # in template, and a query of the last.
func makeViewChain(template string, viewCount int) []string {
	statements := []string{"CREATE VIEW v0 AS SELECT 1 a"}
	for index := 1; index < viewCount; index++ {
		statements = append(statements, fmt.Sprintf("CREATE VIEW v%d AS %s", index, strings.ReplaceAll(template, "#", fmt.Sprint("v", index-1))))
	}
	return append(statements, fmt.Sprint("SELECT * FROM v", viewCount-1))
}

func makeUnion(operand string, count int) string {
	return operand + strings.Repeat(" UNION ALL "+operand, count-1)
}

func listSchemaLimits() []limitCase {
	const blobTable = "CREATE TABLE t (id INT PRIMARY KEY, a LONGBLOB, b LONGBLOB, c LONGBLOB, d LONGBLOB)"
	return []limitCase{
		{"row bytes", (16<<20 - 64) / 4, func(size int) []string {
			return []string{blobTable, "INSERT INTO t VALUES (1, " + makeList(fmt.Sprintf("REPEAT('a', %d)", size), 4) + ")"}
		}, 1118, false},
		{"row of many values", 15, func(size int) []string {
			return []string{"CREATE TABLE t (" + makeList("c# LONGBLOB", size) + ")", "INSERT INTO t VALUES (" + makeList("REPEAT('a', 1100000)", size) + ")"}
		}, 1118, false},
		{"updated row bytes", (16<<20 - 64) / 4, func(size int) []string {
			return []string{blobTable, "INSERT INTO t (id) VALUES (1)", "UPDATE t SET " + strings.ReplaceAll("a = #, b = #, c = #, d = #, a = #", "#", fmt.Sprintf("REPEAT('a', %d)", size))}
		}, 1118, false},
		makeStatementCase("key prefix", 3072, 1071, blobTable, "CREATE INDEX k ON t (a(%d))"),
		{"index entry", 32<<10 - 64, func(size int) []string {
			return []string{
				"CREATE TABLE t (id INT PRIMARY KEY, a VARBINARY(65535), KEY (a))", fmt.Sprintf("INSERT INTO t VALUES (1, REPEAT('a', %d))", min(size, 65_535)),
			}
		}, 1071, false},
		{"table columns", 4096, func(size int) []string {
			return []string{"CREATE TABLE t (" + makeList("c# TINYINT", size) + ")", "INSERT INTO t VALUES ()", "CREATE VIEW v AS SELECT * FROM t", "SELECT * FROM v"}
		}, 1117, false},
		{"indexes", 64, func(size int) []string {
			return []string{"CREATE TABLE t (id INT PRIMARY KEY, a INT, " + makeList("KEY k# (a)", size) + ")", "INSERT INTO t VALUES (1, 1)"}
		}, 1069, false},
		{"key parts", 16, func(size int) []string {
			return []string{"CREATE TABLE t (" + makeList("c# INT", size) + ")", "CREATE INDEX k ON t (" + makeList("c#", size) + ")"}
		}, 1070, false},
		{"identifier", 64, func(size int) []string { return []string{"CREATE TABLE " + strings.Repeat("t", size) + " (a INT)"} }, 1059, false},
		{"column name", 64, func(size int) []string { return []string{"CREATE TABLE t (" + strings.Repeat("c", size) + " INT)"} }, 1059, false},
		{"accounts of a statement", 30_000, func(size int) []string {
			accounts := makeList("u#", size)
			return []string{"CREATE USER " + accounts, "DROP USER " + accounts}
		}, 1235, false},
		{"view name", 64, func(size int) []string { return []string{"CREATE VIEW " + strings.Repeat("v", size) + " AS SELECT 1"} }, 1059, false},
	}
}

func listStatementLimits() []limitCase {
	return []limitCase{
		{"select list", 65_000, func(size int) []string { return []string{"SELECT " + makeList("1 c#", size)} }, 1038, false},
		{"aggregates", 20_000, func(size int) []string { return []string{"SELECT " + makeList("SUM(n + #)", size) + " FROM other.t"} }, 1038, false},
		makeQueryCase("window calls", 4096, 1117, func(size int) string { return "SELECT " + makeList("RANK() OVER () c#", size) + " FROM other.t" }),
		makeQueryCase("chained operators", 19_990, 1436, func(size int) string { return "SELECT 1" + strings.Repeat(" + 1", size) + " a" }),
		makeQueryCase("disjunction", 9_990, 1436, func(size int) string {
			return "SELECT id FROM other.t WHERE " + strings.ReplaceAll(makeList("id > #", size), ",", " OR")
		}),
		{"sort keys", 25_000, func(size int) []string {
			return []string{"SELECT id FROM other.t ORDER BY " + makeList("n + 1 + 1", size)}
		}, 1038, false},
		makeQueryCase("nested calls", 199, 1436, func(size int) string {
			return "SELECT " + strings.Repeat("ABS(", size) + "1" + strings.Repeat(")", size) + " a"
		}),
		makeQueryCase("nested subqueries", 199, 1436, func(size int) string {
			return "SELECT " + strings.Repeat("(SELECT ", size) + "1" + strings.Repeat(" a)", size) + " a"
		}),
		makeQueryCase("nested derived tables", 199, 1436, func(size int) string {
			return strings.Repeat("SELECT a FROM (", size) + "SELECT 1 a" + strings.Repeat(") t", size)
		}),
		makeQueryCase("union operands", 9_990, 1436, func(size int) string { return makeUnion("SELECT 1 a", size) }),
		makeQueryCase("joined tables", 61, 1116, func(size int) string { return "SELECT 1 a FROM " + makeList("other.t t#", size) }),
		{"operators of common tables", 9, func(size int) []string {
			return []string{"WITH " + makeList("c# AS (SELECT 1"+strings.Repeat(" + 1", 11_000)+" a)", size) + " SELECT a FROM c0"}
		}, 1436, false},
		makeQueryCase("comparisons of a CASE", 250, 1436, func(size int) string {
			return "SELECT CASE a" + strings.Repeat(" + a", 125) + strings.Repeat(" WHEN 0 THEN 0", size) + " END b FROM (SELECT 1 a) t"
		}),
		makeQueryCase("function result", 64<<20, 1301, func(size int) string { return fmt.Sprintf("SELECT LENGTH(REPEAT('a', %d)) a", size) }),
		makeQueryCase("regular expression", 50_000, 3699, func(size int) string {
			return fmt.Sprintf("SELECT REGEXP_INSTR(REPEAT('a', %d), 'b{1000}') a", size)
		}),
		// The bound limits the memory of the test itself.
		{"packet", 64<<20 - 64, func(size int) []string {
			return []string{"SELECT LENGTH('" + strings.Repeat("a", min(size, 65<<20)) + "')"}
		}, 1153, false},
		makeStatementCase("system variable", 4096, 1231, "SET @a = 1", "SET session_track_system_variables = REPEAT('a', %d)"),
		{"parameters", 65_535, func(size int) []string { return []string{"PREPARE p FROM 'SELECT 1 IN (" + makeList("?", size) + ")'"} }, 1390, false},
		{"prepared statements", 16_382, func(size int) []string {
			return strings.Split(makeList("PREPARE p# FROM 'SELECT 1'", size), ", ")
		}, 1461, false},
	}
}

func listViewLimits() []limitCase {
	return []limitCase{
		{"view depth", 61, func(size int) []string { return makeViewChain("SELECT a FROM #", size) }, 1116, false},
		{"view references", 1000, func(size int) []string {
			return []string{"CREATE VIEW v AS SELECT 1 a", makeUnion("SELECT a FROM v", size)}
		}, 1116, false},
		{"exponential view references", 9, func(size int) []string { return makeViewChain("SELECT x.a FROM # x, # y", size) }, 1116, false},
		{"view bytes", 1<<20 - 64, func(size int) []string {
			return []string{"CREATE VIEW v AS SELECT LENGTH('" + strings.Repeat("a", size) + "') a", "SELECT a FROM v"}
		}, 1235, false},
		{"bytes of all views", 16, func(size int) []string {
			return []string{"CREATE VIEW v AS SELECT LENGTH('" + strings.Repeat("a", 1<<20-64) + "') a", makeUnion("SELECT a FROM v", size)}
		}, 1116, false},
		{"operators of all views", 5, func(size int) []string {
			return makeViewChain("SELECT (SELECT a FROM #)"+strings.Repeat(" + 1", 9_900)+" a", size)
		}, 1436, false},
	}
}

// runStatements returns the number of the first error, or else of the last statement's first warning, or 0. It uses a new database and connection.
func (fixture *fixture) runStatements(statements []string) int {
	fixture.execute("DROP DATABASE IF EXISTS "+fixture.database, "CREATE DATABASE "+fixture.database)
	pool := fixture.openPool(0, func(config *mysql.Config) { config.MaxAllowedPacket = 1 << 30 })
	defer pool.Close()
	ctx, cancel := context.WithTimeout(fixture.Context(), 2*time.Minute)
	defer cancel()
	session, err := pool.Conn(ctx)
	require.NoError(fixture, err)
	defer session.Close()
	for _, statement := range statements {
		if _, err := session.ExecContext(ctx, statement); err != nil {
			require.NotZero(fixture, sqlclient.GetErrorNumber(err), "%.80s: %v", statement, err)
			fixture.Logf("%.60s: %.150v", statement, err)
			return int(sqlclient.GetErrorNumber(err))
		}
	}
	warnings, err := queryText(ctx, session, "SHOW WARNINGS LIMIT 1")
	require.NoError(fixture, err)
	var warningNumber int
	_, _ = fmt.Sscanf(warnings, "Warning,%d", &warningNumber)
	return warningNumber
}

// startOtherAccount runs a write and a read in a loop until the test ends, and requires that none fails.
func startOtherAccount(t *testing.T, cluster *localcluster.Cluster) {
	fixture := newFixture(t, cluster, "other")
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 0)", "CREATE USER other IDENTIFIED BY 'other'", "GRANT ALL ON other.* TO other")
	session := fixture.getSession("other")
	var client errgroup.Group
	client.Go(func() error {
		for count := 1; t.Context().Err() == nil; count++ {
			if _, err := session.ExecContext(context.Background(), "UPDATE other.t SET n = n + 1 WHERE id = 1"); err != nil {
				return err
			}
			if actual, err := queryText(context.Background(), session, "SELECT n FROM other.t"); err != nil || actual != fmt.Sprint(count) {
				return fmt.Errorf("n=%s, expected %d: %w", actual, count, err)
			}
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})
	t.Cleanup(func() { assert.NoError(t, client.Wait(), "a statement of the other account") })
}

func TestDocumentedLimits(t *testing.T) {
	const maxHeapBytes = 512 << 20
	cluster := clustertest.Start(t, localcluster.Config{
		MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1, Environment: []string{fmt.Sprint("RANGEFILL_MAX_HEAP_BYTES=", maxHeapBytes)},
	})
	process, err := procfs.NewProc(cluster.GetPID("gateway-1"))
	require.NoError(t, err)
	startOtherAccount(t, cluster)
	for index, test := range slices.Concat(listSchemaLimits(), listStatementLimits(), listViewLimits()) {
		t.Run(test.name, func(t *testing.T) {
			fixture := newFixture(t, cluster, fmt.Sprint("limit_", index))
			for _, step := range []struct{ size, expected int }{{test.acceptedSize, 0}, {10 * test.acceptedSize, test.expectedOutcome}} {
				scripts := [][]string{test.makeStatements(step.size)}
				if test.isQuery {
					scripts = append(scripts, []string{"CREATE VIEW v AS " + scripts[0][0], "SELECT * FROM v"})
				}
				for _, script := range scripts {
					// Past a limit, a statement may exhaust the memory before that limit is checked.
					if actual := fixture.runStatements(script); step.expected == 0 || actual != 1038 {
						assert.Equal(t, step.expected, actual, "size=%d: %.60s", step.size, script[0])
					}
				}
			}
		})
	}
	t.Run("many large values", func(t *testing.T) { testManyLargeValues(newFixture(t, cluster, "large_values")) })
	t.Run("many aliases", func(t *testing.T) {
		statement := "SELECT " + makeList("n c#", 60_000) + " FROM other.t ORDER BY " + makeList("c#", 60_000)
		require.Equal(t, 3024, newFixture(t, cluster, "aliases").runStatements([]string{"SET max_execution_time = 3000", statement}))
	})
	t.Run("many windows", func(t *testing.T) {
		require.Equal(t, 1117, newFixture(t, cluster, "windows").runStatements([]string{"SELECT " + makeList("RANK() OVER ()", 4097)}))
	})
	t.Run("oversized row", func(t *testing.T) { testOversizedRowIsNotEncoded(newFixture(t, cluster, "oversized_row")) })
	status, err := process.NewStatus()
	require.NoError(t, err)
	t.Logf("peak_mebibytes=%d", status.VmHWM>>20)
	require.Less(t, status.VmHWM, uint64(3*maxHeapBytes))
}

// testManyLargeValues has statements that would each hold 2.4 GB, in values that are within the limit of a result.
func testManyLargeValues(fixture *fixture) {
	const value, valueCount = "REPEAT('a', 60000000)", 40
	setup := []string{"CREATE TABLE t (id INT PRIMARY KEY, " + makeList("c# LONGBLOB", valueCount) + ")", "INSERT INTO t (id) VALUES (1)"}
	for _, statement := range []string{
		"SELECT LENGTH(GREATEST(" + makeList(value, valueCount) + "))",
		"SELECT LENGTH(" + nestTemplate("GREATEST("+value+", #)", "'a'", valueCount) + ")",
		"INSERT INTO t VALUES (2, " + makeList(value, valueCount) + ")",
		"UPDATE t SET " + makeList("c# = "+value, valueCount),
	} {
		assert.Equal(fixture, 1038, fixture.runStatements(append(setup, statement)), "%.60s", statement)
	}
}

// testOversizedRowIsNotEncoded reads from the error how much of a row was copied.
func testOversizedRowIsNotEncoded(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, a LONGBLOB, b LONGBLOB, c LONGBLOB)", "INSERT INTO t (id) VALUES (1)")
	for _, template := range []string{"INSERT INTO t VALUES (2, #, #, #)", "UPDATE t SET a = #, b = #, c = #"} {
		// A row of up to 64 MiB is copied whole, because IGNORE or an upsert may discard it.
		for valueBytes, copiedCount := range map[int]int{10_000_000: 3, 35_000_000: 2} {
			_, err := fixture.getSession("a").ExecContext(fixture.Context(), strings.ReplaceAll(template, "#", fmt.Sprintf("REPEAT('a', %d)", valueBytes)))
			assert.Regexp(fixture, fmt.Sprintf(`^Error 1118 .* %d\d\d bytes`, copiedCount*valueBytes/100), err, template)
		}
	}
}
