package accounts

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// The engine's information_schema asks for unfiltered databases when it lists tables.
func init() {
	listDatabases := information_schema.AllDatabasesWithNames
	information_schema.AllDatabasesWithNames = func(ctx *sql.Context, catalog sql.Catalog, _ bool) ([]information_schema.DbWithNames, error) {
		return listDatabases(ctx, catalog, false)
	}
}

// recordingCatalog records each table reference that the binder resolves. A plan can reach a table in
// no other way, so the check depends neither on the statement's syntax nor on a traversal of its plan.
type recordingCatalog struct {
	*analyzer.Catalog
	boundTables []sql.PrivilegeCheckSubject
}

func (catalog *recordingCatalog) recordTable(ctx *sql.Context, database, table string) error {
	catalog.boundTables = append(catalog.boundTables, sql.PrivilegeCheckSubject{Database: database, Table: table})
	return Authorizer{}.CheckTable(ctx, nil, database, "", table)
}

func (catalog *recordingCatalog) Table(ctx *sql.Context, database, table string) (sql.Table, sql.Database, error) {
	if err := catalog.recordTable(ctx, database, table); err != nil {
		return nil, nil, err
	}
	return catalog.Catalog.Table(ctx, database, table)
}

func (catalog *recordingCatalog) TableAsOf(ctx *sql.Context, database, table string, asOf any) (sql.Table, sql.Database, error) {
	if err := catalog.recordTable(ctx, database, table); err != nil {
		return nil, nil, err
	}
	return catalog.Catalog.TableAsOf(ctx, database, table, asOf)
}

func (catalog *recordingCatalog) DatabaseTable(ctx *sql.Context, database sql.Database, table string) (sql.Table, sql.Database, error) {
	if err := catalog.recordTable(ctx, database.Name(), table); err != nil {
		return nil, nil, err
	}
	return catalog.Catalog.DatabaseTable(ctx, database, table)
}

func (catalog *recordingCatalog) DatabaseTableAsOf(ctx *sql.Context, database sql.Database, table string, asOf any) (sql.Table, sql.Database, error) {
	if err := catalog.recordTable(ctx, database.Name(), table); err != nil {
		return nil, nil, err
	}
	return catalog.Catalog.DatabaseTableAsOf(ctx, database, table, asOf)
}

// Binder is the engine's binder for one statement, with the table references that it has resolved.
type Binder struct {
	*planbuilder.Builder
	catalog *recordingCatalog
	account *Account
	tree    ast.Statement
}

// NewBinder returns a binder for tree, whose plan the caller passes to AuthorizePlan.
func NewBinder(ctx *sql.Context, engineCatalog *analyzer.Catalog, tree ast.Statement) Binder {
	catalog := &recordingCatalog{Catalog: engineCatalog}
	binder := Binder{planbuilder.New(ctx, catalog, nil), catalog, GetAccount(ctx), tree}
	switch tree.(type) {
	case ast.SelectStatement, *ast.Set, *ast.Kill, *ast.ShowGrants:
		// The parser's own list of required privileges mistakes names of tables, aliases and databases.
		binder.DisableAuth()
	}
	return binder
}

// AuthorizePlan requires SELECT for every table reference of a bound plan, except for one that the
// plan only describes.
func (binder Binder) AuthorizePlan(node sql.Node) (err error) {
	var unread sql.PrivilegeCheckSubject
	if filter, isFiltered := node.(*plan.Filter); isFiltered {
		node = filter.Child
	}
	switch node := node.(type) {
	case *plan.ShowTables, *plan.ShowTableStatus, *plan.ShowCreateDatabase:
		// The provider resolves the accounts' database for everybody.
		if database := node.(sql.Databaser).Database(); database != nil && !binder.account.CanSee(sql.PrivilegeCheckSubject{Database: database.Name()}) {
			err = sql.ErrDatabaseAccessDeniedForUser.New(binder.account.UserHostToString("'"), database.Name())
		}
	case *plan.ShowGrants:
		if len(node.Using) > 0 {
			err = sqlerror.NewNotSupported("SHOW GRANTS ... USING")
		} else if !node.CurrentUser && getAccountName(*node.For) != (accountName{User: binder.account.User.User, Host: binder.account.Host}) {
			err = binder.account.RequirePrivileges(sql.PrivilegeCheckSubject{Database: DatabaseName}, sql.PrivilegeType_Select)
		}
	}
	if show, isShow := binder.tree.(*ast.Show); isShow && !show.Table.IsEmpty() && len(binder.catalog.boundTables) > 0 {
		unread = sql.PrivilegeCheckSubject{Database: binder.catalog.boundTables[0].Database, Table: show.Table.Name.String()}
	}
	for _, table := range binder.catalog.boundTables {
		if strings.EqualFold(table.Database, unread.Database) && strings.EqualFold(table.Table, unread.Table) {
			unread = sql.PrivilegeCheckSubject{}
		} else if err == nil {
			err = binder.account.RequirePrivileges(table, sql.PrivilegeType_Select)
		}
	}
	return err
}

// AuthorizeLockingClause requires UPDATE, DELETE or LOCK TABLES for FOR UPDATE, as MySQL does.
func (account *Account) AuthorizeLockingClause(table sql.PrivilegeCheckSubject, encodedOptions string) error {
	options, err := sqlparse.DecodeTableOptions(encodedOptions)
	if err != nil || !options.IsForUpdate || account.hasPrivilege(table, sql.PrivilegeType_Delete) || account.hasPrivilege(table, sql.PrivilegeType_LockTables) {
		return err
	}
	return account.RequirePrivileges(table, sql.PrivilegeType_Update)
}
