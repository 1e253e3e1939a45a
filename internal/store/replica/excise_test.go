package replica

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/store/raftlog"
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

func TestMovedReplicaIsExcisedUnlessItHasReturned(t *testing.T) {
	cluster, key := startWithRanges(t, 4), makeKey(0)
	manager, count := cluster.getProcess(3).manager, cluster.incrementCounter(key)
	db, physicalKey, value := manager.config.DB, makePhysicalKey(physicalPrefixes[0], makeKey(1)), make([]byte, 2*minExcisedBytes)
	_, _ = rand.Read(value)
	moveReplica := func(storeID uint64) {
		cluster.changeRange(key, cluster.makeMove(1, 2, storeID))
		cluster.requireConsistency()
	}
	// Unlike a compaction, an excision removes the value from an open snapshot.
	isExcisedAfter := func(change func()) bool {
		// All members get the value, since any of them may send the snapshot of a move.
		for _, member := range cluster.findRange(key).Replicas {
			require.NoError(t, cluster.getProcess(member.StoreId).manager.config.DB.Set(physicalKey, value, pebble.NoSync))
		}
		require.NoError(t, db.Flush())
		snapshot := db.NewSnapshot()
		defer func() { require.NoError(t, snapshot.Close()) }()
		change()
		require.NoError(t, errors.Join(manager.ExciseDroppedKeyspaces(t.Context()), db.Flush()))
		_, closer, err := snapshot.Get(physicalKey)
		if err == nil {
			require.NoError(t, closer.Close())
		}
		return errors.Is(err, pebble.ErrNotFound)
	}
	require.True(t, isExcisedAfter(func() { moveReplica(4) }))
	moveReplica(3)
	require.False(t, isExcisedAfter(func() {}))
	cluster.requireCounter(key, count)
}

// Unlike a compaction, an excision removes a key from an open snapshot.
func TestDeadKeyExcisionRemovesOnlyKeysAndLogOfDroppedKeyspace(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	manager := cluster.getProcess(1).manager
	db, entries := manager.config.DB, raftlog.GetEntryKeyRange(cluster.findRange(key).RangeId)
	physicalKeys := [][]byte{makePhysicalKey(physicalPrefixes[0], key), binary.BigEndian.AppendUint64(entries.Start, math.MaxUint64)}
	require.NoError(t, errors.Join(db.Set(physicalKeys[0], nil, pebble.NoSync), db.Set(physicalKeys[1], nil, pebble.NoSync), db.Flush()))
	snapshot, excision := db.NewSnapshot(), manager.NewDeadKeyExcision()
	defer func() { require.NoError(t, snapshot.Close()) }()
	countKeysAfterExcision := func() (keyCount int) {
		require.NoError(t, errors.Join(excision.ExciseNewSpans(t.Context()), db.Flush()))
		for _, physicalKey := range physicalKeys {
			if _, closer, err := snapshot.Get(physicalKey); !errors.Is(err, pebble.ErrNotFound) {
				require.NoError(t, errors.Join(err, closer.Close()))
				keyCount++
			}
		}
		return keyCount
	}
	require.Equal(t, len(physicalKeys), countKeysAfterExcision())
	require.Nil(t, AdminServer{Manager: manager}.dropKeyspace(t.Context(), keys.GetKeyspaceID(key)))
	require.Zero(t, countKeysAfterExcision())
}
