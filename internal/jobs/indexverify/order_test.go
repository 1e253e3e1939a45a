package indexverify

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// slowMeta fails each verification after one second.
type slowMeta struct{ outageMeta }

func (*slowMeta) GetTimestamp(context.Context) (uint64, error) {
	time.Sleep(time.Second)
	return 0, context.Canceled
}

// lineCounter counts the log lines that contain text.
type lineCounter struct {
	text      string
	lineCount atomic.Int64
}

func (counter *lineCounter) Write(line []byte) (int, error) {
	if strings.Contains(string(line), counter.text) {
		counter.lineCount.Add(1)
	}
	return len(line), nil
}

func TestTablesInUseAreVerifiedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The leases must expire before the test ends.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		ctx, store := t.Context(), metakvtest.NewMemory(concurrency.System)
		column, err := rowcodec.MakeColumn("id", "bigint", false)
		require.NoError(t, err)
		allocator := &keyspaceAllocator{store: store}
		tables := catalog.New(concurrency.System, store, allocator)
		require.NoError(t, tables.CreateDatabase(ctx, &pb.Database{Name: "shop"}))
		createTable := func(name string, indexCount int) {
			definition := &pb.Table{Database: "shop", Name: name, Columns: []*pb.Column{column}, PrimaryKey: []*pb.KeyPart{{}}}
			for index := range indexCount {
				definition.Indexes = append(definition.Indexes, &pb.Index{Name: fmt.Sprint("index_", index), Parts: []*pb.KeyPart{{}}, State: pb.IndexState_INDEX_STATE_PUBLIC})
			}
			_, err := tables.CreateTable(ctx, definition)
			require.NoError(t, err)
		}
		for index := range 20 {
			createTable(fmt.Sprint("idle_", index), 50)
		}
		require.NoError(t, tables.MarkAllIndexesUnverified(ctx))
		_, err = store.Commit(ctx, nil, metakv.Put(metakv.OwnerKey, []byte("worker")))
		require.NoError(t, err)
		attempts := &lineCounter{text: "shop.orders"}
		go RunPendingVerifications(ctx, metaclient.New(ctx, concurrency.System, store, new(slowMeta)), "worker", slog.New(slog.NewTextHandler(attempts, nil)))
		time.Sleep(time.Second)
		createTable("orders", 1)
		require.NoError(t, tables.MarkAllIndexesUnverified(ctx))

		gateway := catalog.NewLeaseManager(tables, 0)
		go gateway.Run(ctx)
		var reference catalog.Reference
		require.NoError(t, gateway.UpdateReference(ctx, &reference, catalog.Access{Database: "shop", Table: "orders", ReadTimestamp: uint64(allocator.lastID.Add(1))}))
		defer reference.Release()
		time.Sleep(15 * time.Second)
		require.Positive(t, attempts.lineCount.Load())
	})
}

func TestLongVerificationSharesItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := semaphore.NewWeighted(1)
		long, short := &verificationSlot{slots: slots}, &verificationSlot{slots: slots}
		long.acquireOrRenew(t.Context())
		var isShortDone atomic.Bool
		go func() {
			short.acquireOrRenew(t.Context())
			isShortDone.Store(true)
			short.releaseIfHeld()
		}()
		for range 3 {
			time.Sleep(slotTimeSlice)
			long.acquireOrRenew(t.Context())
		}
		defer long.releaseIfHeld()
		require.True(t, isShortDone.Load())
		require.False(t, slots.TryAcquire(1))
	})
}

func TestLastResponseWaitsForNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := semaphore.NewWeighted(1)
		renewSlot := (&verificationSlot{slots: slots}).makeResponseHandler(t.Context(), 2)
		renewSlot()
		other := &verificationSlot{slots: slots}
		other.acquireOrRenew(t.Context())
		defer other.releaseIfHeld()
		startTime := time.Now()
		renewSlot()
		require.Zero(t, time.Since(startTime))
	})
}
