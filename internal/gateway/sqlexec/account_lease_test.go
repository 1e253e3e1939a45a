package sqlexec

import (
	"testing"

	"rangefill/internal/gateway/accounts"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
)

func TestRevocationAppliesToGatewayWithStalledWatch(t *testing.T) {
	harness := newHarness(t)
	root := harness.NewSession()
	require.Empty(t, harness.run(root, "CREATE USER reader", "GRANT SELECT ON mysql.* TO reader"))
	// Without Run, an executor gets no watch events.
	stalled, err := NewExecutor(harness.executor.cluster, "unused")
	require.NoError(t, err)
	require.NoError(t, stalled.WaitUntilReady(t.Context()))
	reader := sql.NewContext(t.Context(), sql.WithSession(stalled.NewSession(1, sql.Client{User: "reader", Address: accounts.AnyHost}, sql.Services{})))
	const query = "SELECT COUNT(*) FROM mysql.user"
	require.Equal(t, "[[2]]", harness.run(reader, query))

	require.Empty(t, harness.run(root, "REVOKE SELECT ON mysql.* FROM reader"))
	require.Contains(t, []string{"error 1044", "error 1142"}, harness.run(reader, query))
	require.Empty(t, harness.run(root, "DROP USER reader"))
	require.Equal(t, "error 1045", harness.run(reader, "SELECT 1"))
}

func TestRootReadsRevocationOnGatewayWithStalledWatch(t *testing.T) {
	harness := newHarness(t)
	root := harness.NewSession()
	require.Empty(t, harness.run(root, "CREATE USER reader", "GRANT SELECT ON mysql.* TO reader"))
	stalled, err := NewExecutor(harness.executor.cluster, "unused")
	require.NoError(t, err)
	require.NoError(t, stalled.WaitUntilReady(t.Context()))
	otherRoot := sql.NewContext(t.Context(), sql.WithSession(stalled.NewSession(1, root.Client(), sql.Services{})))

	require.Empty(t, harness.run(root, "REVOKE SELECT ON mysql.* FROM reader"))
	require.NotContains(t, harness.run(otherRoot, "SHOW GRANTS FOR reader"), "SELECT")
	const query = "SELECT COUNT(*) FROM mysql.user"
	require.Equal(t, "[[2]]", harness.run(otherRoot, query))
	require.Empty(t, harness.run(root, "DROP USER reader"))
	require.Equal(t, "[[1]]", harness.run(otherRoot, query))
}
