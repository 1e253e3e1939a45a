package accounts

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/node"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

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
		if statement.UnlocksAccount {
			return nil
		}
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
	plugins := []string{"", nativePlugin, sha2Plugin}
	if clause != nil && (clause.RandomPassword || clause.Identity != "" || !slices.Contains(plugins, clause.Plugin)) {
		return sqlerror.NewNotSupported("RANDOM PASSWORD, AS 'hash' and plugins other than %s and %s", plugins[1], plugins[2])
	}
	if clause != nil && clause.Plugin == sha2Plugin && len(clause.Password) > maxPasswordBytes {
		return sqlerror.NewNotSupported("passwords of more than %d bytes under %s", maxPasswordBytes, clause.Plugin)
	}
	return nil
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
func (registry *Registry) checkDroppedRoles(account *Account, names []plan.UserName) error {
	for _, name := range names {
		if dropped := (*registry.byName.Load())[getAccountName(name)]; dropped != nil && !dropped.Locked {
			return account.RequirePrivileges(sql.PrivilegeCheckSubject{}, sql.PrivilegeType_CreateUser)
		}
	}
	return nil
}
