package ddl

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/sqlengine/sqlerror"
)

// dropTables drops nothing unless it may drop every table.
func (change *Change) dropTables(ctx *sql.Context, drop *ast.DDL) error {
	tables, err := change.listUnlockedTables(ctx, true, func() ([]catalog.Table, error) { return change.resolveDroppedTables(ctx, drop) })
	if ctx = allowOrphans(ctx); err == nil {
		err = change.Catalog.CheckDroppable(ctx, tables)
	}
	if err == nil {
		err = change.waitForOpenWriters(ctx, tables...)
	}
	if err != nil {
		return err
	}
	renamed, err := change.Catalog.DropTables(ctx, tables)
	if errors.Is(err, txn.ErrOutcomeUnknown) && ctx.Err() != nil && change.ConnectionContext.Err() == nil {
		// KILL QUERY cannot undo a drop that has started, so the statement completes it.
		dropContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(change.ConnectionContext, cancel)()
		if renamed, err = change.Catalog.DropTables(dropContext, tables); err != nil {
			err = fmt.Errorf("%w: %w", txn.ErrOutcomeUnknown, err)
		}
	}
	for _, table := range renamed {
		// An error would deny that the other tables were dropped.
		isIgnored := drop.IfExists || len(renamed) < len(tables)
		err = cmp.Or(err, sqlerror.DowngradeError(ctx, isIgnored, sqlerror.UnknownTable, sqlerror.UnknownTable.New("Unknown table '%s'", table.Name)))
	}
	return err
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
