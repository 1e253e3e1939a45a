// Package ddl executes the statements that change the schema. It translates their syntax into descriptors, and
// publishes those through the catalog or submits them as jobs. It knows no sessions and no transactions.
//
// Invariants:
//   - A statement changes nothing before its privileges and the table locks have been checked.
//   - A clause is implemented or rejected, never ignored.
//   - A table or an index is stored only if its SHOW CREATE TABLE creates the same descriptor.
package ddl

import (
	"context"
	"strings"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// ErrNotStarted means that the statement was interrupted while it waited for other sessions, and has changed nothing.
var ErrNotStarted = catalog.ErrNotStarted

// Change is the execution of one statement. Its connection must have no open transaction, for whose schema leases
// it would wait.
type Change struct {
	Resolver
	Jobs   *queue.Client
	Leases *catalog.LeaseManager
	// ConnectionContext ends with the connection, and outlasts KILL QUERY.
	ConnectionContext context.Context
	// IsAwaitingJob is set while the statement only waits for a job, which would continue without it.
	IsAwaitingJob *atomic.Bool
	PlanStatement Planner
	// BindView checks the query of a new view and its privileges, and completes the descriptor.
	BindView func(*sql.Context, *pb.View) error
	// RequireFeature fails unless the cluster version has a feature.
	RequireFeature func(context.Context, clusterversion.Feature) error
	// mayHaveJob is set before the statement submits or cancels a job.
	mayHaveJob bool
}

// Planner has the SQL engine bind and analyze a statement.
type Planner func(*sql.Context, *sqlparse.Statement) (sql.Node, error)

// ExecuteStatement returns once the change is complete.
func (change *Change) ExecuteStatement(ctx *sql.Context, statement *sqlparse.Statement) error {
	switch tree := statement.Tree.(type) {
	case *ast.AlterTable:
		return change.runInterruptible(ctx, func(ctx *sql.Context) error {
			if statement.Alteration.Definitions != nil {
				return change.changeDefinition(ctx, statement)
			}
			return change.alterIndexes(ctx, statement)
		})
	case *ast.DBDDL:
		return change.changeDatabase(ctx, tree)
	case *ast.DDL:
		switch strings.ToLower(tree.Action) {
		case ast.CreateStr:
			if statement.View != nil {
				return retryConflicts(func() error { return change.defineView(ctx, statement.View) })
			}
			return change.createTable(ctx, statement, tree)
		case ast.DropStr:
			if len(tree.FromViews) > 0 {
				return retryConflicts(func() error { return change.dropViews(ctx, tree) })
			}
			return change.dropTables(ctx, tree)
		case ast.RenameStr:
			return change.runInterruptible(ctx, func(ctx *sql.Context) error { return change.renameTable(ctx, tree) })
		case ast.TruncateStr:
			table, err := change.getAuthorizedTable(ctx, tree.Table, ast.AuthType_DROP)
			if err == nil {
				err = change.waitForOpenWriters(ctx, table)
			}
			if err == nil {
				_, err = change.Catalog.TruncateTable(allowOrphans(ctx), table)
			}
			return err
		}
		return sqlerror.NewNotSupported("%s TABLE", strings.ToUpper(tree.Action))
	}
	return sqlerror.NewNotSupported("this schema change")
}
