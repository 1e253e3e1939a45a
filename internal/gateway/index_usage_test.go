package gateway_test

import (
	"time"

	"github.com/stretchr/testify/require"
)

func testIndexSizesAndReadTimes(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, KEY by_a (a), KEY by_b (b))", "INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)")
	require.Equal(fixture, "2", fixture.query("SELECT id FROM t FORCE INDEX (by_a) WHERE a = 2"))
	for statement, expected := range map[string]string{
		"SELECT table_rows, data_length > 0, index_length > 0 FROM information_schema.tables WHERE table_schema = DATABASE()": "3,1,1",
		`SELECT index_name, entry_count, size_bytes > 0, last_read_at > NOW() - INTERVAL 1 HOUR FROM rangefill.indexes
			WHERE table_schema = DATABASE() AND index_name <> 'PRIMARY' ORDER BY index_name`: "by_a,3,1,1 | by_b,3,1,NULL",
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
