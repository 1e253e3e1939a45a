package directory

import "maps"

// StoreLoad counts the ranges on a store.
type StoreLoad struct {
	ReplicaCount int
	LeaderCount  int
}

// KeyspaceLoads holds the loads that are not zero, by keyspace id and store id.
type KeyspaceLoads map[uint32]map[uint64]StoreLoad

// AddEntry adds sign times the replicas and the leader of a range.
func (loads KeyspaceLoads) AddEntry(entry *Entry, sign int) {
	keyspaceID := entry.GetKeyspaceID()
	storeLoads := loads[keyspaceID]
	if storeLoads == nil {
		storeLoads = map[uint64]StoreLoad{}
		loads[keyspaceID] = storeLoads
	}
	for _, replica := range entry.GetRange().Replicas {
		load := storeLoads[replica.StoreId]
		load.ReplicaCount += sign
		if replica.StoreId == entry.Report.Route.LeaderStoreId {
			load.LeaderCount += sign
		}
		if storeLoads[replica.StoreId] = load; load.ReplicaCount == 0 {
			delete(storeLoads, replica.StoreId)
		}
	}
	if len(storeLoads) == 0 {
		delete(loads, keyspaceID)
	}
}

// SumByStore returns each store's load from all keyspaces.
func (loads KeyspaceLoads) SumByStore() map[uint64]StoreLoad {
	totals := map[uint64]StoreLoad{}
	for _, storeLoads := range loads {
		for storeID, load := range storeLoads {
			total := totals[storeID]
			totals[storeID] = StoreLoad{total.ReplicaCount + load.ReplicaCount, total.LeaderCount + load.LeaderCount}
		}
	}
	return totals
}

// GetLoads returns the load of each store.
func (directory *Directory) GetLoads() map[uint64]StoreLoad {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	return directory.loads.SumByStore()
}

// Selection is the state of a directory at one version. It belongs to the caller.
type Selection struct {
	Snapshot Snapshot
	Loads    KeyspaceLoads
	// Entries holds the selected ranges that exist.
	Entries []*Entry
}

// SelectRanges finds ranges by id.
func (directory *Directory) SelectRanges(rangeIDs []uint64) Selection {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	selection := Selection{Snapshot: directory.TakeSnapshot(), Loads: KeyspaceLoads{}}
	for keyspaceID, storeLoads := range directory.loads {
		selection.Loads[keyspaceID] = maps.Clone(storeLoads)
	}
	for _, rangeID := range rangeIDs {
		if startKey := directory.index.getStartKey(rangeID); len(startKey) > 0 {
			selection.Entries = append(selection.Entries, new(entryBuffer).decodeRecord(directory.records.getRecord(startKey), directory.baseTime))
		}
	}
	return selection
}
