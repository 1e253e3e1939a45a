package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/accounts"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// retryConflicts repeats attempt while another statement changes a view or a name that it has read.
func retryConflicts(attempt func() error) error {
	for {
		if err := attempt(); !errors.Is(err, catalog.ErrConflict) {
			return err
		}
	}
}

// findView returns the zero View if the name is free, and fails if a table has it.
func (change *Change) findView(ctx *sql.Context, name ast.TableName) (catalog.View, error) {
	database, err := change.CheckTablePrivilege(ctx, name, ast.AuthType_DROP)
	if err != nil {
		return catalog.View{}, err
	}
	if _, err := change.Catalog.GetTable(ctx, database, name.Name.String()); !errors.Is(err, catalog.ErrTableNotFound) {
		return catalog.View{}, cmp.Or(err, sqlerror.WrongObjectType.New("'%s.%s' is not VIEW", database, name.Name))
	}
	return change.Catalog.FindView(ctx, database, name.Name.String())
}

// rejectView fails if a statement that needs a table names a view.
func (resolver Resolver) rejectView(ctx *sql.Context, database, name string) error {
	view, err := resolver.Catalog.FindView(ctx, database, name)
	if view.View != nil {
		return sqlerror.WrongObjectType.New("'%s.%s' is not BASE TABLE", database, name)
	}
	return err
}

// defineView runs CREATE VIEW or ALTER VIEW.
func (change *Change) defineView(ctx *sql.Context, definition *sqlparse.ViewDefinition) error {
	name := definition.Name.Name.String()
	database, err := change.CheckTablePrivilege(ctx, definition.Name, ast.AuthType_CREATE_VIEW)
	var replaced catalog.View
	if err = cmp.Or(err, sqlparse.CheckIdentifier(name), change.rejectUnderTableLocks("CREATE VIEW or ALTER VIEW")); err == nil && definition.MayReplace {
		replaced, err = change.findView(ctx, definition.Name)
	}
	if err != nil {
		return err
	}
	account := accounts.GetAccount(ctx)
	defaults := &pb.View{Algorithm: "UNDEFINED", Security: "DEFINER"}
	if definition.IsAlteration {
		if defaults = replaced.View; defaults == nil {
			return fmt.Errorf("%w: %s.%s", catalog.ErrTableNotFound, database, name)
		}
	}
	view := &pb.View{
		Database: database, Name: name, Query: definition.Query, ColumnNames: definition.ColumnNames, Collation: ctx.GetCollation().Name(),
		Algorithm: cmp.Or(definition.Algorithm, defaults.Algorithm), Security: cmp.Or(definition.Security, defaults.Security),
		DefinerUser: cmp.Or(definition.DefinerUser, account.User.User), DefinerHost: cmp.Or(definition.DefinerHost, account.Host),
	}
	if definition.IsAlteration && !definition.HasDefiner {
		view.DefinerUser, view.DefinerHost = replaced.DefinerUser, replaced.DefinerHost
	}
	if definition.CallsCurrentUser && view.Security == "DEFINER" {
		return sqlerror.NewNotSupported("CURRENT_USER in a view with SQL SECURITY DEFINER")
	}
	if view.DefinerUser != account.User.User || view.DefinerHost != account.Host {
		if err := accounts.RequireSuper(ctx); err != nil {
			return err
		}
	}
	if err := change.BindView(ctx, view); err != nil {
		return err
	}
	if err := change.checkViewEnabled(ctx, view); err != nil {
		return err
	}
	return change.Catalog.WriteView(ctx, replaced, view)
}

// dropViews drops all views or none.
func (change *Change) dropViews(ctx *sql.Context, drop *ast.DDL) error {
	if len(drop.FromViews) > catalog.MaxDroppedViewCount {
		return sqlerror.NewNotSupported("DROP VIEW with %d views; expected at most %d", len(drop.FromViews), catalog.MaxDroppedViewCount)
	}
	ctx.ClearWarnings()
	var views []catalog.View
	for _, name := range drop.FromViews {
		view, err := change.findView(ctx, name)
		switch {
		case err != nil:
		case view.View == nil:
			err = sqlerror.DowngradeError(ctx, drop.IfExists, sqlerror.UnknownTable, sqlerror.UnknownTable.New("Unknown table '%s'", name.Name))
		case slices.ContainsFunc(views, func(other catalog.View) bool { return other.Database == view.Database && other.Name == view.Name }):
			err = sqlerror.DuplicateAlias.New("Not unique table/alias: '%s'", name.Name)
		default:
			views = append(views, view)
		}
		if err != nil {
			return err
		}
	}
	if len(views) == 0 {
		return nil
	} else if err := change.rejectUnderTableLocks("DROP VIEW"); err != nil {
		return err
	}
	return change.Catalog.DropViews(ctx, views)
}
