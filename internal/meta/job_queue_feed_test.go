package meta_test

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta"
)

func TestJobQueueWatchDeliversEachChangeOnceAcrossLeaders(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, meta.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	watcher := cluster.connectClient()
	watcher.Gate = clusterversion.NewGate(clusterversion.Current)
	_, startRevision, err := watcher.KV.List(ctx, metakv.JobQueuePrefix)
	require.NoError(t, err)
	const prefix, lastKey = metakv.JobQueuePrefix + "test/", metakv.JobQueuePrefix + "test/last"
	var deliveredRevision atomic.Int64
	collectChanges := func(watchedPrefix string) (all []metakv.Entry) {
		_ = watcher.KV.Watch(ctx, watchedPrefix, startRevision, func(changes []metakv.Entry) bool {
			all = append(all, changes...)
			deliveredRevision.Store(all[len(all)-1].ModRevision)
			return all[len(all)-1].Key != lastKey
		})
		return all
	}
	actualChanges := make(chan []metakv.Entry, 1)
	go func() { actualChanges <- collectChanges(metakv.JobQueuePrefix) }()
	// The duration lets the watch return from etcd to the feed.
	writeChanges := func() {
		var writtenRevision int64
		for index := range 120 {
			result, _ := cluster.client.KV.Commit(ctx, nil, metakv.Put(prefix+strconv.Itoa(index), []byte("value")), metakv.Delete(prefix+strconv.Itoa(index-1)))
			writtenRevision = max(writtenRevision, result.Revision)
			time.Sleep(20 * time.Millisecond)
		}
		cluster.waitUntil("the changes are delivered", func() bool { return deliveredRevision.Load() >= writtenRevision })
	}
	writeChanges()
	cluster.stopNode(cluster.findLeader())
	writeChanges()
	cluster.waitUntil("the last key is written", func() bool {
		_, err := cluster.client.KV.Commit(ctx, nil, metakv.Put(lastKey, []byte("value")))
		return err == nil
	})
	expectedChanges := collectChanges(prefix)
	require.NotEmpty(t, expectedChanges)
	require.Equal(t, expectedChanges, <-actualChanges)
}
