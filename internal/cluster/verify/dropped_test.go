package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
)

func TestReplicaCheckSkipsDroppedKeyspace(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, WorkerCount: 1})
	meta, database := clustertest.ConnectMeta(t, cluster), clustertest.OpenDatabase(t, cluster)
	runStatement := func(statement string) {
		_, err := database.ExecContext(t.Context(), statement)
		require.NoError(t, err)
	}
	runStatement("CREATE DATABASE shop")
	runStatement("CREATE TABLE shop.items (id INT PRIMARY KEY, code INT, KEY by_code (code))")
	table, err := catalog.New(concurrency.System, meta.KV, meta).GetTable(t.Context(), "shop", "items")
	require.NoError(t, err)
	runStatement("DROP INDEX by_code ON shop.items")
	report, err := CheckReplicas(t.Context(), meta, table.Indexes[0].KeyspaceId, table.KeyspaceId)
	require.NoError(t, err)
	require.Empty(t, report.IncompleteRanges)
	require.GreaterOrEqual(t, report.ReplicaCount, 3)
}
