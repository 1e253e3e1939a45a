package ddl

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// alterIndexes runs a statement that has only clauses for indexes. Those must be one kind of change, because each kind is atomic only by itself: any number of
// added and dropped indexes, or any number of renames and visibility changes.
func (change *Change) alterIndexes(ctx *sql.Context, statement *sqlparse.Statement) error {
	alter, visibilityChanges, privilege := statement.Tree.(*ast.AlterTable), statement.VisibilityChanges, ast.AuthType_INDEX
	if statement.Alteration.IsAlterTable {
		privilege = ast.AuthType_ALTER
	}
	clauses, clauseCount := map[string][]*ast.DDL{}, len(alter.Statements)+len(visibilityChanges)
	for _, clause := range alter.Statements {
		action := strings.ToLower(clause.IndexSpec.Action)
		clauses[action] = append(clauses[action], clause)
	}
	if clauseCount == len(clauses["disable"])+len(clauses["enable"]) {
		table, err := change.getAuthorizedTable(ctx, alter.Table, privilege)
		if err != nil || clauseCount == 0 {
			return err
		}
		// As in InnoDB. mysqldump writes these clauses around the rows of every table.
		return sqlerror.DowngradeError(ctx, true, sqlerror.IllegalOption, fmt.Errorf("the indexes of %s are always maintained", table.Name))
	}
	table, err := change.waitForJobs(ctx, alter.Table, privilege, pb.JobKind_JOB_KIND_TABLE_CHANGE)
	if err == nil {
		err = change.waitForOpenWriters(ctx, table)
	}
	if err != nil {
		return err
	}
	switch clauseCount {
	case len(clauses[ast.CreateStr]):
		return change.redactFailure(ctx, table.Table, change.addIndexes(ctx, table, alter.Statements, nil))
	case len(clauses[ast.RenameStr]) + len(visibilityChanges):
		_, err := change.Catalog.UpdateNamedTable(ctx, table, func(next *pb.Table) error {
			return changeIndexes(table, next, alter.Statements, visibilityChanges)
		})
		return err
	case len(clauses[ast.DropStr]) + len(clauses[ast.CreateStr]):
		if clauseCount == 1 {
			return change.dropIndex(ctx, table, alter.Statements[0])
		}
		return change.redactFailure(ctx, table.Table, change.replaceIndexes(ctx, table, clauses[ast.DropStr], clauses[ast.CreateStr]))
	}
	return sqlerror.NewNotSupported("DROP INDEX or ADD INDEX together with other changes; use separate statements")
}

// waitForJobs returns a table that had no unfinished job of kinds. As MySQL's metadata locks do, that orders the changes of a table.
func (change *Change) waitForJobs(ctx *sql.Context, name ast.TableName, privilege string, kinds ...pb.JobKind) (catalog.Table, error) {
	for {
		table, err := change.getAuthorizedTable(ctx, name, privilege)
		if err != nil {
			return table, err
		}
		jobs, err := change.Jobs.ListActiveJobs(ctx, table.TableId)
		position := slices.IndexFunc(jobs, func(job *pb.Job) bool { return slices.Contains(kinds, job.Kind) })
		if position >= 0 {
			err = change.awaitJob(func() error { return change.waitForEarlierJob(ctx, jobs[position]) })
		}
		if ctx.Err() != nil {
			return table, ErrNotStarted
		} else if err != nil || position < 0 {
			return table, err
		}
	}
}

// waitForEarlierJob waits for a job on a table that the statement changes. It fails if the job needs the session's lock on that table.
func (change *Change) waitForEarlierJob(ctx *sql.Context, job *pb.Job) error {
	needsUnlock := job.Kind == pb.JobKind_JOB_KIND_TABLE_CHANGE || job.Kind == pb.JobKind_JOB_KIND_IMPORT
	if change.HeldLocks != nil && needsUnlock && job.State != pb.JobState_JOB_STATE_ROLLING_BACK {
		return sqlerror.Code(mysql.ERLockDeadlock).New("Deadlock found when trying to get lock: job %d on table %s cannot finish before UNLOCK TABLES", job.Id, job.TableName)
	}
	return change.Catalog.WaitWithLockTimeout(ctx, func(ctx context.Context) error {
		_, err := change.Jobs.WaitForFinalRecord(ctx, job.Id)
		return err
	})
}

// waitForGateways calls wait with the table's current version, unless the table has been dropped.
func (change *Change) waitForGateways(ctx *sql.Context, tableID uint64, wait func(ctx context.Context, tableID, version uint64) error) error {
	current, err := change.Catalog.GetTableByID(ctx, tableID)
	if errors.Is(err, catalog.ErrTableNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return wait(ctx, tableID, current.Version)
}

// changeIndexes edits table. It fails if a name has passed to another index since the statement read resolved.
func changeIndexes(resolved catalog.Table, table *pb.Table, renames []*ast.DDL, visibilityChanges []sqlparse.VisibilityChange) error {
	current := catalog.Table{Table: table.CloneVT()}
	findPublic := func(name string) (*pb.Index, error) {
		if earlier := resolved.FindIndex(name); earlier != nil && current.FindSameIndex(earlier) == nil {
			return nil, sqlerror.UnknownKey.New("Key '%s' of table '%s' was renamed or dropped by a concurrent statement", name, table.Name)
		}
		if index := (catalog.Table{Table: table}).FindIndex(name); index != nil && index.State == pb.IndexState_INDEX_STATE_PUBLIC {
			return index, nil
		}
		return nil, sqlerror.UnknownKey.New("Key '%s' doesn't exist in table '%s'", name, table.Name)
	}
	for _, change := range visibilityChanges {
		index, err := findPublic(change.IndexName)
		if err != nil {
			return err
		}
		index.IsInvisible = change.IsInvisible
	}
	// As in MySQL, all clauses use the old names, so two indexes may exchange theirs.
	var renamed []*pb.Index
	for _, rename := range renames {
		index, err := findPublic(rename.IndexSpec.FromName.String())
		if err != nil {
			return err
		}
		index.Name, renamed = "", append(renamed, index)
	}
	for position, index := range renamed {
		name := renames[position].IndexSpec.ToName.String()
		if err := checkIndexName(table, name); err != nil {
			return err
		}
		index.Name = name
	}
	return nil
}
