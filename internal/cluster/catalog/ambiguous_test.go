package catalog

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// ambiguousStore fails the first commit that deletes or writes a key under keyPrefix, after it has
// applied the commit if isApplied is set, and has called beforeRetry.
type ambiguousStore struct {
	metakv.Store
	keyPrefix   string
	isApplied   bool
	beforeRetry func()
	hasFailed   bool
}

func (store *ambiguousStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	hasPrefix := func(operation metakv.Operation) bool { return strings.HasPrefix(operation.Key, store.keyPrefix) }
	if store.hasFailed || !slices.ContainsFunc(operations, hasPrefix) {
		return store.Store.Commit(ctx, conditions, operations...)
	}
	store.hasFailed = true
	if store.isApplied {
		if _, err := store.Store.Commit(ctx, conditions, operations...); err != nil {
			return metakv.CommitResult{}, err
		}
	}
	store.beforeRetry()
	return metakv.CommitResult{}, errInjected
}

func (fixture *fixture) newAmbiguousCatalog(keyPrefix string, isApplied bool, beforeRetry func()) *Catalog {
	return New(concurrency.System, &ambiguousStore{Store: fixture.store, keyPrefix: keyPrefix, isApplied: isApplied, beforeRetry: beforeRetry}, fixture.cluster)
}

func TestAmbiguousCreateDatabaseReportsNoWrongOutcome(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		applied, contended := &pb.Database{Name: "applied"}, &pb.Database{Name: "contended"}
		require.NoError(t, fixture.newAmbiguousCatalog(databasePrefix, true, func() {}).CreateDatabase(fixture.ctx, applied))
		require.ErrorIs(t, fixture.newAmbiguousCatalog(databasePrefix, false, func() {}).CreateDatabase(fixture.ctx, applied), ErrDatabaseExists)
		createConcurrently := func() { require.NoError(t, fixture.CreateDatabase(fixture.ctx, contended)) }
		require.ErrorIs(t, fixture.newAmbiguousCatalog(databasePrefix, false, createConcurrently).CreateDatabase(fixture.ctx, contended), txn.ErrOutcomeUnknown)
		require.NoError(t, fixture.DropDatabase(fixture.ctx, "applied"))
		require.Equal(t, 2, fixture.countKeys(creationTokenPrefix))
	})
}

func TestAmbiguousTruncateReportsNoWrongOutcome(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		// Only the commit that switches keyspaces deletes the sequences.
		const sequencePrefix = "sql/sequences/"
		_, err := fixture.newAmbiguousCatalog(sequencePrefix, true, func() {}).TruncateTable(fixture.ctx, fixture.orders)
		require.NoError(t, err)
		_, err = fixture.newAmbiguousCatalog(sequencePrefix, true, func() {
			_, err := fixture.TruncateTable(fixture.ctx, fixture.orders)
			require.NoError(t, err)
		}).TruncateTable(fixture.ctx, fixture.orders)
		require.ErrorIs(t, err, txn.ErrOutcomeUnknown)
		_, err = fixture.newAmbiguousCatalog(sequencePrefix, true, func() {
			require.NoError(t, fixture.DropTable(fixture.ctx, "shop", "orders"))
		}).TruncateTable(fixture.ctx, fixture.orders)
		require.ErrorIs(t, err, txn.ErrOutcomeUnknown)
	})
}

func TestWaitingChangeSparesRenamedTable(t *testing.T) {
	for name, change := range map[string]func(*fixture, *Catalog) error{
		"drop table": func(fixture *fixture, waiting *Catalog) error {
			return waiting.DropTable(fixture.ctx, "shop", "orders")
		},
		"drop database": func(fixture *fixture, waiting *Catalog) error { return waiting.DropDatabase(fixture.ctx, "shop") },
		"rename": func(fixture *fixture, waiting *Catalog) error {
			_, err := waiting.RenameTable(fixture.ctx, fixture.orders, "shop", "other")
			return err
		},
	} {
		runWithFixture(t, func(t *testing.T, fixture *fixture) {
			require.NoError(t, fixture.CreateDatabase(fixture.ctx, &pb.Database{Name: "archive"}))
			err := change(fixture, fixture.newAmbiguousCatalog(tablePrefix, false, func() {
				_, err := fixture.RenameTable(fixture.ctx, fixture.orders, "archive", "orders")
				require.NoError(t, err)
			}))
			require.Equal(t, name == "drop database", err == nil, "%s: %v", name, err)
			_, err = fixture.GetTable(fixture.ctx, "archive", "orders")
			require.NoError(t, err, name)
		})
	}
}
