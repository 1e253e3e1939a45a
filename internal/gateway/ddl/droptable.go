package ddl

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// dropTables drops nothing unless it may drop every table.
func (change *Change) dropTables(ctx *sql.Context, drop *ast.DDL) error {
	tables, err := change.listUnlockedTables(ctx, true, func() ([]catalog.Table, error) { return change.resolveDroppedTables(ctx, drop) })
	ctx = allowOrphans(ctx, func(child *pb.Table) bool {
		return slices.ContainsFunc(tables, func(dropped catalog.Table) bool { return dropped.TableId == child.TableId })
	})
	if err == nil {
		err = change.Catalog.CheckDroppable(ctx, tables)
	}
	if err != nil {
		return err
	}
	for index, table := range tables {
		err := change.Catalog.DropTable(ctx, table.Database, table.Name)
		if errors.Is(err, catalog.ErrTableNotFound) {
			// An error would deny that the other tables were dropped.
			err = sqlerror.DowngradeError(ctx, drop.IfExists || len(tables) > 1, sqlerror.UnknownTable, sqlerror.UnknownTable.New("Unknown table '%s'", table.Name))
		}
		if err != nil && index > 0 {
			return fmt.Errorf("%w: %w", txn.ErrOutcomeUnknown, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// resolveDroppedTables replaces the notes of its previous call.
func (change *Change) resolveDroppedTables(ctx *sql.Context, drop *ast.DDL) (tables []catalog.Table, err error) {
	ctx.ClearWarnings()
	for _, name := range drop.FromTables {
		var table catalog.Table
		database, err := change.CheckTablePrivilege(ctx, name, ast.AuthType_DROP)
		if err == nil {
			table, err = change.Catalog.GetTableForChange(ctx, database, name.Name.String())
		}
		if errors.Is(err, catalog.ErrTableNotFound) || errors.Is(err, catalog.ErrDatabaseNotFound) {
			err = sqlerror.DowngradeError(ctx, drop.IfExists, sqlerror.UnknownTable, sqlerror.UnknownTable.New("Unknown table '%s'", name.Name))
		} else if err == nil {
			tables = append(tables, table)
		}
		if err != nil {
			return nil, err
		}
	}
	return tables, nil
}
