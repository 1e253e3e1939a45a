package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// maxRenamedTableCount keeps the switch of a RENAME TABLE within one etcd transaction and one pause.
const maxRenamedTableCount = 16

func (change *Change) renameTable(ctx *sql.Context, rename *ast.DDL) error {
	if len(rename.FromTables) > 1 {
		return change.renameTables(ctx, rename)
	}
	table, err := change.getAuthorizedTable(ctx, rename.FromTables[0], ast.AuthType_DROP)
	if err != nil {
		return err
	}
	_, database, err := change.authorizeRename(ctx, rename.FromTables[0], rename.ToTables[0])
	if err == nil {
		err = change.waitForOpenWriters(ctx, table)
	}
	if err == nil {
		_, err = change.Catalog.RenameTable(ctx, table, database, rename.ToTables[0].Name.String())
	}
	if isFailure(err, pb.FailureKind_FAILURE_KIND_OUTDATED_DEFINITION) {
		// A foreign key requires a switch.
		return change.renameTables(ctx, rename)
	}
	return err
}

func (change *Change) authorizeRename(ctx *sql.Context, oldName, newName ast.TableName) (oldDatabase, newDatabase string, err error) {
	oldDatabase, dropError := change.CheckTablePrivilege(ctx, oldName, ast.AuthType_DROP)
	_, alterError := change.CheckTablePrivilege(ctx, oldName, ast.AuthType_ALTER)
	newDatabase, createError := change.CheckTablePrivilege(ctx, newName, ast.AuthType_CREATE)
	_, insertError := change.CheckTablePrivilege(ctx, newName, ast.AuthType_INSERT)
	return oldDatabase, newDatabase, cmp.Or(dropError, alterError, createError, insertError, sqlparse.CheckIdentifier(newName.Name.String()))
}

// renameTables gives all tables their final names in one switch.
func (change *Change) renameTables(ctx *sql.Context, statement *ast.DDL) error {
	if len(statement.FromTables) > maxRenamedTableCount {
		return sqlerror.NewNotSupported("RENAME TABLE with %d tables; expected at most %d", len(statement.FromTables), maxRenamedTableCount)
	}
	if err := change.RequireFeature(ctx, clusterversion.TableChanges); err != nil {
		return err
	}
	var pause catalog.Pause
	return change.repeatAttempts(ctx, func() (err error) {
		var renames []catalog.Rename
		for position := 0; position < len(statement.FromTables) && err == nil; position++ {
			renames, err = change.addRename(ctx, renames, statement.FromTables[position], statement.ToTables[position])
		}
		if err == nil {
			renames, err = change.addRelatedTables(ctx, renames)
		}
		if err != nil {
			return err
		}
		tables := make([]catalog.Table, len(renames))
		for position, rename := range renames {
			tables[position] = rename.Table
		}
		if tables, err = change.prepareSwitch(ctx, tables...); err != nil {
			return err
		}
		for position, table := range tables {
			renames[position].Table = table
		}
		return change.Catalog.RenameTables(ctx, renames, &pause)
	})
}

// addRelatedTables adds the children and the parents of the renamed tables, which keep their names.
func (change *Change) addRelatedTables(ctx *sql.Context, renames []catalog.Rename) ([]catalog.Rename, error) {
	for _, rename := range slices.Clone(renames) {
		related, err := change.Catalog.ListRelatedTables(ctx, rename.Table.Table)
		if err != nil {
			return nil, err
		}
		for _, table := range append(related, rename.Table) {
			// The job has its own copy of the names.
			if table.Change != nil && len(table.ListAllForeignKeys()) > 0 {
				return nil, fmt.Errorf("%w: %w", errUnchanged, table.CheckReplaceable())
			}
			if !slices.ContainsFunc(renames, func(other catalog.Rename) bool { return other.Table.TableId == table.TableId }) {
				renames = append(renames, catalog.Rename{Table: table, Database: table.Database, Name: table.Name})
			}
		}
	}
	return renames, nil
}

// addRename resolves one pair of names as if renames had been applied.
func (change *Change) addRename(ctx *sql.Context, renames []catalog.Rename, oldName, newName ast.TableName) ([]catalog.Rename, error) {
	oldDatabase, newDatabase, err := change.authorizeRename(ctx, oldName, newName)
	if err != nil {
		return nil, err
	}
	findRename := func(database string, name ast.TableName) int {
		return slices.IndexFunc(renames, func(rename catalog.Rename) bool {
			return catalog.IsSameName(rename.Database, database) && catalog.IsSameName(rename.Name, name.Name.String())
		})
	}
	isRenamed := func(table catalog.Table) bool {
		return slices.ContainsFunc(renames, func(rename catalog.Rename) bool { return rename.Table.TableId == table.TableId })
	}
	position := findRename(oldDatabase, oldName)
	if position < 0 {
		table, err := change.getUnlockedTable(ctx, oldDatabase, oldName.Name.String(), true)
		if err != nil || isRenamed(table) {
			return nil, cmp.Or(err, fmt.Errorf("%w: %s.%s", catalog.ErrTableNotFound, oldDatabase, oldName.Name))
		}
		position, renames = len(renames), append(renames, catalog.Rename{Table: table})
	}
	holder, err := change.Catalog.GetTable(ctx, newDatabase, newName.Name.String())
	if findRename(newDatabase, newName) >= 0 || err == nil && !isRenamed(holder) {
		return nil, fmt.Errorf("%w: %s.%s", catalog.ErrTableExists, newDatabase, newName.Name)
	} else if err != nil && !errors.Is(err, catalog.ErrTableNotFound) {
		return nil, err
	}
	renames[position].Database, renames[position].Name = newDatabase, newName.Name.String()
	return renames, nil
}
