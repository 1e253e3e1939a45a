package bench

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/concurrency"
	"rangefill/internal/keys"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/workload"
)

// concentrateLeaders makes the voter with the lowest store id the leader of each table range.
func (run *run) concentrateLeaders(ctx context.Context) error {
	table, err := run.client.GetTable(ctx, workload.QualifiedTableName)
	if err != nil {
		return err
	}
	for {
		reports, err := run.client.Meta.ListRanges(ctx, keys.MakeKeyspaceSpan(table.KeyspaceId))
		if err != nil {
			return err
		}
		leaderCounts, transferCount := map[uint64]int{}, 0
		for _, report := range reports {
			leaderCounts[report.Route.LeaderStoreId]++
			if storeID := slices.Min(rangeadmin.ListVoters(report.Route.Range)); storeID != report.Route.LeaderStoreId {
				transferCount++
				// The next round repeats a failed transfer.
				_ = rangeadmin.New(run.client.Meta).TransferLeader(ctx, report.Route, storeID)
			}
		}
		if transferCount == 0 {
			run.logEvent("leaders by store id: %v", leaderCounts)
			return nil
		}
		if err := concurrency.Sleep(ctx, concurrency.System, time.Second); err != nil {
			return err
		}
	}
}
