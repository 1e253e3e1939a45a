package catalog

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (fixture *fixture) lockOrders(isWrite bool) *TableLocks {
	locks, err := fixture.NewTableLocks(fixture.ctx, map[uint64]bool{fixture.orders.TableId: isWrite})
	require.NoError(fixture.t, err)
	require.NoError(fixture.t, locks.AcquireAll(fixture.ctx))
	return locks
}

func TestOtherReadersPublishNoVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		first := fixture.lockOrders(false)
		version := fixture.readOrders().Version
		second := fixture.lockOrders(false)
		first.Release()
		assert.Equal(t, version, fixture.readOrders().Version)
		assert.NoError(t, second.CheckAccess(fixture.readOrders().Table, false))
		second.Release()
		require.Empty(t, fixture.readOrders().Locks)
		require.Zero(t, fixture.countKeys("table-lock-"))
	})
}

func TestExpiredReaderDoesNotShareLaterLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		expired, live := fixture.lockOrders(false), fixture.lockOrders(false)
		require.NoError(t, expired.session.Close(fixture.ctx))
		holderIDs, err := fixture.RemoveExpiredLocks(fixture.ctx, &LockConflictError{fixture.orders.Table, true})
		require.NoError(t, err)
		assert.Equal(t, []int64{live.GetHolderID()}, holderIDs)
		assert.NoError(t, live.CheckAccess(fixture.readOrders().Table, false))
		live.Release()
		fixture.lockOrders(true).Release()
		later := fixture.lockOrders(false)
		defer later.Release()
		require.ErrorIs(t, expired.CheckAccess(fixture.readOrders().Table, false), ErrTableNotLocked)
		expired.Release()
		require.NoError(t, later.CheckAccess(fixture.readOrders().Table, false))
	})
}

func TestWriteLocksAreGrantedInRequestOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		const waiterCount = 30
		holder, grants := fixture.lockOrders(true), make(chan int, waiterCount)
		for index := range waiterCount {
			go func() {
				defer fixture.lockOrders(true).Release()
				grants <- index
			}()
			synctest.Wait()
		}
		holder.Release()
		for index := range waiterCount {
			assert.Equal(t, index, <-grants)
		}
		synctest.Wait()
	})
}

func TestWaitingTruncationsAllSucceed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		holder := fixture.lockOrders(true)
		var group sync.WaitGroup
		for range 3 {
			group.Go(func() {
				_, err := fixture.TruncateTable(fixture.ctx, fixture.orders)
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		holder.Release()
		group.Wait()
	})
}
