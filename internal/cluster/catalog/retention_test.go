package catalog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

func (fixture *fixture) useOrders(manager *LeaseManager, reference *Reference, readTimestamp uint64, isPinning bool) *Reference {
	access := Access{Database: "shop", Table: "orders", ReadTimestamp: readTimestamp, IsPinning: isPinning, ConnectionID: 7}
	require.NoError(fixture.t, manager.UpdateReference(fixture.ctx, reference, access))
	return reference
}

// setIndexState publishes a state of the only index of shop.orders.
func (fixture *fixture) setIndexState(state pb.IndexState) Table {
	current := fixture.readOrders()
	next := current.CloneVT()
	if next.Indexes[0].State = state; state == pb.IndexState_INDEX_STATE_ABSENT {
		next.Indexes = nil
	}
	published, err := fixture.PublishTable(fixture.ctx, current, next, nil)
	require.NoError(fixture.t, err)
	return published
}

func (fixture *fixture) dropIndex() {
	for _, state := range []pb.IndexState{pb.IndexState_INDEX_STATE_WRITE_ONLY, pb.IndexState_INDEX_STATE_DELETE_ONLY, pb.IndexState_INDEX_STATE_ABSENT} {
		fixture.setIndexState(state)
	}
}

func TestIndexChangeWaitsForOlderWriter(t *testing.T) {
	for name, isWatchStalled := range map[string]bool{"current watch": false, "stalled watch": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				manager, _ := fixture.startGateway(isWatchStalled)
				manager.GatewayName = "gateway-1"
				writer := fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), true)
				next := fixture.setIndexState(pb.IndexState_INDEX_STATE_WRITE_ONLY)
				require.NoError(t, fixture.WaitForGateways(fixture.ctx, next.TableId, next.Version))
				require.Equal(t, next.Version, fixture.acquireLease(manager, "orders").Table.Version)

				ctx, cancel := context.WithTimeout(fixture.ctx, 10*time.Minute)
				defer cancel()
				require.ErrorIs(t, fixture.WaitForOlderLeases(ctx, next.TableId, next.Version), context.DeadlineExceeded)
				require.NoError(t, writer.CheckTimestamp(fixture.getTimestamp()))
				require.Contains(t, fixture.DescribeOlderLeases(fixture.ctx, next.TableId, next.Version), "connection 7 on gateway-1")

				endTime := time.Now()
				writer.Release()
				require.NoError(t, fixture.WaitForOlderLeases(fixture.ctx, next.TableId, next.Version))
				require.Equal(t, endTime, time.Now())
				require.Zero(t, fixture.countKeys(indexReaderPrefix))
			})
		})
	}
}

func TestStalledGatewayLosesRetainedLeaseForGood(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, store := fixture.startGateway(false)
		writer := fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), true)
		defer writer.Release()
		next := fixture.setIndexState(pb.IndexState_INDEX_STATE_WRITE_ONLY)
		time.Sleep(time.Minute)
		stallTime := time.Now()
		store.commitDelay.Store(int64(DefaultLeaseTTL - time.Second))
		require.NoError(t, fixture.WaitForOlderLeases(fixture.ctx, next.TableId, next.Version))
		require.LessOrEqual(t, time.Since(stallTime), DefaultLeaseTTL)
		store.commitDelay.Store(0)
		for range 200 {
			require.ErrorIs(t, writer.CheckTimestamp(fixture.getTimestamp()), ErrSchemaChanged)
			time.Sleep(DefaultLeaseTTL / 100)
		}
	})
}

func TestOtherChangeEndsRetention(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, _ := fixture.startGateway(false)
		writer := fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), true)
		defer writer.Release()
		fixture.setIndexState(pb.IndexState_INDEX_STATE_WRITE_ONLY)
		fixture.recordResult(fixture.readOrders(), nil)
		time.Sleep(time.Minute)
		require.NoError(t, writer.CheckTimestamp(fixture.getTimestamp()), "a verification that changes nothing ended the retention")
		startTime := time.Now()
		require.NoError(t, fixture.DropTable(fixture.ctx, "shop", "orders"))
		require.LessOrEqual(t, time.Since(startTime), DefaultLeaseTTL+time.Millisecond)
		require.ErrorIs(t, writer.CheckTimestamp(fixture.getTimestamp()), ErrSchemaChanged)
	})
}

func TestDroppedIndexStaysForItsReader(t *testing.T) {
	for name, endReads := range map[string]func(*fixture, *LeaseManager, *Reference){
		"commit": func(_ *fixture, _ *LeaseManager, reader *Reference) { reader.Release() },
		"first write": func(fixture *fixture, manager *LeaseManager, reader *Reference) {
			require.Empty(fixture.t, fixture.useOrders(manager, reader, reader.access.ReadTimestamp, true).Lease.Table.Indexes)
		},
		"new snapshot": func(fixture *fixture, manager *LeaseManager, reader *Reference) {
			require.Empty(fixture.t, fixture.useOrders(manager, reader, fixture.getTimestamp(), false).Lease.Table.Indexes)
		},
		"accepted loss": func(fixture *fixture, _ *LeaseManager, _ *Reference) {
			require.NoError(fixture.t, fixture.MarkAllIndexesUnverified(fixture.ctx))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				manager, _ := fixture.startGateway(false)
				snapshot, index, startTime := fixture.getTimestamp(), fixture.orders.Indexes[0], time.Now()
				reader := fixture.useOrders(manager, new(Reference), snapshot, false)
				defer reader.Release()
				lease := reader.Lease
				fixture.dropIndex()
				require.Equal(t, retentionDelay, time.Since(startTime), "the drop waited for a reader")

				time.Sleep(time.Minute)
				require.Same(t, lease, fixture.useOrders(manager, reader, snapshot, false).Lease)
				require.NoError(t, lease.CheckIndexRead(fixture.ctx, index))
				require.NoError(t, reader.CheckTimestamp(fixture.getTimestamp()))
				require.Equal(t, 1, fixture.countKeys(metakv.MakeKeyspaceKey(index.KeyspaceId)))

				endReads(fixture, manager, reader)
				time.Sleep(recoveryInterval)
				synctest.Wait()
				require.Zero(t, fixture.countKeys(metakv.MakeKeyspaceKey(index.KeyspaceId))+fixture.countKeys(droppedIndexPrefix))
				require.ErrorIs(t, lease.CheckIndexRead(fixture.ctx, index), ErrSchemaChanged)
			})
		})
	}
}

func TestExpiredLeaseIsRetainedUnlessDeleted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, store := fixture.startGateway(false)
		writer := fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), true)
		defer writer.Release()
		next := fixture.setIndexState(pb.IndexState_INDEX_STATE_WRITE_ONLY)
		store.commitDelay.Store(int64(2 * DefaultLeaseTTL))
		time.Sleep(2 * DefaultLeaseTTL)
		store.commitDelay.Store(0)
		require.NoError(t, writer.CheckTimestamp(fixture.getTimestamp()))
		ctx, cancel := context.WithTimeout(fixture.ctx, time.Minute)
		defer cancel()
		require.ErrorIs(t, fixture.WaitForOlderLeases(ctx, next.TableId, next.Version), context.DeadlineExceeded)
	})
}
