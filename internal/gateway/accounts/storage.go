package accounts

// The accounts are stored in shards, because etcd keeps thousands of recent writes in memory whatever their size.

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"rangefill/internal/cluster/metakv"
)

// accountShardCount lets one etcd transaction write every shard.
const accountShardCount = 1000

// accountSet holds users and roles, and the roles that are granted to them.
type accountSet struct {
	users []*mysql_db.User
	edges []*mysql_db.RoleEdge
}

func (set accountSet) addTo(editor *mysql_db.Editor) {
	for _, user := range set.users {
		editor.PutUser(user)
	}
	for _, edge := range set.edges {
		editor.PutRoleEdge(edge)
	}
}

func (set accountSet) removeFrom(editor *mysql_db.Editor) {
	for _, user := range set.users {
		editor.RemoveUser(accountName{User: user.User, Host: user.Host})
	}
	for _, edge := range set.edges {
		editor.RemoveRoleEdgesToKey(mysql_db.RoleEdgesToKey{ToUser: edge.ToUser, ToHost: edge.ToHost})
	}
}

func listAccounts(editor *mysql_db.Editor) (set accountSet) {
	editor.VisitUsers(func(user *mysql_db.User) { set.users = append(set.users, user) })
	editor.VisitRoleEdges(func(edge *mysql_db.RoleEdge) { set.edges = append(set.edges, edge) })
	return set
}

func (set accountSet) splitIntoShards() []accountSet {
	shards := make([]accountSet, accountShardCount)
	findShard := func(user string) *accountSet { return &shards[crc32.ChecksumIEEE([]byte(user))%accountShardCount] }
	for _, user := range set.users {
		shard := findShard(user.User)
		shard.users = append(shard.users, user)
	}
	for _, edge := range set.edges {
		shard := findShard(edge.ToUser)
		shard.edges = append(shard.edges, edge)
	}
	return shards
}

// accountDraft is a private copy of the stored accounts.
type accountDraft struct {
	database *mysql_db.MySQLDb
	// revision is that of StorageKey, and storedValues holds the values at that revision by key.
	revision     int64
	storedValues map[string][]byte
	// changedValue is the serialized form after a change, or nil.
	changedValue []byte
	// isUnsharded means that the accounts are from the single value of formats 2 and 3.
	isUnsharded bool
}

func newAccountDraft() *accountDraft {
	draft := &accountDraft{database: mysql_db.CreateEmptyMySQLDb(), storedValues: map[string][]byte{}}
	draft.database.SetPersister(draft)
	return draft
}

// Persist implements mysql_db.MySQLDbPersistence.
func (draft *accountDraft) Persist(_ *sql.Context, value []byte) error {
	draft.changedValue = value
	return nil
}

func (draft *accountDraft) getAccounts() accountSet {
	editor := draft.database.Editor()
	defer editor.Close()
	return listAccounts(editor)
}

func readAccountDraft(ctx context.Context, store metakv.Store) (*accountDraft, error) {
	entries, _, err := store.List(ctx, StorageKey)
	if err != nil {
		return nil, err
	}
	draft, loadContext := newAccountDraft(), sql.NewEmptyContext()
	// A recovery of meta may have lost StorageKey, or its last write, and kept the shards.
	if len(entries) > 0 && entries[0].Key == StorageKey {
		draft.revision, draft.isUnsharded = entries[0].ModRevision, len(entries[0].Value) > 0
	}
	if draft.isUnsharded {
		// Any shards are from an unfinished storeInBatches.
		entries = entries[:1]
	}
	for _, entry := range entries {
		draft.storedValues[entry.Key] = entry.Value
		if err := draft.database.LoadData(loadContext, entry.Value); err != nil {
			return nil, fmt.Errorf("load %s at revision %d: %w", entry.Key, entry.ModRevision, err)
		}
	}
	editor := draft.database.Editor()
	defer editor.Close()
	normalizePrivileges(editor)
	if draft.isUnsharded {
		editor.VisitUsers(unescapeStoredGrants)
	}
	return draft, nil
}

// makeOperations returns the writes of the shards that have changed, and last that of StorageKey.
func (draft *accountDraft) makeOperations(ctx *sql.Context) ([]metakv.Operation, error) {
	var operations []metakv.Operation
	encoder := newAccountDraft()
	editor := encoder.database.Editor()
	defer editor.Close()
	for index, shard := range draft.getAccounts().splitIntoShards() {
		if encoder.changedValue = nil; len(shard.users) > 0 {
			shard.addTo(editor)
			if err := encoder.database.Persist(ctx, editor); err != nil {
				return nil, err
			}
			shard.removeFrom(editor)
		}
		if key := fmt.Sprintf("%s/%d", StorageKey, index); !bytes.Equal(encoder.changedValue, draft.storedValues[key]) {
			operations = append(operations, metakv.Put(key, encoder.changedValue))
		}
	}
	return append(operations, metakv.Put(StorageKey, nil)), nil
}

// storeInBatches stores shards that together may exceed one etcd transaction. Those of an unsharded draft take effect
// with the last batch. It also returns nil if another change has intervened, so the caller must read the accounts again.
func storeInBatches(ctx *sql.Context, store metakv.Store, draft *accountDraft) error {
	const batchLength = 50
	operations, err := draft.makeOperations(ctx)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(operations, batchLength) {
		result, err := store.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(StorageKey, draft.revision)}, batch...)
		if err != nil || !result.IsApplied {
			return err
		}
	}
	return nil
}
