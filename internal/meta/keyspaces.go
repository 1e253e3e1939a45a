package meta

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// dropTimeout bounds the push of a drop. A store that misses it learns the drop from a heartbeat.
const dropTimeout = 30 * time.Second

const (
	// dropSearchTimeout bounds a heartbeat's search for dropped keyspaces. The next heartbeat continues it.
	dropSearchTimeout     = 300 * time.Millisecond
	dropSearchParallelism = 64
)

func parseKeyspaceKey(key string) (keyspaceID uint32, isValid bool) {
	id, err := strconv.ParseUint(strings.TrimPrefix(key, metakv.KeyspacePrefix), 10, 32)
	return uint32(id), err == nil
}

// listAdoptedKeyspaces returns the keyspaces that no longer depend on their creator's lease.
func (leader *leader) listAdoptedKeyspaces() (keyspaceIDs []uint32) {
	entries, _ := leader.keyspaces.List()
	for _, entry := range entries {
		if keyspaceID, isValid := parseKeyspaceKey(entry.Key); isValid && entry.Lease == 0 {
			keyspaceIDs = append(keyspaceIDs, keyspaceID)
		}
	}
	return keyspaceIDs
}

type keyspaceState int

const (
	// keyspaceLive also covers an id that was never allocated, and every id while etcd may be older than the stores.
	keyspaceLive keyspaceState = iota
	// keyspaceOrphaned has neither a record nor a tombstone, because etcd is damaged or an accepted old copy.
	keyspaceOrphaned
	keyspaceDropped
)

// readKeyspaceState destroys data if it returns keyspaceDropped, so it does not trust the mirror, which may lag.
func (leader *leader) readKeyspaceState(ctx context.Context, keyspaceID uint32) (keyspaceState, error) {
	key := metakv.MakeKeyspaceKey(keyspaceID)
	if leader.keyspaces.Get(key).Exists() || leader.registry.CheckHistory() != "" {
		return keyspaceLive, nil
	}
	if _, isOrphaned := leader.orphanedKeyspaces.Load(keyspaceID); isOrphaned {
		return keyspaceOrphaned, nil
	}
	if _, isDropped := leader.droppedKeyspaces.Load(keyspaceID); isDropped {
		return keyspaceDropped, nil
	}
	if lastID, err := metakv.GetNumber(ctx, leader.meta.KV, metakv.KeyspaceCounterKey); err != nil || uint64(keyspaceID) > lastID {
		return keyspaceLive, err
	}
	// All record keys have one length, so key is the prefix of no other.
	records, revision, err := leader.meta.KV.List(ctx, key)
	if err != nil || len(records) > 0 {
		return keyspaceLive, err
	}
	tombstone, err := leader.meta.KV.Get(ctx, metakv.MakeTombstoneKey(keyspaceID))
	if err != nil {
		return keyspaceLive, err
	}
	if tombstone.Exists() || leader.initialKeyspaces.isDropped(keyspaceID) {
		leader.dropRevisions.LoadOrStore(keyspaceID, max(revision, tombstone.ModRevision))
		leader.droppedKeyspaces.Store(keyspaceID, decodeRewrittenTableID(tombstone))
		return keyspaceDropped, nil
	}
	leader.orphanedKeyspaces.Store(keyspaceID, nil)
	return keyspaceOrphaned, nil
}

// findDroppedKeyspaces returns the dropped ones among keyspaceIDs and removes their ranges from the
// directory. Call it after adding ranges: a drop that it misses is then handled by the mirror.
func (leader *leader) findDroppedKeyspaces(ctx context.Context, keyspaceIDs []uint32) (droppedIDs []uint32, err error) {
	states := make([]keyspaceState, len(keyspaceIDs))
	group, ctx := concurrency.NewGroup(ctx, leader.runtime, dropSearchParallelism)
	for index, keyspaceID := range keyspaceIDs {
		if !leader.keyspaces.Get(metakv.MakeKeyspaceKey(keyspaceID)).Exists() {
			group.Go(func() (err error) {
				states[index], err = leader.readKeyspaceState(ctx, keyspaceID)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, keyspaceID := range keyspaceIDs {
		if states[index] == keyspaceDropped {
			leader.directory.RemoveKeyspace(keyspaceID)
			droppedIDs = append(droppedIDs, keyspaceID)
		}
	}
	return droppedIDs, nil
}

// findDroppedKeyspacesForHeartbeat is findDroppedKeyspaces, but starts no batch after dropSearchTimeout.
func (leader *leader) findDroppedKeyspacesForHeartbeat(ctx context.Context, keyspaceIDs []uint32) (droppedIDs []uint32, err error) {
	deadline := leader.runtime.GetUptime() + dropSearchTimeout
	for batch := range slices.Chunk(keyspaceIDs, dropSearchParallelism) {
		foundIDs, err := leader.findDroppedKeyspaces(ctx, batch)
		if droppedIDs = append(droppedIDs, foundIDs...); err != nil || leader.runtime.GetUptime() > deadline {
			return droppedIDs, err
		}
	}
	return droppedIDs, nil
}

// applyKeyspaceChanges drops the keyspaces with a tombstone whose records were deleted.
func (leader *leader) applyKeyspaceChanges(changes []metakv.Entry) {
	var deletedIDs []uint32
	for _, change := range changes {
		if keyspaceID, isValid := parseKeyspaceKey(change.Key); isValid && !change.Exists() {
			leader.creations.Delete(keyspaceID)
			leader.orphanedKeyspaces.Delete(keyspaceID)
			deletedIDs = append(deletedIDs, keyspaceID)
		}
	}
	// After an error, the heartbeats repeat the check.
	if droppedIDs, _ := leader.findDroppedKeyspaces(leader.ctx, deletedIDs); len(droppedIDs) > 0 {
		leader.runtime.Go(func() { leader.pushDrop(&pb.DropKeyspacesRequest{KeyspaceIds: droppedIDs}) })
	}
}

// getDropRevision returns the etcd revision whose position the stores must persist before any of them deletes the dropped
// keyspaces. They would otherwise accept a copy of etcd from before the drop, whose jobs continue on the deleted data.
func (leader *leader) getDropRevision(droppedIDs ...uint32) (maxRevision int64) {
	for _, keyspaceID := range droppedIDs {
		revision, _ := leader.dropRevisions.Load(keyspaceID)
		maxRevision = max(maxRevision, revision.(int64))
	}
	return maxRevision
}

func (leader *leader) pushDrop(request *pb.DropKeyspacesRequest) {
	ctx, cancel := leader.runtime.WithTimeout(leader.ctx, dropTimeout)
	defer cancel()
	if _, err := leader.registry.PersistPosition(ctx, leader.getDropRevision(request.KeyspaceIds...)); err != nil {
		return
	}
	calls := concurrency.NewWaitGroup(leader.runtime)
	defer calls.Wait()
	for _, store := range leader.registry.ListStores() {
		// Only a store that sends heartbeats is known to be at its address and in this cluster.
		if !store.IsAlive || store.Statistics == nil {
			continue
		}
		calls.Go(func() {
			if client, err := leader.meta.GetRangeAdminClient(ctx, store.StoreId); err == nil {
				_, _ = client.DropKeyspaces(ctx, request)
			}
		})
	}
}
