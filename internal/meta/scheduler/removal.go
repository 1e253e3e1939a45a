package scheduler

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/concurrency"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc/pb"
)

const (
	lossCheckInterval   = time.Second
	holeTimeout         = 30 * time.Second
	refusalLogInterval  = time.Minute
	contactPollInterval = 50 * time.Millisecond
)

// findHole returns an error if part of a keyspace is missing from the directory. The missing range
// may be on any store.
func findHole(snapshot directory.Snapshot, keyspaceIDs []uint32) error {
	for _, keyspaceID := range keyspaceIDs {
		if !snapshot.CoversKeyspace(keyspaceID) {
			return fmt.Errorf("no store has reported part of keyspace %d", keyspaceID)
		}
	}
	return nil
}

// findEndangeredRange returns an error if a range on storeID has no quorum among the other stores
// that satisfy isSurvivor. A lost store erases its disk, so without this check a long outage of two
// stores would destroy data that is still intact.
func findEndangeredRange(snapshot directory.Snapshot, stores []registry.Store, storeID uint64, isSurvivor func(registry.Store) bool) error {
	survivors := map[uint64]bool{}
	for _, store := range stores {
		survivors[store.StoreId] = store.StoreId != storeID && isSurvivor(store)
	}
	for entry := range snapshot.IterateEntries() {
		if descriptor := entry.GetRange(); descriptor.FindReplica(storeID) != nil && !descriptor.HasQuorum(func(member *pb.Replica) bool { return survivors[member.StoreId] }) {
			return fmt.Errorf("range %d has no quorum without it", descriptor.RangeId)
		}
	}
	return nil
}

// detectLostStores declares stores lost that are dead for too long.
func (scheduler *Scheduler) detectLostStores(ctx context.Context) {
	var lastLogTime time.Time
	for concurrency.Sleep(ctx, concurrency.System, lossCheckInterval) == nil {
		stores := scheduler.config.Registry.ListStores()
		for _, store := range stores {
			if store.IsLost || store.IsAlive || time.Since(store.LastContactTime) < scheduler.config.StoreLostTimeout {
				continue
			}
			snapshot := scheduler.config.Directory.TakeSnapshot()
			err := findEndangeredRange(snapshot, stores, store.StoreId, func(other registry.Store) bool { return other.IsAlive })
			if err == nil {
				err = findHole(snapshot, scheduler.config.ListKeyspaces())
			}
			if err == nil {
				err = scheduler.markLost(store, "timeout")
			}
			if err != nil && time.Since(lastLogTime) > refusalLogInterval {
				lastLogTime = time.Now()
				scheduler.config.Logger.Warn("dead store is not declared lost; restart it", "store", store.Name, "error", err)
			}
		}
	}
}

func (scheduler *Scheduler) markLost(store registry.Store, cause string) error {
	scheduler.config.Logger.Warn("declaring store lost", "store", store.Name, "store_id", store.StoreId, "cause", cause)
	return scheduler.config.Registry.MarkLost(store.StoreId)
}

// RemoveStore drains the live store with the name, and declares it lost once it is empty or dead.
// Each call makes one step. Errors are gRPC statuses.
func (scheduler *Scheduler) RemoveStore(ctx context.Context, name string) (*pb.RemoveStoreResponse, error) {
	scheduler.removalMutex.Lock()
	defer scheduler.removalMutex.Unlock()
	store, stores, err := scheduler.waitForCurrentLiveness(ctx, name)
	if err != nil {
		return nil, err
	}
	response := &pb.RemoveStoreResponse{IsLost: store.IsLost, ReplicaCount: uint64(scheduler.config.Directory.GetLoads()[store.StoreId].ReplicaCount)}
	if store.IsLost {
		return response, nil
	}
	if store.IsAlive && !store.IsDraining {
		remainingCount := 0
		for _, other := range stores {
			remainingCount += countTrue(other.StoreId != store.StoreId && !other.IsLost && !other.IsDraining)
		}
		if remainingCount < scheduler.config.ReplicaCount {
			return nil, status.Errorf(codes.FailedPrecondition, "cannot drain store %q: %d stores would remain (expected at least %d); add a store first",
				name, remainingCount, scheduler.config.ReplicaCount)
		}
		return response, scheduler.config.Registry.MarkDraining(store.StoreId)
	}
	if store.IsAlive && response.ReplicaCount > 0 {
		return response, nil
	}
	snapshot := scheduler.config.Directory.TakeSnapshot()
	if err := findEndangeredRange(snapshot, stores, store.StoreId, func(other registry.Store) bool { return !other.IsLost }); err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "cannot remove store %q: %v; restart the store instead", name, err)
	}
	// Holes are normal for a moment after a split, and for some seconds after a failover.
	if err := findHole(snapshot, scheduler.config.ListKeyspaces()); err != nil {
		if scheduler.firstHoleTime.IsZero() {
			scheduler.firstHoleTime = time.Now()
		}
		if time.Since(scheduler.firstHoleTime) < holeTimeout {
			return response, nil
		}
		scheduler.firstHoleTime = time.Time{}
		return nil, status.Errorf(codes.FailedPrecondition, "cannot remove store %q: %v; restart the dead stores first", name, err)
	}
	response.IsLost, scheduler.firstHoleTime = true, time.Time{}
	return response, scheduler.markLost(store, "removed")
}

// waitForCurrentLiveness returns the newest store with the name, once it is draining or dead or has
// sent another heartbeat. A store that was killed a moment ago must not be taken for a live one.
func (scheduler *Scheduler) waitForCurrentLiveness(ctx context.Context, name string) (registry.Store, []registry.Store, error) {
	for startTime := time.Now(); ; {
		stores := scheduler.config.Registry.ListStores()
		slices.Reverse(stores)
		index := slices.IndexFunc(stores, func(store registry.Store) bool { return store.Name == name })
		if index < 0 {
			return registry.Store{}, nil, status.Errorf(codes.NotFound, "no store has the name %q", name)
		}
		if store := stores[index]; !store.IsAlive || store.IsDraining || store.LastContactTime.After(startTime) {
			return store, stores, nil
		}
		if err := concurrency.Sleep(ctx, concurrency.System, contactPollInterval); err != nil {
			return registry.Store{}, nil, status.FromContextError(err).Err()
		}
	}
}
