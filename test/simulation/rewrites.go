package simulation

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

const (
	rewrittenTableName     = "rewritten"
	rewrittenKeyspaceCount = 3
	// Each row has one writer, which is one of the sessions of a gateway.
	rewriteSessionCount = 3
	rowsPerWriter       = 4
	rewrittenRowCount   = gatewayCount * rewriteSessionCount * rowsPerWriter
	// The columns. A row's code is usually its id.
	rewrittenID, rewrittenCode, rewrittenValue = 0, 1, 2
	absentValue                                = "absent"
)

// rewrittenTable is the model of a table whose primary key alternates between id and code, and whose value between two types.
type rewrittenTable struct {
	// versions has, by row id, the value of every attempted commit. acknowledgedVersions has indexes into it.
	versions              [rewrittenRowCount][]string
	acknowledgedVersions  [rewrittenRowCount]int
	lastValue             int64
	mayHaveDuplicateCodes bool
}

func (world *world) createRewrittenTable(ctx context.Context) error {
	definition := &pb.Table{
		Database: databaseName, Name: rewrittenTableName, PrimaryKey: []*pb.KeyPart{{ColumnIndex: rewrittenID}},
		Indexes: []*pb.Index{{Name: "value", IsUnique: true, Parts: []*pb.KeyPart{{ColumnIndex: rewrittenValue}}}, {Name: "id", IsUnique: true, Parts: []*pb.KeyPart{{ColumnIndex: rewrittenID}}}},
	}
	for _, name := range []string{"id", "code", "value"} {
		definition.Columns = append(definition.Columns, mustSucceed(rowcodec.MakeColumn(name, "bigint", false)))
	}
	for rowID := range world.rewritten.versions {
		world.rewritten.versions[rowID] = []string{absentValue}
	}
	_, err := world.tables.CreateTable(ctx, definition)
	return err
}

// runRewrites rewrites the table until the faults end, and then drops it.
func (gateway *gateway) runRewrites(ctx context.Context) {
	world := gateway.world
	var err error
	for world.areFaultsActive && err == nil {
		if err = world.rewriteTable(ctx); err == nil {
			err = world.retryUntilSuccess(ctx, "read the rewritten table", gateway.newSQLSession().compareKeys)
		}
	}
	if err = cmp.Or(err, world.tables.DropTable(ctx, databaseName, rewrittenTableName)); err != nil && ctx.Err() == nil {
		world.reportViolation("rewrite: %v", err)
	}
}

func (world *world) drawChange(table catalog.Table) *pb.TableChange {
	target := table.CloneVT()
	if target.KeyspaceId = 0; world.drawChance(0.6) {
		target.PrimaryKey[0].ColumnIndex ^= rewrittenID ^ rewrittenCode
	}
	target.Columns[rewrittenValue] = mustSucceed(rowcodec.MakeColumn("value", drawElement(world.scheduler, []string{"bigint", "decimal(12,0)"}), false))
	for _, index := range target.Indexes {
		index.KeyspaceId, index.State, index.PublicTimestamp = 0, pb.IndexState_INDEX_STATE_ABSENT, 0
	}
	return &pb.TableChange{Target: target, SourceHash: table.HashDefinition(), Origins: []*pb.ColumnOrigin{{ColumnIndex: 0}, {ColumnIndex: 1}, {ColumnIndex: 2}}}
}

func (world *world) rewriteTable(ctx context.Context) error {
	table, err := world.tables.GetTable(ctx, databaseName, rewrittenTableName)
	if err != nil {
		return err
	}
	jobID, err := world.jobs.SubmitJob(ctx, table.Table, &pb.Job{Kind: pb.JobKind_JOB_KIND_TABLE_CHANGE, Details: &pb.Job_TableChange{TableChange: world.drawChange(table)}})
	if err != nil {
		return err
	}
	isCancelled := world.drawChance(0.2) && world.client.sleep(ctx, world.drawScaledDuration(3*time.Second)) == nil && world.jobs.Cancel(ctx, jobID) == nil
	final, finalErr := world.jobs.WaitForFinalRecord(ctx, jobID)
	next, err := world.tables.GetTableByID(ctx, table.TableId)
	if err = cmp.Or(finalErr, err); err != nil {
		return err
	}
	switch kind := final.Failure.GetKind(); {
	case next.Change != nil || (next.HashDefinition() == table.HashDefinition()) != (final.Failure != nil):
		return fmt.Errorf("job %d ended with failure=%v and the table %v", jobID, final.Failure.GetMessage(), next.Table)
	case final.Failure == nil && !isCancelled:
		world.statistics.RewriteCount++
	case kind == pb.FailureKind_FAILURE_KIND_CANCELLED, kind == pb.FailureKind_FAILURE_KIND_INSUFFICIENT_SPACE && world.wasDiskFull,
		kind == pb.FailureKind_FAILURE_KIND_DUPLICATE_KEY && world.rewritten.mayHaveDuplicateCodes:
		world.statistics.RewriteRollbackCount++
	default:
		return fmt.Errorf("job %d ended with failure=%v after is_cancelled=%t", jobID, final.Failure.GetMessage(), isCancelled)
	}
	return nil
}
