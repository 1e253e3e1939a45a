package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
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

func TestDifferentReplicaIsReported(t *testing.T) {
	check := &replicaCheck{report: new(ReplicaReport)}
	piece := &kvclient.Piece{Range: &pb.RangeDescriptor{RangeId: 9}, Span: keys.MakeKeyspaceSpan(1)}
	check.recordRange(piece, []replicaResult{
		{storeID: 1, checksum: &pb.RangeChecksum{RowCount: 5, Checksum: 1}},
		{storeID: 2, checksum: &pb.RangeChecksum{RowCount: 5, Checksum: 1}},
		{storeID: 3, checksum: &pb.RangeChecksum{RowCount: 5, Checksum: 2}},
	})
	require.Len(t, check.report.MismatchedRanges, 1)
	require.Empty(t, check.report.IncompleteRanges)
}
