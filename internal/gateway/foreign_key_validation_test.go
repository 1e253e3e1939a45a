package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// A gateway has died after it staged a row but not its entry. An accepted loss makes a later reader force that commit.
func TestNewForeignKeyPrecludesForcedCommits(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	fixture, meta := newFixture(t, cluster, "shop"), clustertest.ConnectMeta(t, cluster)
	tables, kv := catalog.New(concurrency.System, meta.KV, meta), kvclient.Connect(meta)
	getTimestamp := func() uint64 {
		timestamp, err := kv.GetTimestamp(t.Context())
		require.NoError(t, err)
		return timestamp
	}
	readFirstRow := func(tableName string) *pb.KeyValue {
		table, err := tables.GetTable(t.Context(), "shop", tableName)
		require.NoError(t, err)
		rows, _, err := kv.ScanPage(t.Context(), &pb.ScanRequest{Timestamp: getTimestamp(), Span: keys.MakeKeyspaceSpan(table.KeyspaceId), RowLimit: 1})
		require.NoError(t, err)
		return rows[0]
	}
	// stageRow names an entry that never has a lock.
	stageRow := func(mutation *pb.Mutation) {
		entryKey := keys.MakeSuccessor(mutation.Key)
		require.Eventually(t, func() bool {
			timestamp := getTimestamp()
			response, _ := kv.SendForKey(t.Context(), mutation.Key, &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{
				StartTimestamp: timestamp, CommitTimestamp: timestamp, ExpiryTimestamp: timestamp, IsStaged: true, PrimaryKey: mutation.Key,
				SecondaryKeys: [][]byte{entryKey}, SecondaryOperations: []byte{byte(pb.Operation_OPERATION_DELETE)}, Mutations: []*pb.Mutation{mutation},
			}}})
			_, _ = kv.ResolveLocks(t.Context(), response.GetLocks())
			return response.GetTransactionStatus().GetStagedTimestamp() != 0
		}, time.Minute, 10*time.Millisecond)
	}
	fixture.execute("CREATE TABLE parents (id INT PRIMARY KEY, code INT UNIQUE)", "CREATE TABLE children (id INT PRIMARY KEY, code INT, KEY (code))",
		"INSERT INTO parents VALUES (1, 1)", "INSERT INTO children VALUES (1, 9), (2, 1)")
	orphan := readFirstRow("children")
	fixture.execute("DELETE FROM children WHERE id = 1")
	stageRow(&pb.Mutation{Key: orphan.Key, Value: orphan.Value})
	stageRow(&pb.Mutation{Key: readFirstRow("parents").Key, Operation: pb.Operation_OPERATION_DELETE})

	fixture.execute("ALTER TABLE children ADD FOREIGN KEY (code) REFERENCES parents (code)")
	require.NoError(t, tables.MarkAllIndexesUnverified(t.Context()))
	assert.Equal(t, "2", fixture.query("SELECT id FROM children FORCE INDEX (PRIMARY)"))
	assert.Equal(t, "1", fixture.query("SELECT id FROM parents FORCE INDEX (PRIMARY)"))
}
