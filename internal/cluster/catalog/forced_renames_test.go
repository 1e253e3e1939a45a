package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

func TestForcedRenameFailsOlderReadersWithoutRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, store := fixture.startGateway(false)
		older := fixture.acquireLease(manager, "orders")
		defer older.Release()
		fixture.publishNext(fixture.orders)
		time.Sleep(2 * DefaultLeaseTTL)
		requestCount := store.requestCount.Load()
		require.NoError(t, older.CheckCompleteness(fixture.ctx))
		require.Equal(t, requestCount, store.requestCount.Load())

		name := MakeIncompleteName(fixture.orders.TableId)
		require.NoError(t, fixture.ForceRename(fixture.ctx, []Table{fixture.readOrders()}, name))
		time.Sleep(IncompleteMarkDelay)
		require.ErrorIs(t, older.CheckCompleteness(fixture.ctx), ErrSchemaChanged)
		newer := fixture.acquireLease(manager, name)
		defer newer.Release()
		require.NoError(t, fixture.DropTable(fixture.ctx, "shop", name))
		synctest.Wait()
		require.ErrorIs(t, older.CheckCompleteness(fixture.ctx), ErrSchemaChanged)
		require.NoError(t, newer.CheckCompleteness(fixture.ctx))
	})
}

// unreachableStore fails each List while isCut is set.
type unreachableStore struct {
	metakv.Store
	isCut atomic.Bool
}

func (store *unreachableStore) List(ctx context.Context, prefix string) ([]metakv.Entry, int64, error) {
	if store.isCut.Load() {
		return nil, 0, errInjected
	}
	return store.Store.List(ctx, prefix)
}

func TestIsolatedReaderFailsAfterIncompleteMarkDelay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		store := &unreachableStore{Store: &faultyStore{Store: fixture.faulty.Store, isWatchStalled: true}}
		manager := NewLeaseManager(New(concurrency.System, store, fixture.cluster), 0)
		go manager.Run(fixture.ctx)
		synctest.Wait()
		lease := fixture.acquireLease(manager, "orders")
		defer lease.Release()
		store.isCut.Store(true)
		require.NoError(t, lease.CheckCompleteness(fixture.ctx), "a short outage")

		require.NoError(t, fixture.ForceRename(fixture.ctx, []Table{fixture.readOrders()}, MakeIncompleteName(fixture.orders.TableId)))
		time.Sleep(IncompleteMarkDelay)
		require.True(t, manager.MayHaveIncompleteKeyspaces())
		require.ErrorIs(t, lease.CheckCompleteness(fixture.ctx), errInjected)
		store.isCut.Store(false)
		require.ErrorIs(t, lease.CheckCompleteness(fixture.ctx), ErrSchemaChanged)
	})
}

func TestIncompleteRowsOfDroppedTableNeedNewName(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		orders, name := fixture.orders, MakeIncompleteName(fixture.orders.TableId)
		require.NoError(t, fixture.DropTable(fixture.ctx, "shop", "orders"))
		outcomes, err := fixture.RenameIncompleteHistory(fixture.ctx, []uint32{orders.KeyspaceId + 1})
		require.NoError(t, err)
		require.Empty(t, outcomes, "another keyspace")
		for _, expected := range []string{"shop.orders to " + name, "shop." + name} {
			outcomes, err = fixture.RenameIncompleteHistory(fixture.ctx, []uint32{orders.KeyspaceId})
			require.NoError(t, err)
			require.Equal(t, []string{expected}, outcomes)
		}
		_, err = fixture.GetTableAt(fixture.ctx, "shop", "orders", orders.ActivationTimestamp)
		require.ErrorIs(t, err, ErrTableNotFound)
		tables, err := fixture.ListTablesAt(fixture.ctx, orders.ActivationTimestamp)
		require.NoError(t, err)
		require.Equal(t, name, tables[0].Name)
	})
}
