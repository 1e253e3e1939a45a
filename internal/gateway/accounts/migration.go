package accounts

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"rangefill/internal/cluster/metakv"
)

const migrationBatchLength = 50

// migrateAccounts stores an unchanged, unsharded draft as shards, which together may exceed one etcd
// transaction. They take effect with the last batch. It returns nil also if another call has finished first.
func migrateAccounts(ctx *sql.Context, store metakv.Store, draft *accountDraft) error {
	operations, err := draft.makeOperations(ctx)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(operations, migrationBatchLength) {
		result, err := store.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(StorageKey, draft.revision)}, batch...)
		if err != nil || !result.IsApplied {
			return err
		}
	}
	return nil
}

// unescapeStoredGrants is unescapeGrantedDatabase for formats 2 and 3, which store the pattern.
func unescapeStoredGrants(user *mysql_db.User) {
	escaped := slices.DeleteFunc(user.PrivilegeSet.Copy().GetDatabases(), func(grants sql.PrivilegeSetDatabase) bool {
		return grants.Count() == 0 || patternUnescaper.Replace(grants.Name()) == grants.Name()
	})
	for _, grants := range escaped {
		user.PrivilegeSet.RemoveDatabase(grants.Name(), grants.ToSlice()...)
		restoreObjectGrants(user, grants.Name(), grants)
	}
	for _, grants := range escaped {
		user.PrivilegeSet.AddDatabase(patternUnescaper.Replace(grants.Name()), grants.ToSlice()...)
	}
}
