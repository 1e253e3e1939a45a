package catalog

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
)

func (fixture *fixture) makeWriteAccess(table string, firstPinned *pb.Table) Access {
	return Access{Database: "shop", Table: table, ReadTimestamp: fixture.getTimestamp(), IsPinning: true, FirstPinnedTable: firstPinned}
}

// The writers hold a pin when they reach shop.orders, so none may wait there.
func TestSwitchDelaysWritersAtTheirFirstTable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		totals, err := fixture.CreateTable(fixture.ctx, &pb.Table{Database: "shop", Name: "totals"})
		require.NoError(t, err)
		manager, _ := fixture.startGateway(false)
		ctx, cancel := context.WithCancel(fixture.ctx)
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		for range 8 {
			writers.Go(func() {
				for ctx.Err() == nil {
					var first, second Reference
					assert.NoError(t, manager.UpdateReference(fixture.ctx, &first, fixture.makeWriteAccess("totals", nil)))
					time.Sleep(time.Second)
					startTime := time.Now()
					assert.NoError(t, manager.UpdateReference(fixture.ctx, &second, fixture.makeWriteAccess("orders", totals.Table)))
					assert.LessOrEqual(t, time.Since(startTime), minPauseTimeout+time.Millisecond)
					time.Sleep(15 * time.Second)
					assert.NoError(t, second.CheckTimestamp(fixture.getTimestamp()))
					first.Release()
					second.Release()
				}
			})
			time.Sleep(2010 * time.Millisecond)
		}
		var pause Pause
		for fixture.switchToSameDefinition(fixture.ctx, fixture.prepareOrders(), &pause) != nil {
			require.Less(t, pause.FailureCount, 3)
		}
	})
}

func TestWriteDelayEndsWhileWriterStaysOpen(t *testing.T) {
	for name, pinDelay := range map[string]time.Duration{"before the delay": -time.Millisecond, "after its last round": 250 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				manager, _ := fixture.startGateway(false)
				prepared, result := fixture.prepareOrders(), make(chan error, 1)
				fixture.faulty.commitDelay.Store(int64(100 * time.Millisecond))
				time.AfterFunc(time.Millisecond, func() { result <- fixture.switchToSameDefinition(fixture.ctx, prepared, &Pause{FailureCount: 1}) })
				time.Sleep(time.Millisecond + pinDelay)
				var idle, later Reference
				require.NoError(t, manager.UpdateReference(fixture.ctx, &idle, fixture.makeWriteAccess("orders", &pb.Table{Database: "shop", Name: "totals"})))
				time.Sleep(150 * time.Millisecond)

				access := fixture.makeWriteAccess("orders", nil)
				access.LockWaitTimeout = 10 * time.Millisecond
				require.ErrorIs(t, manager.UpdateReference(fixture.ctx, &later, access), txn.ErrLockTimeout)
				access.LockWaitTimeout = 2 * time.Second
				require.NoError(t, manager.UpdateReference(fixture.ctx, &later, access))
				later.Release()
				idle.Release()
				require.ErrorIs(t, <-result, ErrConflict)
			})
		})
	}
}

func TestPauseAdaptsToSlowPublication(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		defer fixture.startReader()()
		fixture.faulty.commitDelay.Store(int64(time.Second))
		var pause Pause
		require.ErrorIs(t, fixture.switchToSameDefinition(fixture.ctx, fixture.prepareOrders(), &pause), ErrConflict)
		require.NoError(t, fixture.switchToSameDefinition(fixture.ctx, fixture.prepareOrders(), &pause))
	})
}

// Each client writes on a second connection before it ends its first transaction.
func TestWriteDelayStaysBoundedInCycleOfOneClient(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, _ := fixture.startGateway(false)
		ctx, cancel := context.WithCancel(fixture.ctx)
		var clients sync.WaitGroup
		defer clients.Wait()
		defer cancel()
		for range 3 {
			clients.Go(func() {
				for ctx.Err() == nil {
					outer := fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), true)
					time.Sleep(101 * time.Millisecond)
					startTime := time.Now()
					fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), true).Release()
					assert.LessOrEqual(t, time.Since(startTime), maxPauseTimeout+time.Second)
					outer.Release()
				}
			})
			time.Sleep(33 * time.Millisecond)
		}
		var pause Pause
		err := ErrConflict
		for errors.Is(err, ErrConflict) && pause.FailureCount <= maxFailureCount {
			err = fixture.switchToSameDefinition(WithLockClient(fixture.ctx, LockClient{Timeout: defaultLockTimeout}), fixture.prepareOrders(), &pause)
		}
		require.ErrorIs(t, err, txn.ErrLockTimeout)
	})
}
