package gateway_test

import (
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/sqlclient"
)

func testStatementStatistics(fixture *fixture) {
	runAs := func(sessionName, statement string, arguments ...any) string {
		result, err := queryText(fixture.Context(), fixture.getSession(sessionName), statement, arguments...)
		require.NoError(fixture, err, statement)
		return result
	}
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), KEY by_name (name))", "INSERT INTO t VALUES (1, 'secret'), (2, 'b'), (3, 'c')",
		"SELECT id FROM t WHERE id % 2 = 1 /* secret */", "PREPARE named FROM 'SELECT id FROM t WHERE id % 3 = 0'", "EXECUTE named", "UPDATE t SET name = 'd' WHERE name = 'secret'")
	runAs("b", "select id from t where id % ? = ?", 9, 8)
	_, err := fixture.getSession("b").ExecContext(fixture.Context(), "INSERT INTO t VALUES (1, 'secret')")
	require.Error(fixture, err)
	require.Equal(fixture, `INSERT INTO t VALUES (...),2,0,0,3,1,{"1062":1},,1 | SELECT id FROM t WHERE id % ? = ?,3,9,3,0,0,{},statement_statistics.t.PRIMARY,1 | `+
		"UPDATE t SET name = ? WHERE name = ?,1,1,0,1,0,{},statement_statistics.t.by_name,1", fixture.query(`
		SELECT digest_text, execution_count, rows_examined, rows_returned, rows_affected, error_count, errors_by_code, indexes_used,
			0 < p50_latency_ms AND p50_latency_ms <= p99_latency_ms AND p99_latency_ms <= max_latency_ms AND max_latency_ms <= total_latency_ms
		FROM rangefill.statements WHERE schema_name = DATABASE() ORDER BY 1`))

	const listing = "SELECT digest_text, execution_count, indexes_used FROM rangefill.statements WHERE digest_text LIKE '%statement_statistics.v%' ORDER BY 1"
	fixture.execute("CREATE VIEW v AS SELECT id FROM t WHERE id = 1", "CREATE USER analyst IDENTIFIED BY 'analyst'", "GRANT SELECT ON statement_statistics.v TO analyst",
		"SELECT * FROM statement_statistics.v", "SELECT id FROM statement_statistics.v")
	runAs("analyst", "USE statement_statistics")
	runAs("analyst", "SELECT * FROM statement_statistics.v")
	_, err = queryText(fixture.Context(), fixture.getSession("analyst"), listing)
	require.EqualValues(fixture, 1044, sqlclient.GetErrorNumber(err))
	fixture.execute("GRANT SELECT ON rangefill.statements TO analyst")
	require.Equal(fixture, "SELECT * FROM statement_statistics.v,1,", runAs("analyst", listing))
	fixture.execute("GRANT PROCESS ON *.* TO analyst")
	require.Equal(fixture, "SELECT * FROM statement_statistics.v,2, | SELECT id FROM statement_statistics.v,1,", runAs("analyst", listing))
}
