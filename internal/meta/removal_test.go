package meta_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/meta"
	"rangefill/internal/rpc/pb"
)

func TestStoresAreAskedToPersistRemovalBeforeItIsAcknowledged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	cluster.startFakeStores(3)
	storeID := cluster.registerStore("silent", reserveAddress(t))
	cluster.waitUntil("the store is dead and removed", func() bool {
		_, err := cluster.client.RemoveStore(cluster.ctx, &pb.RemoveStoreRequest{Name: "silent", IsDataLossAccepted: true})
		return err == nil
	})
	ctx, cancel := context.WithCancel(cluster.ctx)
	defer cancel()
	var requested *pb.MetaPosition
	cluster.client.FollowPosition(ctx, func(position *pb.MetaPosition) {
		requested = position
		cancel()
	})
	require.Equal(t, []uint64{storeID}, requested.GetRemovedStoreIds())
}
