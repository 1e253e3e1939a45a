package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

const parentTableName, childTableName = "parents", "children"

// makeRelatedTable returns a table with the columns of the rewritten one. A parent's code is its id, and a child's code references one of the two.
func makeRelatedTable(name string) *pb.Table {
	definition := &pb.Table{
		Database: databaseName, Name: name, PrimaryKey: []*pb.KeyPart{{ColumnIndex: rewrittenID}},
		Indexes: []*pb.Index{{Name: "code", IsUnique: name == parentTableName, Encoding: pb.CurrentKeyEncoding, Parts: []*pb.KeyPart{{ColumnIndex: rewrittenCode}}}},
	}
	for _, name := range []string{"id", "code", "value"} {
		definition.Columns = append(definition.Columns, mustSucceed(rowcodec.MakeColumn(name, "bigint", false)))
	}
	return definition
}

// cycleChildTables creates, constrains and drops the child table until the faults end.
func (gateway *gateway) cycleChildTables(ctx context.Context) {
	world := gateway.world
	_, err := world.tables.CreateTable(ctx, makeRelatedTable(parentTableName))
	for world.areFaultsActive && err == nil {
		if err = world.createChildTable(ctx); err == nil {
			_ = gateway.sleep(ctx, world.drawDuration(0, time.Second))
			err = cmp.Or(world.retryUntilSuccess(ctx, "look for orphans", gateway.newSQLSession().checkReferences), world.tables.DropTable(ctx, databaseName, childTableName))
		}
	}
	if err = cmp.Or(err, world.tables.DropTable(ctx, databaseName, parentTableName)); err != nil && ctx.Err() == nil {
		world.reportViolation("foreign key: %v", err)
	}
}

// createChildTable declares the foreign key at once, or adds it with a job that may also build its index or rewrite the table.
func (world *world) createChildTable(ctx context.Context) error {
	definition, key := makeRelatedTable(childTableName), &pb.ForeignKey{
		Name: "code", ColumnNames: []string{"code"}, Parent: &pb.TableName{Database: databaseName, Name: parentTableName},
		ParentColumnNames: []string{drawElement(world.scheduler, []string{"id", "code"})},
		OnDelete:          drawElement(world.scheduler, []pb.ReferentialAction{pb.ReferentialAction_REFERENTIAL_ACTION_RESTRICT, pb.ReferentialAction_REFERENTIAL_ACTION_CASCADE}),
	}
	if world.drawChance(0.5) {
		// An interrupted CREATE TABLE leaves its name in the parent's list.
		abandoned := definition.CloneVT()
		abandoned.ForeignKeys, abandoned.Indexes[0].State = []*pb.ForeignKey{key}, pb.IndexState_INDEX_STATE_PUBLIC
		if err := world.tables.PrepareForeignKeys(ctx, nil, abandoned); err != nil {
			return err
		}
		_ = world.client.sleep(ctx, world.drawDuration(0, time.Second))
	}
	if world.drawChance(0.4) {
		definition.ForeignKeys = []*pb.ForeignKey{key}
	} else if world.drawChance(0.6) {
		definition.Indexes = nil
	}
	table, err := world.tables.CreateTable(ctx, definition)
	if err != nil || len(table.ForeignKeys) > 0 {
		return err
	}
	_ = world.client.sleep(ctx, world.drawDuration(0, 500*time.Millisecond))
	return world.addForeignKey(ctx, table, key)
}

func (world *world) addForeignKey(ctx context.Context, table catalog.Table, key *pb.ForeignKey) error {
	target := table.CloneVT()
	if target.ForeignKeys, key.NeedsValidation = []*pb.ForeignKey{key}, true; world.drawChance(0.2) {
		target.KeyspaceId, target.Indexes = 0, nil
	}
	if len(target.Indexes) == 0 {
		target.Indexes = makeRelatedTable(childTableName).Indexes
	}
	change := &pb.TableChange{Target: target, SourceHash: table.HashDefinition(), Origins: []*pb.ColumnOrigin{{ColumnIndex: 0}, {ColumnIndex: 1}, {ColumnIndex: 2}}}
	jobID, err := world.jobs.SubmitJob(ctx, table.Table, &pb.Job{Kind: pb.JobKind_JOB_KIND_TABLE_CHANGE, Details: &pb.Job_TableChange{TableChange: change}})
	if err == nil {
		err = world.jobs.Wait(ctx, jobID)
	}
	switch failure, _ := errors.AsType[*pb.JobFailure](err); {
	case err == nil:
		world.statistics.RewriteCount++
	case failure.GetErrorCode() == uint32(sqlerror.NoReferencedRow), failure.GetKind() == pb.FailureKind_FAILURE_KIND_INSUFFICIENT_SPACE && world.wasDiskFull:
		world.statistics.RewriteRollbackCount++
	default:
		return fmt.Errorf("job %d: %w", jobID, err)
	}
	return nil
}
