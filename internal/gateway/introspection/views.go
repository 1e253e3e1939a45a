package introspection

// The engine lists a view as a table. These functions correct its rows, and show the definition.

import (
	"cmp"
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/ddltext"
	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/query"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
	"rangefill/internal/sqlengine/sqlparse"
)

var viewDefinitionColumns = sql.Schema{
	{Name: "View", Type: types.Text}, {Name: "Create View", Type: types.LongText},
	{Name: "character_set_client", Type: types.Text}, {Name: "collation_connection", Type: types.Text},
}

// viewCharacterSet is that of every stored query.
const viewCharacterSet = "utf8mb4"

// PlanViewDefinition returns the plan of tree if that is SHOW CREATE VIEW, or SHOW CREATE TABLE of a view.
func (planner *Planner) PlanViewDefinition(ctx *sql.Context, tree ast.Statement) (_ sql.Node, isView bool, _ error) {
	show, isShow := tree.(*ast.Show)
	requiresView := isShow && strings.EqualFold(show.Type, "create view")
	if !requiresView && (!isShow || !strings.EqualFold(show.Type, ast.CreateTableStr)) {
		return nil, false, nil
	}
	database, name := cmp.Or(show.Table.DbQualifier.String(), ctx.GetCurrentDatabase()), show.Table.Name.String()
	if database == "" {
		return nil, false, sql.ErrNoDatabaseSelected.New()
	} else if err := cmp.Or(accounts.Authorizer{}.CheckDatabase(ctx, nil, database), accounts.Authorizer{}.CheckTable(ctx, nil, database, "", name)); err != nil {
		return nil, false, err
	}
	table, _, err := planner.Analyzer.Catalog.Table(ctx, database, name)
	stored, isView := table.(*sqltable.StoredView)
	if !isView {
		if err == nil && requiresView {
			err = sqlerror.WrongObjectType.New("'%s.%s' is not VIEW", database, name)
		}
		return nil, false, err
	}
	view, err := stored.ReadDescriptor(ctx)
	if err != nil {
		return nil, true, err
	}
	result := sqltable.NewVirtualTable("", "", viewDefinitionColumns, func(ctx *sql.Context) ([]sql.Row, error) {
		text, columnNames, err := query.FormatDumpedView(withoutMemoryAccount(ctx), view)
		if err != nil {
			columnNames = view.ColumnNames
			text, err = formatViewQuery(ctx, view)
		}
		return []sql.Row{{view.Name, "CREATE " + ddltext.FormatCreateView(view, columnNames, text), viewCharacterSet, view.Collation}}, err
	})
	return plan.NewResolvedTable(result, nil, nil), true, checkShowView(ctx, view)
}

func checkShowView(ctx *sql.Context, view *pb.View) error {
	subject := sql.PrivilegeCheckSubject{Database: view.Database, Table: view.Name}
	return accounts.GetAccount(ctx).RequirePrivileges(subject, sql.PrivilegeType_Select, sql.PrivilegeType_ShowView)
}

// correctViewRows corrects the rows of views in a listing of tables. getName returns the database and the name in a row.
func correctViewRows(ctx *sql.Context, iterator sql.RowIter, fields sql.Schema, getName func(sql.Row) (database, name any)) (sql.RowIter, error) {
	rows, err := sql.RowIterToRows(ctx, iterator)
	for _, row := range rows {
		if database, name := getName(row); sqltable.FindListedView(ctx, database.(string), name.(string)) == nil {
			continue
		}
		for index := 1; index < len(row); index++ {
			switch strings.ToLower(fields[index].Name) {
			case "table_schema", "table_name", "create_time":
			case "table_type", "table_comment", "comment":
				row[index] = "VIEW"
			default:
				row[index] = nil
			}
		}
	}
	return sql.RowsToRowIter(rows...), err
}

// tableListing is SHOW TABLES or SHOW TABLE STATUS.
type tableListing struct {
	sql.Node
	planner *Planner
}

// RowIter implements sql.ExecSourceRel.
func (listing tableListing) RowIter(ctx *sql.Context, outerRow sql.Row) (sql.RowIter, error) {
	iterator, err := listing.planner.Analyzer.ExecBuilder.Build(ctx, listing.Node, outerRow)
	if err != nil {
		return nil, err
	}
	database := listing.Node.(sql.Databaser).Database().Name()
	return correctViewRows(ctx, iterator, listing.Schema(ctx), func(row sql.Row) (any, any) { return database, row[0] })
}

// InformationSchema adds views to information_schema, and corrects some of its tables.
type InformationSchema struct {
	sql.Database
	// Databases checks no privileges.
	Databases sql.DatabaseProvider
}

// GetTableInsensitive implements sql.Database.
func (database InformationSchema) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	table, isFound, err := database.Database.GetTableInsensitive(ctx, name)
	switch listing, _ := table.(*information_schema.InformationSchemaTable); {
	case listing == nil:
	case strings.HasPrefix(listing.TableName, "innodb_") && !strings.HasPrefix(listing.TableName, "innodb_cmp"):
		// An empty table would claim, for example, that no transaction is open. It is true of compressed pages, which exporters read.
		rejectRead := func(*sql.Context, sql.Catalog) (sql.RowIter, error) {
			return nil, sqlerror.NewNotSupported("information_schema.%s, since there is no InnoDB; use SHOW PROCESSLIST, the database rangefill or the metrics", listing.TableName)
		}
		table = &information_schema.InformationSchemaTable{TableName: listing.TableName, TableSchema: listing.TableSchema, Reader: rejectRead}
	case listing.TableName == information_schema.ViewsTableName:
		table = &information_schema.InformationSchemaTable{TableName: listing.TableName, TableSchema: listing.TableSchema, Reader: readViews}
	case listing.TableName == information_schema.TablesTableName:
		readRows := func(ctx *sql.Context, engineCatalog sql.Catalog) (sql.RowIter, error) {
			iterator, err := listing.Reader(ctx, engineCatalog)
			if err != nil {
				return nil, err
			}
			rows, err := sql.RowIterToRows(ctx, iterator)
			if err != nil {
				return nil, err
			}
			for _, row := range rows {
				correctTableSizes(row, listing.TableSchema)
			}
			return correctViewRows(ctx, sql.RowsToRowIter(rows...), listing.TableSchema, func(row sql.Row) (any, any) { return row[1], row[2] })
		}
		table = &information_schema.InformationSchemaTable{TableName: listing.TableName, TableSchema: listing.TableSchema, Reader: readRows}
	case listing.TableName == information_schema.ReferentialConstraintsTableName:
		readRows := func(ctx *sql.Context, engineCatalog sql.Catalog) (sql.RowIter, error) {
			catalog := parentCatalog{engineCatalog, database.Databases}
			iterator, err := listing.Reader(ctx, catalog)
			if err != nil {
				return nil, err
			}
			return correctParentKeys(ctx, catalog, iterator, listing.TableSchema)
		}
		table = &information_schema.InformationSchemaTable{TableName: listing.TableName, TableSchema: listing.TableSchema, Reader: readRows}
	}
	return table, isFound, err
}

// readViews returns the rows of information_schema.views.
func readViews(ctx *sql.Context, engineCatalog sql.Catalog) (sql.RowIter, error) {
	var rows []sql.Row
	var memory sqlmemory.Reservation
	account := accounts.GetAccount(ctx)
	for _, database := range engineCatalog.AllDatabases(ctx) {
		names, err := database.GetTableNames(ctx)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			listed := sqltable.FindListedView(ctx, database.Name(), name)
			if listed == nil {
				continue
			}
			view, err := listed.ReadDescriptor(ctx)
			if sql.ErrTableNotFound.Is(err) {
				continue
			} else if err != nil {
				return nil, err
			}
			text := ""
			if checkShowView(ctx, view) == nil || view.DefinerUser == account.User.User && view.DefinerHost == account.Host {
				if text, err = formatViewQuery(ctx, view); err != nil {
					return nil, err
				}
			}
			if err := memory.AddBytes(ctx, int64(len(text))); err != nil {
				return nil, err
			}
			rows = append(rows, sql.Row{"def", view.Database, name, text, "NONE", "NO", view.DefinerUser + "@" + view.DefinerHost, view.Security, viewCharacterSet, view.Collation})
		}
	}
	return sql.RowsToRowIter(rows...), nil
}

// formatViewQuery returns the canonical text. For a view that has none, it warns and returns the stored text on one line.
func formatViewQuery(ctx *sql.Context, view *pb.View) (string, error) {
	text, err := query.FormatViewQuery(withoutMemoryAccount(ctx), view)
	if err == nil || ctx.Err() != nil {
		return text, err
	}
	ctx.Warn(int(sqlerror.NotSupported), "The query of view %s.%s is shown without qualified names: %v", view.Database, view.Name, err)
	return sqlparse.FormatOnOneLine(view.Query), nil
}

// withoutMemoryAccount keeps the statement from being charged for syntax trees that are garbage once they are printed.
func withoutMemoryAccount(ctx *sql.Context) context.Context {
	return sqlmemory.WithAccount(ctx, &sqlmemory.Account{Budget: &sqlmemory.Budget{}})
}
