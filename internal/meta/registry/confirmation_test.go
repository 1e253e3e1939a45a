package registry

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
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
	require.NoError(t, registry.advanceVoters())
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

func TestStoresRefuseLostRecordsUntilAcceptance(t *testing.T) {
	registry, requests := restartWithThreeStores(t)
	store := registry.config.Store
	_, err := store.Commit(t.Context(), nil, metakv.Put(metakv.LostRecordsKey, nil), metakv.Delete(fmt.Sprintf("%s%020d", recordPrefix, 2)))
	require.NoError(t, err)
	requests[2].MetaPosition, requests[2].LastKeyspaceId = nil, 1 // As in format 2.
	_, err = metakv.AllocateIDs(t.Context(), concurrency.System, store, metakv.KeyspaceCounterKey, 1)
	require.NoError(t, err)
	for range 2 {
		registry = loadRegistry(t, store)
		for _, request := range requests {
			require.Contains(t, registerStore(t, registry, request.CloneVT()).Refusal, "accept-old-meta")
		}
	}
	require.NoError(t, registry.AcceptPositions(registry.ListUnknownPositions()))
	for range 2 {
		for _, request := range requests {
			request.ProcessId++
			require.Empty(t, registerStore(t, registry, request.CloneVT()).Refusal)
		}
		require.Empty(t, registry.CheckHistory())
		require.Len(t, registry.ListStores(), 3)
		registry = loadRegistry(t, store)
	}
}

func TestAcceptanceDeletesTombstonesOnlyAfterLostRecords(t *testing.T) {
	for _, markKey := range []string{metakv.LostRecordsKey, "other"} {
		registry, _ := restartWithThreeStores(t)
		store := registry.config.Store
		_, err := store.Commit(t.Context(), nil, metakv.Put(markKey, nil), metakv.PutTombstone(1))
		require.NoError(t, err)
		require.NoError(t, loadRegistry(t, store).AcceptPositions([]*pb.MetaPosition{{LeadershipId: 1, WriteCount: 1}}))
		tombstone, err := store.Get(t.Context(), metakv.MakeTombstoneKey(1))
		require.NoError(t, err)
		require.Equal(t, markKey != metakv.LostRecordsKey, tombstone.Exists())
	}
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
				response, err := registry.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{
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

// registerStoresInZones registers one store per letter of zones, with ids from 1.
func registerStoresInZones(t *testing.T, zones string) *Registry {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	for index, zone := range zones {
		request := makeEmptyRequest(uint64(index + 1))
		request.Name, request.Zone = fmt.Sprint("store-", index+1), string(zone)
		require.Empty(t, registerStore(t, registry, request).Refusal)
	}
	require.NoError(t, registry.advanceVoters())
	return registry
}

func TestLossOfOneZoneLeavesMajority(t *testing.T) {
	for zones, hasMajority := range map[string]bool{"abc": true, "aabc": true, "aaabc": true, "aaaaaaabbc": true, "aabb": true, "aab": false} {
		registry := registerStoresInZones(t, zones)
		for _, state := range registry.stores {
			state.isAlive = state.record.Zone != "a"
		}
		require.Equal(t, hasMajority, registry.CheckMajority() == "", zones)
	}
}

func TestAbsentStoresCannotAdmitHistoryWithoutAcknowledgedChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, zones := range []string{"aaaa", "aabb", "aabc", "aaabc", "aaaaabbc"} {
			registry := registerStoresInZones(t, zones)
			for liveMask := range 1 << len(zones) {
				for storeID, state := range registry.stores {
					state.isAlive = liveMask>>(storeID-1)&1 == 1
					state.isStarting = !state.isAlive
				}
				registry.config.Baseline = &Baseline{}
				require.NotEqual(t, registry.CheckMajority() == "", registry.CheckHistory() == "", "zones=%s, liveMask=%b", zones, liveMask)
			}
		}
	})
}

func TestReturnedStoresCountOnceTheOthersHaveSyncedTheirReturn(t *testing.T) {
	registry := registerStoresInZones(t, "aaaaa")
	require.NoError(t, errors.Join(registry.PresumeLost(4), registry.PresumeLost(5)))
	changeVoters(t, registry, 0b00111)
	for _, storeID := range []uint64{4, 5} {
		require.NoError(t, registry.updateRecord(t.Context(), storeID, func(next *record) { next.IsPresumedLost = false }))
	}
	registry = loadRegistry(t, registry.config.Store)
	registry.stores[1].isAlive, registry.stores[2].isAlive = false, false
	registry.config.Baseline.AdmitHistory()
	var syncedStores storeMask
	for _, storeID := range []uint64{5, 4, 3, 2} {
		require.NotEmpty(t, registry.CheckMajority())
		syncedStores |= 1 << (storeID - 1)
		registry.stores[storeID].isAlive = true
		changeVoters(t, registry, syncedStores)
	}
	registry.stores[2].isAlive = false
	require.Empty(t, registry.CheckMajority())
}

func TestReturnedStoresCannotAdmitHistoryWithoutAcknowledgedChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for zones, lostIDs := range map[string][]uint64{"abca": {4}, "aaaa": {4, 3}, "abcab": {4, 5}} {
			registry := registerStoresInZones(t, zones)
			for _, storeID := range lostIDs {
				require.NoError(t, registry.PresumeLost(storeID))
			}
			changeVoters(t, registry, 1<<(len(zones)-len(lostIDs))-1)
			isAcknowledger := func(state *storeState) bool { return state.record.ID <= uint64(len(zones)/2) }
			require.True(t, registry.hasMajority(isAcknowledger), zones)

			registry = loadRegistry(t, registry.config.Store)
			for _, storeID := range lostIDs {
				require.NoError(t, registry.updateRecord(t.Context(), storeID, func(next *record) { next.IsPresumedLost = false }))
			}
			for _, state := range registry.stores {
				state.isStarting = !isAcknowledger(state)
			}
			require.NoError(t, registry.advanceVoters())
			require.Contains(t, registry.CheckHistory(), "(store-1, store-2)", zones)

			for index := range uint64(len(zones) / 2) {
				require.NotEmpty(t, registry.CheckHistory(), zones)
				require.NoError(t, registry.AcceptLoss(index+1))
			}
			require.Empty(t, registry.CheckHistory(), zones)
		}
	})
}

func TestReplacedDiskCannotAdmitHistoryWithOneOfThreeStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry, requests := restartWithThreeStores(t)
		require.NoError(t, registry.updateRecord(t.Context(), 3, func(next *record) { next.IsReplaced = true }))
		require.NoError(t, registry.persistRecords(record{ID: 4, Name: "store-3"}))
		registry.config.Baseline.AdmitHistory()
		changeVoters(t, registry, 0b1011)
		registry = loadRegistry(t, registry.config.Store)
		registry.stores[4].isAlive = false
		for _, index := range []int{2, 1, 0} {
			require.NotEmpty(t, registry.CheckHistory())
			require.Empty(t, registerStore(t, registry, requests[index]).Refusal)
		}
		require.Empty(t, registry.CheckHistory())
	})
}

func TestStalledDisksAreNotReportedAsStoppedStores(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	registerStore(t, registry, makeEmptyRequest(1))
	_, err := registry.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{ClusterId: registry.clusterID, StoreId: 1, ProcessId: 1, Statistics: &pb.StoreStatistics{IsDiskStalled: true}})
	require.NoError(t, err)
	require.Contains(t, registry.CheckMajority(), "stalled or full")
	require.NotContains(t, registry.CheckMajority(), "remove-node")
}

// The removal cannot wait for the stores, so the position that they persist at the confirmation must list it.
func TestFirstConfirmedPositionListsRemovalUnderUnconfirmedHistory(t *testing.T) {
	registry, requests := restartWithThreeStores(t)
	require.NoError(t, registry.AcceptLoss(3))
	require.NotEmpty(t, registry.CheckHistory())
	var response *pb.HeartbeatResponse
	for index, request := range requests[:2] {
		var err error
		response, err = registry.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{
			ClusterId: request.ClusterId, StoreId: request.StoreId, ProcessId: uint64(index + 1), MetaPosition: request.MetaPosition,
		})
		require.NoError(t, err)
	}
	require.Empty(t, registry.CheckHistory())
	require.Equal(t, registry.history.position.Load().LeadershipId, response.MetaPosition.LeadershipId)
	require.Equal(t, []uint64{3}, response.MetaPosition.RemovedStoreIds)
}
