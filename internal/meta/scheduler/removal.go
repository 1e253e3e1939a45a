package scheduler

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/meta/health"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	lossCheckInterval = time.Second
	holeTimeout       = 30 * time.Second
	// reconnectionTimeout is how long the stores may take to reach this leader after its isolation or pause.
	reconnectionTimeout = 30 * time.Second
)

func countStores(stores []registry.Store, isCounted func(registry.Store) bool) (count int) {
	for _, store := range stores {
		count += countTrue(isCounted(store))
	}
	return count
}

// detectLostStores presumes the stores lost that are dead for too long. That discards nothing: a
// replica is replaced only through its range's quorum, and the store may return with the others.
func (scheduler *Scheduler) detectLostStores(ctx context.Context) {
	runtime := scheduler.config.Runtime
	var reconnectionDeadline time.Duration
	outages := zoneOutages{}
	for sleepUptime := runtime.GetUptime(); concurrency.Sleep(ctx, runtime, lossCheckInterval) == nil; sleepUptime = runtime.GetUptime() {
		stores, uptime := scheduler.config.Registry.ListStores(), runtime.GetUptime()
		canRepair := countStores(stores, func(store registry.Store) bool { return store.IsAlive }) > scheduler.config.ReplicaCount/2
		if !canRepair || uptime-sleepUptime > lossCheckInterval+registry.LivenessTimeout {
			reconnectionDeadline = uptime + min(reconnectionTimeout, scheduler.config.StoreLostTimeout)
		}
		if outages.recordOutages(stores, uptime); uptime <= reconnectionDeadline {
			continue
		}
		for _, store := range stores {
			lostTimeout := outages.getLostTimeout(store.Zone, scheduler.config.StoreLostTimeout, uptime)
			if !store.IsLost && !store.IsAlive && concurrency.GetElapsedTime(runtime, store.LastContactTime) >= lostTimeout {
				scheduler.config.Logger.Warn("store is presumed lost", "store", store.Name, "store_id", store.StoreId)
				_ = scheduler.config.Registry.PresumeLost(store.StoreId) // It fails only when the leadership has ended.
			}
		}
	}
}

// RemoveStore drains a live store, and accepts the loss of a store once it is empty or dead. NAME@ID starts no drain. Each
// call makes one step. Errors are gRPC statuses.
func (scheduler *Scheduler) RemoveStore(ctx context.Context, request *pb.RemoveStoreRequest) (*pb.RemoveStoreResponse, error) {
	if err := scheduler.config.Registry.WaitForCurrentLiveness(ctx); err != nil {
		return nil, err
	}
	scheduler.removalMutex.Lock()
	defer scheduler.removalMutex.Unlock()
	stores := scheduler.config.Registry.ListStores()
	if request.IsDataLossAccepted {
		if err := scheduler.acceptLosses(stores, append([]string{request.Name}, request.FurtherNames...), request.IsCheckOnly); err != nil {
			return nil, err
		}
		return &pb.RemoveStoreResponse{IsLost: true}, nil
	}
	store, err := registry.FindByName(stores, request.Name)
	if err != nil {
		return nil, err
	}
	response := &pb.RemoveStoreResponse{IsLost: store.IsLossAccepted, ReplicaCount: uint64(scheduler.config.Directory.GetLoads()[store.StoreId].ReplicaCount)}
	acceptLoss := scheduler.config.Registry.AcceptLoss
	if request.Name == store.Name {
		acceptLoss = scheduler.config.Registry.RemoveNode
	}
	switch {
	case store.IsLossAccepted:
		return response, acceptLoss(store.StoreId)
	case store.IsAlive && !store.IsDraining && request.Name != store.Name:
		// A drain would remove the node. A delayed heartbeat can make a replaced disk count as alive for LivenessTimeout.
		return nil, status.Errorf(codes.FailedPrecondition, "disk %s has sent a heartbeat within %s; stop its process and repeat the command, or name %q to remove the node",
			request.Name, registry.LivenessTimeout, store.Name)
	case store.IsAlive && !store.IsDraining:
		return response, scheduler.startDraining(store, stores)
	case store.IsAlive && response.ReplicaCount > 0:
		return response, nil
	default:
		if isRedundant, err := scheduler.checkRedundancy(store, stores); !isRedundant {
			return response, err
		}
	}
	if response.IsLost = true; request.IsCheckOnly {
		return response, nil
	}
	scheduler.config.Logger.Warn("loss of store is accepted", "store", store.Name, "store_id", store.StoreId)
	return response, acceptLoss(store.StoreId)
}

// acceptLosses checks all names before it gives up the first store.
func (scheduler *Scheduler) acceptLosses(stores []registry.Store, names []string, isCheckOnly bool) error {
	var deadStores []registry.Store
	for _, name := range names {
		store, err := registry.FindByName(stores, name)
		if err != nil {
			return err
		}
		if store.IsAlive && !store.IsLossAccepted {
			return status.Errorf(codes.FailedPrecondition, "store %q is alive", name)
		}
		deadStores = append(deadStores, store)
	}
	if isCheckOnly {
		return nil
	}
	for _, store := range deadStores {
		scheduler.config.Logger.Warn("loss of store is accepted", "store", store.Name, "store_id", store.StoreId)
		if err := scheduler.config.Registry.AcceptLoss(store.StoreId); err != nil {
			return err
		}
	}
	return nil
}

func (scheduler *Scheduler) startDraining(store registry.Store, stores []registry.Store) error {
	remainingCount := countStores(stores, func(other registry.Store) bool {
		return other.StoreId != store.StoreId && other.IsAlive && !other.IsLost && !other.IsDraining
	})
	if remainingCount < scheduler.config.ReplicaCount {
		return status.Errorf(codes.FailedPrecondition, "cannot drain store %q: %d live stores would remain (expected at least %d); add a store first",
			store.Name, remainingCount, scheduler.config.ReplicaCount)
	}
	return scheduler.config.Registry.MarkDraining(store.StoreId)
}

// checkRedundancy reports whether every range has a live quorum without store. It returns false
// without an error while that is unknown.
func (scheduler *Scheduler) checkRedundancy(store registry.Store, stores []registry.Store) (bool, error) {
	view := health.NewView(scheduler.config.Directory.TakeSnapshot(), stores)
	err := view.CheckLiveQuorums(store.StoreId)
	if err == nil {
		// Holes and snapshots are normal for a moment after a split, and for some seconds after a failover.
		err = cmp.Or(view.CheckCoverage(scheduler.config.ListKeyspaces()), view.CheckSnapshots(store.StoreId))
		scheduler.firstHoleTime = cmp.Or(scheduler.firstHoleTime, concurrency.GetMonotonicTime(scheduler.config.Runtime))
		if err != nil && concurrency.GetElapsedTime(scheduler.config.Runtime, scheduler.firstHoleTime) < holeTimeout {
			return false, nil
		}
	}
	scheduler.firstHoleTime = time.Time{}
	if err != nil {
		return false, status.Errorf(codes.FailedPrecondition,
			"cannot remove store %q: %v; start the dead stores, or accept the loss with `rangefill range recover`", store.FormatName(), err)
	}
	return true, nil
}
