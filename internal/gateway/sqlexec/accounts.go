package sqlexec

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// GetAccount implements accounts.Session.
func (session *Session) GetAccount() *accounts.Account { return session.account }

// checkAccount fails unless the session's account is known to exist. A rollback needs no account.
func (session *Session) checkAccount(ctx *sql.Context, tree ast.Statement) error {
	switch tree.(type) {
	case *ast.Rollback, *ast.RollbackSavepoint:
		return nil
	}
	return cmp.Or(session.executor.Accounts.ConfirmAccounts(ctx, session.Client().User), session.refreshAccount())
}

// refreshAccount makes the latest grants apply to the session.
func (session *Session) refreshAccount() error {
	current := session.executor.Accounts.FindAccount(session.Client())
	if current == nil {
		return sqlerror.AccessDenied.New("Access denied for user '%s': the account no longer exists", session.Client().User)
	}
	if current != session.account {
		session.account = current
		// information_schema filters by this set, and takes version 0 for none.
		session.SetPrivilegeSet(current.GetPrivileges(), 1)
	}
	return nil
}

func (session *Session) changeAccounts(ctx *sql.Context, statement *sqlparse.Statement) error {
	if err := session.commitBeforeChange(ctx); err != nil {
		return err
	}
	err := session.executor.Accounts.ExecuteStatement(ctx, statement, accounts.Engine{
		BindStatement: func(statement *sqlparse.Statement) (sql.Node, error) {
			if err := session.refreshAccount(); err != nil {
				return nil, err
			}
			node, _, err := session.bindStatement(ctx, statement, nil)
			return node, err
		},
		RunPlan: func(node sql.Node) error {
			_, err := session.runPlan(ctx, node, nil, discardingWriter{})
			return err
		},
	})
	if err == nil {
		// A statement without an effect may repeat one that is not acknowledged yet.
		err = session.waitForStoreMajority(ctx)
	}
	if err == nil {
		accounts.WaitForRevocation(statement.Tree)
	}
	return err
}
