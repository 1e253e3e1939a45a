package worker

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestRegistrationOutlivesDelayedOneOfEarlierProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, runtime, logger := t.Context(), concurrency.System, slog.New(slog.DiscardHandler)
		store := metakvtest.NewMemory(runtime)
		t.Cleanup(func() { time.Sleep(2 * time.Hour) })
		config := Config{
			Runtime: runtime, Metadata: store, Mirror: queue.NewMirror(runtime, store, logger), Logger: logger,
			Registration: &pb.WorkerRegistration{Name: "worker-1", SlotCount: 1},
		}
		go config.Mirror.Run(ctx)
		earlierLease, err := store.GrantLease(ctx, time.Minute)
		require.NoError(t, err)
		lease, err := store.GrantLease(ctx, time.Hour)
		require.NoError(t, err)
		go func() { _ = Run(ctx, config, lease) }()
		time.Sleep(time.Second)

		key := queue.MakeWorkerKey(config.Registration.Name)
		_, err = store.Commit(ctx, nil, metakv.PutWithLease(key, queue.Encode(config.Registration), earlierLease))
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)
		entry, err := store.Get(ctx, key)
		require.NoError(t, err)
		require.Equal(t, lease, entry.Lease)
	})
}
