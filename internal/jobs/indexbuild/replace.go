package indexbuild

import (
	"context"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/rpc/pb"
)

// publishReplacement is schemachange.PublishJob for the final record of a replacement. The same transaction
// hides the replaced indexes from queries and queues the rest of their drop.
func publishReplacement(ctx context.Context, driver *owner.Driver, table catalog.Table, final *pb.Job, readableTimestamp uint64) error {
	replaced, failure := schemachange.FindDroppedIndexes(table, final.TableName, final.ReplacedIndexes, final.Indexes)
	if failure != nil {
		return failure
	}
	if len(replaced) == 0 {
		return schemachange.PublishJob(ctx, driver, table, final)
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
