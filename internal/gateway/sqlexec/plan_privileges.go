package sqlexec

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
}

func recordTable(ctx *sql.Context, database, table string) error {
	session := ctx.Session.(*Session)
	session.boundTables = append(session.boundTables, sql.PrivilegeCheckSubject{Database: database, Table: table})
	return authorizer{}.CheckTable(ctx, nil, database, "", table)
}

func (catalog recordingCatalog) Table(ctx *sql.Context, database, table string) (sql.Table, sql.Database, error) {
	if err := recordTable(ctx, database, table); err != nil {
		return nil, nil, err
	}
	return catalog.Catalog.Table(ctx, database, table)
}

func (catalog recordingCatalog) TableAsOf(ctx *sql.Context, database, table string, asOf any) (sql.Table, sql.Database, error) {
	if err := recordTable(ctx, database, table); err != nil {
		return nil, nil, err
	}
	return catalog.Catalog.TableAsOf(ctx, database, table, asOf)
}

func (catalog recordingCatalog) DatabaseTable(ctx *sql.Context, database sql.Database, table string) (sql.Table, sql.Database, error) {
	if err := recordTable(ctx, database.Name(), table); err != nil {
		return nil, nil, err
	}
	return catalog.Catalog.DatabaseTable(ctx, database, table)
}

func (catalog recordingCatalog) DatabaseTableAsOf(ctx *sql.Context, database sql.Database, table string, asOf any) (sql.Table, sql.Database, error) {
	if err := recordTable(ctx, database.Name(), table); err != nil {
		return nil, nil, err
	}
	return catalog.Catalog.DatabaseTableAsOf(ctx, database, table, asOf)
}

// newBinder returns a binder for tree, whose plan the caller passes to authorizePlan.
func (session *Session) newBinder(ctx *sql.Context, tree ast.Statement) *planbuilder.Builder {
	session.boundTables = nil
	binder := planbuilder.New(ctx, recordingCatalog{session.executor.engine.Analyzer.Catalog}, nil)
	switch tree.(type) {
	case ast.SelectStatement, *ast.Set, *ast.Kill, *ast.ShowGrants:
		// The parser's own list of required privileges mistakes names of tables, aliases and databases.
		binder.DisableAuth()
	}
	return binder
}

// authorizePlan requires SELECT for every table reference of a bound plan, except for one that the
// plan only describes.
func (session *Session) authorizePlan(tree ast.Statement, node sql.Node) (err error) {
	var unread sql.PrivilegeCheckSubject
	if filter, isFiltered := node.(*plan.Filter); isFiltered {
		node = filter.Child
	}
	switch node := node.(type) {
	case *plan.Kill:
		err = session.authorizeKill(node.ConnID)
	case *plan.ShowTables, *plan.ShowTableStatus, *plan.ShowCreateDatabase:
		// The provider resolves the accounts' database for everybody.
		if database := node.(sql.Databaser).Database(); database != nil && !session.account.canSee(sql.PrivilegeCheckSubject{Database: database.Name()}) {
			err = sql.ErrDatabaseAccessDeniedForUser.New(session.account.UserHostToString("'"), database.Name())
		}
	case *plan.ShowGrants:
		if len(node.Using) > 0 {
			err = sqlerror.NewNotSupported("SHOW GRANTS ... USING")
		} else if !node.CurrentUser && getAccountName(*node.For) != (accountName{User: session.account.User.User, Host: session.account.Host}) {
			err = session.account.requirePrivileges(sql.PrivilegeCheckSubject{Database: accountsDatabaseName}, sql.PrivilegeType_Select)
		}
	}
	if show, isShow := tree.(*ast.Show); isShow && !show.Table.IsEmpty() && len(session.boundTables) > 0 {
		unread = sql.PrivilegeCheckSubject{Database: session.boundTables[0].Database, Table: show.Table.Name.String()}
	}
	for _, table := range session.boundTables {
		if strings.EqualFold(table.Database, unread.Database) && strings.EqualFold(table.Table, unread.Table) {
			unread = sql.PrivilegeCheckSubject{}
		} else if err == nil {
			err = session.account.requirePrivileges(table, sql.PrivilegeType_Select)
		}
	}
	return err
}

// authorizeLockingClause requires UPDATE, DELETE or LOCK TABLES for FOR UPDATE, as MySQL does.
func (account *account) authorizeLockingClause(table sql.PrivilegeCheckSubject, encodedOptions string) error {
	options, err := sqlparse.DecodeTableOptions(encodedOptions)
	if err != nil || !options.IsForUpdate || account.hasPrivilege(table, sql.PrivilegeType_Delete) || account.hasPrivilege(table, sql.PrivilegeType_LockTables) {
		return err
	}
	return account.requirePrivileges(table, sql.PrivilegeType_Update)
}
