package meta

// A store that has missed a rewrite holds the table's rows only in the keyspace that the rewrite has dropped. That may be their last copy.

import (
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc/pb"
)

// rewrittenDropDelay exceeds the time for which a dead store counts as alive.
const rewrittenDropDelay = 2 * registry.LivenessTimeout

// rewrittenReport is a store's report of a keyspace that a rewrite has dropped.
type rewrittenReport struct {
	storeID    uint64
	keyspaceID uint32
}

// decodeRewrittenTableID returns 0 unless tombstone is a result of metakv.PutRewriteTombstone.
func decodeRewrittenTableID(tombstone metakv.Entry) uint64 {
	tableID, _ := metakv.DecodeNumber(tombstone)
	return tableID
}

// mayHoldLastRows is true for a rewritten keyspace until its table is dropped, or has a quorum of stores that were alive after the report.
func (leader *leader) mayHoldLastRows(ctx context.Context, report rewrittenReport) bool {
	tableID, isDropped := leader.droppedKeyspaces.Load(report.keyspaceID)
	if !isDropped || tableID == uint64(0) {
		return !isDropped
	}
	uptime := leader.runtime.GetUptime()
	if firstUptime, _ := leader.rewrittenReportUptimes.LoadOrStore(report, uptime); uptime-firstUptime.(time.Duration) < rewrittenDropDelay {
		return true
	}
	table, err := leader.catalog.GetTableByID(ctx, tableID.(uint64))
	if errors.Is(err, catalog.ErrTableNotFound) || err == nil && leader.hasLiveQuorums(table.KeyspaceId) {
		leader.rewrittenReportUptimes.Delete(report)
		return false
	}
	leader.rewrittenReportUptimes.Store(report, uptime)
	return true
}

func (leader *leader) hasLiveQuorums(keyspaceID uint32) bool {
	isAlive, snapshot := map[uint64]bool{}, leader.directory.TakeSnapshot()
	for _, store := range leader.registry.ListStores() {
		isAlive[store.StoreId] = store.IsAlive
	}
	for entry := range snapshot.IterateKeyspace(keyspaceID) {
		if !entry.GetRange().HasQuorum(func(member *pb.Replica) bool { return isAlive[member.StoreId] }) {
			return false
		}
	}
	return len(snapshot.ListHoles(keyspaceID)) == 0
}

// orphanRewrittenKeyspaces precedes the acceptance of an old disk with keyspaceIDs, and returns the ids of their tables.
// It skips a keyspace whose successor the disk lists in knownByID, which a retention may be keeping.
func (leader *leader) orphanRewrittenKeyspaces(ctx context.Context, keyspaceIDs []uint32, knownByID map[uint64]*pb.ReplacedTable) (isRewrittenByTableID map[uint64]bool, _ error) {
	tombstones, _, err := leader.meta.KV.List(ctx, metakv.TombstonePrefix)
	tableIDsByKey, isRewrittenByTableID := map[string]uint64{}, map[uint64]bool{}
	for _, tombstone := range tombstones {
		tableIDsByKey[tombstone.Key] = decodeRewrittenTableID(tombstone)
	}
	for _, keyspaceID := range keyspaceIDs {
		tombstoneKey := metakv.MakeTombstoneKey(keyspaceID)
		if tableID := tableIDsByKey[tombstoneKey]; tableID != 0 && knownByID[tableID].GetKeyspaceId() <= keyspaceID && err == nil {
			isRewrittenByTableID[tableID] = true
			_, err = leader.meta.KV.Commit(ctx, nil, metakv.Delete(tombstoneKey), metakv.Delete(metakv.MakeKeyspaceKey(keyspaceID)), metakv.Delete(gc.RetireKeyspace(keyspaceID, 0).Key))
			leader.droppedKeyspaces.Delete(keyspaceID)
		}
	}
	return isRewrittenByTableID, err
}
