package ddl

import (
	"context"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// dropIndex runs a statement whose only clause is DROP INDEX. That also cancels a build of the index.
func (change *Change) dropIndex(ctx *sql.Context, table catalog.Table, clause *ast.DDL) error {
	name := clause.IndexSpec.ToName.String()
	if index := table.FindIndex(name); index != nil {
		remaining := table.CopyWithoutIndexes([]*pb.Index{index})
		if !remaining.IsAutoIncrementIndexed() {
			return sql.ErrWrongAutoKey.New()
		}
		if err := change.Catalog.PrepareForeignKeys(ctx, table.Table, remaining.Table); err != nil {
			return err
		}
	}
	err := change.awaitDrop(ctx, table.Table, []*pb.Index{table.FindIndex(name)}, func(ctx context.Context) error { return change.Jobs.DropIndex(ctx, table.Table, name) })
	if failure, ok := errors.AsType[*pb.JobFailure](err); ok {
		return sqlerror.DowngradeError(ctx, clause.IfExists && failure.Kind == pb.FailureKind_FAILURE_KIND_INDEX_NOT_FOUND, sqlerror.KeyNotDropped, err)
	} else if err != nil {
		return err
	}
	return change.waitForGateways(ctx.WithContext(change.ConnectionContext), table.TableId, change.Catalog.WaitForGateways)
}

// replaceIndexes makes all dropClauses and addClauses take effect in one version of the table.
func (change *Change) replaceIndexes(ctx *sql.Context, table catalog.Table, dropClauses, addClauses []*ast.DDL) error {
	if err := change.Catalog.RequireFeature(ctx, clusterversion.CombinedIndexChanges); err != nil {
		return err
	}
	var dropped []*pb.Index
	for _, clause := range dropClauses {
		name := clause.IndexSpec.ToName.String()
		if index := table.FindIndex(name); index.GetState() == pb.IndexState_INDEX_STATE_PUBLIC && !slices.Contains(dropped, index) {
			dropped = append(dropped, index)
			continue
		}
		cause := sqlerror.KeyNotDropped.New("Can't DROP '%s'; check that column/key exists", name)
		if err := sqlerror.DowngradeError(ctx, clause.IfExists, sqlerror.KeyNotDropped, cause); err != nil {
			return err
		}
	}
	return change.addIndexes(ctx, table, addClauses, dropped)
}

func (change *Change) dropPublicIndexes(ctx *sql.Context, table catalog.Table, dropped []*pb.Index) error {
	if len(dropped) == 0 {
		return nil
	}
	return change.awaitDrop(ctx, table.Table, dropped, func(ctx context.Context) error {
		jobID, err := change.Jobs.SubmitDrop(ctx, table.Table, dropped...)
		if err != nil {
			return err
		}
		return change.Jobs.Wait(ctx, jobID)
	})
}
