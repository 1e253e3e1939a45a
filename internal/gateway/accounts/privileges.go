package accounts

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/node"
	"rangefill/internal/sqlengine/sqlerror"
)

// DatabaseName is the database whose tables list the accounts.
const DatabaseName = "mysql"

// tablePrivileges are those of which any one reveals a table's name and definition.
var tablePrivileges = []sql.PrivilegeType{
	sql.PrivilegeType_Select, sql.PrivilegeType_Insert, sql.PrivilegeType_Update, sql.PrivilegeType_Delete, sql.PrivilegeType_Create,
	sql.PrivilegeType_Drop, sql.PrivilegeType_Alter, sql.PrivilegeType_Index, sql.PrivilegeType_References,
	sql.PrivilegeType_CreateView, sql.PrivilegeType_ShowView,
}

// privilegesByAuthType lists what the statements that name their one target need on it.
var privilegesByAuthType = map[string][]sql.PrivilegeType{
	ast.AuthType_ALTER: {sql.PrivilegeType_Alter}, ast.AuthType_CREATE: {sql.PrivilegeType_Create}, ast.AuthType_DROP: {sql.PrivilegeType_Drop},
	ast.AuthType_INDEX: {sql.PrivilegeType_Index}, ast.AuthType_INSERT: {sql.PrivilegeType_Insert}, ast.AuthType_SELECT: {sql.PrivilegeType_Select},
	ast.AuthType_LOCK: {sql.PrivilegeType_Select, sql.PrivilegeType_LockTables}, ast.AuthType_CREATE_USER: {sql.PrivilegeType_CreateUser},
	ast.AuthType_REPLICATION_CLIENT: {sql.PrivilegeType_ReplicationClient}, ast.AuthType_CREATE_VIEW: {sql.PrivilegeType_CreateView},
	ast.AuthType_FOREIGN_KEY: {sql.PrivilegeType_References},
}

// Session is implemented by the sql.Session of every context that this package receives.
type Session interface {
	// GetAccount returns the session's account as of the start of the running statement.
	GetAccount() *Account
}

// GetAccount returns the account of the running statement.
func GetAccount(ctx *sql.Context) *Account { return ctx.Session.(Session).GetAccount() }

// GetPrivileges includes those of the account's roles. The caller must not modify them.
func (account *Account) GetPrivileges() mysql_db.PrivilegeSet { return account.privileges }

// hasPrivilege differs from the engine's check in two ways: SUPER implies no other privilege, and an
// empty subject is the global level, not the current database.
func (account *Account) hasPrivilege(subject sql.PrivilegeCheckSubject, privilege sql.PrivilegeType) bool {
	if isGlobal := account.privileges.Has(privilege); isGlobal || subject.Database == "" {
		return isGlobal
	}
	database := account.privileges.Database(subject.Database)
	return database.Has(privilege) || subject.Table != "" && database.Table(subject.Table).Has(privilege) ||
		subject.Routine != "" && database.Routine(subject.Routine, subject.IsProcedure).Has(privilege) ||
		privilege == sql.PrivilegeType_Select && strings.EqualFold(subject.Database, sql.InformationSchemaDatabaseName)
}

// RequirePrivileges returns error 1142 unless the account has all of privileges on subject.
func (account *Account) RequirePrivileges(subject sql.PrivilegeCheckSubject, privileges ...sql.PrivilegeType) error {
	for _, privilege := range privileges {
		if !account.hasPrivilege(subject, privilege) {
			return sqlerror.TableAccessDenied.New("%s command denied to user %s on %s.%s",
				privilege, account.UserHostToString("'"), cmp.Or(subject.Database, "*"), cmp.Or(subject.Table, subject.Routine, "*"))
		}
	}
	return nil
}

// RequireSuper returns error 1227 unless the statement's account has SUPER.
func RequireSuper(ctx *sql.Context) error {
	if !GetAccount(ctx).privileges.Has(sql.PrivilegeType_Super) {
		return sqlerror.PrivilegeRequired.New("Access denied; you need the SUPER privilege for this operation")
	}
	return nil
}

// UserHasPrivileges implements sql.PrivilegedOperationChecker, for GRANT and REVOKE.
func (account *Account) UserHasPrivileges(ctx *sql.Context, operations ...sql.PrivilegedOperation) bool {
	return account.User.User == node.RootUser || !slices.ContainsFunc(operations, func(operation sql.PrivilegedOperation) bool {
		subject := sql.PrivilegeCheckSubject{Database: operation.Database, Table: operation.Table, Routine: operation.Routine, IsProcedure: operation.IsProcedure}
		if subject.Table != "" || subject.Routine != "" {
			subject.Database = cmp.Or(subject.Database, ctx.GetCurrentDatabase())
		}
		// The engine accepts UPDATE on the accounts' database for any grant, and GRANT OPTION alone for one on a procedure.
		privileges := operation.StaticPrivileges
		if subject.Routine != "" {
			privileges = append(slices.Clip(privileges), sql.PrivilegeType_Execute)
		}
		return len(operation.DynamicPrivileges) > 0 || slices.Equal(privileges, []sql.PrivilegeType{sql.PrivilegeType_Update}) ||
			account.RequirePrivileges(subject, privileges...) != nil
	})
}

// RoutineAdminCheck implements sql.PrivilegedOperationChecker.
func (account *Account) RoutineAdminCheck(ctx *sql.Context, operations ...sql.PrivilegedOperation) bool {
	return account.UserHasPrivileges(ctx, operations...)
}

// Authorizer implements sql.AuthorizationHandler for everything but the tables of a plan, which
// plan_privileges.go checks. It denies what it does not list.
type Authorizer struct{}

func (Authorizer) NewQueryState(*sql.Context) sql.AuthorizationQueryState { return nil }

func (authorizer Authorizer) HandleAuth(ctx *sql.Context, _ sql.AuthorizationQueryState, required ast.AuthInformation) error {
	account, names := GetAccount(ctx), required.TargetNames
	var subject sql.PrivilegeCheckSubject
	privileges := privilegesByAuthType[required.AuthType]
	switch required.AuthType {
	case ast.AuthType_SHOW, ast.AuthType_PROCESS, ast.AuthType_IGNORE:
		// Listings are filtered.
		return nil
	case ast.AuthType_VISIBLE:
		return authorizer.CheckDatabase(ctx, nil, cmp.Or(names[0], ctx.GetCurrentDatabase()))
	case ast.AuthType_CALL:
		subject = sql.PrivilegeCheckSubject{Database: cmp.Or(names[0], ctx.GetCurrentDatabase()), Routine: names[1], IsProcedure: true}
		return account.RequirePrivileges(subject, sql.PrivilegeType_Execute)
	case ast.AuthType_ALTER_USER, ast.AuthType_CREATE_ROLE, ast.AuthType_DROP_ROLE:
		if required.AuthType == ast.AuthType_ALTER_USER && names[0] == account.User.User && cmp.Or(names[1], AnyHost) == account.Host ||
			required.AuthType == ast.AuthType_CREATE_ROLE && account.privileges.Has(sql.PrivilegeType_CreateRole) ||
			required.AuthType == ast.AuthType_DROP_ROLE && account.privileges.Has(sql.PrivilegeType_DropRole) {
			return nil
		}
		return account.RequirePrivileges(subject, sql.PrivilegeType_CreateUser)
	}
	if grant, isGrant := required.Extra.(sql.AuthorizationCheckerNode); isGrant {
		return authorizer.HandleAuthNode(ctx, nil, grant)
	}
	switch {
	case required.TargetType == ast.AuthTargetType_DatabaseIdentifiers && len(names) == 1:
		subject.Database = cmp.Or(names[0], ctx.GetCurrentDatabase())
	case required.TargetType == ast.AuthTargetType_SingleTableIdentifier:
		subject.Database, subject.Table = cmp.Or(names[0], ctx.GetCurrentDatabase()), names[1]
	}
	if privileges == nil {
		return sql.ErrPrivilegeCheckFailed.New(account.UserHostToString("'"))
	}
	return account.RequirePrivileges(subject, privileges...)
}

func (Authorizer) HandleAuthNode(ctx *sql.Context, _ sql.AuthorizationQueryState, checker sql.AuthorizationCheckerNode) error {
	if account := GetAccount(ctx); !checker.CheckAuth(ctx, account) {
		return sql.ErrPrivilegeCheckFailed.New(account.UserHostToString("'"))
	}
	return nil
}

// CanSee reports whether the account may learn the name and the definition of subject.
func (account *Account) CanSee(subject sql.PrivilegeCheckSubject) bool {
	return slices.ContainsFunc(tablePrivileges, func(privilege sql.PrivilegeType) bool { return account.hasPrivilege(subject, privilege) }) ||
		subject.Table == "" && account.privileges.Database(subject.Database).HasPrivileges()
}

func (Authorizer) CheckDatabase(ctx *sql.Context, _ sql.AuthorizationQueryState, database string) error {
	if account := GetAccount(ctx); !account.CanSee(sql.PrivilegeCheckSubject{Database: database}) {
		return sql.ErrDatabaseAccessDeniedForUser.New(account.UserHostToString("'"), database)
	}
	return nil
}

func (authorizer Authorizer) CheckSchema(ctx *sql.Context, _ sql.AuthorizationQueryState, database, _ string) error {
	return authorizer.CheckDatabase(ctx, nil, database)
}

func (Authorizer) CheckTable(ctx *sql.Context, _ sql.AuthorizationQueryState, database, _, table string) error {
	if account := GetAccount(ctx); table == "" || !account.CanSee(sql.PrivilegeCheckSubject{Database: database, Table: table}) {
		return sql.ErrTableAccessDeniedForUser.New(account.UserHostToString("'"), table)
	}
	return nil
}
