package ddl

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// alterTable runs one kind of change, because each kind is atomic only by itself: any number of
// added indexes, one dropped index, or any number of renames and visibility changes.
func (change *Change) alterTable(ctx *sql.Context, alter *ast.AlterTable, visibilityChanges []sqlparse.VisibilityChange) error {
	table, err := change.getAuthorizedTable(ctx, alter.Table, ast.AuthType_INDEX)
	if err != nil {
		return err
	}
	clauses := map[string][]*ast.DDL{}
	for _, clause := range alter.Statements {
		if clause.IndexSpec.Type == ast.PrimaryStr {
			return sqlerror.NewNotSupported("changing the primary key")
		}
		action := strings.ToLower(clause.IndexSpec.Action)
		clauses[action] = append(clauses[action], clause)
	}
	switch clauseCount := len(alter.Statements) + len(visibilityChanges); clauseCount {
	case 0:
		return nil
	case len(clauses[ast.CreateStr]):
		return change.hideFurtherDuplicates(ctx, table.Table, change.addIndexes(ctx, table, alter.Statements))
	case len(clauses[ast.RenameStr]) + len(visibilityChanges):
		_, err := change.Catalog.UpdateNamedTable(ctx, table, func(next *pb.Table) error {
			return changeIndexes(table, next, alter.Statements, visibilityChanges)
		})
		return err
	case len(clauses["disable"]) + len(clauses["enable"]):
		// As in InnoDB. mysqldump writes these clauses around the rows of every table.
		return sqlerror.DowngradeError(ctx, true, sqlerror.IllegalOption, fmt.Errorf("the indexes of %s are always maintained", table.Name))
	case 1:
		if len(clauses[ast.DropStr]) == 1 {
			return change.dropIndex(ctx, table, alter.Statements[0])
		}
	}
	return sqlerror.NewNotSupported("DROP INDEX or ADD INDEX together with other changes; use separate statements")
}

func (change *Change) dropIndex(ctx *sql.Context, table catalog.Table, clause *ast.DDL) error {
	name := clause.IndexSpec.ToName.String()
	if strings.EqualFold(name, accesspath.PrimaryKeyName) {
		return sqlerror.NewNotSupported("changing the primary key")
	}
	remaining := table.CloneVT()
	remaining.Indexes = slices.DeleteFunc(remaining.Indexes, func(index *pb.Index) bool { return strings.EqualFold(index.Name, name) })
	if !remaining.IsAutoIncrementIndexed() {
		return sql.ErrWrongAutoKey.New()
	}
	err := change.Jobs.DropIndex(ctx, table.Table, name)
	if failure, ok := errors.AsType[*pb.JobFailure](err); ok {
		return sqlerror.DowngradeError(ctx, clause.IfExists && failure.Kind == pb.FailureKind_FAILURE_KIND_INDEX_NOT_FOUND, sqlerror.KeyNotDropped, err)
	} else if err != nil {
		return err
	}
	return change.waitForGateways(ctx, table.TableId)
}

// waitForGateways returns once every new transaction, on any gateway, uses the current version.
func (change *Change) waitForGateways(ctx *sql.Context, tableID uint64) error {
	tables := change.Catalog
	current, err := tables.GetTableByID(ctx, tableID)
	if errors.Is(err, catalog.ErrTableNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return tables.WaitForOlderLeases(ctx, tableID, current.Version)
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
	for _, rename := range renames {
		index, err := findPublic(rename.IndexSpec.FromName.String())
		if err != nil {
			return err
		}
		index.Name = ""
		if err := checkIndexName(table, rename.IndexSpec.ToName.String()); err != nil {
			return err
		}
		index.Name = rename.IndexSpec.ToName.String()
	}
	return nil
}
