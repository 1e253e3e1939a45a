package catalog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForcedRenameFailsOlderReadersWithoutRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, store := fixture.startGateway(false)
		older := fixture.acquireLease(manager, "orders")
		defer older.Release()
		fixture.publishNext(fixture.orders)
		time.Sleep(2 * DefaultLeaseTTL)
		requestCount := store.requestCount.Load()
		require.NoError(t, older.CheckCompleteness())
		require.Equal(t, requestCount, store.requestCount.Load())

		name := MakeIncompleteName(fixture.orders.TableId)
		require.NoError(t, fixture.ForceRename(fixture.ctx, []Table{fixture.readOrders()}, name))
		synctest.Wait()
		require.ErrorIs(t, older.CheckCompleteness(), ErrSchemaChanged)
		newer := fixture.acquireLease(manager, name)
		defer newer.Release()
		require.NoError(t, fixture.DropTable(fixture.ctx, "shop", name))
		synctest.Wait()
		require.ErrorIs(t, older.CheckCompleteness(), ErrSchemaChanged)
		require.NoError(t, newer.CheckCompleteness())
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
