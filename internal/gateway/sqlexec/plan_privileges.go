package sqlexec

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqlerror"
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
	case ast.SelectStatement, *ast.Insert, *ast.Update, *ast.Delete, *ast.Explain, *ast.Set, *ast.Kill, *ast.ShowGrants:
		// The parser's own list of required privileges mistakes names of tables, aliases and databases.
		binder.DisableAuth()
	}
	return binder
}

// authorizePlan requires SELECT for every table reference of a bound plan, except for one that the
// plan provably only writes or describes, and the privileges of its writes.
func (session *Session) authorizePlan(ctx *sql.Context, tree ast.Statement, node sql.Node) (err error) {
	if explain, isExplain := node.(*plan.DescribeQuery); isExplain {
		node = explain.Child
	}
	var unread sql.PrivilegeCheckSubject
	switch node := node.(type) {
	case *plan.InsertInto, *plan.Update, *plan.DeleteFrom:
		unread, err = session.account.authorizeWrite(ctx, describeWrite(ctx, node))
	case *plan.Kill:
		err = session.authorizeKill(node.ConnID)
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

// writeAccess is what an INSERT, an UPDATE or a DELETE does to its targets.
type writeAccess struct {
	privileges []sql.PrivilegeType
	// targets are plans whose tables are all written.
	targets      []sql.Node
	readsTargets bool
}

// authorizeWrite returns the table that the write does not read, if any.
func (account *account) authorizeWrite(ctx *sql.Context, write writeAccess) (unread sql.PrivilegeCheckSubject, err error) {
	tableCount := 0
	for _, target := range write.targets {
		transform.InspectWithOpaque(ctx, target, func(_ *sql.Context, node sql.Node) bool {
			if table, isTable := node.(sql.TableNode); isTable && table.Database() != nil {
				unread = sql.PrivilegeCheckSubject{Database: table.Database().Name(), Table: table.Name()}
				err = cmp.Or(err, account.requirePrivileges(unread, write.privileges...))
				tableCount++
			}
			return true
		})
	}
	if tableCount == 0 {
		err = sqlerror.NewNotSupported("writing to anything but a table")
	}
	if write.readsTargets || tableCount != 1 {
		unread = sql.PrivilegeCheckSubject{}
	}
	return unread, err
}

func describeWrite(ctx *sql.Context, node sql.Node) (write writeAccess) {
	switch node := node.(type) {
	case *plan.InsertInto:
		write = writeAccess{privileges: []sql.PrivilegeType{sql.PrivilegeType_Insert}, targets: []sql.Node{node.Destination}}
		if node.IsReplace {
			write.privileges = append(write.privileges, sql.PrivilegeType_Delete)
		}
		if node.OnDupExprs.HasUpdates() {
			write.privileges, write.readsTargets = append(write.privileges, sql.PrivilegeType_Update), readsColumns(ctx, node.OnDupExprs.ExplicitUpdateExprs())
		}
	case *plan.Update:
		write = writeAccess{[]sql.PrivilegeType{sql.PrivilegeType_Update}, findUpdateTargets(ctx, node), readsTable(ctx, node.Child)}
	case *plan.DeleteFrom:
		write = writeAccess{[]sql.PrivilegeType{sql.PrivilegeType_Delete}, node.GetDeleteTargets(), readsTable(ctx, node.Child)}
	}
	return write
}

// findUpdateTargets returns every table whose name or alias an assignment has, or else all tables.
func findUpdateTargets(ctx *sql.Context, update *plan.Update) (targets []sql.Node) {
	assignedNames := plan.GetTablesToBeUpdated(ctx, update)
	transform.InspectWithOpaque(ctx, update.Child, func(_ *sql.Context, node sql.Node) bool {
		named, isNamed := node.(sql.NameableNode)
		if isNamed {
			if _, isAssigned := assignedNames[strings.ToLower(named.Name())]; isAssigned {
				targets = append(targets, node)
			}
		}
		return !isNamed
	})
	if len(targets) != len(assignedNames) {
		return []sql.Node{update.Child}
	}
	return targets
}

// readsTable returns false only for a plan that selects rows of one table without any of its columns.
func readsTable(ctx *sql.Context, node sql.Node) bool {
	switch node := node.(type) {
	case *plan.ResolvedTable:
		return false
	case *plan.TableAlias, *plan.Limit:
		return readsTable(ctx, node.Children()[0])
	case *plan.Filter:
		return readsColumns(ctx, node.Expressions()) || readsTable(ctx, node.Child)
	case *plan.UpdateSource:
		return readsColumns(ctx, node.UpdateExprs.ExplicitUpdateExprs()) || readsTable(ctx, node.Child)
	}
	return true
}

// readsColumns returns false only if every leaf of expressions is known to be independent of rows.
func readsColumns(ctx *sql.Context, expressions []sql.Expression) bool {
	return slices.ContainsFunc(expressions, func(root sql.Expression) bool {
		if assignment, isAssignment := root.(*expression.SetField); isAssignment {
			root = assignment.RightChild
		}
		return transform.InspectExpr(ctx, root, func(_ *sql.Context, operand sql.Expression) bool {
			switch operand.(type) {
			case *expression.Literal, *expression.BindVar, *expression.UserVar, *expression.SystemVar, *expression.Wrapper, sql.FunctionExpression:
				return false
			}
			return len(operand.Children()) == 0
		})
	})
}
