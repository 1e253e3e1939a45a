package indexbuild

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	olderSnapshotTimeout = 5 * time.Second
	snapshotPollInterval = 100 * time.Millisecond
)

// waitForOlderSnapshots returns a timestamp from which on the complete indexes of a replacement may be read. It gives older
// snapshots time to end, because one that first reads the table after the switch could use neither index.
func waitForOlderSnapshots(ctx context.Context, driver *owner.Driver) (uint64, error) {
	timestamp, err := driver.KV.GetTimestamp(ctx)
	if err != nil {
		return 0, err
	}
	return timestamp, driver.RunWithWaitReason(ctx, "an open transaction is too old to read the new index", func() error {
		for range olderSnapshotTimeout / snapshotPollInterval {
			if hasOlder, err := txn.HasSnapshotBefore(ctx, driver.Metadata, timestamp); err != nil || !hasOlder {
				return err
			}
			if err := concurrency.Sleep(ctx, driver.Runtime, snapshotPollInterval); err != nil {
				return err
			}
		}
		return nil
	})
}

// publishReplacement is schemachange.PublishJob for the final record of a replacement. The same transaction
// hides the replaced indexes from queries and queues the rest of their drop.
func publishReplacement(ctx context.Context, driver *owner.Driver, table catalog.Table, final *pb.Job, readableTimestamp uint64) error {
	replaced, failure := schemachange.FindDroppedIndexes(table, final.TableName, final.ReplacedIndexes, final.Indexes)
	if failure != nil {
		return failure
	}
	drop := queue.MakeDropJob(replaced...)
	drop.Step = pb.JobStep_JOB_STEP_DROP
	schemachange.SetIndexStates(drop, pb.IndexState_INDEX_STATE_WRITE_ONLY)
	conditions, operations, err := queue.NewClient(driver.Runtime, driver.Metadata).PrepareSubmission(ctx, table.Table, drop)
	if err != nil {
		return err
	}
	final.DropJobId = drop.Id
	next := schemachange.ApplyIndexStates(table, slices.Concat(final.Indexes, drop.Indexes))
	for _, built := range final.Indexes {
		next.FindIndex(built.Name).PublicTimestamp = readableTimestamp
	}
	return driver.PublishTable(ctx, table, next.Table, final, conditions, operations...)
}
