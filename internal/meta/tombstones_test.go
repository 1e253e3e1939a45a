package meta_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func (cluster *testCluster) commitOperations(operations ...metakv.Operation) {
	_, err := cluster.client.KV.Commit(cluster.ctx, nil, operations...)
	require.NoError(cluster.t, err)
}

func (cluster *testCluster) persistLatestRevision() {
	_, revision, err := cluster.client.KV.List(cluster.ctx, metakv.KeyspaceCounterKey)
	require.NoError(cluster.t, err)
	require.NoError(cluster.t, cluster.connectClient().PersistPosition(cluster.ctx, &pb.PersistPositionRequest{Revision: revision}))
}

// selectDroppedKeyspaces sends two heartbeats. An unconfirmed history drops nothing, and the first only finds the drops.
func (cluster *testCluster) selectDroppedKeyspaces(keyspaceIDs ...uint32) (droppedIDs []uint32) {
	for range 2 {
		cluster.persistLatestRevision()
		response, err := cluster.client.Heartbeat(cluster.ctx, &pb.HeartbeatRequest{StoreId: 1, KeyspaceIds: keyspaceIDs})
		require.NoError(cluster.t, err)
		droppedIDs = response.DroppedKeyspaceIds
	}
	return droppedIDs
}

func TestNoStoreDeletesKeyspaceBeforeItsDropIsPersisted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	const keyspaceID = 1
	heartbeat := &pb.HeartbeatRequest{StoreId: cluster.registerStore("store", reserveAddress(t))}
	sendHeartbeat := func() *pb.HeartbeatResponse {
		response, err := cluster.client.Heartbeat(cluster.ctx, heartbeat)
		require.NoError(t, err)
		return response
	}
	cluster.waitUntil("the history is confirmed", func() bool {
		heartbeat.DurableMetaPosition = sendHeartbeat().MetaPosition
		return cluster.client.HasConfirmedReplica(cluster.ctx, "meta/cluster-id")
	})
	cluster.commitOperations(metakv.Put(metakv.KeyspaceCounterKey, metakv.EncodeNumber(keyspaceID)), metakv.PutTombstone(keyspaceID))
	tombstone, err := cluster.client.KV.Get(cluster.ctx, metakv.MakeTombstoneKey(keyspaceID))
	require.NoError(t, err)
	heartbeat.KeyspaceIds = []uint32{keyspaceID}
	cluster.waitUntil("the drop", func() bool {
		response := sendHeartbeat()
		require.True(t, len(response.DroppedKeyspaceIds) == 0 || heartbeat.DurableMetaPosition.GetRevision() >= tombstone.ModRevision)
		heartbeat.DurableMetaPosition = response.MetaPosition
		return len(response.DroppedKeyspaceIds) > 0
	})
}

func TestAbsentRecordDoesNotDropKeyspace(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	cluster.startFakeStores(3)
	tables := catalog.New(concurrency.System, cluster.client.KV, cluster.client)
	require.NoError(t, tables.CreateDatabase(cluster.ctx, &pb.Database{Name: "shop"}))
	table, err := tables.CreateTable(cluster.ctx, &pb.Table{Database: "shop", Name: "orders"})
	require.NoError(t, err)
	// One page of etcd's file holds the record and the descriptor.
	cluster.commitOperations(metakv.Delete(metakv.MakeKeyspaceKey(table.KeyspaceId)), metakv.DeletePrefix("catalog/tables/"))
	cluster.stopNode(0)
	cluster.startNode(0)
	require.Empty(t, cluster.selectDroppedKeyspaces(table.KeyspaceId))
}

func TestLostRecordsAreNotMistakenForFormatWithoutTombstones(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	cluster.startFakeStores(3)
	keyspaceID := cluster.createKeyspace(0, 1)
	cluster.commitOperations(metakv.AdoptKeyspace(keyspaceID)...)
	cluster.commitOperations(metakv.Delete(metakv.MakeKeyspaceKey(keyspaceID)), metakv.Delete("meta/initial-keyspaces"), metakv.Put(metakv.LostRecordsKey, nil))
	cluster.stopNode(0)
	cluster.startNode(0)
	require.Empty(t, cluster.selectDroppedKeyspaces(keyspaceID))
}

func TestRecoveredFormatWithoutTombstonesDropsNoKeyspace(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	cluster.startFakeStores(3)
	keyspaceID := cluster.createKeyspace(0, 1)
	cluster.commitOperations(metakv.AdoptKeyspace(keyspaceID)...)
	cluster.commitOperations(metakv.Delete(metakv.MakeKeyspaceKey(keyspaceID)), metakv.Delete("meta/initial-keyspaces"))
	cluster.stopNode(0)
	require.NoError(t, meta.RecoverFromSurvivor(cluster.directories[0]))
	cluster.startNode(0)
	require.Empty(t, cluster.selectDroppedKeyspaces(keyspaceID))
}

func TestKeyspacesOfFormatWithoutTombstonesAreDropped(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	cluster.startFakeStores(3)
	lease, err := cluster.client.KV.GrantLease(cluster.ctx, testTimeout)
	require.NoError(t, err)
	liveID, droppedID, leasedID := cluster.createKeyspace(0, 1), cluster.createKeyspace(0, 1), cluster.createKeyspace(lease, 1)
	cluster.commitOperations(metakv.Delete(metakv.MakeKeyspaceKey(droppedID)), metakv.DeletePrefix("keyspace-tombstones/"), metakv.Delete("meta/initial-keyspaces"))
	cluster.stopNode(0)
	cluster.startNode(0)
	require.Equal(t, []uint32{droppedID}, cluster.selectDroppedKeyspaces(liveID, droppedID, leasedID))
	cluster.commitOperations(metakv.Delete(metakv.MakeKeyspaceKey(liveID)))
	require.NoError(t, cluster.client.KV.RevokeLease(cluster.ctx, lease))
	cluster.waitUntil("the leased keyspace is dropped", func() bool { return len(cluster.selectDroppedKeyspaces(leasedID)) == 1 })
	require.Empty(t, cluster.selectDroppedKeyspaces(liveID))
}

func TestHeartbeatsAreAnsweredAfterManyMissedDrops(t *testing.T) {
	const keyspaceCount = 30_000
	cluster := startCluster(t, 3, meta.Options{})
	cluster.startFakeStores(3)
	cluster.commitOperations(metakv.Put(metakv.KeyspaceCounterKey, metakv.EncodeNumber(keyspaceCount)))
	var keyspaceIDs []uint32
	var tombstones []metakv.Operation
	for keyspaceID := uint32(1); keyspaceID <= keyspaceCount; keyspaceID++ {
		keyspaceIDs, tombstones = append(keyspaceIDs, keyspaceID), append(tombstones, metakv.PutTombstone(keyspaceID))
	}
	for batch := range slices.Chunk(tombstones, metakv.MaxOperationCount/2) {
		cluster.commitOperations(batch...)
	}
	for range 3 {
		droppedIDs := cluster.selectDroppedKeyspaces(keyspaceIDs...)
		require.NotEmpty(t, droppedIDs)
		require.Equal(t, keyspaceIDs[:len(droppedIDs)], droppedIDs)
		keyspaceIDs = keyspaceIDs[len(droppedIDs):]
	}
}

func TestRewrittenKeyspaceStaysWhileItsTableHasNoQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	cluster.startFakeStores(3)
	tables := catalog.New(concurrency.System, cluster.client.KV, cluster.client)
	require.NoError(t, tables.CreateDatabase(cluster.ctx, &pb.Database{Name: "shop"}))
	available, err := tables.CreateTable(cluster.ctx, &pb.Table{Database: "shop", Name: "available"})
	require.NoError(t, err)
	const keyspaceWithoutRanges = 1000
	cluster.commitOperations(metakv.AdoptKeyspace(keyspaceWithoutRanges)...)
	unavailable, err := tables.AddTable(cluster.ctx, &pb.Table{Database: "shop", Name: "unavailable", KeyspaceId: keyspaceWithoutRanges})
	require.NoError(t, err)
	var formerIDs []uint32
	for _, table := range []catalog.Table{available, unavailable} {
		keyspaceID := cluster.createKeyspace(0, 1)
		cluster.commitOperations(metakv.PutRewriteTombstone(keyspaceID, table.TableId), metakv.Delete(metakv.MakeKeyspaceKey(keyspaceID)))
		formerIDs = append(formerIDs, keyspaceID)
	}
	require.Empty(t, cluster.selectDroppedKeyspaces(formerIDs...), "a dead store may still count as alive")
	cluster.waitUntil("the drop of the available table's former keyspace", func() bool {
		droppedIDs := cluster.selectDroppedKeyspaces(formerIDs...)
		require.NotContains(t, droppedIDs, formerIDs[1])
		return len(droppedIDs) > 0
	})
	require.NoError(t, tables.DropTable(cluster.ctx, "shop", "unavailable"))
	cluster.waitUntil("the drop after that of the table", func() bool { return len(cluster.selectDroppedKeyspaces(formerIDs[1])) > 0 })
}
