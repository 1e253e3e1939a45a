package meta

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/placement"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	// maxKeyspaceRangeCount limits the ranges of a new keyspace.
	maxKeyspaceRangeCount = 4_000_000
	createBatchLength     = 1024
	createBatchTimeout    = 30 * time.Second
	// maxCreateBatchCount full batches, or as many ranges in smaller ones, are in flight.
	// A full one per store can starve etcd until it loses the leadership.
	maxCreateBatchCount = 32
	// stragglerTimeout is the wait for the remaining stores once every range has a quorum.
	stragglerTimeout = 2 * time.Second
	// storeWaitTimeout is the wait for enough stores, which may still be starting.
	storeWaitTimeout = 30 * time.Second
)

// createKeyspace runs a request once; a duplicate gets the same result.
func (leader *leader) createKeyspace(request *pb.CreateKeyspaceRequest) error {
	value, isDuplicate := leader.creations.LoadOrStore(request.KeyspaceId, &creation{isDone: leader.runtime.NewEvent()})
	current := value.(*creation)
	if !isDuplicate {
		current.err = leader.createRanges(request)
		current.isDone.Set()
	}
	_ = current.isDone.Wait(context.Background())
	return current.err
}

type creation struct {
	isDone concurrency.Event
	err    error
}

func makeSpans(request *pb.CreateKeyspaceRequest) ([]*pb.Span, error) {
	if len(request.SplitSuffixes) >= maxKeyspaceRangeCount {
		return nil, fmt.Errorf("%d ranges (expected at most %d)", len(request.SplitSuffixes)+1, maxKeyspaceRangeCount)
	}
	remainder := keys.MakeKeyspaceSpan(request.KeyspaceId)
	spans := make([]*pb.Span, 0, len(request.SplitSuffixes)+1)
	for index, suffix := range request.SplitSuffixes {
		splitKey := slices.Concat(keys.AppendPrefix(nil, request.KeyspaceId), suffix)
		if bytes.Compare(splitKey, remainder.StartKey) <= 0 {
			return nil, fmt.Errorf("split suffix %d (%x) is empty or not above its predecessor", index, suffix)
		}
		spans = append(spans, &pb.Span{StartKey: remainder.StartKey, EndKey: splitKey})
		remainder.StartKey = splitKey
	}
	return append(spans, remainder), nil
}

func (leader *leader) createRanges(request *pb.CreateKeyspaceRequest) error {
	ctx := leader.ctx
	spans, err := makeSpans(request)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	candidates, err := leader.waitForCandidates()
	if err != nil {
		return err
	}
	firstRangeID, err := leader.meta.AllocateRangeIDs(ctx, len(spans))
	var creationTimestamp uint64
	if err == nil {
		creationTimestamp, err = leader.meta.GetTimestamp(ctx)
	}
	if err == nil {
		err = leader.markCreationStarted(request.KeyspaceId)
	}
	if err == nil {
		err = leader.registry.AdvancePosition()
	}
	if err == nil {
		// A copy of etcd from before the keyspace's record would issue its id again.
		_, err = leader.registry.PersistPosition(ctx, leader.registry.GetRevision())
	}
	if err == nil {
		err = faults.Reach(ctx, "meta.create_keyspace")
	}
	if err != nil {
		return status.Error(codes.Aborted, err.Error())
	}
	assigner := placement.NewAssigner(candidates, replicaCount, leader.runtime)
	reports := make([]*pb.RangeReport, len(spans))
	for index, span := range spans {
		storeIDs, leaderStoreID := assigner.AssignRange()
		descriptor := &pb.RangeDescriptor{RangeId: firstRangeID + uint64(index), Span: span, Epoch: 1, NextReplicaId: 1, CreationTimestamp: creationTimestamp}
		for _, storeID := range storeIDs {
			descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{StoreId: storeID, ReplicaId: descriptor.NextReplicaId})
			descriptor.NextReplicaId++
		}
		reports[index] = &pb.RangeReport{Route: &pb.RangeRoute{Range: descriptor, LeaderStoreId: leaderStoreID}}
	}
	if err := leader.createReplicas(reports, request.IsSealed); err != nil {
		return status.Error(codes.Aborted, err.Error())
	}
	leader.directory.Update(reports, concurrency.GetMonotonicTime(leader.runtime))
	if droppedIDs, err := leader.findDroppedKeyspaces(ctx, []uint32{request.KeyspaceId}); err != nil || len(droppedIDs) > 0 {
		return status.Errorf(codes.Aborted, "keyspace %d may have been dropped during its creation", request.KeyspaceId)
	}
	return nil
}

// markCreationStarted succeeds once per keyspace, across leaders. Two creations would make overlapping ranges.
func (leader *leader) markCreationStarted(keyspaceID uint32) error {
	entry, err := leader.meta.KV.Get(leader.ctx, metakv.MakeKeyspaceKey(keyspaceID))
	if err != nil {
		return err
	}
	var result metakv.CommitResult
	if entry.Exists() && entry.ModRevision == entry.CreateRevision {
		result, err = leader.meta.KV.Commit(leader.ctx, []metakv.Condition{metakv.RequireModifiedAt(entry.Key, entry.ModRevision)},
			metakv.PutWithLease(entry.Key, entry.Value, entry.Lease))
	}
	if err == nil && !result.IsApplied {
		return fmt.Errorf("keyspace %d is dropped, or its creation has started before", keyspaceID)
	}
	return err
}

// waitForCandidates returns the stores for new ranges. It waits until as many stores as replicas
// have ever registered, so that an early table is not under-replicated, and a quorum is alive.
func (leader *leader) waitForCandidates() ([]placement.Candidate, error) {
	ctx, cancel := leader.runtime.WithTimeout(leader.ctx, storeWaitTimeout)
	defer cancel()
	for {
		if len(leader.registry.ListUnknownPositions()) > 0 {
			return nil, status.Error(codes.FailedPrecondition, registry.OldMetaRefusal.String()) // The new ids may be in use.
		}
		version, _ := leader.registry.GetAddresses(0)
		stores, loads := leader.registry.ListStores(), leader.directory.GetLoads()
		copysets := placement.ComputeCopysets(registry.ListAddresses(stores))
		var candidates, deadCandidates, lostCandidates []placement.Candidate
		for _, store := range stores {
			candidate := placement.Candidate{
				StoreID: store.StoreId, Zone: store.Zone, CopysetIndex: copysets.GetIndex(store.StoreId),
				ReplicaCount: loads[store.StoreId].ReplicaCount, LeaderCount: loads[store.StoreId].LeaderCount,
				IsAvailable: placement.CanReceiveReplicas(store.StoreAddress, store.Statistics) && !leader.isSuspect(store),
				IsDegraded:  placement.CanHoldReplicas(store.StoreAddress, store.Statistics),
			}
			switch {
			case store.IsAlive:
				candidates = append(candidates, candidate)
			case !store.IsLost:
				deadCandidates = append(deadCandidates, candidate)
			case !store.IsLossAccepted && !store.IsReplaced:
				lostCandidates = append(lostCandidates, candidate)
			}
		}
		if len(stores) >= replicaCount && len(candidates) > replicaCount/2 {
			// A dead store gets replicas only if too few are alive. So does one that is presumed lost: as a
			// voter, it restores the quorum by its return even if another store has died meanwhile.
			all := slices.Concat(candidates, deadCandidates, lostCandidates)
			return all[:min(max(len(candidates), replicaCount), len(all))], nil
		}
		if leader.registry.WaitForChange(ctx, version); leader.ctx.Err() != nil {
			return nil, rpc.NewRedirectError("")
		}
		if ctx.Err() != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "%d stores are registered and %d are alive; %d replicas need at least %d and %d",
				len(stores), len(candidates), replicaCount, replicaCount, replicaCount/2+1)
		}
	}
}

// createReplicas sends each store its ranges. It returns nil once every range exists on a quorum; Raft
// creates the missing replicas later.
func (leader *leader) createReplicas(reports []*pb.RangeReport, isSealed bool) error {
	routesByStore := map[uint64][]*pb.RangeRoute{}
	for _, report := range reports {
		for _, replica := range report.Route.Range.Replicas {
			routesByStore[replica.StoreId] = append(routesByStore[replica.StoreId], report.Route)
		}
	}
	type storeResult struct {
		storeID uint64
		err     error
	}
	results := concurrency.NewQueue[storeResult](leader.runtime, len(routesByStore))
	batchSlots := concurrency.NewSemaphore(leader.runtime, maxCreateBatchCount*createBatchLength/min(len(reports)*replicaCount/len(routesByStore), createBatchLength))
	// The list is taken before the first request, as CreateRangesRequest.process_id requires.
	for _, store := range leader.registry.ListStores() {
		if routes := routesByStore[store.StoreId]; routes != nil {
			leader.runtime.Go(func() {
				results.TryPut(storeResult{store.StoreId, leader.sendRanges(store, routes, isSealed, batchSlots)})
			})
		}
	}
	firstRangeID, quorum := reports[0].Route.Range.RangeId, len(reports[0].Route.Range.Replicas)/2+1
	createdCounts, missingCount := make([]int, len(reports)), len(reports)
	var failures []error
	waitContext, stopWaiting := context.WithCancel(context.Background())
	defer stopWaiting()
	for range routesByStore {
		result, err := results.Take(waitContext)
		if err != nil {
			break
		}
		if result.err != nil {
			leader.failureTimes.Store(result.storeID, concurrency.GetMonotonicTime(leader.runtime))
			failures = append(failures, fmt.Errorf("create ranges on store %d: %w", result.storeID, result.err))
			continue
		}
		for _, route := range routesByStore[result.storeID] {
			index := route.Range.RangeId - firstRangeID
			if createdCounts[index]++; createdCounts[index] == quorum {
				missingCount--
			}
		}
		if missingCount == 0 {
			leader.runtime.AfterFunc(stragglerTimeout, stopWaiting)
		}
	}
	if missingCount > 0 {
		return errors.Join(failures...)
	}
	return nil
}

func (leader *leader) sendRanges(store registry.Store, routes []*pb.RangeRoute, isSealed bool, batchSlots *concurrency.Semaphore) error {
	if err := leader.registry.WaitForAdmission(leader.ctx, store.StoreId); err != nil {
		return err
	}
	client, err := leader.meta.GetRangeAdminClient(leader.ctx, store.StoreId)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(routes, createBatchLength) {
		if err := batchSlots.Acquire(leader.ctx); err != nil {
			return err
		}
		ctx, cancel := leader.runtime.WithTimeout(leader.ctx, createBatchTimeout)
		response, err := client.CreateRanges(ctx, &pb.CreateRangesRequest{StoreId: store.StoreId, ProcessId: store.ProcessID, Routes: batch, IsSealed: isSealed})
		cancel()
		batchSlots.Release()
		if err := errors.Join(err, response.GetError().AsError()); err != nil {
			return err
		}
	}
	return nil
}

// isSuspect reports whether a creation failed on a store that has not sent heartbeats for a while since.
func (leader *leader) isSuspect(store registry.Store) bool {
	failureTime, hasFailed := leader.failureTimes.Load(store.StoreId)
	return hasFailed && store.LastContactTime.Sub(failureTime.(time.Time)) < registry.LivenessTimeout
}
