package registry

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// restartWithThreeStores returns the registry of a new meta process, and the next registration of each store.
func restartWithThreeStores(t *testing.T) (restarted *Registry, requests []*pb.RegisterStoreRequest) {
	store := metakvtest.NewMemory(concurrency.System)
	registry := loadRegistry(t, store)
	for index := range uint64(3) {
		request := makeEmptyRequest(index + 1)
		request.Name = fmt.Sprint("store-", index+1)
		response := registerStore(t, registry, request)
		request.StoreId, request.ClusterId, request.MetaPosition, request.ProcessId = response.StoreId, response.ClusterId, response.MetaPosition, index+10
		requests = append(requests, request)
	}
	return loadRegistry(t, store), requests
}

func TestMinorityOfStoresKeepsItsPosition(t *testing.T) {
	registry, requests := restartWithThreeStores(t)
	require.Equal(t, requests[0].MetaPosition, registerStore(t, registry, requests[0]).MetaPosition)
	require.Contains(t, registry.CheckHistory(), "1 of 3 stores")
	require.NotEmpty(t, registerStore(t, registry, makeEmptyRequest(9)).Refusal, "a new store")
	require.NotEqual(t, requests[1].MetaPosition.LeadershipId, registerStore(t, registry, requests[1]).MetaPosition.LeadershipId)
	require.Empty(t, registry.CheckHistory())
}

func TestStoreWithUnallocatedKeyspaceRefusesMeta(t *testing.T) {
	registry, requests := restartWithThreeStores(t)
	requests[0].MetaPosition, requests[0].LastKeyspaceId = nil, 2
	require.Contains(t, registerStore(t, registry, requests[0]).Refusal, "accept-old-meta")
	require.EqualValues(t, 2, registry.ListUnknownPositions()[0].LastKeyspaceId)
}

func TestAcceptedOldMetaKeepsStoreRemoved(t *testing.T) {
	registry, requests := restartWithThreeStores(t)
	require.NoError(t, registry.AcceptPositions([]*pb.MetaPosition{{LeadershipId: 1, WriteCount: 1, RemovedStoreIds: []uint64{3}}}))
	require.True(t, registerStore(t, registry, requests[2]).IsRetired)
	require.Equal(t, []uint64{3}, registry.history.position.Load().RemovedStoreIds)
}

func TestPersistPositionWaitsForMajorityOfDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry, requests := restartWithThreeStores(t)
		for _, request := range requests {
			registerStore(t, registry, request)
		}
		result := make(chan error, 1)
		go func() {
			_, err := registry.PersistPosition(t.Context(), registry.GetRevision()+1)
			result <- err
		}()
		position := registry.PollPosition(t.Context(), &pb.MetaPosition{})
		for _, request := range requests[:2] {
			for _, durable := range []*pb.MetaPosition{request.MetaPosition, position} {
				synctest.Wait()
				require.Empty(t, result)
				response, err := registry.RecordHeartbeat(&pb.HeartbeatRequest{
					ClusterId: request.ClusterId, StoreId: request.StoreId, ProcessId: request.ProcessId, DurableMetaPosition: durable,
				})
				require.NoError(t, err)
				require.Equal(t, durable != position, response.IsSyncDue)
			}
		}
		require.NoError(t, <-result)
	})
}

func TestOldReportDoesNotAdmitHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry, requests := restartWithThreeStores(t)
		registerStore(t, registry, requests[0])
		time.Sleep(LivenessTimeout)
		registerStore(t, registry, requests[1])
		require.Contains(t, registry.CheckHistory(), "1 of 3 stores")
		registerStore(t, registry, requests[0])
		require.Empty(t, registry.CheckHistory())
	})
}

func TestPresumedLossDoesNotMakeMinorityAMajority(t *testing.T) {
	registry, _ := restartWithThreeStores(t)
	registry.stores[2].isAlive, registry.stores[3].isAlive = false, false
	require.NoError(t, errors.Join(registry.PresumeLost(2), registry.PresumeLost(3)))
	require.NotEmpty(t, registry.CheckMajority())
	require.NoError(t, errors.Join(registry.AcceptLoss(2), registry.AcceptLoss(3)))
	require.Empty(t, registry.CheckMajority())
}
