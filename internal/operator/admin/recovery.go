package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// recoveryRoundInterval lets the stores learn the accepted losses, and the directory the new descriptors.
	recoveryRoundInterval = time.Second
	// maxFailedRoundCount ends a recovery that makes no progress.
	maxFailedRoundCount = 15
)

// RecoveryPlan describes the ranges that have no quorum of live stores.
type RecoveryPlan struct {
	// RecoverableRangeIDs have a replica on a live store, and UnrecoverableRangeIDs have none.
	RecoverableRangeIDs   []uint64 `json:"recoverable_range_ids"`
	UnrecoverableRangeIDs []uint64 `json:"unrecoverable_range_ids"`
	// DeadStores hold, or may hold, the other replicas of the recoverable ranges.
	DeadStores []string `json:"dead_stores"`
}

// listRangesWithoutQuorum returns the stores by id, and the ranges that have no quorum among the counted ones.
func (client *Client) listRangesWithoutQuorum(ctx context.Context, isCounted func(*pb.StoreAddress) bool) (map[uint64]*pb.StoreAddress, []*pb.RangeDescriptor, error) {
	reports, err := client.Meta.ListAllRanges(ctx)
	if err != nil {
		return nil, nil, err
	}
	response, err := client.Meta.ListStores(ctx)
	stores := map[uint64]*pb.StoreAddress{}
	for _, status := range response.GetStores() {
		stores[status.Store.StoreId] = status.Store
	}
	var descriptors []*pb.RangeDescriptor
	for _, report := range reports {
		if !report.Route.Range.HasQuorum(func(member *pb.Replica) bool { return isCounted(stores[member.StoreId]) }) {
			descriptors = append(descriptors, report.Route.Range)
		}
	}
	return stores, descriptors, err
}

// listUnreportedStores returns the dead stores that have never reported to this meta leader. The directory
// may then know a range only from a removed replica, whose recovery would supersede the current one.
func (client *Client) listUnreportedStores(ctx context.Context) (names []string, err error) {
	response, err := client.Meta.ListStores(ctx)
	for _, status := range response.GetStores() {
		if store := status.Store; !store.IsAlive && !store.IsLossAccepted && status.Statistics == nil {
			names = append(names, registry.Store{StoreAddress: store}.FormatName())
		}
	}
	return names, err
}

// PlanRangeRecovery changes nothing.
func (client *Client) PlanRangeRecovery(ctx context.Context) (plan RecoveryPlan, err error) {
	stores, descriptors, err := client.listRangesWithoutQuorum(ctx, (*pb.StoreAddress).GetIsAlive)
	for _, descriptor := range descriptors {
		if findSurvivor(descriptor, stores) == 0 {
			plan.UnrecoverableRangeIDs = append(plan.UnrecoverableRangeIDs, descriptor.RangeId)
			continue
		}
		plan.RecoverableRangeIDs = append(plan.RecoverableRangeIDs, descriptor.RangeId)
		for _, member := range descriptor.Replicas {
			if store := stores[member.StoreId]; store != nil && !store.IsAlive {
				plan.DeadStores = append(plan.DeadStores, registry.Store{StoreAddress: store}.FormatName())
			}
		}
	}
	if err == nil && len(plan.RecoverableRangeIDs) > 0 {
		var names []string
		names, err = client.listUnreportedStores(ctx)
		plan.DeadStores = append(plan.DeadStores, names...)
	}
	slices.Sort(plan.DeadStores)
	plan.DeadStores = slices.Compact(plan.DeadStores)
	return plan, err
}

// findSurvivor returns a live store of the range, or 0.
func findSurvivor(descriptor *pb.RangeDescriptor, stores map[uint64]*pb.StoreAddress) uint64 {
	for _, member := range descriptor.Replicas {
		if stores[member.StoreId].GetIsAlive() {
			return member.StoreId
		}
	}
	return 0
}

// RecoverRanges accepts the loss of the dead stores with the names. Every range that accepted losses
// leave without a quorum then continues from its most recent surviving replica. It returns their
// number, and can be repeated after an interruption.
func (client *Client) RecoverRanges(ctx context.Context, lostStoreNames []string) (int, error) {
	for _, name := range lostStoreNames {
		if _, err := client.Meta.RemoveStore(ctx, &pb.RemoveStoreRequest{Name: name, IsDataLossAccepted: true}); err != nil {
			return 0, fmt.Errorf("accept the loss of %s: %w", name, err)
		}
	}
	recoveredIDs := map[uint64]bool{}
	// The log of a recovered range may hold a split, whose new ranges need another round.
	for failedRoundCount := 0; ; failedRoundCount++ {
		if err := concurrency.Sleep(ctx, concurrency.System, recoveryRoundInterval); err != nil {
			return len(recoveredIDs), err
		}
		stores, descriptors, err := client.listRangesWithoutQuorum(ctx, func(store *pb.StoreAddress) bool { return !store.GetIsLossAccepted() })
		if err != nil || len(descriptors) == 0 {
			return len(recoveredIDs), err
		}
		if names, err := client.listUnreportedStores(ctx); err != nil {
			return len(recoveredIDs), err
		} else if len(names) > 0 {
			return len(recoveredIDs), fmt.Errorf("the dead stores %v may hold more recent replicas; start them, or add them to --accept-loss-of", names)
		}
		lastFailure := errors.New("the directory does not show the recovery")
		for _, descriptor := range descriptors {
			if storeID := findSurvivor(descriptor, stores); storeID == 0 {
				lastFailure = fmt.Errorf("range %d has no replica on a live store", descriptor.RangeId)
			} else if err := rangeadmin.New(client.Meta).RecoverRange(ctx, descriptor, storeID); err != nil {
				lastFailure = err
			} else if !recoveredIDs[descriptor.RangeId] {
				recoveredIDs[descriptor.RangeId], failedRoundCount = true, 0
			}
		}
		if failedRoundCount == maxFailedRoundCount {
			return len(recoveredIDs), fmt.Errorf("%d ranges were recovered and %d were not: %w", len(recoveredIDs), len(descriptors), lastFailure)
		}
	}
}
