package meta_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/meta"
)

func TestClientFollowsReplacementOfAllMembers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	for index := 1; index <= 2; index++ {
		cluster.addresses = append(cluster.addresses, reserveAddress(t))
		cluster.directories, cluster.stopFuncs = append(cluster.directories, t.TempDir()), append(cluster.stopFuncs, nil)
		cluster.startNode(index)
		cluster.waitUntil("the node is ready", func() bool {
			records, err := node.ListRecords(cluster.ctx, cluster.client.KV)
			return err == nil && len(records) == index+1
		})
	}
	ctx, cancel := context.WithTimeout(cluster.ctx, 20*time.Second)
	defer cancel()
	cluster.stopNode(0)
	_, err := cluster.client.GetTimestamp(ctx)
	require.NoError(t, err)
}
