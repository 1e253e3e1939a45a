package meta_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta"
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
	restartAndReadID := func(isRecovery bool) uint64 {
		if cluster.stopNode(0); isRecovery {
			require.NoError(t, meta.RecoverFromSurvivor(cluster.directories[0]))
		}
		cluster.startNode(0)
		_, err := cluster.client.ListStores(cluster.ctx)
		require.NoError(t, err)
		acceptanceID, err := metakv.GetNumber(cluster.ctx, cluster.client.KV, "meta/acceptance-id")
		require.NoError(t, err)
		return acceptanceID
	}
	require.Zero(t, restartAndReadID(false))
	firstID := restartAndReadID(true)
	require.NotZero(t, firstID)
	require.Equal(t, firstID, restartAndReadID(false))
	require.NotEqual(t, firstID, restartAndReadID(true))
}
