package sqlexec

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
)

const (
	// accountsKey holds all users, roles and grants except root, in the engine's format.
	accountsKey = "sql/accounts"
	anyHost     = "%"
)

type accountName = mysql_db.UserPrimaryKey

// account is an immutable user, with the privileges of its roles and their roles.
type account struct {
	*mysql_db.User
	privileges mysql_db.PrivilegeSet
}

// accounts keeps the gateway's accounts equal to the copy in etcd. A change is made on a private copy
// and stored by compare-and-swap, so no session sees one that has not committed.
type accounts struct {
	// database serves the mysql schema and information_schema.
	database *mysql_db.MySQLDb
	metadata metakv.Store
	mirror   *metakv.Mirror
	catalog  *catalog.Catalog
	// root is never stored, so that no statement can lock the command-line tools out.
	root *mysql_db.User

	byName atomic.Pointer[map[accountName]*account]
	lease  accountLease

	// mutex serializes loads, and guards loadedRevision.
	mutex          sync.Mutex
	loadedRevision int64
}

func newAccounts(database *mysql_db.MySQLDb, metadata metakv.Store, tables *catalog.Catalog, rootPassword string) *accounts {
	created := &accounts{database: database, metadata: metadata, catalog: tables, root: makeRoot(rootPassword)}
	created.mirror = metakv.NewMirror(concurrency.System, metadata, accountsKey, func([]metakv.Entry) {
		if err := created.loadIfNewer(created.mirror.Get(accountsKey)); err != nil {
			slog.Error("failed to load the SQL accounts", "error", err)
		}
	})
	editor := database.Editor()
	defer editor.Close()
	created.publishAccounts(editor)
	return created
}

func makeRoot(password string) *mysql_db.User {
	database := mysql_db.CreateEmptyMySQLDb()
	editor := database.Editor()
	defer editor.Close()
	database.AddEphemeralSuperUser(editor, node.RootUser, anyHost, password)
	return editor.GetUsersByUsername(node.RootUser)[0]
}

func (accounts *accounts) publishAccounts(editor *mysql_db.Editor) {
	normalizePrivileges(editor)
	editor.PutUser(accounts.root)
	byName := map[accountName]*account{}
	editor.VisitUsers(func(user *mysql_db.User) {
		name, privileges := accountName{User: user.User, Host: user.Host}, mysql_db.NewPrivilegeSet()
		collectPrivileges(editor, name, privileges, map[accountName]bool{})
		byName[name] = &account{user, privileges}
	})
	accounts.byName.Store(&byName)
}

// normalizePrivileges must follow a load. The engine looks grants up by lowercase names, but loads them
// under their original ones. A copy has lowercase keys.
func normalizePrivileges(editor *mysql_db.Editor) {
	editor.VisitUsers(func(user *mysql_db.User) { user.PrivilegeSet = user.PrivilegeSet.Copy() })
}

func collectPrivileges(editor *mysql_db.Editor, name accountName, privileges mysql_db.PrivilegeSet, isVisited map[accountName]bool) {
	user, exists := editor.GetUser(name)
	if !exists || isVisited[name] {
		return
	}
	isVisited[name] = true
	privileges.UnionWith(user.PrivilegeSet)
	for _, edge := range editor.GetToUserRoleEdges(mysql_db.RoleEdgesToKey{ToUser: name.User, ToHost: name.Host}) {
		collectPrivileges(editor, accountName{User: edge.FromUser, Host: edge.FromHost}, privileges, isVisited)
	}
}

// findAccount returns the account as which client has logged in, or nil if it has been dropped.
func (accounts *accounts) findAccount(client sql.Client) *account {
	if client.User == node.RootUser {
		client.Address = anyHost
	}
	return (*accounts.byName.Load())[accountName{User: client.User, Host: client.Address}]
}

// reloadAccounts loads the current accounts.
func (accounts *accounts) reloadAccounts(ctx context.Context) error {
	entry, err := accounts.metadata.Get(ctx, accountsKey)
	if err != nil {
		return err
	}
	return accounts.loadIfNewer(entry)
}

func (accounts *accounts) loadIfNewer(entry metakv.Entry) error {
	accounts.mutex.Lock()
	defer accounts.mutex.Unlock()
	if entry.ModRevision <= accounts.loadedRevision {
		return nil
	}
	editor := accounts.database.Editor()
	defer editor.Close()
	if err := accounts.database.OverwriteUsersAndGrantData(sql.NewEmptyContext(), editor, entry.Value); err != nil {
		return fmt.Errorf("load %s at revision %d: %w", accountsKey, entry.ModRevision, err)
	}
	accounts.publishAccounts(editor)
	accounts.loadedRevision = entry.ModRevision
	return nil
}

// accountDraft is a private copy of the stored accounts.
type accountDraft struct {
	database *mysql_db.MySQLDb
	// changedValue is the serialized form after a change, or nil.
	changedValue []byte
}

// Persist implements mysql_db.MySQLDbPersistence.
func (draft *accountDraft) Persist(_ *sql.Context, value []byte) error {
	draft.changedValue = value
	return nil
}

// applyChange runs an account statement, again if another has changed the accounts meanwhile.
func (accounts *accounts) applyChange(ctx *sql.Context, changeDraft func(draft *mysql_db.MySQLDb) error) error {
	for {
		stored, err := accounts.metadata.Get(ctx, accountsKey)
		if err == nil {
			// The statement is authorized against accounts that are at least as new as those it changes.
			err = accounts.loadIfNewer(stored)
		}
		draft := &accountDraft{database: mysql_db.CreateEmptyMySQLDb()}
		if draft.database.SetPersister(draft); err == nil && stored.Exists() {
			err = draft.database.LoadData(ctx, stored.Value)
		}
		if err == nil {
			editor := draft.database.Editor()
			normalizePrivileges(editor)
			editor.Close()
			err = changeDraft(draft.database)
		}
		if err != nil || draft.changedValue == nil {
			return err
		}
		result, err := accounts.metadata.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(accountsKey, stored.ModRevision)},
			metakv.Put(accountsKey, draft.changedValue))
		if err != nil {
			return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		if result.IsApplied {
			return errors.Join(accounts.loadIfNewer(metakv.Entry{Value: draft.changedValue, ModRevision: result.Revision}), accounts.catalog.PersistRevision(ctx, result.Revision))
		}
	}
}
