package indexverify

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// blockingMeta has a live store, and blocks each verification when that takes its snapshot.
type blockingMeta struct {
	outageMeta
	blockedCount atomic.Int64
}

func (meta *blockingMeta) GetTimestamp(ctx context.Context) (uint64, error) {
	meta.blockedCount.Add(1)
	defer meta.blockedCount.Add(-1)
	<-ctx.Done()
	return 0, ctx.Err()
}

// keyspaceAllocator implements catalog.Cluster.
type keyspaceAllocator struct {
	store  metakv.Store
	lastID atomic.Uint32
}

func (allocator *keyspaceAllocator) GetTimestamp(context.Context) (uint64, error) {
	return uint64(allocator.lastID.Add(1)), nil
}

func (allocator *keyspaceAllocator) CreateKeyspace(ctx context.Context, lease metakv.LeaseID, _ [][]byte, _ bool) (uint32, error) {
	keyspaceID := allocator.lastID.Add(1)
	_, err := allocator.store.Commit(ctx, nil, metakv.PutWithLease(metakv.MakeKeyspaceKey(keyspaceID), nil, lease))
	return keyspaceID, err
}

func (*keyspaceAllocator) RequireFeature(context.Context, clusterversion.Feature) error { return nil }

func (*keyspaceAllocator) PersistPosition(context.Context, *pb.PersistPositionRequest) error {
	return nil
}

func TestBlockedVerificationsLetOthersStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The leases must expire before the test ends.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		ctx, store, leader := t.Context(), metakvtest.NewMemory(concurrency.System), new(blockingMeta)
		column, err := rowcodec.MakeColumn("id", "bigint", false)
		require.NoError(t, err)
		definition := &pb.Table{Database: "shop", Name: "items", Columns: []*pb.Column{column}, PrimaryKey: []*pb.KeyPart{{}}}
		for index := range 2 * maxConcurrentIndexCount {
			definition.Indexes = append(definition.Indexes, &pb.Index{Name: fmt.Sprint("index_", index), Parts: []*pb.KeyPart{{}}, State: pb.IndexState_INDEX_STATE_PUBLIC})
		}
		tables := catalog.New(concurrency.System, store, &keyspaceAllocator{store: store})
		require.NoError(t, tables.CreateDatabase(ctx, &pb.Database{Name: "shop"}))
		_, err = tables.CreateTable(ctx, definition)
		require.NoError(t, err)
		require.NoError(t, tables.MarkAllIndexesUnverified(ctx))
		_, err = store.Commit(ctx, nil, metakv.Put(metakv.OwnerKey, []byte("worker")))
		require.NoError(t, err)

		go RunPendingVerifications(ctx, metaclient.New(ctx, concurrency.System, store, leader), "worker", slog.New(slog.NewTextHandler(t.Output(), nil)))

		time.Sleep(slotIdleTimeout / 2)
		require.EqualValues(t, maxConcurrentIndexCount, leader.blockedCount.Load())
		time.Sleep(slotIdleTimeout)
		require.EqualValues(t, len(definition.Indexes), leader.blockedCount.Load())
	})
}

func TestResumedVerificationWaitsForSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, startTime := semaphore.NewWeighted(1), time.Now()
		first, second := &verificationSlot{slots: slots}, &verificationSlot{slots: slots}
		for _, slot := range []*verificationSlot{first, first, second, first} {
			slot.acquireOrRenew(t.Context())
		}
		require.Equal(t, 2*slotIdleTimeout, time.Since(startTime))
		second.releaseIfHeld()
		require.False(t, slots.TryAcquire(1))
		first.releaseIfHeld()
		require.True(t, slots.TryAcquire(1))
	})
}
