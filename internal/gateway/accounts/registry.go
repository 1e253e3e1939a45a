// Package accounts stores users, roles and grants, authenticates clients and authorizes their statements.
//
// Invariants:
//   - An Account never changes. A change to any account replaces all of them.
//   - No gateway grants an access after the statement that has removed it has returned.
//   - A statement or a clause that this package does not list is denied.
package accounts

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/sqlengine/sqlerror"
)

const (
	// The keys with the prefix StorageKey hold all users, roles and grants except root, in the engine's
	// format. Every change empties the key itself, which holds all accounts in formats 2 and 3.
	StorageKey = metakv.AccountsKey
	// AnyHost is the host pattern that matches every client.
	AnyHost = "%"
	// accountReloadTimeout limits the reload after a watch event. ConfirmAccounts repeats one that fails.
	accountReloadTimeout = 2 * time.Second
)

type accountName = mysql_db.UserPrimaryKey

// Account is an immutable user, with the privileges of its roles and their roles.
type Account struct {
	*mysql_db.User
	privileges mysql_db.PrivilegeSet
	verifier   *verifier
}

// Registry keeps the gateway's accounts equal to the copy in etcd. A change is made on a private copy
// and stored by compare-and-swap, so no session sees one that has not committed.
type Registry struct {
	// database serves the mysql schema and information_schema.
	database *mysql_db.MySQLDb
	metadata metakv.Store
	gate     *clusterversion.Gate
	mirror   *metakv.Mirror
	// root is never stored, so that no statement can lock the command-line tools out.
	root *mysql_db.User

	byName atomic.Pointer[map[accountName]*Account]
	lease  accountLease

	// mutex serializes loads, and guards loadedRevision.
	mutex          sync.Mutex
	loadedRevision int64
}

// NewRegistry returns a registry whose only account is root. It keeps database current. The caller runs Run.
func NewRegistry(database *mysql_db.MySQLDb, metadata metakv.Store, gate *clusterversion.Gate, rootPassword string) *Registry {
	created := &Registry{database: database, metadata: metadata, gate: gate, root: makeRoot(rootPassword)}
	created.mirror = metakv.NewMirror(concurrency.System, metadata, StorageKey, func([]metakv.Entry) {
		ctx, cancel := context.WithTimeout(context.Background(), accountReloadTimeout)
		defer cancel()
		if err := created.ReloadAccounts(ctx); err != nil {
			slog.Error("failed to load the SQL accounts", "error", err)
		}
	})
	editor := database.Editor()
	defer editor.Close()
	created.byName.Store(&map[accountName]*Account{})
	created.publishAccounts(editor)
	return created
}

// Run follows the changes of other gateways until ctx ends.
func (registry *Registry) Run(ctx context.Context) { registry.mirror.Run(ctx) }

func makeRoot(password string) *mysql_db.User {
	database := mysql_db.CreateEmptyMySQLDb()
	editor := database.Editor()
	defer editor.Close()
	database.AddEphemeralSuperUser(editor, node.RootUser, AnyHost, password)
	root := editor.GetUsersByUsername(node.RootUser)[0]
	root.Plugin, root.AuthString = sha2Plugin, formatDualHash(password)
	return root
}

func (registry *Registry) publishAccounts(editor *mysql_db.Editor) {
	editor.PutUser(registry.root)
	byName := map[accountName]*Account{}
	editor.VisitUsers(func(user *mysql_db.User) {
		name, privileges := accountName{User: user.User, Host: user.Host}, mysql_db.NewPrivilegeSet()
		collectPrivileges(editor, name, privileges, map[accountName]bool{})
		if previous := registry.FindAccount(sql.Client{User: user.User, Address: user.Host}); previous != nil && previous.AuthString == user.AuthString {
			// This keeps the cached hash.
			byName[name] = &Account{user, privileges, previous.verifier}
		} else {
			byName[name] = &Account{user, privileges, newVerifier(user.AuthString)}
		}
	})
	registry.byName.Store(&byName)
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

// FindAccount returns the account as which client has logged in, or nil if it has been dropped.
func (registry *Registry) FindAccount(client sql.Client) *Account {
	if client.User == node.RootUser {
		client.Address = AnyHost
	}
	return (*registry.byName.Load())[accountName{User: client.User, Host: client.Address}]
}

// ReloadAccounts loads the current accounts.
func (registry *Registry) ReloadAccounts(ctx context.Context) error {
	entry, err := registry.metadata.Get(ctx, StorageKey)
	if err != nil {
		return err
	}
	registry.mutex.Lock()
	isLoaded := entry.ModRevision <= registry.loadedRevision
	registry.mutex.Unlock()
	if isLoaded {
		return nil
	}
	draft, err := readAccountDraft(ctx, registry.metadata)
	if err == nil {
		registry.loadIfNewer(draft)
	}
	return err
}

// loadIfNewer takes over the accounts of draft, which must not change afterwards.
func (registry *Registry) loadIfNewer(draft *accountDraft) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	if draft.revision <= registry.loadedRevision {
		return
	}
	editor := registry.database.Editor()
	defer editor.Close()
	listAccounts(editor).removeFrom(editor)
	draft.getAccounts().addTo(editor)
	registry.publishAccounts(editor)
	registry.loadedRevision = draft.revision
}

// applyChange runs an account statement, again if another has changed the accounts meanwhile.
func (registry *Registry) applyChange(ctx *sql.Context, changeDraft func(draft *mysql_db.MySQLDb) error) error {
	for {
		draft, err := readAccountDraft(ctx, registry.metadata)
		if err == nil && draft.isUnsharded {
			if err = storeInBatches(ctx, registry.metadata, draft); err == nil {
				continue
			}
		}
		if err == nil {
			// The statement is authorized against accounts that are at least as new as those it changes.
			err = registry.ReloadAccounts(ctx)
		}
		if err == nil {
			err = changeDraft(draft.database)
		}
		if err != nil || draft.changedValue == nil {
			return err
		}
		operations, err := draft.makeOperations(ctx)
		if err != nil {
			return err
		}
		result, err := registry.metadata.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(StorageKey, draft.revision)}, operations...)
		if errors.Is(err, metakv.ErrInvalidTransaction) {
			return sqlerror.NewNotSupported("a statement that rewrites more than %d bytes of accounts; name fewer accounts", metakv.MaxTransactionBytes)
		} else if err != nil {
			return fmt.Errorf("%w: %w", txn.ErrOutcomeUnknown, err)
		}
		if result.IsApplied {
			draft.revision = result.Revision
			registry.loadIfNewer(draft)
			return nil
		}
	}
}
