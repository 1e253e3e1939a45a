package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
)

func TestExpiredLeaseReadsIndexOnlyUntilItIsMarked(t *testing.T) {
	for _, isWatchStalled := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_watch_stalled=%t", isWatchStalled), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				manager, store := fixture.startGateway(isWatchStalled)
				lease, index := fixture.acquireLease(manager, "orders"), fixture.orders.Indexes[0]
				defer lease.Release()
				requestCount := store.requestCount.Load()
				require.NoError(t, lease.CheckIndexRead(fixture.ctx, index))
				require.Equal(t, requestCount, store.requestCount.Load())

				fixture.publishNext(fixture.orders)
				time.Sleep(2 * DefaultLeaseTTL)
				require.NoError(t, lease.CheckIndexRead(fixture.ctx, index))
				require.NoError(t, fixture.MarkAllIndexesUnverified(fixture.ctx))
				require.ErrorIs(t, lease.CheckIndexRead(fixture.ctx, index), ErrSchemaChanged)
				fixture.recordResult(fixture.readOrders(), nil)
				require.ErrorIs(t, lease.CheckIndexRead(fixture.ctx, index), ErrSchemaChanged, "the verification covers only later snapshots")
				require.NoError(t, fixture.DropTable(fixture.ctx, "shop", "orders"))
				require.ErrorIs(t, lease.CheckIndexRead(fixture.ctx, index), ErrSchemaChanged)
			})
		})
	}
}

func TestMarkAppliesToStalledGatewayAfterClockJump(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, _ := fixture.startGateway(true)
		lease := fixture.acquireLease(manager, "orders")
		defer lease.Release()
		fixture.cluster.lastTimestamp = keys.AddDuration(fixture.getTimestamp(), time.Hour)
		require.NoError(t, fixture.MarkAllIndexesUnverified(fixture.ctx))
		require.ErrorIs(t, lease.CheckIndexRead(fixture.ctx, fixture.orders.Indexes[0]), ErrSchemaChanged)
	})
}
