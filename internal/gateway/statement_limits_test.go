package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

// nestTemplate substitutes operand for # in template, depth times.
func nestTemplate(template, operand string, depth int) string {
	for range depth {
		operand = strings.Replace(template, "#", operand, 1)
	}
	return operand
}

// makeList joins count copies of template, in which # is the index.
func makeList(template string, count int) string {
	items := make([]string, count)
	for index := range items {
		items[index] = strings.ReplaceAll(template, "#", fmt.Sprint(index))
	}
	return strings.Join(items, ", ")
}

// getErrorNumber returns 0 if statement succeeds. The gateway must reply.
func (fixture *fixture) getErrorNumber(statement string) int {
	ctx, cancel := context.WithTimeout(fixture.Context(), time.Minute)
	defer cancel()
	_, err := queryText(ctx, fixture.getSession("a"), statement)
	require.False(fixture, err != nil && sqlclient.GetErrorNumber(err) == 0, "%.80s: %v", statement, err)
	return int(sqlclient.GetErrorNumber(err))
}

func TestStatementsHaveBoundedTimeAndMemory(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{
		MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1, Environment: []string{"RANGEFILL_MAX_HEAP_BYTES=256MiB"},
	})
	for name, test := range map[string]func(*fixture){
		"cancellation": testCancellationOfExpressions, "nesting": testExponentialExpansion, "session_memory": testSessionMemory,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, cluster, name)) })
	}
}

// testCancellationOfExpressions has statements that each take many minutes to complete.
func testCancellationOfExpressions(fixture *fixture) {
	commonTables := "WITH c0 AS (SELECT 1 IN (" + makeList("#", 50_000) + ") a)"
	for index := range 15 {
		commonTables += fmt.Sprintf(", c%d AS (SELECT x.a FROM c%d x, c%[2]d y)", index+1, index)
	}
	fixture.execute("SET max_execution_time = 100")
	for _, statement := range []string{
		commonTables + " SELECT * FROM c15",
		"SELECT " + makeList("a + #", 15_000) + " FROM (SELECT 1 a) t GROUP BY " + makeList("a + #", 15_000),
		"SELECT REPEAT('a', 2000000) REGEXP CONCAT(REPEAT('[ab]{0,1000}', 50), 'c')",
		"SELECT REGEXP_REPLACE(REPEAT('a', 1000000), '(?:a*b|c{99})|a', 'x')",
		"SELECT FIND_IN_SET(REPEAT('é', 1000000), REPEAT(',', 3000000))",
		"SELECT JSON_CONTAINS(CONCAT('[', REPEAT('0,', 50000), '1]'), CONCAT('[', REPEAT('1,', 50000), '1]'))",
		"SELECT " + makeList("LENGTH(REVERSE(REPEAT('a', 4000000 + #)))", 10_000),
	} {
		require.Equal(fixture, 3024, fixture.getErrorNumber(statement), "%.80s", statement)
	}
}

func testExponentialExpansion(fixture *fixture) {
	for _, template := range []string{
		"(# BETWEEN 0 AND 2)", "NULLIF(#, 2)", "CASE # WHEN 3 THEN 1 WHEN 2 THEN 1 ELSE 1 END", "((#, a) < (1, 2))", "((1, 0) < (#, a))", "((#, a) IN ((5, 2), (1, 1)))",
		"((# IN (SELECT 1)) BETWEEN 0 AND 2)",
	} {
		require.Equal(fixture, "1", fixture.query("SELECT "+nestTemplate(template, "a", 6)+" FROM (SELECT 1 a) t"), template)
		require.Equal(fixture, 1436, fixture.getErrorNumber("SELECT "+nestTemplate(template, "a", 40)+" FROM (SELECT 1 a) t"), template)
	}
	for _, template := range []string{"(# IN (SELECT 1))", "(# >= ALL (SELECT 1))"} {
		require.Equal(fixture, "0 | 1", fixture.query("SELECT "+nestTemplate(template, "a", 40)+" FROM (SELECT 0 a UNION ALL SELECT 1) t"), template)
	}
	require.Equal(fixture, "NULL", fixture.query("SELECT JSON_DEPTH("+nestTemplate("JSON_EXTRACT(#, '$', '$')", "JSON_QUOTE(REPEAT('a', 999))", 40)+")"))
	require.Equal(fixture, "NULL", fixture.query("SELECT LENGTH(JSON_PRETTY(CONCAT(REPEAT('[', 99), REPEAT('1,', 400000), 1, REPEAT(']', 99))))"))
	require.Equal(fixture, 1235, fixture.getErrorNumber("SHOW TABLES WHERE (WITH c AS (SELECT 1 a) SELECT a FROM c)"))
	require.Equal(fixture, 3157, fixture.getErrorNumber("SELECT "+nestTemplate("JSON_EXTRACT(#, '$', '$.absent')", "'1'", 110)))
	require.Equal(fixture, 3699, fixture.getErrorNumber("SELECT REGEXP_REPLACE(REPEAT('a', 2000000), CONCAT('a', REPEAT('()', 900)), 'b')"))
}

// testSessionMemory exceeds the budget of 171 MiB with values of 4 MB.
func testSessionMemory(fixture *fixture) {
	fixture.execute(`SET @text = CONCAT('SELECT "', REPEAT('a', 4000000), '"')`)
	for allocation, release := range map[string]string{"SET @v%d = @text": "SET @v%d = NULL", "PREPARE p%d FROM @text": "DEALLOCATE PREPARE p%d"} {
		count, errorNumber := 0, 0
		for ; errorNumber == 0 && count < 50; count++ {
			errorNumber = fixture.getErrorNumber(fmt.Sprintf(allocation, count))
		}
		require.Equal(fixture, 1038, errorNumber, allocation)
		require.Greater(fixture, count, 15, "the earlier allocations were not released")
		for index := range count - 1 {
			fixture.execute(fmt.Sprintf(release, index))
		}
	}
	require.Equal(fixture, 1231, fixture.getErrorNumber("SET session_track_system_variables = @text"))
	require.Equal(fixture, 1038, fixture.getErrorNumber("SELECT "+makeList("@text", 50)))
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, data LONGBLOB)")
	require.Equal(fixture, 1038, fixture.getErrorNumber("INSERT INTO t VALUES "+makeList("(#, @text)", 50)))
	for range 2 {
		fixture.execute("BEGIN")
		rowCount, errorNumber := 0, 0
		for ; errorNumber == 0 && rowCount < 50; rowCount++ {
			errorNumber = fixture.getErrorNumber(fmt.Sprintf("INSERT INTO t VALUES (%d, @text)", rowCount))
		}
		require.Equal(fixture, 1038, errorNumber)
		require.Greater(fixture, rowCount, 15, "the earlier transaction was not released")
		fixture.execute("ROLLBACK")
	}
	require.Equal(fixture, "0", fixture.query("SELECT COUNT(*) FROM t"))
}
