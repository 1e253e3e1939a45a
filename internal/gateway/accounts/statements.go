package accounts

import (
	"cmp"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// Engine is what an account statement needs from the SQL engine.
type Engine struct {
	// BindStatement authorizes the statement against the registry's current accounts.
	BindStatement func(*sqlparse.Statement) (sql.Node, error)
	RunPlan       func(sql.Node) error
}

// ExecuteStatement stores the change of an account statement. WaitForRevocation must precede the reply.
func (registry *Registry) ExecuteStatement(ctx *sql.Context, statement *sqlparse.Statement, engine Engine) error {
	if err := checkAccountClauses(statement); err != nil {
		return err
	}
	statement, err := unescapeGrantedDatabase(*statement)
	if err != nil {
		return err
	}
	return registry.applyChange(ctx, func(draft *mysql_db.MySQLDb) error {
		change, err := engine.BindStatement(statement)
		if err == nil {
			err = checkAccountNames(change, draft)
		}
		if err != nil {
			return err
		}
		switch change := change.(type) {
		case *plan.CreateUser:
			for index, user := range statement.Tree.(*ast.CreateUser).Users {
				if clause := cmp.Or(user.Auth1, &ast.Authentication{}); clause.Plugin == "" {
					change.Users[index].Auth1 = registry.makeDefaultAuthentication(clause.Password)
				}
			}
		case *plan.AlterUser:
			if statement.UnlocksAccount {
				return unlockUser(ctx, draft, change)
			}
			if err := registry.setAlteredPlugin(draft, change, *statement.Tree.(*ast.DDL).Authentication); err != nil {
				return err
			}
		case *plan.DropUser:
			return moveAccounts(ctx, draft, change.Users, nil, change.IfExists)
		case *plan.RenameUser:
			return moveAccounts(ctx, draft, change.OldName, change.NewName, false)
		case *plan.DropRole:
			if err := registry.checkDroppedRoles(GetAccount(ctx), change.Roles); err != nil {
				return err
			}
			return moveAccounts(ctx, draft, change.Roles, nil, change.IfExists)
		case *plan.Revoke:
			if isRevokingAllLevels(change) || change.PrivilegeLevel.Database != "*" {
				return revokePrivileges(ctx, draft, change, statement.Tree.(*ast.RevokePrivilege))
			}
		}
		if change, err = change.(sql.Databaser).WithDatabase(draft); err != nil {
			return err
		}
		return engine.RunPlan(change)
	})
}

// WaitForRevocation returns once no gateway grants an access that the executed statement may have removed.
func WaitForRevocation(tree ast.Statement) {
	switch tree.(type) {
	case *ast.GrantPrivilege, *ast.GrantRole, *ast.CreateRole:
	default:
		// CREATE USER can take access away too, by a more specific host.
		time.Sleep(accountLeaseDuration + accountLeaseMargin)
	}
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

// HasPassword reports whether the text of a statement may contain a password.
func HasPassword(tree ast.Statement) bool {
	ddl, isDDL := tree.(*ast.DDL)
	_, isCreateUser := tree.(*ast.CreateUser)
	return isCreateUser || isDDL && ddl.Auth.AuthType == ast.AuthType_ALTER_USER
}

func (registry *Registry) makeDefaultAuthentication(password string) plan.Authentication {
	if !registry.gate.IsEnabled(clusterversion.DualPasswordHashes) {
		// Delete with clusterversion.Oldest.
		return plan.AuthenticationMysqlNativePassword(password)
	}
	return plan.NewOtherAuthentication(formatDualHash(password), sha2Plugin, "")
}

// setAlteredPlugin applies to an ALTER USER that names no plugin. A salted hash stays salted, and any other gets the default form.
func (registry *Registry) setAlteredPlugin(draft *mysql_db.MySQLDb, change *plan.AlterUser, clause ast.Authentication) error {
	reader := draft.Reader()
	defer reader.Close()
	switch user, exists := reader.GetUser(getAccountName(change.User.UserName)); {
	case !exists || clause.Plugin != "":
	case isSaltedHash(user.AuthString):
		clause.Plugin, change.User.Auth1 = sha2Plugin, plan.NewCachingSha2PasswordAuthentication(clause.Password)
	default:
		change.User.Auth1 = registry.makeDefaultAuthentication(clause.Password)
	}
	return checkAuthentication(&clause)
}

func getAccountName(name plan.UserName) accountName {
	return accountName{User: name.Name, Host: cmp.Or(name.Host, AnyHost)}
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
