package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/rpc/pb"
)

const (
	rangeChangeTimeout = 3 * time.Second
	// operatorDelay is the time for which the cluster is left to repair itself.
	operatorDelay = 8 * time.Second
)

// changeRandomRange splits, merges or moves a range, or transfers its leader. Failures are expected.
func (world *world) changeRandomRange(ctx context.Context) {
	ctx, cancel := world.client.WithTimeout(ctx, rangeChangeTimeout)
	defer cancel()
	admin := rangeadmin.New(world.client.meta)
	stores, _ := world.client.meta.GetStores(ctx)
	reports, _ := world.client.meta.ListAllRanges(ctx)
	if len(reports) == 0 || len(stores) == 0 {
		return
	}
	index := world.random.IntN(len(reports))
	route, right := reports[index].Route, reports[(index+1)%len(reports)].Route
	voters, addedStoreID := rangeadmin.ListVoters(route.Range), drawElement(world.scheduler, stores).StoreId
	runChange := func(kind string, count *int, change func() error) {
		err := change()
		if world.logger.Debug("range change", "kind", kind, "range_id", route.Range.RangeId, "voters", voters, "error", err); err == nil {
			*count++
		}
	}
	const moveChoice = 2
	choice := world.random.IntN(4)
	if world.config.IsChurnOnlyMoves {
		choice = max(choice, moveChoice)
	}
	switch {
	case choice == 0:
		runChange("split", &world.statistics.SplitCount, func() error { return world.splitRange(ctx, admin, route) })
	case choice == 1 && slices.Equal(route.Range.Span.EndKey, right.Range.Span.StartKey) && len(right.Range.Span.StartKey) > keys.PrefixLength:
		runChange("merge", &world.statistics.MergeCount, func() error { return admin.Merge(ctx, route, right) })
	case choice == moveChoice && !slices.Contains(voters, addedStoreID):
		voters[world.random.IntN(len(voters))] = addedStoreID
		runChange("move", &world.statistics.MoveCount, func() error {
			_, err := admin.ChangeReplicas(ctx, route, voters)
			return err
		})
	default:
		runChange("transfer", new(int), func() error { return admin.TransferLeader(ctx, route, drawElement(world.scheduler, voters)) })
	}
}

// splitRange splits a table's range at a random row, and otherwise where the store finds the middle.
func (world *world) splitRange(ctx context.Context, admin *rangeadmin.Admin, route *pb.RangeRoute) (err error) {
	if key := world.makeRowKey(world.random.IntN(world.getRowIDCount())); route.Range.Span.ContainsKey(key) {
		_, err = admin.Split(ctx, route, [][]byte{key})
	} else {
		_, err = admin.SplitEvenly(ctx, route, 2+world.random.IntN(2))
	}
	return err
}

// removeLostStores follows the advice of `cluster status` for a disk that was replaced or is refused.
func (world *world) removeLostStores(ctx context.Context) {
	for world.client.sleep(ctx, operatorDelay) == nil {
		response, _ := world.client.meta.ListStores(ctx)
		for _, listed := range response.GetStores() {
			if listed.Store.IsReplaced || listed.Refusal != "" {
				err := world.removeStore(ctx, listed.Store)
				world.logger.Debug("remove a store", "store_id", listed.Store.StoreId, "error", err)
			}
		}
	}
}

// removeStore never accepts a loss of data, since every range must have a quorum without the store's node.
func (world *world) removeStore(ctx context.Context, store *pb.StoreAddress) error {
	response, err := world.client.meta.RemoveStore(ctx, &pb.RemoveStoreRequest{Name: fmt.Sprintf("%s@%d", store.Name, store.StoreId)})
	if response.GetIsLost() && !store.IsLossAccepted {
		world.statistics.RemovedStoreCount++
	}
	return err
}

// controlJob pauses and resumes, limits or cancels a job, or drops the table.
func (world *world) controlJob(ctx context.Context) {
	if len(world.jobIDs) == 0 {
		return
	}
	jobID := world.jobIDs[len(world.jobIDs)-1-world.random.IntN(min(len(world.jobIDs), 2))]
	switch choice := world.random.IntN(20); {
	case choice < 10:
		if world.jobs.Pause(ctx, jobID) == nil {
			world.statistics.PauseCount++
			_ = world.client.sleep(ctx, world.drawDuration(0, leaseTTL))
			_ = world.jobs.Resume(ctx, jobID)
		}
	case choice < 15:
		_ = world.jobs.SetRowLimit(ctx, 1+world.random.Uint64N(50))
		_ = world.client.sleep(ctx, world.drawDuration(0, 2*leaseTTL))
		_ = world.jobs.SetRowLimit(ctx, 0)
	case choice < 19 || !world.drawChance(0.3):
		_ = world.jobs.Cancel(ctx, jobID)
	default:
		world.isTableDropped = true
		_ = world.tables.DropTable(ctx, databaseName, tableName)
	}
}
