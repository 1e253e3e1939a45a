package meta

import (
	"context"
	"strconv"
	"strings"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// dropTimeout bounds the push of a drop. A store that misses it learns the drop from a heartbeat.
const dropTimeout = 30 * time.Second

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

// isKeyspaceDropped destroys data if it returns true, so it does not trust the mirror, which may lag.
// A keyspace whose id was never allocated is not dropped: etcd is then older than the store.
func (leader *leader) isKeyspaceDropped(ctx context.Context, keyspaceID uint32) (bool, error) {
	key := metakv.MakeKeyspaceKey(keyspaceID)
	if leader.keyspaces.Get(key).Exists() {
		return false, nil
	}
	counter, err := leader.meta.KV.Get(ctx, metakv.KeyspaceCounterKey)
	if err != nil {
		return false, err
	}
	if lastID, err := metakv.DecodeNumber(counter); err != nil || uint64(keyspaceID) > lastID {
		return false, err
	}
	entry, err := leader.meta.KV.Get(ctx, key)
	return err == nil && !entry.Exists(), err
}

// findDroppedKeyspaces returns the dropped ones among keyspaceIDs and removes their ranges from the
// directory. Call it after adding ranges: a drop that it misses is then handled by the mirror.
func (leader *leader) findDroppedKeyspaces(ctx context.Context, keyspaceIDs []uint32) (droppedIDs []uint32, err error) {
	for _, keyspaceID := range keyspaceIDs {
		isDropped, err := leader.isKeyspaceDropped(ctx, keyspaceID)
		if err != nil {
			return nil, err
		}
		if isDropped {
			leader.directory.RemoveKeyspace(keyspaceID)
			droppedIDs = append(droppedIDs, keyspaceID)
		}
	}
	return droppedIDs, nil
}

// applyKeyspaceChanges drops the keyspaces whose records were deleted.
func (leader *leader) applyKeyspaceChanges(changes []metakv.Entry) {
	request := &pb.DropKeyspacesRequest{}
	for _, change := range changes {
		if keyspaceID, isValid := parseKeyspaceKey(change.Key); isValid && !change.Exists() {
			leader.directory.RemoveKeyspace(keyspaceID)
			leader.creations.Delete(keyspaceID)
			request.KeyspaceIds = append(request.KeyspaceIds, keyspaceID)
		}
	}
	if len(request.KeyspaceIds) > 0 {
		leader.runtime.Go(func() { leader.pushDrop(request) })
	}
}

func (leader *leader) pushDrop(request *pb.DropKeyspacesRequest) {
	ctx, cancel := leader.runtime.WithTimeout(leader.ctx, dropTimeout)
	defer cancel()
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
