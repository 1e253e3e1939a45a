package catalog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// recordingStore keeps every transaction, so that a test can deliver it again.
type recordingStore struct {
	metakv.Store
	transactions []change
}

func (store *recordingStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	store.transactions = append(store.transactions, change{conditions: conditions, operations: operations})
	return store.Store.Commit(ctx, conditions, operations...)
}

func (fixture *fixture) requireReplayChangesNothing(transactions []change) {
	fixture.t.Helper()
	_, expectedRevision, err := fixture.store.List(fixture.ctx, "")
	require.NoError(fixture.t, err)
	for _, transaction := range transactions {
		result, err := fixture.store.Commit(fixture.ctx, transaction.conditions, transaction.operations...)
		require.NoError(fixture.t, err)
		require.Equal(fixture.t, expectedRevision, result.Revision, "conditions: %v", transaction.conditions)
	}
}

func TestReplayedTransactionsChangeNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		ctx, store := fixture.ctx, &recordingStore{Store: fixture.store}
		recorded := New(concurrency.System, store, fixture.cluster)
		checkStatement := func(err error) {
			t.Helper()
			require.NoError(t, err)
			fixture.requireReplayChangesNothing(store.transactions)
		}
		for range 2 {
			checkStatement(recorded.CreateDatabase(ctx, &pb.Database{Name: "jobs"}))
			for range 2 {
				table, err := recorded.CreateTable(ctx, &pb.Table{Database: "jobs", Name: "staging"})
				checkStatement(err)
				for _, name := range []string{"live", "staging", "live"} {
					table, err = recorded.RenameTable(ctx, table, "jobs", name)
					checkStatement(err)
				}
				_, err = recorded.TruncateTable(ctx, table)
				checkStatement(err)
				checkStatement(recorded.DropTable(ctx, "jobs", "live"))
			}
			checkStatement(recorded.DropDatabase(ctx, "jobs"))
		}
	})
}

func TestRetriedDropDatabaseKeepsNewDatabase(t *testing.T) {
	for _, keyPrefix := range []string{databasePrefix, namePrefix} {
		runWithFixture(t, func(t *testing.T, fixture *fixture) {
			require.NoError(t, fixture.newAmbiguousCatalog(keyPrefix, true, func() {
				_ = fixture.DropDatabase(fixture.ctx, "shop")
				require.NoError(t, fixture.CreateDatabase(fixture.ctx, &pb.Database{Name: "shop"}))
				_, err := fixture.CreateTable(fixture.ctx, &pb.Table{Database: "shop", Name: "orders"})
				require.NoError(t, err)
			}).DropDatabase(fixture.ctx, "shop"))
			_, err := fixture.GetTable(fixture.ctx, "shop", "orders")
			require.NoError(t, err, keyPrefix)
		})
	}
}

func TestRetriedCreateDatabaseKeepsDatabaseDropped(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		err := fixture.newAmbiguousCatalog(databasePrefix, true, func() {
			require.NoError(t, fixture.DropDatabase(fixture.ctx, "jobs"))
		}).CreateDatabase(fixture.ctx, &pb.Database{Name: "jobs"})
		require.ErrorIs(t, err, txn.ErrOutcomeUnknown)
		_, err = fixture.GetDatabase(fixture.ctx, "jobs")
		require.ErrorIs(t, err, ErrDatabaseNotFound)
	})
}

func TestDelayedAttemptOfFailedRenameChangesNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		store := &recordingStore{Store: &ambiguousStore{Store: fixture.store, keyPrefix: tablePrefix, beforeRetry: func() {
			_, err := fixture.CreateTable(fixture.ctx, &pb.Table{Database: "shop", Name: "taken"})
			require.NoError(t, err)
		}}}
		_, err := New(concurrency.System, store, fixture.cluster).RenameTable(fixture.ctx, fixture.orders, "shop", "taken")
		require.ErrorIs(t, err, ErrTableExists)
		require.NoError(t, fixture.DropTable(fixture.ctx, "shop", "taken"))
		fixture.requireReplayChangesNothing(store.transactions)
	})
}

func TestDropDatabaseRemovesNameWithoutTable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		_, err := fixture.store.Commit(fixture.ctx, nil, metakv.Put(makeNameKey("shop", "live"), metakv.EncodeNumber(fixture.orders.TableId)))
		require.NoError(t, err)
		require.NoError(t, fixture.DropDatabase(fixture.ctx, "shop"))
		require.Zero(t, fixture.countKeys(namePrefix))
	})
}
