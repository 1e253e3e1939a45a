package gateway_test

import (
	"time"

	"github.com/stretchr/testify/require"
)

func testIndexSizesAndReadTimes(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, KEY by_a (a), KEY by_b (b))", "INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)",
		"INSERT INTO t VALUES (3, 3, 3), (4, 4, 4) ON DUPLICATE KEY UPDATE b = 9", "REPLACE INTO t VALUES (4, 4, 8), (5, 5, 5)",
		"BEGIN", "INSERT INTO t VALUES (6, 6, 6), (7, 7, 7)", "UPDATE t SET b = 0 WHERE id = 6", "DELETE FROM t WHERE id IN (1, 7)", "INSERT INTO t VALUES (1, 0, 2)", "COMMIT")
	require.Equal(fixture, "2", fixture.query("SELECT id FROM t FORCE INDEX (by_a) WHERE a = 2"))
	for statement, expected := range map[string]string{
		"SELECT table_rows, data_length > 0, index_length > 0 FROM information_schema.tables WHERE table_schema = DATABASE()": "6,1,1",
		`SELECT index_name, entry_count, size_bytes > 0, last_read_at > NOW() - INTERVAL 1 HOUR FROM rangefill.indexes
			WHERE table_schema = DATABASE() AND index_name <> 'PRIMARY' ORDER BY index_name`: "by_a,6,1,1 | by_b,6,1,NULL",
	} {
		var actual string
		for deadline := time.Now().Add(30 * time.Second); actual != expected && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			var err error
			actual, err = queryText(fixture.Context(), fixture.getSession("b"), statement)
			require.NoError(fixture, err)
		}
		require.Equal(fixture, expected, actual)
	}
}
