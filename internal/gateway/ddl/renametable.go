package ddl

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

func (change *Change) renameTable(ctx *sql.Context, rename *ast.DDL) error {
	if len(rename.FromTables) != 1 {
		return sqlerror.NewNotSupported("renaming several tables in one statement")
	}
	table, err := change.getAuthorizedTable(ctx, rename.FromTables[0], ast.AuthType_DROP)
	if err != nil {
		return err
	}
	_, alterError := change.CheckTablePrivilege(ctx, rename.FromTables[0], ast.AuthType_ALTER)
	database, createError := change.CheckTablePrivilege(ctx, rename.ToTables[0], ast.AuthType_CREATE)
	_, insertError := change.CheckTablePrivilege(ctx, rename.ToTables[0], ast.AuthType_INSERT)
	name := rename.ToTables[0].Name.String()
	if err = cmp.Or(alterError, createError, insertError, sqlparse.CheckIdentifier(name)); err == nil {
		_, err = change.Catalog.RenameTable(ctx, table, database, name)
	}
	return err
}
