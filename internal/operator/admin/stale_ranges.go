package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// directoryLagTimeout exceeds the delay after which the directory shows a move or a merge.
const directoryLagTimeout = 10 * time.Second

// findStaleRanges sets staleEpochs. If all stores of a range are lost, the directory may know it only from a
// former member, whose descriptor seems to have a quorum. The tombstones of its other members disprove that.
func (client *Client) findStaleRanges(ctx context.Context, survey *rangeSurvey, reports []*pb.RangeReport) {
	replicaIDsByStore := map[uint64]map[uint64]uint64{}
	for _, report := range reports {
		for _, member := range report.Route.Range.Replicas {
			if replicaIDsByStore[member.StoreId] == nil {
				replicaIDsByStore[member.StoreId] = map[uint64]uint64{}
			}
			replicaIDsByStore[member.StoreId][report.Route.Range.RangeId] = member.ReplicaId
		}
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	removedStoreIDs := map[uint64][]uint64{}
	for _, store := range survey.stores {
		if replicaIDs := replicaIDsByStore[store.StoreId]; store.IsAlive && !survey.isLost[store.StoreId] && replicaIDs != nil {
			group.Go(func() {
				// A store that does not answer keeps counting as a member.
				response, _ := client.listReplicas(ctx, store, &pb.ListReplicasRequest{ReplicaIdsByRangeId: replicaIDs})
				mutex.Lock()
				defer mutex.Unlock()
				for _, rangeID := range response.GetRemovedRangeIds() {
					removedStoreIDs[rangeID] = append(removedStoreIDs[rangeID], store.StoreId)
				}
			})
		}
	}
	group.Wait()
	survey.staleEpochs = map[uint64]uint64{}
	for _, report := range reports {
		if descriptor := report.Route.Range; survey.hasQuorum(descriptor) && !descriptor.HasQuorum(func(member *pb.Replica) bool {
			return !survey.isLost[member.StoreId] && !slices.Contains(removedStoreIDs[descriptor.RangeId], member.StoreId)
		}) {
			survey.staleEpochs[descriptor.RangeId] = descriptor.Epoch
		}
	}
}

// replaceFormerMembers puts a lost store in the place of each live member of the outdated descriptor that has none
// of its data. No live store has a newer descriptor, so the replicas of those members have moved to lost stores.
func (survey *rangeSurvey) replaceFormerMembers(descriptor *pb.RangeDescriptor) {
	lostIndex := slices.IndexFunc(survey.stores, func(store registry.Store) bool { return survey.isLost[store.StoreId] })
	for _, member := range descriptor.Replicas {
		if inventory := survey.inventories[member.StoreId]; lostIndex >= 0 && inventory != nil &&
			len(listOverlapping(inventory.Replicas, descriptor.Span))+len(listOverlapping(inventory.RetainedSpans, descriptor.Span)) == 0 {
			member.StoreId = survey.stores[lostIndex].StoreId
		}
	}
}

// checkDirectoryIsCurrent returns an error if a range stays stale, since any dead store may then hold it.
func (client *Client) checkDirectoryIsCurrent(ctx context.Context) error {
	var staleEpochs map[uint64]uint64
	for deadline := time.Now().Add(directoryLagTimeout); ; {
		reports, err := client.Meta.ListAllRanges(ctx)
		if err != nil {
			return err
		}
		survey := &rangeSurvey{isLost: map[uint64]bool{}}
		if survey.stores, err = client.listStores(ctx); err != nil {
			return err
		}
		for _, store := range survey.stores {
			survey.isLost[store.StoreId] = !store.IsAlive
		}
		isRepeated := staleEpochs != nil
		client.findStaleRanges(ctx, survey, slices.DeleteFunc(reports, func(report *pb.RangeReport) bool {
			return isRepeated && staleEpochs[report.Route.Range.RangeId] != report.Route.Range.Epoch
		}))
		if staleEpochs = survey.staleEpochs; len(staleEpochs) == 0 {
			return nil
		}
		if isRepeated && time.Now().After(deadline) {
			return fmt.Errorf("it may hold range %d, which only a former member has reported; start the dead stores, or accept the loss with `rangefill range recover`",
				slices.Min(slices.Collect(maps.Keys(staleEpochs))))
		}
		if err := concurrency.Sleep(ctx, concurrency.System, recoveryRoundInterval); err != nil {
			return err
		}
	}
}

func (survey *rangeSurvey) hasOnlyLostMembers(descriptor *pb.RangeDescriptor) bool {
	return !slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool { return !survey.isLost[member.StoreId] })
}

// omitLostRangesWithOlderCopies turns a range whose members are all lost into a hole if a former member has some of its keys.
func (survey *rangeSurvey) omitLostRangesWithOlderCopies() {
	survey.ranges = slices.DeleteFunc(survey.ranges, func(descriptor *pb.RangeDescriptor) (hasOlderCopy bool) {
		if !survey.hasOnlyLostMembers(descriptor) {
			return false
		}
		for _, inventory := range survey.inventories {
			for _, older := range slices.Concat(listOverlapping(inventory.Replicas, descriptor.Span), listOverlapping(inventory.RetainedSpans, descriptor.Span)) {
				if older.Epoch < descriptor.Epoch {
					survey.staleEpochs[older.RangeId], hasOlderCopy = max(survey.staleEpochs[older.RangeId], older.Epoch), true
				}
			}
		}
		return hasOlderCopy
	})
}
