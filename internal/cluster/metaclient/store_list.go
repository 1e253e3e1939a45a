package metaclient

import (
	"cmp"
	"slices"

	"rangefill/internal/rpc/pb"
)

// StoreList is one version of the meta leader's store list, ordered by store id. It is immutable. Versions
// are unique among all leaders, and 0 stands for no list.
type StoreList struct {
	Version uint64
	Stores  []*pb.StoreAddress
}

// ListChanges returns the entries of list that differ from those of base, without the name, address and zone if these are
// unchanged. It returns the whole list, and isPartial = false, if base is empty or has a store that list lacks.
func (list StoreList) ListChanges(base StoreList) (changes []*pb.StoreAddress, isPartial bool) {
	if len(base.Stores) == 0 || len(base.Stores) > len(list.Stores) {
		return list.Stores, false
	}
	for index, previous := range base.Stores {
		switch store := list.Stores[index]; {
		case store == previous || store.EqualVT(previous):
		case store.StoreId != previous.StoreId || store.Name == "":
			return list.Stores, false
		case store.Name == previous.Name && store.Address == previous.Address && store.Zone == previous.Zone:
			change := store.CloneVT()
			change.Name, change.Address, change.Zone = "", "", ""
			changes = append(changes, change)
		default:
			changes = append(changes, store)
		}
	}
	return append(changes, list.Stores[len(base.Stores):]...), true
}

// applyChanges inverts ListChanges, whose base is list. It takes ownership of changes.
func (list StoreList) applyChanges(changes []*pb.StoreAddress, isPartial bool) []*pb.StoreAddress {
	if !isPartial {
		return changes
	}
	stores := slices.Clone(list.Stores)
	for _, change := range changes {
		index, isFound := findStoreIndex(stores, change.StoreId)
		if !isFound {
			stores = append(stores, change)
			continue
		}
		if previous := stores[index]; change.Name == "" {
			change.Name, change.Address, change.Zone = previous.Name, previous.Address, previous.Zone
		}
		stores[index] = change
	}
	return stores
}

func findStoreIndex(stores []*pb.StoreAddress, storeID uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(stores, storeID, func(store *pb.StoreAddress, storeID uint64) int { return cmp.Compare(store.StoreId, storeID) })
}
