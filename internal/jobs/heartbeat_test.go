package jobs

import (
	"context"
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

func TestOwnerRevokesOnlySilentWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, runtime, logger := t.Context(), concurrency.System, slog.New(slog.DiscardHandler)
		store := metakvtest.NewMemory(runtime)
		t.Cleanup(func() { time.Sleep(2 * time.Hour) })
		mirror := queue.NewMirror(runtime, store, logger)
		go mirror.Run(ctx)
		pausedContext, pause := context.WithCancel(ctx)
		startDetector := func(ctx context.Context, name string, missedLimit uint64) metakv.LeaseID {
			lease, err := store.GrantLease(ctx, time.Hour)
			require.NoError(t, err)
			config := NodeConfig{Runtime: runtime, Metadata: store, Logger: logger, Registration: &pb.WorkerRegistration{Name: name}}
			go func() {
				_ = (&failureDetector{NodeConfig: config, mirror: mirror, lease: lease, missedLimit: missedLimit}).run(ctx)
			}()
			return lease
		}
		owner, live := startDetector(ctx, "owner", 5), startDetector(ctx, "live", 5)
		paused, slow := startDetector(pausedContext, "paused", 5), startDetector(pausedContext, "slow", 20)
		_, err := store.Commit(ctx, nil, metakv.PutWithLease(metakv.OwnerKey, []byte("owner"), owner))
		require.NoError(t, err)
		time.Sleep(time.Minute)
		pause()
		require.NoError(t, store.RenewLease(ctx, paused), "no heartbeat is due without a job")

		_, err = queue.NewClient(runtime, store).Submit(ctx, &pb.Table{}, []*pb.Index{{}})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, store.RenewLease(ctx, paused), metakv.ErrLeaseNotFound)
		for _, lease := range []metakv.LeaseID{owner, live, slow} {
			require.NoError(t, store.RenewLease(ctx, lease))
		}

		// No successor is elected here, so only a worker that is not the owner can revoke the other one.
		zoneContext, failZone := context.WithCancel(ctx)
		zoneOwner, zoneWorker := startDetector(zoneContext, "zone owner", 8), startDetector(zoneContext, "zone worker", 5)
		_, err = store.Commit(ctx, nil, metakv.PutWithLease(metakv.OwnerKey, []byte("zone owner"), zoneOwner))
		require.NoError(t, err)
		time.Sleep(time.Second)
		failZone()
		time.Sleep(3 * time.Second)
		require.ErrorIs(t, store.RenewLease(ctx, zoneWorker), metakv.ErrLeaseNotFound)
		require.NoError(t, store.RenewLease(ctx, live))
	})
}
