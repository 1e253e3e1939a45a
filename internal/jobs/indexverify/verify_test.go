package indexverify

import (
	"context"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/verify"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/bulkload"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const partitionCount, partitionRowCount = 10, 5000

func makeFields(id, code int64) [][]byte {
	return [][]byte{rowcodec.AppendInteger(nil, id), rowcodec.AppendInteger(nil, code)}
}

func makeColumns(t *testing.T) (columns []*pb.Column) {
	for _, name := range []string{"id", "code"} {
		column, err := rowcodec.MakeColumn(name, "bigint", false)
		require.NoError(t, err)
		columns = append(columns, column)
	}
	return columns
}

// loadTable creates shop.items with the rows (id, -id), from three processes' worth of shards.
func loadTable(t *testing.T, meta *metaclient.Client) {
	definition := &pb.Table{Database: "shop", Name: "items", Columns: makeColumns(t), PrimaryKey: []*pb.KeyPart{{}}}
	partitions := bulkload.Partitions{ShardCount: 3, WritePartition: func(ctx context.Context, partitionIndex int, writer *bulkload.Writer) error {
		for id := int64(partitionIndex) * partitionRowCount; id < int64(partitionIndex+1)*partitionRowCount; id++ {
			if err := writer.AddRow(ctx, rowcodec.AppendInteger(keys.AppendPrefix(nil, writer.GetKeyspaceID()), id), makeFields(id, -id)); err != nil {
				return err
			}
		}
		return nil
	}}
	for index := int64(1); index < partitionCount; index++ {
		partitions.SplitSuffixes = append(partitions.SplitSuffixes, rowcodec.AppendInteger(nil, index*partitionRowCount))
	}
	group, ctx := errgroup.WithContext(t.Context())
	for shardIndex := range partitions.ShardCount {
		shard := partitions
		shard.ShardIndex = shardIndex
		group.Go(func() error {
			_, err := bulkload.CreateTable(ctx, meta, definition, shard)
			return err
		})
	}
	require.NoError(t, group.Wait())
	_, err := bulkload.CreateTable(t.Context(), meta, definition, partitions)
	require.ErrorIs(t, err, catalog.ErrTableExists)
}

func TestPlantedMismatchesAreNamed(t *testing.T) {
	ctx := t.Context()
	cluster := clustertest.Start(t, localcluster.Config{
		MetaCount: 1, StoreCount: 3, WorkerCount: 2, GatewayCount: 1, LeaseTTL: 3 * time.Second,
		Flags: map[node.Role][]string{node.RoleWorker: {"--checkpoint-rows=250", "--subtask-rows=10000", "--slots=2"}},
	})
	meta := clustertest.ConnectMeta(t, cluster)
	loadTable(t, meta)
	_, err := CheckIndex(ctx, meta, "shop", "items", "by_code")
	require.ErrorIs(t, err, ErrIndexNotFound)
	_, err = clustertest.OpenDatabase(t, cluster).ExecContext(ctx, "CREATE UNIQUE INDEX by_code ON shop.items (code)")
	require.NoError(t, err)
	report, err := CheckIndex(ctx, meta, "shop", "items", "by_code")
	require.NoError(t, err)
	require.True(t, report.IsVerified)
	require.EqualValues(t, partitionCount*partitionRowCount, report.RowCount)
	require.Equal(t, report.RowCount, report.EntryCount)

	table, err := catalog.New(concurrency.System, meta.KV, meta).GetTable(ctx, "shop", "items")
	require.NoError(t, err)
	encoder, err := rowcodec.NewIndexEncoder(table.Table, table.Indexes[0])
	require.NoError(t, err)
	makeRowKey := func(id int64) []byte { return rowcodec.AppendInteger(keys.AppendPrefix(nil, table.KeyspaceId), id) }
	makeEntry := func(id, code int64) []byte {
		entry, err := encoder.AppendEntry(nil, makeRowKey(id), makeFields(id, code))
		require.NoError(t, err)
		return entry
	}
	makeTuple := func(id, code int64) []byte {
		fields := makeFields(id, code)
		return keys.AppendField(keys.AppendField(nil, fields[0]), fields[1])
	}
	transaction, err := txn.NewClient(kvclient.Connect(meta), meta.KV).Begin(ctx)
	require.NoError(t, err)
	require.NoError(t, transaction.DeleteEntry(makeEntry(11, -11)))
	require.NoError(t, transaction.Delete(makeRowKey(22_222)))
	require.NoError(t, transaction.Put(makeRowKey(33), makeTuple(33, 5)))
	require.NoError(t, transaction.Put(makeRowKey(999_999), makeTuple(999_999, -44)))
	require.NoError(t, transaction.PutEntry(makeEntry(999_999, -44)))
	require.NoError(t, transaction.Commit(ctx, nil))
	var expectedMismatches []Mismatch
	for kind, entry := range map[MismatchKind][]byte{
		Missing: makeEntry(11, -11), Extra: makeEntry(22_222, -22_222), Stale: makeEntry(33, -33), Duplicate: makeEntry(999_999, -44),
	} {
		expectedMismatches = append(expectedMismatches, Mismatch{Kind: kind, Entry: encoder.FormatEntry(entry), Key: hex.EncodeToString(entry)})
	}

	// The result is the same if no worker dies, the owner, or the last one.
	election, err := meta.KV.Get(ctx, metakv.OwnerKey)
	require.NoError(t, err)
	ownerName := string(election.Value)
	lastName := map[string]string{"worker-1": "worker-2", "worker-2": "worker-1"}[ownerName]
	for _, victim := range []string{"", ownerName, lastName} {
		var group errgroup.Group
		group.Go(func() (err error) {
			report, err = CheckIndex(ctx, meta, "shop", "items", "by_code")
			return err
		})
		if victim != "" {
			require.Eventually(t, func() bool {
				statuses, _ := queue.NewClient(concurrency.System, meta.KV).ListStatuses(ctx)
				return slices.ContainsFunc(statuses, func(status *queue.JobStatus) bool { return status.Kind == "index_verify" && status.CheckpointCount > 0 })
			}, time.Minute, time.Millisecond)
			require.NoError(t, cluster.KillNode(victim))
		}
		require.NoError(t, group.Wait())
		require.False(t, report.IsVerified)
		require.False(t, report.IsTruncated)
		require.ElementsMatch(t, expectedMismatches, report.Mismatches)
		require.EqualValues(t, partitionCount*partitionRowCount, report.RowCount)
		require.Equal(t, victim == lastName, report.JobID == 0)
	}

	transaction, err = txn.NewClient(kvclient.Connect(meta), meta.KV).Begin(ctx)
	require.NoError(t, err)
	require.NoError(t, transaction.Put(makeRowKey(1), makeTuple(1, -1)))
	for id := int64(1000); id < 4000; id++ {
		entry := makeEntry(id, -id)
		require.NoError(t, transaction.DeleteEntry(entry))
		expectedMismatches = append(expectedMismatches, Mismatch{Kind: Missing, Entry: encoder.FormatEntry(entry), Key: hex.EncodeToString(entry)})
	}
	require.NoError(t, transaction.Commit(ctx, nil))
	report, err = CheckIndex(ctx, meta, "shop", "items", "by_code")
	require.NoError(t, err)
	require.True(t, report.IsTruncated)
	require.Len(t, report.Mismatches, MaxMismatchCount)
	require.Subset(t, expectedMismatches, report.Mismatches)

	replicas, err := verify.CheckReplicas(ctx, meta, table.KeyspaceId)
	require.NoError(t, err)
	require.True(t, replicas.IsConsistent)
	require.Equal(t, []int{partitionCount, 3 * partitionCount, 0}, []int{replicas.RangeCount, replicas.ReplicaCount, len(replicas.IncompleteRanges)})
	require.NoError(t, cluster.KillNode(cluster.GetNodes(node.RoleStore)[0].Name))
	replicas, err = verify.CheckReplicas(ctx, meta, table.KeyspaceId)
	require.NoError(t, err)
	require.Len(t, replicas.IncompleteRanges, partitionCount)
}

func TestDuplicateAcrossSubtasksIsReported(t *testing.T) {
	table := &pb.Table{KeyspaceId: 1, PrimaryKey: []*pb.KeyPart{{}}, Columns: makeColumns(t)}
	table.Indexes = []*pb.Index{{KeyspaceId: 2, IsUnique: true, Parts: []*pb.KeyPart{{ColumnIndex: 1}}}}
	comparison, err := newComparison(nil, table, table.Indexes[0])
	require.NoError(t, err)
	pass := makeFirstPass(1)
	total := newDigest(pass)
	var entry []byte
	for id, code := range []int64{6, 7, 7} {
		entry, err = comparison.encoder.AppendEntry(nil, rowcodec.AppendInteger(keys.AppendPrefix(nil, 1), int64(id)), makeFields(int64(id), code))
		require.NoError(t, err)
		digest := newDigest(pass)
		digest.FirstEntry, digest.LastEntry = entry, entry
		comparison.appendDigest(total, digest)
		comparison.appendDigest(total, newDigest(pass))
	}
	require.Equal(t, [][]byte{entry}, total.DuplicateEntries)
}
