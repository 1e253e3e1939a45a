package sqlexec

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/node"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

func (session *Session) changeAccounts(ctx *sql.Context, statement *sqlparse.Statement) error {
	if err := checkAccountClauses(statement); err != nil {
		return err
	}
	if err := session.commitBeforeChange(ctx); err != nil {
		return err
	}
	statement, err := unescapeGrantedDatabase(*statement)
	if err != nil {
		return err
	}
	err = session.executor.accounts.applyChange(ctx, func(draft *mysql_db.MySQLDb) error {
		if err := session.refreshAccount(); err != nil {
			return err
		}
		change, _, err := session.bindStatement(ctx, statement, nil)
		if err == nil {
			err = checkAccountNames(change, draft)
		}
		if err != nil {
			return err
		}
		switch change := change.(type) {
		case *plan.AlterUser:
			if err := keepPlugin(draft, change, *statement.Tree.(*ast.DDL).Authentication); err != nil {
				return err
			}
		case *plan.DropUser:
			return moveAccounts(ctx, draft, change.Users, nil, change.IfExists)
		case *plan.RenameUser:
			return moveAccounts(ctx, draft, change.OldName, change.NewName, false)
		case *plan.DropRole:
			if err := session.checkDroppedRoles(change.Roles); err != nil {
				return err
			}
			return moveAccounts(ctx, draft, change.Roles, nil, change.IfExists)
		case *plan.Revoke:
			if isRevokingAllLevels(change) || change.PrivilegeLevel.Database != "*" {
				return revokePrivileges(ctx, draft, change, statement.Tree.(*ast.RevokePrivilege))
			}
		}
		if change, err = change.(sql.Databaser).WithDatabase(draft); err == nil {
			_, err = session.runPlan(ctx, change, nil, discardingWriter{})
		}
		return err
	})
	if err == nil {
		// A statement without an effect may repeat one that is not acknowledged yet.
		err = session.waitForStoreMajority(ctx)
	}
	switch statement.Tree.(type) {
	case *ast.GrantPrivilege, *ast.GrantRole, *ast.CreateRole:
	default:
		// CREATE USER can take access away too, by a more specific host.
		if err == nil {
			time.Sleep(accountLeaseDuration + accountLeaseMargin)
		}
	}
	return err
}

var (
	patternUnescaper = strings.NewReplacer(`\\`, `\`, `\_`, "_", `\%`, "%")
	escapeRemover    = strings.NewReplacer(`\\`, "", `\%`, "")
)

// unescapeGrantedDatabase replaces the pattern in ON pattern.* with the database name that it spells.
func unescapeGrantedDatabase(statement sqlparse.Statement) (*sqlparse.Statement, error) {
	level, isGrant := new(ast.PrivilegeLevel), false
	switch tree := statement.Tree.(type) {
	case *ast.GrantPrivilege:
		copied := *tree
		statement.Tree, level, isGrant = &copied, &copied.PrivilegeLevel, true
	case *ast.RevokePrivilege:
		copied := *tree
		statement.Tree, level = &copied, &copied.PrivilegeLevel
	}
	if level.TableRoutine == "*" {
		if isGrant && strings.Contains(escapeRemover.Replace(level.Database), "%") {
			return nil, sqlerror.NewNotSupported("the wildcard %% in the database of a GRANT; name each database")
		}
		level.Database = patternUnescaper.Replace(level.Database)
	}
	return &statement, nil
}

// hasPassword reports whether the text of a statement may contain a password.
func hasPassword(tree ast.Statement) bool {
	ddl, isDDL := tree.(*ast.DDL)
	_, isCreateUser := tree.(*ast.CreateUser)
	return isCreateUser || isDDL && ddl.Auth.AuthType == ast.AuthType_ALTER_USER
}

// checkAccountClauses rejects the clauses that the engine would accept and ignore.
func checkAccountClauses(statement *sqlparse.Statement) (err error) {
	switch tree := statement.Tree.(type) {
	case *ast.CreateUser:
		if tree.AccountLimits != nil || tree.PasswordOptions != nil || tree.Locked || tree.Attribute != "" || len(tree.DefaultRoles) > 0 {
			return sqlerror.NewNotSupported("resource limits, password options, ACCOUNT LOCK, COMMENT, ATTRIBUTE and DEFAULT ROLE in CREATE USER")
		}
		if options := tree.TLSOptions; options != nil && (options.X509 || options.Issuer != "" || options.Subject != "") {
			return sqlerror.NewNotSupported("client certificates; use REQUIRE SSL")
		} else if options != nil && !options.SSL && options.Cipher == "" {
			return sqlerror.NewNotSupported("REQUIRE with an empty value; use REQUIRE SSL")
		}
		for _, user := range tree.Users {
			err = cmp.Or(err, checkAuthentication(user.Auth1))
		}
	case *ast.DDL:
		// The syntax tree is the same without IDENTIFIED as with an empty password.
		for token := range sqlparse.ScanTokens(statement.Text, statement.ParserOptions) {
			if token == ast.BY && tree.AccountLimits == nil {
				return checkAuthentication(tree.Authentication)
			}
		}
		return sqlerror.NewNotSupported("ALTER USER with other clauses than IDENTIFIED [WITH plugin] BY 'password'")
	case *ast.GrantPrivilege:
		// The syntax tree is the same with a quoted * as with the wildcard.
		for token, text := range sqlparse.ScanTokens(statement.Text, statement.ParserOptions) {
			if token != '*' && string(text) == "*" {
				return sqlerror.NewNotSupported("grants on a database or a table whose name is *")
			}
		}
		if tree.As != nil || tree.ObjectType == ast.GrantObjectType_Procedure && tree.WithGrantOption {
			return sqlerror.NewNotSupported("GRANT ... AS, and WITH GRANT OPTION on a procedure")
		}
		return checkNoColumns(tree.Privileges)
	case *ast.GrantRole:
		if tree.WithAdminOption {
			return sqlerror.NewNotSupported("WITH ADMIN OPTION")
		}
	case *ast.RevokePrivilege:
		return checkNoColumns(tree.Privileges)
	}
	return err
}

func checkNoColumns(privileges []ast.Privilege) error {
	if slices.ContainsFunc(privileges, func(privilege ast.Privilege) bool { return len(privilege.Columns) > 0 }) {
		return sqlerror.NewNotSupported("privileges on columns")
	}
	return nil
}

func checkAuthentication(clause *ast.Authentication) error {
	plugins := []string{"", string(mysql.MysqlNativePassword), string(mysql.CachingSha2Password)}
	if clause != nil && (clause.RandomPassword || clause.Identity != "" || !slices.Contains(plugins, clause.Plugin)) {
		return sqlerror.NewNotSupported("RANDOM PASSWORD, AS 'hash' and plugins other than %s and %s", plugins[1], plugins[2])
	}
	if clause != nil && clause.Plugin == string(mysql.CachingSha2Password) && len(clause.Password) > maxPasswordBytes {
		return sqlerror.NewNotSupported("passwords of more than %d bytes under %s", maxPasswordBytes, clause.Plugin)
	}
	return nil
}

// keepPlugin applies to an ALTER USER that names no plugin. The engine would switch the account to
// mysql_native_password, which needs no TLS and whose hash has no salt.
func keepPlugin(draft *mysql_db.MySQLDb, change *plan.AlterUser, clause ast.Authentication) error {
	reader := draft.Reader()
	defer reader.Close()
	if user, exists := reader.GetUser(getAccountName(change.User.UserName)); exists && clause.Plugin == "" && user.Plugin == string(mysql.CachingSha2Password) {
		clause.Plugin, change.User.Auth1 = user.Plugin, plan.NewCachingSha2PasswordAuthentication(clause.Password)
	}
	return checkAuthentication(&clause)
}

// findAccountIgnoringHostCase returns name's account, or else one whose host differs only in letter case, or nil.
func findAccountIgnoringHostCase(reader *mysql_db.Reader, name plan.UserName) *mysql_db.User {
	if user, exists := reader.GetUser(getAccountName(name)); exists {
		return user
	}
	for _, user := range reader.GetUsersByUsername(name.Name) {
		if strings.EqualFold(user.Host, getAccountName(name).Host) {
			return user
		}
	}
	return nil
}

func getAccountName(name plan.UserName) accountName {
	return accountName{User: name.Name, Host: cmp.Or(name.Host, anyHost)}
}

// checkAccountNames protects root, and makes GRANT and REVOKE name accounts exactly. The engine would
// apply them to any account whose host pattern matches the name's host.
func checkAccountNames(change sql.Node, draft *mysql_db.MySQLDb) error {
	reader := draft.Reader()
	defer reader.Close()
	isUnknown := func(name plan.UserName) bool { return findAccountIgnoringHostCase(reader, name) == nil }
	var names, existingNames, newNames []plan.UserName
	switch change := change.(type) {
	case *plan.CreateUser:
		for _, user := range change.Users {
			names = append(names, user.UserName)
		}
		newNames = names
	case *plan.AlterUser:
		names = []plan.UserName{change.User.UserName}
	case *plan.RenameUser:
		names, newNames = slices.Concat(change.OldName, change.NewName), change.NewName
	case *plan.DropUser:
		names = change.Users
	case *plan.CreateRole:
		names, newNames = change.Roles, change.Roles
	case *plan.DropRole:
		names = change.Roles
	case *plan.Grant:
		existingNames = change.Users
	case *plan.GrantRole:
		existingNames = slices.Concat(change.Roles, change.TargetUsers)
	case *plan.Revoke:
		if change.IgnoreUnknownUser {
			change.Users = slices.DeleteFunc(change.Users, isUnknown)
		}
		existingNames = change.Users
	case *plan.RevokeRole:
		if change.IgnoreUnknownUser {
			change.TargetUsers = slices.DeleteFunc(change.TargetUsers, isUnknown)
		}
		if change.IfExists {
			change.Roles = slices.DeleteFunc(change.Roles, isUnknown)
		}
		existingNames = slices.Concat(change.Roles, change.TargetUsers)
	default:
		return sqlerror.NewNotSupported("this account statement")
	}
	if slices.ContainsFunc(slices.Concat(names, existingNames), func(name plan.UserName) bool { return name.Name == node.RootUser }) {
		return sqlerror.NewNotSupported("changing %s; its password is in the certificate directory", node.RootUser)
	}
	for _, name := range slices.Concat(names, existingNames) {
		if user := findAccountIgnoringHostCase(reader, name); user != nil && user.Host != getAccountName(name).Host {
			return sqlerror.NewNotSupported("another letter case in the host of an account; write %s", user.UserHostToString("'"))
		}
	}
	for _, name := range newNames {
		if utf8.RuneCountInString(name.Name) > sqlparse.MaxIdentifierLength {
			return sqlparse.CheckIdentifier(name.Name)
		}
		if strings.Contains(name.Host, "/") && !parseNetwork(name.Host).IsValid() {
			return sqlerror.NewNotSupported("the host %q; write a network as 10.0.0.0/8 or 10.0.0.0/255.0.0.0", name.Host)
		}
	}
	for _, name := range existingNames {
		exact, exists := reader.GetUser(getAccountName(name))
		if !exists {
			return makeUnknownAccountError(name)
		}
		if draft.GetUser(reader, name.Name, name.Host, false) != exact {
			return sqlerror.NewNotSupported("grants to %s beside another account of that user; rename it to the host localhost", name.String("'"))
		}
	}
	return nil
}

func makeUnknownAccountError(name plan.UserName) error {
	return sqlerror.AccountOperationFailed.New("The account %s does not exist", name.String("'"))
}

// checkDroppedRoles keeps the DROP ROLE privilege from dropping users. Only roles are locked.
func (session *Session) checkDroppedRoles(names []plan.UserName) error {
	for _, name := range names {
		if dropped := (*session.executor.accounts.byName.Load())[getAccountName(name)]; dropped != nil && !dropped.Locked {
			return session.account.requirePrivileges(sql.PrivilegeCheckSubject{}, sql.PrivilegeType_CreateUser)
		}
	}
	return nil
}

// moveAccounts renames accounts with their role grants, or drops them if newNames is nil.
func moveAccounts(ctx *sql.Context, draft *mysql_db.MySQLDb, oldNames, newNames []plan.UserName, ignoresUnknown bool) error {
	editor := draft.Editor()
	defer editor.Close()
	for index, name := range oldNames {
		oldName := getAccountName(name)
		user, exists := editor.GetUser(oldName)
		if !exists && ignoresUnknown {
			continue
		} else if !exists {
			return makeUnknownAccountError(name)
		}
		if newNames != nil {
			if _, isTaken := editor.GetUser(getAccountName(newNames[index])); isTaken {
				return sqlerror.AccountOperationFailed.New("The account %s already exists", newNames[index].String("'"))
			}
			copyAccount(editor, *user, getAccountName(newNames[index]))
		}
		editor.RemoveUser(oldName)
		editor.RemoveRoleEdgesFromKey(mysql_db.RoleEdgesFromKey{FromUser: oldName.User, FromHost: oldName.Host})
		editor.RemoveRoleEdgesToKey(mysql_db.RoleEdgesToKey{ToUser: oldName.User, ToHost: oldName.Host})
	}
	return draft.Persist(ctx, editor)
}

func copyAccount(editor *mysql_db.Editor, user mysql_db.User, newName accountName) {
	var edges []*mysql_db.RoleEdge
	editor.VisitRoleEdges(func(original *mysql_db.RoleEdge) {
		edge := *original
		if edge.FromUser == user.User && edge.FromHost == user.Host {
			edge.FromUser, edge.FromHost = newName.User, newName.Host
		}
		if edge.ToUser == user.User && edge.ToHost == user.Host {
			edge.ToUser, edge.ToHost = newName.User, newName.Host
		}
		if edge != *original {
			edges = append(edges, &edge)
		}
	})
	for _, edge := range edges {
		editor.PutRoleEdge(edge)
	}
	user.User, user.Host = newName.User, newName.Host
	editor.PutUser(&user)
}

// isRevokingAllLevels recognizes REVOKE ALL PRIVILEGES, GRANT OPTION and REVOKE ALL ON *.*, which are equal in MySQL.
func isRevokingAllLevels(revoke *plan.Revoke) bool {
	return revoke.PrivilegeLevel == plan.PrivilegeLevel{Database: "*", TableRoutine: "*"} && revoke.ObjectType == plan.ObjectType_Any &&
		revoke.Privileges[0].Type == plan.PrivilegeType_All
}

// revokePrivileges executes REVOKE on all levels, for which the engine would remove only the global grants,
// or below the global level, where it would not report a missing grant.
func revokePrivileges(ctx *sql.Context, draft *mysql_db.MySQLDb, revoke *plan.Revoke, syntax *ast.RevokePrivilege) error {
	database, object := cmp.Or(revoke.PrivilegeLevel.Database, ctx.GetCurrentDatabase()), revoke.PrivilegeLevel.TableRoutine
	if database == "" {
		return sql.ErrNoDatabaseSelected.New()
	}
	editor := draft.Editor()
	defer editor.Close()
	for _, name := range revoke.Users {
		user, _ := editor.GetUser(getAccountName(name))
		previous := user.PrivilegeSet.Copy()
		var err error
		missingCode := sqlerror.NoTableGrant
		switch {
		case isRevokingAllLevels(revoke):
			user.PrivilegeSet.ClearAll()
			continue
		case revoke.ObjectType == plan.ObjectType_Procedure || revoke.ObjectType == plan.ObjectType_Function:
			err = revoke.HandleRoutinePrivileges(user, database, object, revoke.ObjectType == plan.ObjectType_Procedure)
		case object == "*":
			missingCode, err = sqlerror.NoDatabaseGrant, revokeOnDatabase(revoke, user, database)
		default:
			err = revoke.HandleTablePrivileges(user, database, object)
		}
		if err == nil && !hasLostPrivileges(previous, user.PrivilegeSet, database, object) {
			err = sqlerror.DowngradeError(ctx, syntax.IfExists, missingCode, missingCode.New("There is no such grant defined for %s on %s.%s", name.String("'"), database, object))
		}
		if err != nil {
			return err
		}
	}
	return draft.Persist(ctx, editor)
}

func hasLostPrivileges(previous, current mysql_db.PrivilegeSet, database, object string) bool {
	countPrivileges := func(privileges sql.PrivilegeSetDatabase) int {
		return privileges.Count() + privileges.Table(object).Count() + privileges.Routine(object, true).Count()
	}
	return countPrivileges(current.Database(database)) < countPrivileges(previous.Database(database))
}

func revokeOnDatabase(revoke *plan.Revoke, user *mysql_db.User, database string) error {
	previous := user.PrivilegeSet.Copy().Database(database)
	defer restoreObjectGrants(user, database, previous)
	return revoke.HandleDatabasePrivileges(user, database)
}

// restoreObjectGrants restores the grants on tables and procedures, which the engine removes with those on their database.
func restoreObjectGrants(user *mysql_db.User, database string, previous sql.PrivilegeSetDatabase) {
	for _, table := range previous.GetTables() {
		user.PrivilegeSet.AddTable(database, table.Name(), table.ToSlice()...)
	}
	for _, routine := range previous.GetRoutines() {
		user.PrivilegeSet.AddRoutine(database, routine.RoutineName(), true, routine.ToSlice()...)
	}
}
