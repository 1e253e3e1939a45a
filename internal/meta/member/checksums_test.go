package member

import (
	"context"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta/databasetest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
)

func (cluster leaseCluster) flushTableKey(ctx context.Context, t *testing.T, writer *metakv.ExclusiveWriter) {
	// A transaction of bbolt may copy a bucket below a quarter of a page, and would then not read the damage.
	require.NoError(t, writer.Commit(ctx, metakv.Put("padding", make([]byte, os.Getpagesize()/4))))
	// A write after the flush removes the pair from etcd's read buffer.
	for range 2 {
		require.NoError(t, writer.Commit(ctx))
		for _, member := range cluster.members {
			_, err := cluster.connectStore(member).Get(ctx, "table")
			require.NoError(t, err)
			member.running.Load().server.Backend().ForceCommit()
		}
	}
}

// damageDatabase excludes commits, which move a record and reuse its page between the search and the write.
func damageDatabase(t *testing.T, member *Member, oldText, newText string) {
	transaction := member.running.Load().server.Backend().BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	databasetest.ReplaceBytes(t, member.getDatabasePath(), regexp.QuoteMeta(oldText), newText)
}

func TestRunningMemberServesNoDamagedPair(t *testing.T) {
	t.Parallel()
	cluster := startLeaseCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var addresses []string
	for _, member := range cluster.members {
		addresses = append(addresses, member.config.AdvertiseAddress)
	}
	connectStore := func(addresses ...string) metakv.Store {
		return metakv.NewEtcd(rpc.NewFailover(cluster.pool, addresses))
	}
	writer, err := metakv.AcquireExclusiveWriter(ctx, concurrency.System, connectStore(addresses...), "writer")
	require.NoError(t, err)
	require.NoError(t, writer.Commit(ctx, metakv.Put("table", []byte("default_0"))))
	revision := writer.GetRevision()
	cluster.flushTableKey(ctx, t, writer)
	// No two members agree, so the comparison of hashes stops none.
	damageDatabase(t, cluster.members[0], "default_0", "default_1")
	damageDatabase(t, cluster.members[1], "default_0", "default_2")

	entry, err := connectStore(addresses...).Get(ctx, "table")
	require.NoError(t, err)
	assert.Equal(t, "default_0", string(entry.Value))
	watchError := connectStore(addresses[0]).Watch(ctx, "table", revision-1, func([]metakv.Entry) bool { return false })
	connection, err := cluster.pool.Get(addresses[0], rpc.Foreground)
	require.NoError(t, err)
	_, err = etcdserverpb.NewKVClient(connection).Txn(ctx, metakv.MakeConditionalDelete("table", revision))
	assert.ErrorIs(t, watchError, metakv.ErrCompacted)
	assert.ErrorIs(t, err, errNotProposed)
}

func TestChecksumLastsUntilItsPairIsCompacted(t *testing.T) {
	set := newChecksumSet()
	live, replaced := &mvccpb.KeyValue{Key: []byte("a"), ModRevision: 1}, &mvccpb.KeyValue{Key: []byte("b"), ModRevision: 2}
	set.addScan(databaseScan{revision: 2, checksums: []uint64{computeChecksum(live), computeChecksum(replaced)}}, true, 0)
	for _, damaged := range []*mvccpb.KeyValue{
		{Key: []byte("c"), ModRevision: 1}, {Key: []byte("a"), ModRevision: 65},
		{Key: []byte("a"), ModRevision: 1, CreateRevision: 1}, {Key: []byte("a"), ModRevision: 1, Lease: 1},
	} {
		require.Error(t, set.checkPairs(t.Context(), 2, damaged))
	}
	set.addScan(databaseScan{revision: 10, checksums: []uint64{computeChecksum(live)}}, false, 0)
	set.addScan(databaseScan{revision: 20, checksums: []uint64{computeChecksum(live)}}, false, 0)
	require.NoError(t, set.checkPairs(t.Context(), 20, live, replaced))
	set.addScan(databaseScan{revision: 30, checksums: []uint64{computeChecksum(live)}}, false, 40)
	require.NoError(t, set.checkPairs(t.Context(), 30, live))
	require.Error(t, set.checkPairs(t.Context(), 30, replaced))
}
