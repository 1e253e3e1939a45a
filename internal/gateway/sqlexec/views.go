package sqlexec

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/node"
	"rangefill/internal/gateway/query"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

// hiddenViewErrors are reported as error 1356, because they name objects that the account may not see.
var hiddenViewErrors = []sqlerror.Code{sqlerror.UnknownColumn, sqlerror.NoSuchTable, sqlerror.TableAccessDenied, sqlerror.InvalidView, mysql.ERBadDb, mysql.ERDBAccessDenied}

// expressionErrors are hidden too from an account without SHOW VIEW, because they quote the view's query.
var expressionErrors = append([]sqlerror.Code{sqlerror.AmbiguousColumn, sqlerror.DuplicateColumn, sqlerror.UnknownKey}, query.TypeErrors...)

// BindInView implements query.Environment.
func (names environment) BindInView(view *pb.View, bind func() ([]query.Access, error)) error {
	session := names.session
	account, hiddenErrors := session.account, hiddenViewErrors
	if account.RequirePrivileges(sql.PrivilegeCheckSubject{Database: view.Database, Table: view.Name}, sql.PrivilegeType_ShowView) != nil {
		hiddenErrors = slices.Concat(hiddenErrors, expressionErrors)
	}
	if view.Security == "DEFINER" && !names.ignoresDefiners {
		if account = session.executor.Accounts.FindAccount(sql.Client{User: view.DefinerUser, Address: view.DefinerHost}); account == nil {
			return sqlerror.NoSuchDefiner.New("The user specified as a definer ('%s'@'%s') does not exist", view.DefinerUser, view.DefinerHost)
		}
	}
	collation, err := sql.ParseCollation("", view.Collation, false)
	if err != nil {
		return err
	}
	// The description of a view does not depend on its reader.
	readerCollation := cmp.Or(session.readerCollation, session.settings.collation)
	if names.ignoresDefiners {
		readerCollation = cmp.Or(session.readerCollation, collation)
	}
	swapSettings := func() {
		session.readerCollation, readerCollation = readerCollation, session.readerCollation
		session.account, account = account, session.account
		session.settings.collation, collation = collation, session.settings.collation
	}
	swapSettings()
	defer swapSettings()
	accesses, err := bind()
	if err == nil {
		err = session.checkAccesses(accesses)
	}
	if cause, isSQLError := errors.AsType[*mysql.SQLError](convertError(context.Background(), err)); isSQLError && slices.Contains(hiddenErrors, sqlerror.Code(cause.Num)) {
		return sqlerror.NewInvalidView(view.Database + "." + view.Name)
	}
	return err
}

// GetReaderCollation implements scalar.ViewSession.
func (session *Session) GetReaderCollation() sql.CollationID { return session.readerCollation }

// GetAccountName implements query.Environment.
func (names environment) GetAccountName() string {
	return names.session.account.User.User + "@" + names.session.account.Host
}

func (session *Session) bindNewView(ctx *sql.Context, view *pb.View) error {
	session.beginMetadataStatement(false)
	accesses, err := query.DefineView(ctx, environment{session: session}, view)
	if err != nil {
		return err
	}
	return session.checkAccesses(accesses)
}

// bindWithoutPrivileges binds a SELECT of all columns of a table or a view. The plan must not be run.
func (session *Session) bindWithoutPrivileges(ctx *sql.Context, database, name string) (*query.Plan, error) {
	account := session.account
	defer func() { session.account = account }()
	session.account = session.executor.Accounts.FindAccount(sql.Client{User: node.RootUser})
	table := &ast.AliasedTableExpr{Expr: ast.TableName{DbQualifier: ast.NewTableIdent(database), Name: ast.NewTableIdent(name)}}
	return query.Bind(ctx, environment{session: session, ignoresDefiners: true}, &ast.Select{SelectExprs: ast.SelectExprs{&ast.StarExpr{}}, From: ast.TableExprs{table}})
}

// DescribeView implements sqltable.Session.
func (session *Session) DescribeView(ctx *sql.Context, view *pb.View) (columns sql.Schema, _ error) {
	// The plan is discarded, so that one large view leaves the statement's memory to the others.
	account := session.GetMemoryAccount()
	defer func(usedBytes int64) { account.ReleaseBytes(account.GetUsedBytes() - usedBytes) }(account.GetUsedBytes())
	ctx = ctx.WithContext(sqlmemory.WithAccount(ctx.Context, account))
	bound, err := session.bindWithoutPrivileges(ctx, view.Database, view.Name)
	if err != nil {
		return nil, err
	}
	for _, output := range bound.GetReportedColumns() {
		column := &sql.Column{Name: output.Name, Type: output.Type, Nullable: output.Nullable, Source: view.Name, DatabaseSource: view.Database}
		if columns = append(columns, column); column.Type == types.Null {
			column.Type = types.MustCreateBinary(sqltypes.VarBinary, 0)
		}
	}
	return columns, nil
}
