package accounts

// An old copy of meta lacks the later DROP USER, REVOKE and password changes, and nothing records which those were.

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/sqlengine/sqlerror"
)

// recoveryLockAttributes distinguishes such a user from a role, which is stored as a locked user without a password.
const recoveryLockAttributes = `{"locked_by": "accept-old-meta"}`

func hasRecoveryLock(user *mysql_db.User) bool {
	return user.Attributes != nil && *user.Attributes == recoveryLockAttributes
}

// LockRestoredUsers refuses the logins of all users but root until ALTER USER ... ACCOUNT UNLOCK, and returns
// their sorted names. It is idempotent, and must return before gateways can read the restored store.
func LockRestoredUsers(ctx context.Context, store metakv.Store) ([]string, error) {
	for {
		draft, err := readAccountDraft(ctx, store)
		if err != nil {
			return nil, err
		}
		var names []string
		isChanged := false
		for _, user := range draft.getAccounts().users {
			if !user.Locked {
				user.Locked, user.Attributes, isChanged = true, new(recoveryLockAttributes), true
			}
			if hasRecoveryLock(user) {
				names = append(names, user.UserHostToString("'"))
			}
		}
		if !isChanged {
			slices.Sort(names)
			return names, nil
		}
		if err := storeInBatches(sql.NewContext(ctx), store, draft); err != nil {
			return nil, err
		}
	}
}

// unlockUser executes ALTER USER ... ACCOUNT UNLOCK.
func unlockUser(ctx *sql.Context, draft *mysql_db.MySQLDb, change *plan.AlterUser) error {
	// The binder lets every account alter itself.
	if err := GetAccount(ctx).RequirePrivileges(sql.PrivilegeCheckSubject{}, sql.PrivilegeType_CreateUser); err != nil {
		return err
	}
	editor := draft.Editor()
	defer editor.Close()
	user, exists := editor.GetUser(getAccountName(change.User.UserName))
	if !exists {
		return sqlerror.DowngradeError(ctx, change.IfExists, sqlerror.AccountOperationFailed, makeUnknownAccountError(change.User.UserName))
	}
	if user.Locked && !hasRecoveryLock(user) {
		return sqlerror.NewNotSupported("unlocking the role %s", user.UserHostToString("'"))
	}
	user.Locked, user.Attributes = false, nil
	return draft.Persist(ctx, editor)
}
