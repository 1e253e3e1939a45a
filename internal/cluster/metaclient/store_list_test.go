package metaclient

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestStoreListChangesReproduceAnyVersionFromAnyBase(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	lists := make([]StoreList, 60)
	for index := range lists {
		for storeID := range random.Uint64N(5) {
			lists[index].Stores = append(lists[index].Stores, &pb.StoreAddress{
				StoreId: 2*storeID + 1 + random.Uint64N(8)/7, Name: []string{"", "a", "b", "b", "b"}[random.IntN(5)], Address: fmt.Sprint("host:", random.IntN(2)),
				IsAlive: random.IntN(2) == 0, StartSequence: random.Uint64N(2),
			})
		}
	}
	partialCount := 0
	for _, base := range lists {
		for _, expected := range lists {
			changes, isPartial := expected.ListChanges(base)
			received := (&pb.PollStoresResponse{Stores: changes}).CloneVT().Stores
			actual := base.applyChanges(received, isPartial)
			require.True(t, slices.EqualFunc(expected.Stores, actual, (*pb.StoreAddress).EqualVT), "base=%v expected=%v actual=%v", base, expected, actual)
			if isPartial {
				partialCount++
			}
		}
	}
	require.Positive(t, partialCount)
}

func TestStoreListChangeOfLivenessOmitsTheAddress(t *testing.T) {
	other := &pb.StoreAddress{StoreId: 1, Name: "store-1", Address: "host:1"}
	base := StoreList{Stores: []*pb.StoreAddress{other, {StoreId: 2, Name: "store-2", Address: "host:2"}}}
	changes, isPartial := StoreList{Stores: []*pb.StoreAddress{other, {StoreId: 2, Name: "store-2", Address: "host:2", IsAlive: true}}}.ListChanges(base)
	require.True(t, isPartial)
	require.True(t, slices.EqualFunc([]*pb.StoreAddress{{StoreId: 2, IsAlive: true}}, changes, (*pb.StoreAddress).EqualVT), "changes=%v", changes)
}
