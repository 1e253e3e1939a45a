package meta_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestAcceptanceRestoresLostTableName(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	cluster.startFakeStores(3)
	tables := catalog.New(concurrency.System, cluster.client.KV, cluster.client)
	require.NoError(t, tables.CreateDatabase(cluster.ctx, &pb.Database{Name: "shop"}))
	_, err := tables.CreateTable(cluster.ctx, &pb.Table{Database: "shop", Name: "orders"})
	require.NoError(t, err)
	cluster.commitOperations(metakv.DeletePrefix("table-names/"))
	registration, err := cluster.client.RegisterStore(cluster.ctx, &pb.RegisterStoreRequest{Name: "new", Address: reserveAddress(t)})
	require.NoError(t, err)
	address := reserveAddress(t)
	// A refusal expires unless the store repeats its registration.
	cluster.waitUntil("the old meta data is accepted", func() bool {
		_, err := cluster.client.RegisterStore(cluster.ctx, &pb.RegisterStoreRequest{
			Name: "later", ClusterId: registration.ClusterId, StoreId: registration.StoreId + 1, Address: address,
			MetaPosition: &pb.MetaPosition{LeadershipId: 1, WriteCount: 1},
		})
		require.NoError(t, err)
		_, err = cluster.client.AcceptOldMeta(cluster.ctx, &pb.AcceptOldMetaRequest{MaxClusterVersion: uint32(clusterversion.Current)})
		return err == nil
	})
	_, err = tables.GetTable(cluster.ctx, "shop", "orders")
	require.NoError(t, err)
}

func TestEachRecoveryReplacesHistoryOfClientsOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	cluster.startFakeStores(3)
	// restartNode reports whether a client of the previous process may continue.
	restartNode := func(isRecovery bool) (isContained bool) {
		require.NoError(t, cluster.connectClient().PersistPosition(cluster.ctx, &pb.PersistPositionRequest{Revision: 1}))
		var position *pb.MetaPosition
		ctx, cancel := context.WithCancel(cluster.ctx)
		defer cancel()
		cluster.client.FollowPosition(ctx, func(latest *pb.MetaPosition) {
			position = latest
			cancel()
		})
		if cluster.stopNode(0); isRecovery {
			require.NoError(t, meta.RecoverFromSurvivor(cluster.directories[0]))
		}
		cluster.startNode(0)
		_, err := cluster.client.ListStores(cluster.ctx)
		require.NoError(t, err)
		entries, _, err := cluster.client.KV.List(cluster.ctx, "meta/acceptance-id")
		require.NoError(t, err)
		require.Empty(t, entries, "a new acceptance id would restart the stores")
		isContained, err = registry.ContainsClientPosition(cluster.ctx, cluster.client.KV, position)
		require.NoError(t, err)
		return isContained
	}
	require.True(t, restartNode(false))
	require.False(t, restartNode(true))
	require.True(t, restartNode(false))
	require.False(t, restartNode(true))
	cluster.commitOperations(metakv.DeletePrefix("meta/recovery-"))
	require.True(t, restartNode(false), "an earlier release has recovered the cluster")
}
