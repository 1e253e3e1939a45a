package meta_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta"
)

func TestConfirmedReplicaNeedsKeyAndConfirmation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	cluster.commitOperations(metakv.Put("present", nil))
	cluster.waitUntil("the history is confirmed", func() bool { return cluster.client.HasConfirmedReplica(cluster.ctx, "present") })
	require.False(t, cluster.client.HasConfirmedReplica(cluster.ctx, "absent"))
	cluster.registerStore("silent", reserveAddress(t))
	cluster.stopNode(0)
	cluster.startNode(0)
	cluster.commitOperations(metakv.Put("present", nil))
	require.False(t, cluster.client.HasConfirmedReplica(cluster.ctx, "present"))
}
