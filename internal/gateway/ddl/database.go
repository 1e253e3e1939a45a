package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

func (change *Change) changeDatabase(ctx *sql.Context, tree *ast.DBDDL) error {
	if err := cmp.Or(checkNotReserved(tree.DBName), change.checkPrivilege(ctx, tree.Auth)); err != nil {
		return err
	}
	tables := change.Catalog
	switch strings.ToLower(tree.Action) {
	case ast.CreateStr:
		collation, err := parseDatabaseOptions(ctx, tree.CharsetCollate)
		if err = cmp.Or(err, sqlparse.CheckIdentifier(tree.DBName)); err != nil {
			return err
		}
		err = tables.CreateDatabase(ctx, &pb.Database{Name: tree.DBName, Collation: collation.Name()})
		return sqlerror.DowngradeError(ctx, tree.IfNotExists && errors.Is(err, catalog.ErrDatabaseExists), sqlerror.DatabaseExists, err)
	case ast.DropStr:
		dropped, err := change.waitForDatabaseUnlock(ctx, tree.DBName)
		dropContext := allowOrphans(ctx)
		if err == nil {
			err = tables.CheckDroppable(dropContext, dropped)
		}
		if err == nil {
			err = change.waitForOpenWriters(ctx, dropped...)
		}
		if err != nil {
			return err
		}
		err = tables.DropDatabase(dropContext, tree.DBName)
		if errors.Is(err, catalog.ErrDatabaseNotFound) {
			return sqlerror.DowngradeError(ctx, tree.IfExists, sqlerror.DatabaseNotDropped, sqlerror.DatabaseNotDropped.New("%v", err))
		}
		if err != nil {
			// An SQL error would deny that some tables were dropped.
			return fmt.Errorf("%w: %w", txn.ErrOutcomeUnknown, err)
		}
		if strings.EqualFold(ctx.GetCurrentDatabase(), tree.DBName) {
			ctx.SetCurrentDatabase("")
		}
		return nil
	}
	return sqlerror.NewNotSupported("ALTER DATABASE")
}

func parseDatabaseOptions(ctx *sql.Context, options []*ast.CharsetAndCollate) (sql.CollationID, error) {
	var characterSet, collationName string
	for _, option := range options {
		switch strings.ToLower(option.Type) {
		case "character set", "charset":
			characterSet = option.Value
		case "collate":
			collationName = option.Value
		default:
			if !strings.EqualFold(strings.Trim(option.Value, "'"), "n") {
				return 0, sqlerror.NewNotSupported("the database option %s=%s", option.Type, option.Value)
			}
		}
	}
	if characterSet == "" && collationName == "" {
		value, err := ctx.GetSessionVariable(ctx, "collation_server")
		if err != nil {
			return 0, err
		}
		collationName = fmt.Sprint(value)
	}
	return sql.ParseCollation(characterSet, collationName, false)
}
