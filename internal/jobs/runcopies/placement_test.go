package runcopies

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// makeStores returns stores whose ids are their indexes, two on each host.
func makeStores(hostCount, zoneCount int) (stores []*pb.StoreStatus) {
	for index := range 2 * hostCount {
		stores = append(stores, &pb.StoreStatus{Store: &pb.StoreAddress{
			StoreId: uint64(index), IsAlive: true, Address: fmt.Sprintf("host-%d:%d", index/2, index), Zone: fmt.Sprint(index / 2 % zoneCount),
		}})
	}
	return stores
}

func TestCopiesAreOnDifferentHostsAndZones(t *testing.T) {
	for _, zoneCount := range []int{1, 3} {
		stores := makeStores(18, zoneCount)
		for seed := range 200 {
			placement := Placement{Seed: fmt.Sprint(seed), IsSuspect: func(uint64) bool { return false }}
			if seed%2 == 0 {
				placement.ReadGroup = StoreGroup{Index: seed % 3, Count: 3}
			}
			if seed%4 < 2 {
				placement.LocalHost = stores[seed%len(stores)].Store.GetHost()
			}
			chosen := placement.ChooseStores(stores, nil, 2)
			first, second := stores[chosen[0]].Store, stores[chosen[1]].Store
			require.NotEqual(t, first.GetHost(), second.GetHost())
			require.True(t, zoneCount == 1 || first.Zone != second.Zone)
			local := first
			if members := placement.ReadGroup.listMembers(stores); members != nil {
				require.True(t, members[first.StoreId], "the first copy is in the group")
				local = second
			}
			require.True(t, placement.LocalHost == "" || local.GetHost() == placement.LocalHost)
		}
	}
}

func TestUnhealthyLocalStoresGetNoCopy(t *testing.T) {
	placement := Placement{LocalHost: "host-0", IsSuspect: func(storeID uint64) bool { return storeID < 2 }}
	for _, storeID := range placement.ChooseStores(makeStores(3, 1), nil, 2) {
		require.GreaterOrEqual(t, storeID, uint64(2))
	}
}

func TestConsecutiveRunsUseEachStoreOfAGroupOnce(t *testing.T) {
	stores, storeIDs := makeStores(18, 3), map[uint64]bool{}
	// The group has 8 stores outside the local zone.
	for rotation := range uint64(8) {
		placement := Placement{ReadGroup: StoreGroup{Count: 3}, Rotation: rotation, LocalHost: "host-0", IsSuspect: func(uint64) bool { return false }}
		storeIDs[placement.ChooseStores(stores, nil, 2)[0]] = true
	}
	require.Len(t, storeIDs, 8)
}

func TestSlowHostGetsNoReadCopy(t *testing.T) {
	stores := makeStores(6, 1)
	for rotation := range uint64(len(stores)) {
		placement := Placement{
			ReadGroup: StoreGroup{Count: 2}, Rotation: rotation, IsSuspect: func(uint64) bool { return false }, IsHostSlow: func(host string) bool { return host == "host-1" },
		}
		require.NotEqual(t, "host-1", stores[placement.ChooseStores(stores, nil, 2)[0]].Store.GetHost())
	}
}
