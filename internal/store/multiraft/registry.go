package multiraft

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/google/btree"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// maxRouteCount limits the routes in a rejection.
const maxRouteCount = 64

// Registry finds the replicas of a store. Its exported methods are safe for concurrent use.
type Registry struct {
	storeID    uint64
	tombstones Storage
	// mutex guards the remaining fields. The event loop, their only writer, reads them without it.
	mutex         sync.RWMutex
	replicas      map[uint64]*Replica
	replicasByKey *btree.BTreeG[*Replica]
	// keyspaceReplicaCounts has an element per keyspace with replicas.
	keyspaceReplicaCounts map[uint32]int
	// retainedSpans is in key order, and is replaced at every change.
	retainedSpans []*pb.RetainedSpan
}

func makeRegistry(storeID uint64, storage Storage) Registry {
	return Registry{
		storeID: storeID, tombstones: storage, replicas: map[uint64]*Replica{}, keyspaceReplicaCounts: map[uint32]int{},
		replicasByKey: btree.NewG(16, func(first, second *Replica) bool { return bytes.Compare(first.startKey, second.startKey) < 0 }),
	}
}

// ListReplicas returns all replicas in key order.
func (registry *Registry) ListReplicas() []*Replica {
	registry.mutex.RLock()
	defer registry.mutex.RUnlock()
	replicas := make([]*Replica, 0, len(registry.replicas))
	registry.replicasByKey.Ascend(func(replica *Replica) bool {
		replicas = append(replicas, replica)
		return true
	})
	return replicas
}

// GetReplicaCount returns the number of replicas.
func (registry *Registry) GetReplicaCount() int {
	registry.mutex.RLock()
	defer registry.mutex.RUnlock()
	return len(registry.replicas)
}

// FindReplica returns the replica of a range, or nil.
func (registry *Registry) FindReplica(rangeID uint64) *Replica {
	registry.mutex.RLock()
	defer registry.mutex.RUnlock()
	return registry.replicas[rangeID]
}

// ListKeyspaceIDs returns the keyspaces in which the store has replicas or retained spans.
func (registry *Registry) ListKeyspaceIDs() []uint32 {
	registry.mutex.RLock()
	defer registry.mutex.RUnlock()
	keyspaceIDs := slices.Collect(maps.Keys(registry.keyspaceReplicaCounts))
	for _, retained := range registry.retainedSpans {
		keyspaceIDs = append(keyspaceIDs, keys.GetKeyspaceID(retained.State.Range.Span.StartKey))
	}
	slices.Sort(keyspaceIDs)
	return slices.Compact(keyspaceIDs)
}

func (registry *Registry) registerReplica(added *Replica) {
	registry.assertSpanIsFree(added)
	registry.mutex.Lock()
	registry.replicas[added.RangeID] = added
	registry.replicasByKey.ReplaceOrInsert(added)
	registry.keyspaceReplicaCounts[keys.GetKeyspaceID(added.startKey)]++
	registry.mutex.Unlock()
	if added.changes.hasUnfinishedChange() {
		added.unquiesce()
	}
}

func (registry *Registry) unregisterReplica(removed *Replica) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	delete(registry.replicas, removed.RangeID)
	registry.replicasByKey.Delete(removed)
	keyspaceID := keys.GetKeyspaceID(removed.startKey)
	if registry.keyspaceReplicaCounts[keyspaceID]--; registry.keyspaceReplicaCounts[keyspaceID] == 0 {
		delete(registry.keyspaceReplicaCounts, keyspaceID)
	}
}

// ListOverlappingReplicas returns at most limit replicas in key order.
func (registry *Registry) ListOverlappingReplicas(span *pb.Span, limit int) []*Replica {
	registry.mutex.RLock()
	defer registry.mutex.RUnlock()
	first := &Replica{startKey: span.StartKey}
	registry.replicasByKey.DescendLessOrEqual(first, func(candidate *Replica) bool {
		if candidate.GetPublishedState().State.Range.Span.ContainsKey(span.StartKey) {
			first = candidate
		}
		return false
	})
	var found []*Replica
	registry.replicasByKey.AscendRange(first, &Replica{startKey: span.EndKey}, func(candidate *Replica) bool {
		found = append(found, candidate)
		return len(found) < limit
	})
	return found
}

// FindReplicaByKey returns the replica whose span contains key, or nil.
func (registry *Registry) FindReplicaByKey(key []byte) *Replica {
	if found := registry.ListOverlappingReplicas(&pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)}, 1); len(found) > 0 {
		return found[0]
	}
	return nil
}

// findLeftNeighbour returns the replica whose span ends at key, or nil.
func (registry *Registry) findLeftNeighbour(key []byte) (left *Replica) {
	registry.replicasByKey.DescendLessOrEqual(&Replica{startKey: key}, func(candidate *Replica) bool {
		if bytes.Equal(candidate.getDescriptor().Span.EndKey, key) {
			left = candidate
		}
		return bytes.Equal(candidate.startKey, key)
	})
	return left
}
