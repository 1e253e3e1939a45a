package scheduler

import (
	"errors"
	"log/slog"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// startRegistry returns a configuration whose registry has storeCount stores, which are named by their index.
func startRegistry(t *testing.T, storeCount uint64) Config {
	config := Config{
		Options: Options{ReplicaCount: 3, StoreLostTimeout: 5 * time.Minute}, Directory: directory.New(), ListKeyspaces: func() []uint32 { return nil },
		Runtime: concurrency.System, Store: metakvtest.NewMemory(concurrency.System), Logger: slog.New(slog.DiscardHandler),
	}
	stores, err := registry.Load(t.Context(), registry.Config{
		Runtime: config.Runtime, Store: config.Store, Logger: config.Logger, Baseline: &registry.Baseline{}, GetHighWaterMark: func() uint64 { return 1 },
		CheckRedundancy: func(uint64) error { return errors.New("a range needs the store") },
	})
	require.NoError(t, err)
	for index := range storeCount {
		_, err := stores.Register(t.Context(), &pb.RegisterStoreRequest{Name: strconv.FormatUint(index, 10), RegistrationId: index + 1})
		require.NoError(t, err)
	}
	config.Registry = stores
	go func() { _ = stores.Run() }()
	return config
}

func TestRemovalOfOldDiskKeepsNodeAfterDelayedHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeCount = 4
		config := startRegistry(t, storeCount)
		stores, scheduler := config.Registry, New(config)
		sendHeartbeat := func(storeID uint64) {
			_, err := stores.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{ClusterId: stores.GetClusterID(), StoreId: storeID, DiskSequence: 9})
			assert.NoError(t, err)
		}
		go func() {
			for concurrency.Sleep(t.Context(), config.Runtime, 300*time.Millisecond) == nil {
				for storeID := uint64(2); storeID <= storeCount; storeID++ {
					sendHeartbeat(storeID)
				}
			}
		}()
		registerOldDisk := func() *pb.RegisterStoreResponse {
			response, err := stores.Register(t.Context(), &pb.RegisterStoreRequest{ClusterId: stores.GetClusterID(), Name: "0", StoreId: 1, ProcessId: 7, DiskSequence: 3})
			require.NoError(t, err)
			return response
		}
		sendHeartbeat(1)
		require.Contains(t, registerOldDisk().Refusal, "remove-node 0@1")

		time.Sleep(time.Second)
		time.AfterFunc(100*time.Millisecond, func() { sendHeartbeat(1) })
		_, firstError := scheduler.RemoveStore(t.Context(), &pb.RemoveStoreRequest{Name: "0@1"})
		time.Sleep(time.Second)
		removal, err := scheduler.RemoveStore(t.Context(), &pb.RemoveStoreRequest{Name: "0@1"})
		require.NoError(t, err)
		require.True(t, removal.IsLost)

		response := registerOldDisk()
		require.True(t, response.IsRetired)
		require.False(t, response.IsNodeRemoved)
		require.ErrorContains(t, firstError, "has sent a heartbeat")
	})
}

func TestStoresThatReconnectAfterIsolationOfMetaAreNotPresumedLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeCount = 6
		config := startRegistry(t, storeCount)
		stores := config.Registry
		go New(config).detectLostStores(t.Context())
		countLostAfter := func(duration time.Duration, connectedCount uint64) int {
			for range duration / time.Second {
				for index := range connectedCount {
					_, err := stores.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{ClusterId: stores.GetClusterID(), StoreId: index + 1})
					require.NoError(t, err)
				}
				time.Sleep(time.Second)
			}
			return countStores(stores.ListStores(), func(store registry.Store) bool { return store.IsLost })
		}
		require.Zero(t, countLostAfter(2*config.StoreLostTimeout, 0))
		require.Zero(t, countLostAfter(10*time.Second, 2))
		require.Equal(t, 1, countLostAfter(time.Minute, storeCount-1))
	})
}
