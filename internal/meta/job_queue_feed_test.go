package meta_test

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

func TestJobQueueWatchDeliversEachChangeOnceAcrossLeaders(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, meta.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	watcher := cluster.connectClient()
	_, startRevision, err := watcher.KV.List(ctx, metakv.JobQueuePrefix)
	require.NoError(t, err)
	const prefix, lastKey = metakv.JobQueuePrefix + "test/", metakv.JobQueuePrefix + "test/last"
	// The leader refers some of the watches to the followers.
	const watchCount = 14
	deliveredRevisions := make([]atomic.Int64, watchCount)
	collectChanges := func(watchedPrefix string, deliveredRevision *atomic.Int64) (all []metakv.Entry) {
		_ = watcher.KV.Watch(ctx, watchedPrefix, startRevision, func(changes []metakv.Entry) bool {
			all = append(all, changes...)
			deliveredRevision.Store(all[len(all)-1].ModRevision)
			return all[len(all)-1].Key != lastKey
		})
		return all
	}
	actualChanges := make(chan []metakv.Entry, watchCount)
	for index := range watchCount {
		go func() { actualChanges <- collectChanges(metakv.JobQueuePrefix, &deliveredRevisions[index]) }()
	}
	// The duration lets the watch return from etcd to the feed.
	writeChanges := func() {
		var writtenRevision int64
		for index := range 120 {
			result, _ := cluster.client.KV.Commit(ctx, nil, metakv.Put(prefix+strconv.Itoa(index), []byte("value")), metakv.Delete(prefix+strconv.Itoa(index-1)))
			writtenRevision = max(writtenRevision, result.Revision)
			time.Sleep(20 * time.Millisecond)
		}
		for index := range watchCount {
			cluster.waitUntil("the changes are delivered", func() bool { return deliveredRevisions[index].Load() >= writtenRevision })
		}
	}
	writeChanges()
	receiveBatch := func(nodeIndex int, request *pb.WatchJobQueueRequest) error {
		connection, err := watcher.Pool.Get(cluster.addresses[nodeIndex%len(cluster.addresses)], rpc.Foreground)
		require.NoError(t, err)
		result, _ := cluster.client.KV.Commit(ctx, nil, metakv.Put(prefix+"probe", nil))
		request.AfterRevision = result.Revision
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		stream, err := pb.NewMetaClient(connection).WatchJobQueue(ctx, request)
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	cluster.waitUntil("the leader refers a subscriber", func() bool {
		return status.Code(receiveBatch(cluster.findLeader(), &pb.WatchJobQueueRequest{AcceptsReferral: true})) == codes.ResourceExhausted
	})
	cluster.waitUntil("a follower sends a keepalive", func() bool {
		return receiveBatch(cluster.findLeader()+1, &pb.WatchJobQueueRequest{IsFollowerRequired: true}) == nil
	})
	cluster.stopNode(cluster.findLeader())
	writeChanges()
	cluster.waitUntil("the last key is written", func() bool {
		_, err := cluster.client.KV.Commit(ctx, nil, metakv.Put(lastKey, []byte("value")))
		return err == nil
	})
	expectedChanges := collectChanges(prefix, new(atomic.Int64))
	require.NotEmpty(t, expectedChanges)
	for range watchCount {
		require.Equal(t, expectedChanges, <-actualChanges)
	}
}
