package registry

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// changeVoters makes both writes of a change, if the stores of mask suffice for them.
func changeVoters(t *testing.T, registry *Registry, mask storeMask) {
	for range 2 {
		syncAndAdvance(t, registry, mask)
	}
}

func replaceDisks(t *testing.T, registry *Registry, names ...string) {
	for _, name := range names {
		request := makeEmptyRequest(1)
		request.Name = name
		require.Empty(t, registerStore(t, registry, request).Refusal)
	}
}

// restartWithStores returns the registry of a new meta process with which only storeIDs have registered.
func restartWithStores(t *testing.T, previous *Registry, storeIDs ...uint64) *Registry {
	registry := loadRegistry(t, previous.config.Store)
	for _, storeID := range storeIDs {
		stored := registry.stores[storeID].record
		stored.ProcessID++
		registerRecord(t, registry, stored)
	}
	return registry
}

func TestAnyTwoOfThreeStoresAdmitHistoryAfterPresumedLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := registerStoresInZones(t, "abc")
		require.NoError(t, registry.PresumeLost(3))
		changeVoters(t, registry, 0b011)
		require.False(t, registry.hasMajority(storeMask(0b001).hasStore))
		require.Empty(t, restartWithStores(t, registry, 1, 2).CheckHistory())
		require.Empty(t, restartWithStores(t, registry, 2, 3).CheckHistory())
	})
}

func TestFirstDisksAdmitHistoryAfterMostStoresRanOnEmptyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := registerStoresInZones(t, "abc")
		replaceDisks(t, registry, "store-2", "store-3")
		changeVoters(t, registry, 0b11001)
		require.Contains(t, registry.CheckMajority(), "(store-2@2, store-3@3)")
		require.Empty(t, restartWithStores(t, registry, 1, 2, 3).CheckHistory())
	})
}

func TestRunChangesVotersOnceBothSetsHaveSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := registerStoresInZones(t, "abc")
		go func() { _ = registry.Run() }()
		replaceDisks(t, registry, "store-3")
		syncStores := func(storeIDs ...uint64) {
			synctest.Wait()
			position := registry.PollPosition(t.Context(), &pb.MetaPosition{})
			for _, storeID := range storeIDs {
				_, err := registry.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{
					ClusterId: registry.clusterID, StoreId: storeID, ProcessId: registry.ListStores()[storeID-1].ProcessID, DurableMetaPosition: position,
				})
				require.NoError(t, err)
			}
			synctest.Wait()
		}
		current, next := voterSet{1: "a", 2: "b", 3: "c"}, voterSet{1: "a", 2: "b", 4: ""}
		for _, expected := range []voterConfiguration{{Current: current}, {Current: current, Next: next}, {Current: next}} {
			syncStores(1, 4)
			require.Equal(t, expected, registry.voters)
			syncStores(2)
		}
	})
}

func TestVotersOfEarlierVersionAreStoresThatAreNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := registerStoresInZones(t, "aaaaa")
		_, err := registry.config.Store.Commit(t.Context(), nil, metakv.Delete(votersKey))
		require.NoError(t, errors.Join(err, registry.PresumeLost(1), registry.PresumeLost(2)))
		for range 2 {
			require.Contains(t, restartWithStores(t, registry, 1, 2, 3).CheckHistory(), "(store-4, store-5)")
		}
		require.Empty(t, restartWithStores(t, registry, 3, 4).CheckHistory())
	})
}

func TestAcceptedCopyDoesNotWaitForReplacedVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry, requests := restartWithThreeStores(t)
		require.NoError(t, registry.AcceptPositions([]*pb.MetaPosition{{LeadershipId: 1, WriteCount: 1, StoreCount: 5}}))
		registerStore(t, registry, requests[0])
		for _, storeID := range []uint64{4, 5} {
			registerRecord(t, registry, record{ID: storeID, Name: fmt.Sprint("store-", storeID-2)})
		}
		require.Empty(t, registry.CheckHistory())
		require.NoError(t, registry.advanceVoters())
		require.Equal(t, voterSet{1: "", 4: "", 5: ""}, loadRegistry(t, registry.config.Store).voters.Current)
	})
}
