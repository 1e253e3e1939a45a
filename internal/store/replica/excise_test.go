package replica

import (
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
)

// An excision that overlaps a memtable takes effect with the flush that it starts.
func TestDroppedKeyspaceIsExcisedAfterItsLastView(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	manager := cluster.getProcess(1).manager
	db, physicalKey, value := manager.config.DB, makePhysicalKey(physicalPrefixes[0], key), make([]byte, 2*minExcisedBytes)
	_, _ = rand.Read(value)
	require.NoError(t, db.Set(physicalKey, value, pebble.NoSync))
	require.NoError(t, db.Flush())
	// No compaction removes the value while this snapshot is open.
	snapshot := db.NewSnapshot()
	defer func() { require.NoError(t, snapshot.Close()) }()
	func() {
		view, _, rejection := manager.openView(manager.registry.FindReplicaByKey(key))
		require.Nil(t, rejection)
		defer view.Close()
		require.Nil(t, AdminServer{Manager: manager}.dropKeyspace(t.Context(), keys.GetKeyspaceID(key)))
		require.NoError(t, manager.ExciseDroppedKeyspaces(t.Context()))
		require.NoError(t, db.Flush())
		_, closer, err := view.Reader.Get(physicalKey)
		require.NoError(t, err)
		require.NoError(t, closer.Close())
	}()
	require.NoError(t, manager.ExciseDroppedKeyspaces(t.Context()))
	require.NoError(t, db.Flush())
	_, closer, err := snapshot.Get(physicalKey)
	if err == nil {
		require.NoError(t, closer.Close())
	}
	require.ErrorIs(t, err, pebble.ErrNotFound)
}
