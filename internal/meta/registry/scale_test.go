package registry

import (
	"context"
	"fmt"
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
				_, err := registry.RecordHeartbeat(&pb.HeartbeatRequest{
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
