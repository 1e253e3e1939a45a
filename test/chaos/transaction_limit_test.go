package chaos

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

// The largest transaction needs a gateway with 4 GiB, so TestDocumentedLimits omits this limit.
func TestTransactionSizeLimit(t *testing.T) {
	requireFullRun(t)
	const valueBytes, acceptedRowCount = 1_000_000, 1050
	cluster := startCluster(t, clusterOptions{rowCount: 1000, gatewayCount: 1, environment: []string{"RANGEFILL_MAX_HEAP_BYTES=4GiB"}})
	session, err := clustertest.OpenDatabase(t, cluster.Cluster).Conn(t.Context())
	require.NoError(t, err)
	defer session.Close()
	execute := func(format string, arguments ...any) error {
		_, err := session.ExecContext(cluster.makeStepContext(), fmt.Sprintf(format, arguments...))
		return err
	}
	insertRows := func(rowCount int) error {
		return execute("INSERT INTO limits.t SELECT (a.id * 100 + b.id) * 100 + c.id, REPEAT('a', %d) FROM limits.ids a, limits.ids b, limits.ids c LIMIT %d", valueBytes, rowCount)
	}
	requireRowCount := func(expected int) {
		var totalBytes int
		require.NoError(t, session.QueryRowContext(cluster.makeStepContext(), "SELECT COALESCE(SUM(LENGTH(body)), 0) FROM limits.t").Scan(&totalBytes))
		require.Equal(t, expected*valueBytes, totalBytes)
	}
	require.NoError(t, execute("CREATE DATABASE limits"))
	require.NoError(t, execute("CREATE TABLE limits.ids (id INT AUTO_INCREMENT PRIMARY KEY)"))
	require.NoError(t, execute("INSERT INTO limits.ids VALUES (NULL)%s", strings.Repeat(", (NULL)", 29)))
	require.NoError(t, execute("CREATE TABLE limits.t (id INT PRIMARY KEY, body LONGBLOB)"))

	err = insertRows(10 * acceptedRowCount)
	require.EqualValues(t, 1197, sqlclient.GetErrorNumber(err), err)
	requireRowCount(0)
	require.NoError(t, insertRows(acceptedRowCount))
	requireRowCount(acceptedRowCount)
}
