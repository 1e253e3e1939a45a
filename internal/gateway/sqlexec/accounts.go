package sqlexec

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"rangefill/internal/concurrency"
	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/metakv"
	"rangefill/internal/node"
)

// accountsKey holds all users, roles and grants except root, in the engine's format.
const accountsKey = "sql/accounts"

// accounts keeps the engine's in-memory accounts equal to the copy in etcd. A change is made in
// memory and then stored by compare-and-swap; if it fails, the stored copy is loaded again.
type accounts struct {
	database     *mysql_db.MySQLDb
	metadata     metakv.Store
	mirror       *metakv.Mirror
	rootPassword string

	// loadCount changes whenever privileges may have.
	loadCount atomic.Uint64

	// mutex serializes loads and changes, and guards the fields below.
	mutex sync.Mutex
	// loaded is the entry that database reflects.
	loaded metakv.Entry
	// changedValue is what the running change has serialized, or nil.
	changedValue []byte
}

func newAccounts(database *mysql_db.MySQLDb, metadata metakv.Store, rootPassword string) *accounts {
	created := &accounts{database: database, metadata: metadata, rootPassword: rootPassword}
	created.mirror = metakv.NewMirror(concurrency.System, metadata, accountsKey, func([]metakv.Entry) {
		if err := created.loadIfNewer(created.mirror.Get(accountsKey)); err != nil {
			slog.Error("failed to load the SQL accounts", "error", err)
		}
	})
	database.SetPersister(created)
	editor := database.Editor()
	defer editor.Close()
	created.addRoot(editor)
	// This records the serialized form of no accounts, to which a failed first change returns.
	_ = database.Persist(sql.NewEmptyContext(), editor)
	created.loaded.Value = created.changedValue
	return created
}

// addRoot defines root from the certificate directory. It is never stored, so that no statement
// can lock the command-line tools out.
func (accounts *accounts) addRoot(editor *mysql_db.Editor) {
	for _, user := range editor.GetUsersByUsername(node.RootUser) {
		editor.RemoveUser(mysql_db.UserPrimaryKey{Host: user.Host, User: user.User})
	}
	accounts.database.AddEphemeralSuperUser(editor, node.RootUser, "%", accounts.rootPassword)
}

// Persist implements mysql_db.MySQLDbPersistence. The engine calls it only during applyChange.
func (accounts *accounts) Persist(_ *sql.Context, value []byte) error {
	accounts.changedValue = value
	return nil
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
	if !entry.Exists() || entry.ModRevision <= accounts.loaded.ModRevision {
		return nil
	}
	return accounts.loadEntry(entry)
}

func (accounts *accounts) loadEntry(entry metakv.Entry) error {
	editor := accounts.database.Editor()
	defer editor.Close()
	if err := accounts.database.OverwriteUsersAndGrantData(sql.NewEmptyContext(), editor, entry.Value); err != nil {
		return fmt.Errorf("load %s at revision %d: %w", accountsKey, entry.ModRevision, err)
	}
	accounts.addRoot(editor)
	accounts.loaded = entry
	accounts.loadCount.Add(1)
	return nil
}

// applyChange runs an account statement, again if another gateway has changed the accounts meanwhile.
func (accounts *accounts) applyChange(ctx context.Context, runStatement func() error) error {
	for {
		if err := accounts.reloadAccounts(ctx); err != nil {
			return err
		}
		if isApplied, err := accounts.tryChange(ctx, runStatement); err != nil || isApplied {
			return err
		}
	}
}

func (accounts *accounts) tryChange(ctx context.Context, runStatement func() error) (isApplied bool, err error) {
	accounts.mutex.Lock()
	defer accounts.mutex.Unlock()
	stored := accounts.loaded
	defer func() {
		if loadError := accounts.loadEntry(stored); err == nil {
			err = loadError
		}
	}()
	accounts.changedValue = nil
	root := accounts.describeRoot()
	if err := runStatement(); err != nil || accounts.changedValue == nil {
		return true, err
	}
	if accounts.describeRoot() != root {
		return true, sqlerror.NewNotSupported("changing %s; its password is in the certificate directory", node.RootUser)
	}
	result, err := accounts.metadata.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(accountsKey, stored.ModRevision)},
		metakv.Put(accountsKey, accounts.changedValue))
	if err != nil {
		return false, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	if result.IsApplied {
		stored = metakv.Entry{Value: accounts.changedValue, ModRevision: result.Revision}
	}
	return result.IsApplied, nil
}

// describeRoot returns a text that differs after any change to an account named root.
func (accounts *accounts) describeRoot() (description string) {
	reader := accounts.database.Reader()
	defer reader.Close()
	for _, user := range reader.GetUsersByUsername(node.RootUser) {
		description += fmt.Sprintln(user.Host, user.Plugin, user.AuthString, user.Locked, user.PrivilegeSet.ToSlice(), len(user.PrivilegeSet.GetDatabases()))
	}
	return description
}

func (accounts *accounts) requireSuper(ctx *sql.Context) error {
	if !accounts.database.UserHasPrivileges(ctx, sql.NewPrivilegedOperation(sql.PrivilegeCheckSubject{}, sql.PrivilegeType_Super)) {
		return sqlerror.PrivilegeRequired.New("Access denied; you need the SUPER privilege for this operation")
	}
	return nil
}
