package verify

import (
	"context"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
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

// loadTable creates shop.items with the rows (id, -id), from three processes' worth of shards.
func loadTable(t *testing.T, meta *metaclient.Client) {
	definition := &pb.Table{Database: "shop", Name: "items", PrimaryKey: []*pb.KeyPart{{}}}
	for _, name := range []string{"id", "code"} {
		column, err := rowcodec.MakeColumn(name, "bigint", false)
		require.NoError(t, err)
		definition.Columns = append(definition.Columns, column)
	}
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
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 2, GatewayCount: 1})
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

	// The result is the same with both workers, one, and none.
	for _, worker := range append([]localcluster.Node{{}}, cluster.GetNodes(node.RoleWorker)...) {
		if worker.Name != "" {
			require.NoError(t, cluster.KillNode(worker.Name))
		}
		report, err = CheckIndex(ctx, meta, "shop", "items", "by_code")
		require.NoError(t, err)
		require.False(t, report.IsVerified)
		require.False(t, report.IsTruncated)
		require.ElementsMatch(t, expectedMismatches, report.Mismatches)
	}

	replicas, err := CheckReplicas(ctx, meta, table.KeyspaceId)
	require.NoError(t, err)
	require.True(t, replicas.IsConsistent)
	require.Equal(t, []int{partitionCount, 3 * partitionCount, 0}, []int{replicas.RangeCount, replicas.ReplicaCount, len(replicas.IncompleteRanges)})
	require.NoError(t, cluster.KillNode(cluster.GetNodes(node.RoleStore)[0].Name))
	replicas, err = CheckReplicas(ctx, meta, table.KeyspaceId)
	require.NoError(t, err)
	require.Len(t, replicas.IncompleteRanges, partitionCount)
}

func TestNarrowingListsAMismatchWithinTheEntryLimit(t *testing.T) {
	const entryCount, maxEntryCount = 300_000, 20
	missingEntry := rowcodec.AppendInteger(nil, 12345)
	filter := &pb.HashFilter{Prefixes: []uint64{0}, ChildBitCount: maxBucketBitCount}
	for passCount := 1; ; passCount++ {
		makeDigester := func() *spanDigester {
			bucketCount := len(filter.Prefixes) << filter.ChildBitCount
			return &spanDigester{filter: filter, response: &pb.DigestSpanResponse{Counts: make([]uint64, bucketCount), HashSums: make([]uint64, bucketCount)}}
		}
		expected, actual := makeDigester(), makeDigester()
		for index := range int64(entryCount) {
			entry := rowcodec.AppendInteger(nil, index)
			if expected.addEntry(entry); !slices.Equal(entry, missingEntry) {
				actual.addEntry(entry)
			}
		}
		if filter.IsListing {
			require.Equal(t, 3, passCount)
			require.LessOrEqual(t, len(expected.response.Entries)+len(actual.response.Entries), maxEntryCount)
			require.Equal(t, [][]byte{missingEntry}, subtractEntries(expected.response.Entries, actual.response.Entries))
			return
		}
		var isTruncated bool
		filter, isTruncated = narrowFilter(filter, passResult{expected: expected.response, actual: actual.response}, maxEntryCount)
		require.False(t, isTruncated)
	}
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
