package scheduler

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// The scheduler has no Admin, so any request to a store panics.
func TestQueuedOperationSendsNothingToDeadReceiver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stores, err := registry.Load(t.Context(), registry.Config{
			Runtime: concurrency.System, Store: metakvtest.NewMemory(concurrency.System), Logger: slog.New(slog.DiscardHandler),
			Baseline: &registry.Baseline{}, GetHighWaterMark: func() uint64 { return 1 },
		})
		require.NoError(t, err)
		_, err = stores.Register(t.Context(), &pb.RegisterStoreRequest{Name: "receiver", RegistrationId: 1})
		require.NoError(t, err)
		_, err = stores.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{ClusterId: stores.GetClusterID(), StoreId: 1})
		require.NoError(t, err)
		go func() { _ = stores.Run() }()
		model := newModel(4, 1)
		scheduler := New(Config{Runtime: concurrency.System, Directory: model.directory, Registry: stores})
		transfer := &operation{reason: reasonBalanceLeader, storeID: 1, route: model.addRange(1, 2, 3, 1).Route}
		move := &operation{reason: reasonBalanceReplica, storeID: 1, voters: []uint64{2, 3, 1}, route: model.addRange(1, 2, 3, 4).Route}
		removal := &operation{reason: reasonRepair, storeID: 1, voters: []uint64{1, 2, 3}, route: model.addRange(1, 2, 3, 4, 1).Route}
		synctest.Wait()
		require.False(t, scheduler.hasDeadReceiver(transfer))
		require.False(t, scheduler.hasDeadReceiver(move))

		time.Sleep(time.Minute)
		require.ErrorIs(t, scheduler.executeOperation(t.Context(), transfer), errDeadReceiver)
		require.ErrorIs(t, scheduler.executeOperation(t.Context(), move), errDeadReceiver)
		require.False(t, scheduler.hasDeadReceiver(removal), "the removal of a surplus voter needs only a quorum")
	})
}

func TestOversizedReportStartsSplitWithoutPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Without the range in its directory, the split ends before it needs a store, and stays pending for retryDelay.
		scheduler := New(Config{
			Options: Options{RangeMaxBytes: testRangeMaxBytes}, Runtime: concurrency.System, Directory: directory.New(),
			Logger: slog.New(slog.DiscardHandler),
		})
		go scheduler.runRequestedSplits(t.Context())
		model := newModel(3, 1)
		full, oversized := model.addRange(1, 1, 2, 3), model.addRange(1, 1, 2, 3)
		full.SizeBytes, oversized.SizeBytes = testRangeMaxBytes, testRangeMaxBytes+1
		scheduler.RequestSplits([]*pb.RangeReport{full, oversized})
		synctest.Wait()
		require.True(t, scheduler.tryAddPending(&operation{route: full.Route}))
		require.False(t, scheduler.tryAddPending(&operation{route: oversized.Route}))
	})
}
