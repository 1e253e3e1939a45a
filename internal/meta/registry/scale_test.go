package registry

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const commitDuration = 10 * time.Millisecond

type slowStore struct{ metakv.Store }

func (store slowStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	time.Sleep(commitDuration)
	return store.Store.Commit(ctx, conditions, operations...)
}

func TestFenceWithdrawalsOfAllStoresShareWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeCount, diskSequence = 300, 7
		store := slowStore{metakvtest.NewMemory(concurrency.System)}
		registry := loadRegistry(t, store)
		for index := range storeCount {
			request := makeEmptyRequest(1)
			request.Name = fmt.Sprint("store-", index)
			registerStore(t, registry, request)
		}
		startTime := time.Now()
		var heartbeats sync.WaitGroup
		for storeID := uint64(1); storeID <= storeCount; storeID++ {
			heartbeats.Go(func() {
				_, err := registry.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{
					ClusterId: registry.clusterID, StoreId: storeID, ProcessId: 1, DiskSequence: diskSequence, ShouldPersistSequence: true,
				})
				assert.NoError(t, err)
				entry, err := store.Get(t.Context(), fmt.Sprintf("%s%020d", recordPrefix, storeID))
				assert.NoError(t, err)
				assert.Contains(t, string(entry.Value), fmt.Sprint(`"fence_withdrawal_sequence":`, diskSequence))
				sequences, err := readSequences(t.Context(), store)
				assert.NoError(t, err)
				assert.EqualValues(t, diskSequence, sequences[storeID])
			})
		}
		heartbeats.Wait()
		require.LessOrEqual(t, int(time.Since(startTime)/commitDuration), 12, "number of writes")
	})
}

func TestRegistrationsShareWritesAndSeeEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeCount, startSequence = 600, 3
		registry := loadRegistry(t, slowStore{metakvtest.NewMemory(concurrency.System)})
		startTime := time.Now()
		storeIDs, responses := make([]uint64, storeCount), make([]*pb.RegisterStoreResponse, storeCount)
		var stores sync.WaitGroup
		for index := range storeCount {
			request := &pb.RegisterStoreRequest{Name: fmt.Sprint("store-", index), Address: "host:1", RegistrationId: uint64(index + 1), ProcessId: 1}
			stores.Go(func() { _, _ = registry.Register(t.Context(), request.CloneVT()) }) // A duplicate.
			stores.Go(func() {
				first, err := registry.Register(t.Context(), request.CloneVT())
				assert.NoError(t, err)
				storeIDs[index] = first.StoreId
				responses[index], err = registry.Register(t.Context(), &pb.RegisterStoreRequest{
					Name: request.Name, Address: request.Address, ClusterId: first.ClusterId, StoreId: first.StoreId, ProcessId: 1, DiskProcessId: 1, DiskSequence: startSequence,
				})
				assert.NoError(t, err)
			})
		}
		stores.Wait()
		require.LessOrEqual(t, int(time.Since(startTime)/commitDuration), 20, "number of writes")
		require.Len(t, registry.ListStores(), storeCount)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(storeIDs))), storeCount)
		for first := range storeCount {
			for second := range storeCount {
				if max(responses[first].StartSequences[storeIDs[second]], responses[second].StartSequences[storeIDs[first]]) != startSequence {
					t.Fatalf("neither store_id=%d nor store_id=%d has seen the other's takeover", storeIDs[first], storeIDs[second])
				}
			}
		}
	})
}

func TestCancelledWritesLeaveTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
		registerStore(t, registry, makeEmptyRequest(1))
		registry.writeMutex.Lock()
		for range 3 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			// Each attempt must wait, because none has persisted the first sequence of the process.
			_, err := registry.RecordHeartbeat(ctx, &pb.HeartbeatRequest{ClusterId: registry.clusterID, StoreId: 1, ProcessId: 1, DiskSequence: 5})
			cancel()
			require.ErrorContains(t, err, "deadline")
			require.Empty(t, registry.pendingWrites)
		}
		registry.writeMutex.Unlock()
	})
}

func TestSilenceOfMostStoresDelaysDeaths(t *testing.T) {
	const storeCount = 300
	for name, test := range map[string]struct {
		silentCount  int
		minDeathTime time.Duration
	}{"one zone": {storeCount / 3, LivenessTimeout}, "most stores": {storeCount * 3 / 4, storeCount*overloadDurationPerStore + LivenessTimeout}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
				for index := range storeCount {
					registerStore(t, registry, &pb.RegisterStoreRequest{Name: fmt.Sprint("store-", index), RegistrationId: uint64(index + 1), ProcessId: 1})
				}
				go func() { _ = registry.Run() }()
				startTime := time.Now()
				for ; registry.ListStores()[0].IsAlive; time.Sleep(livenessInterval) {
					for storeID := test.silentCount + 1; storeID <= storeCount; storeID++ {
						_, err := registry.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{ClusterId: registry.clusterID, StoreId: uint64(storeID), ProcessId: 1})
						require.NoError(t, err)
					}
				}
				require.InDelta(t, test.minDeathTime.Seconds(), time.Since(startTime).Seconds(), 0.7)
			})
		})
	}
}
