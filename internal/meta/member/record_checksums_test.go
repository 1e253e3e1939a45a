package member

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
)

// startClusterWithTableKey damages the last member, so that no majority stops the one that the test damages.
func startClusterWithTableKey(t *testing.T) (context.Context, leaseCluster, int64) {
	cluster := startLeaseCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	writer, err := metakv.AcquireExclusiveWriter(ctx, concurrency.System, cluster.connectStore(cluster.members[0]), "writer")
	require.NoError(t, err)
	require.NoError(t, writer.Commit(ctx, metakv.Put("table", []byte("default_0"))))
	revision := writer.GetRevision()
	cluster.flushTableKey(ctx, t, writer)
	damageDatabase(t, cluster.members[2], "default_0", "default_1")
	return ctx, cluster, revision
}

func TestMemberThatOmitsTransactionServesNoRead(t *testing.T) {
	t.Parallel()
	ctx, cluster, revision := startClusterWithTableKey(t)
	damaged, intact := cluster.members[0], cluster.members[1]
	// A damaged leader would resign, which can drop the transaction.
	require.Eventually(t, func() bool {
		for _, member := range []*Member{damaged, cluster.members[2]} {
			member.transferLeadership(member.running.Load().server)
		}
		return intact.IsLeader()
	}, time.Minute, 10*time.Millisecond)
	encodeRevisions := func(modRevision int64) string {
		encoded, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte("table"), CreateRevision: revision, ModRevision: modRevision})
		require.NoError(t, err)
		return string(encoded)
	}
	damageDatabase(t, damaged, encodeRevisions(revision), encodeRevisions(revision^1))

	result, err := cluster.connectStore(intact).Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt("table", revision)}, metakv.Put("index", nil))
	require.NoError(t, err)
	require.True(t, result.IsApplied)
	connection, err := cluster.pool.Get(damaged.config.AdvertiseAddress, rpc.Foreground)
	require.NoError(t, err)
	response, err := etcdserverpb.NewKVClient(connection).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("index")})
	require.Equal(t, codes.Unavailable, status.Code(err), "response={%v}", response)
}

func TestWatchDoesNotOmitEventWithDamagedKey(t *testing.T) {
	t.Parallel()
	ctx, cluster, revision := startClusterWithTableKey(t)
	damageDatabase(t, cluster.members[0], "table", "uable")
	err := cluster.connectStore(cluster.members[0]).Watch(ctx, "table", revision-1, func([]metakv.Entry) bool { return false })
	require.ErrorIs(t, err, metakv.ErrCompacted)
}

func TestRestartedMemberAndItsCopyDoNotOutvoteIntactPeer(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startClusterWithTableKey(t)
	damageDatabase(t, cluster.members[1], "default_0", "default_1")
	for _, member := range cluster.members[1:] {
		member.checksums.confirmedRevision.Store(0) // As after a restart.
	}
	intact := cluster.members[0]
	for err := errDisputed; err != nil; {
		err = intact.compareHashes(ctx, intact.running.Load().server)
		require.NotErrorIs(t, err, errDamaged)
		require.NoError(t, ctx.Err())
	}
}
