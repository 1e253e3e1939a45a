package registry

// Meta nodes that start from an older copy of their data have forgotten tables, ids and timestamps.
// They would drop the newer tables and issue the ids again. To detect that, etcd holds the number
// of writes of every period of leadership, and every store holds the latest count that it has seen.
// A restored copy always continues under a new leadership id, so it cannot catch up by running on.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	historyPrefix   = "meta/history/"
	acceptanceIDKey = "meta/acceptance-id"
	// recoveryCountKey holds the highest recovery count of a leader. recoveryFenceKey is written with each rise that a recovery has caused.
	recoveryCountKey = "meta/recovery-count"
	recoveryFenceKey = "meta/recovery-fence"
	// forgottenStoreName reserves the id of a store that registered after an accepted copy was taken.
	forgottenStoreName = "unknown-store"
)

// OldMetaRefusal is the refusal of a store that has seen a later state of meta.
var OldMetaRefusal = Refusal{
	Cause: "the meta nodes run on an old copy of their data, or have lost records: stores have seen a later state",
	Remedy: "start the meta nodes on their current data directories; to accept the loss of every later table, index and account change, " +
		"run `rangefill cluster accept-old-meta`",
}

type history struct {
	position atomic.Pointer[pb.MetaPosition]
	// writeCounts holds the earlier periods of leadership by etcd key. Registry.condition guards it.
	writeCounts map[string]uint64
	// hasLostRecords is true while metakv.LostRecordsKey exists. The history then contains no earlier leader's position.
	hasLostRecords atomic.Bool
}

func makeHistoryKey(position *pb.MetaPosition) string {
	return fmt.Sprintf("%s%016x", historyPrefix, position.LeadershipId)
}

func (history *history) readWriteCounts(ctx context.Context, runtime concurrency.Runtime, store metakv.Store) error {
	acceptanceID, err := metakv.GetNumber(ctx, store, acceptanceIDKey)
	if err != nil {
		return err
	}
	lossMark, err := store.Get(ctx, metakv.LostRecordsKey)
	if err != nil {
		return err
	}
	history.hasLostRecords.Store(lossMark.Exists())
	history.position.Store(&pb.MetaPosition{LeadershipId: runtime.Uint64(), AcceptanceId: acceptanceID})
	history.writeCounts = map[string]uint64{}
	entries, _, err := store.List(ctx, historyPrefix)
	for _, entry := range entries {
		if history.writeCounts[entry.Key], err = metakv.DecodeNumber(entry); err != nil {
			break
		}
	}
	return err
}

// RecordRecovery closes all earlier periods of leadership to gateways and workers, once for each recoveryCount. The survivor may lack their
// latest leases, jobs and revisions, since those advance no position. It must precede Load.
func RecordRecovery(ctx context.Context, store metakv.Store, recoveryCount uint64, hasStartedAsSurvivor bool) error {
	entry, err := store.Get(ctx, recoveryCountKey)
	if recordedCount, _ := metakv.DecodeNumber(entry); err != nil || entry.Exists() && recordedCount >= recoveryCount {
		return err
	}
	operations := []metakv.Operation{metakv.Put(recoveryCountKey, metakv.EncodeNumber(recoveryCount))}
	// Otherwise the cluster is new, or the count is that of a recovery under an earlier release.
	if entry.Exists() || hasStartedAsSurvivor {
		if err := metakv.SkipSequenceMargins(ctx, store); err != nil {
			return err
		}
		operations = append(operations, metakv.Put(recoveryFenceKey, nil), metakv.Delete(metakv.LinkCoverageKey))
	}
	result, err := store.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(recoveryCountKey, entry.ModRevision)}, operations...)
	if err == nil && !result.IsApplied {
		return fmt.Errorf("another leader has written etcd key %q", recoveryCountKey)
	}
	return err
}

// readIDCounters adds the id counters to the position. The caller holds writeMutex, or is Load.
func (registry *Registry) readIDCounters() error {
	lastKeyspaceID, keyspaceErr := metakv.GetNumber(registry.ctx, registry.config.Store, metakv.KeyspaceCounterKey)
	lastRangeID, rangeErr := metakv.GetNumber(registry.ctx, registry.config.Store, metakv.RangeCounterKey)
	if err := errors.Join(keyspaceErr, rangeErr); err != nil {
		return status.Errorf(codes.Unavailable, "read the id counters: %v", err)
	}
	next := registry.history.position.Load().CloneVT()
	next.LastKeyspaceId, next.LastRangeId = lastKeyspaceID, lastRangeID
	registry.history.position.Store(next)
	return nil
}

// containsPosition is true for nil, the position of a store that has seen none.
func (history *history) containsPosition(position *pb.MetaPosition) bool {
	return position == nil || position.LeadershipId == history.position.Load().LeadershipId ||
		position.WriteCount <= history.writeCounts[makeHistoryKey(position)] && !history.hasLostRecords.Load()
}

// ContainsClientPosition reports whether the history in store continues that of a gateway or worker. The
// acceptance of an old copy, and a recovery, admit only stores.
func ContainsClientPosition(ctx context.Context, store metakv.Store, position *pb.MetaPosition) (bool, error) {
	// An acceptance writes its id before the counts.
	period, periodError := store.Get(ctx, makeHistoryKey(position))
	writeCount, countError := metakv.DecodeNumber(period)
	acceptanceID, acceptanceError := metakv.GetNumber(ctx, store, acceptanceIDKey)
	fence, fenceError := store.Get(ctx, recoveryFenceKey)
	return position.WriteCount <= writeCount && position.AcceptanceId == acceptanceID && period.ModRevision >= fence.ModRevision,
		errors.Join(periodError, countError, acceptanceError, fenceError)
}

// checkKeyspaceID replaces the request's position by an unknown one if the disk has a keyspace that etcd has
// not allocated. A disk of format 2 has no other evidence. The caller holds writeMutex.
func (registry *Registry) checkKeyspaceID(request *pb.RegisterStoreRequest) error {
	isAllocated := func() bool {
		if request.LastKeyspaceId > 0 && request.MetaPosition == nil && registry.history.hasLostRecords.Load() {
			return false // The allocation of its ranges may be lost.
		}
		return uint64(request.LastKeyspaceId) <= registry.history.position.Load().LastKeyspaceId
	}
	if isAllocated() {
		return nil
	}
	if err := registry.readIDCounters(); err != nil || isAllocated() {
		return err
	}
	registry.condition.Lock()
	defer registry.condition.Unlock()
	if registry.history.containsPosition(request.MetaPosition) {
		request.MetaPosition = &pb.MetaPosition{LeadershipId: registry.config.Runtime.Uint64(), WriteCount: 1}
	}
	request.MetaPosition.LastKeyspaceId = max(request.MetaPosition.LastKeyspaceId, uint64(request.LastKeyspaceId))
	return nil
}

// WaitForRefusedStores gives the stores whose heartbeats were refused the time to register their positions.
func (registry *Registry) WaitForRefusedStores(ctx context.Context) {
	registry.condition.Lock()
	refused := registry.refusedHeartbeat
	registry.condition.Unlock()
	if registry.isCurrent(refused) {
		_ = concurrency.Sleep(ctx, registry.config.Runtime, LivenessTimeout-concurrency.GetElapsedTime(registry.config.Runtime, refused.time))
	}
}

// commitOperations writes operations together with the next position. The caller holds writeMutex.
func (registry *Registry) commitOperations(operations ...metakv.Operation) error {
	return registry.commitRecords(nil, operations...)
}

// commitRecords is commitOperations for operations that write records, whose removals the position lists too.
func (registry *Registry) commitRecords(records []record, operations ...metakv.Operation) error {
	next := registry.history.position.Load().CloneVT()
	next.WriteCount++
	next.StoreCount, next.Timestamp = max(uint64(len(registry.stores)), registry.lastWrittenID), registry.config.GetHighWaterMark()
	if registry.config.EncodeClockAnchors != nil {
		next.ClockAnchors = registry.config.EncodeClockAnchors()
	}
	next.RemovedStoreIds = nil
	for storeID, state := range registry.stores {
		if state.record.IsLossAccepted {
			next.RemovedStoreIds = append(next.RemovedStoreIds, storeID)
		}
	}
	for _, written := range records {
		if written.IsLossAccepted {
			next.RemovedStoreIds = append(next.RemovedStoreIds, written.ID)
		}
	}
	slices.Sort(next.RemovedStoreIds)
	next.RemovedStoreIds = slices.Compact(next.RemovedStoreIds)
	operations = append(operations, metakv.Put(makeHistoryKey(next), metakv.EncodeNumber(next.WriteCount)))
	if err := registry.writer.Commit(registry.ctx, operations...); err != nil {
		return status.Errorf(codes.Unavailable, "write the store registry: %v", err)
	}
	next.Revision = registry.writer.GetRevision()
	registry.history.position.Store(next)
	return nil
}

// AdvancePosition makes every earlier copy of etcd an old one for the stores that send a heartbeat
// afterwards. It fails if another registry has been loaded.
func (registry *Registry) AdvancePosition() error {
	return registry.advancePosition(registry.ctx)
}

func (registry *Registry) advancePosition(ctx context.Context) error {
	return registry.commitInGroup(ctx, &pendingWrite{plan: func(*writeGroup) {}})
}

// refuseForOldMeta requires condition.
func (registry *Registry) refuseForOldMeta(request *pb.RegisterStoreRequest) string {
	position := request.MetaPosition
	position.StoreCount = max(position.StoreCount, request.StoreId)
	return registry.recordRefusal(request.Name, refusedRequest{
		Refusal: OldMetaRefusal, storeID: request.StoreId, unknownPosition: position, replacedTables: request.ReplacedTables,
		keyspaceIDs: request.KeyspaceIds, droppedKeyspaceIDs: request.DroppedKeyspaceIds,
	})
}

// FindLatestReplacedTables returns the latest entry of each table among the stores that are being refused because meta is older.
func (registry *Registry) FindLatestReplacedTables() *pb.ReplacedTables {
	var lists []*pb.ReplacedTables
	registry.condition.Lock()
	for _, name := range slices.Sorted(maps.Keys(registry.refusals)) {
		if refused := registry.refusals[name]; registry.isCurrent(refused) && !refused.isOldDisk && refused.replacedTables != nil {
			lists = append(lists, refused.replacedTables)
		}
	}
	registry.condition.Unlock()
	latest, tablesByID := &pb.ReplacedTables{}, map[uint64]*pb.ReplacedTable{}
	slices.SortStableFunc(lists, func(left, right *pb.ReplacedTables) int { return cmp.Compare(right.Timestamp, left.Timestamp) })
	for _, list := range lists {
		latest.Timestamp = max(latest.Timestamp, list.Timestamp)
		for _, table := range list.Tables {
			// A store keeps unlisted entries, which may be outdated. One of an earlier release lacks definitions.
			if other := tablesByID[table.TableId]; other == nil || cmp.Or(cmp.Compare(table.SwitchTimestamp, other.SwitchTimestamp), cmp.Compare(table.KeyspaceId, other.KeyspaceId)) > 0 ||
				other.Definition == nil && table.DefinitionHash == other.DefinitionHash {
				tablesByID[table.TableId] = table
			}
		}
	}
	latest.Tables = slices.Collect(maps.Values(tablesByID))
	return latest
}

// ListRefusedKeyspaces returns the keyspaces of the stores that are being refused because meta is older, and whether any has dropped them.
func (registry *Registry) ListRefusedKeyspaces() (isDroppedByID map[uint32]bool) {
	registry.condition.Lock()
	refusals := slices.DeleteFunc(slices.Collect(maps.Values(registry.refusals)), func(refused refusedRequest) bool {
		return !registry.isCurrent(refused) || refused.isOldDisk
	})
	registry.condition.Unlock()
	isDroppedByID = map[uint32]bool{}
	for _, refused := range refusals {
		for _, keyspaceID := range refused.keyspaceIDs {
			isDroppedByID[keyspaceID] = false
		}
	}
	for _, refused := range refusals {
		for _, keyspaceID := range refused.droppedKeyspaceIDs {
			isDroppedByID[keyspaceID] = true
		}
	}
	return isDroppedByID
}

// listUnknownPositions requires condition.
func (registry *Registry) listUnknownPositions() (positions []*pb.MetaPosition) {
	for _, refused := range registry.refusals {
		if registry.isCurrent(refused) && !registry.history.containsPosition(refused.unknownPosition) {
			positions = append(positions, refused.unknownPosition)
		}
	}
	return positions
}

// ListUnknownPositions returns the positions of the stores that are being refused because meta is older.
func (registry *Registry) ListUnknownPositions() []*pb.MetaPosition {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	return registry.listUnknownPositions()
}

// AcceptPositions admits the stores at positions, reserves the store ids and repeats the removals that they have seen.
// The caller has raised the id counters.
func (registry *Registry) AcceptPositions(positions []*pb.MetaPosition) error {
	registry.writeMutex.Lock()
	defer registry.writeMutex.Unlock()
	if err := registry.readIDCounters(); err != nil {
		return err
	}
	acceptanceID := registry.config.Runtime.Uint64()
	if err := registry.commitOperations(metakv.Put(acceptanceIDKey, metakv.EncodeNumber(acceptanceID)), metakv.Delete(metakv.LinkCoverageKey)); err != nil {
		return err
	}
	accepted := registry.history.position.Load().CloneVT()
	accepted.AcceptanceId = acceptanceID
	registry.history.position.Store(accepted)
	registry.condition.Lock()
	if registry.requestedPosition != nil {
		registry.requestPosition() // The running gateways must discard their ids.
	}
	registry.condition.Unlock()
	if !registry.config.Baseline.IsHistoryAdmitted() {
		// Most voters of the copy may have been replaced since.
		if err := registry.writeVoters(voterConfiguration{}); err != nil {
			return err
		}
	}
	for _, position := range positions {
		for storeID := uint64(len(registry.stores)) + 1; storeID <= position.StoreCount; storeID++ {
			if err := registry.persistRecords(record{ID: storeID, Name: forgottenStoreName, IsReplaced: true}); err != nil {
				return err
			}
		}
		for _, storeID := range position.RemovedStoreIds {
			if state := registry.stores[storeID]; state != nil && !state.record.IsLossAccepted {
				removed := state.record
				removed.IsLossAccepted, removed.IsNodeRemoved = true, true
				if err := registry.persistRecords(removed); err != nil {
					return err
				}
			}
		}
		key := makeHistoryKey(position)
		if err := registry.commitOperations(metakv.Put(key, metakv.EncodeNumber(math.MaxUint64))); err != nil {
			return err
		}
		registry.condition.Lock()
		registry.history.writeCounts[key] = math.MaxUint64
		registry.condition.Unlock()
	}
	if registry.history.hasLostRecords.Load() {
		// A table's keyspace has a tombstone again if the deletion of that is lost. The stores are still refused.
		if err := registry.commitOperations(metakv.DeletePrefix(metakv.TombstonePrefix), metakv.Delete(metakv.LostRecordsKey)); err != nil {
			return err
		}
		registry.history.hasLostRecords.Store(false)
	}
	return nil
}

// reserveLostStoreIDs replaces each lost record by that of a forgotten store, so that the ids have no gap. Only Load calls it.
func (registry *Registry) reserveLostStoreIDs() {
	var lastID uint64
	for _, storeIDs := range []iter.Seq[uint64]{maps.Keys(registry.stores), maps.Keys(registry.voters.Current), maps.Keys(registry.voters.Next)} {
		for storeID := range storeIDs {
			lastID = max(lastID, storeID)
		}
	}
	for storeID := uint64(1); storeID <= lastID; storeID++ {
		if registry.stores[storeID] == nil {
			registry.stores[storeID] = &storeState{record: record{ID: storeID, Name: forgottenStoreName, IsReplaced: true}}
			registry.publishAddresses()
		}
	}
}

// WaitForAdmission returns nil once this leader has accepted a heartbeat of the store, and an error
// if the store is dead. Before that, the store may have seen ids that this leader issues again.
func (registry *Registry) WaitForAdmission(ctx context.Context, storeID uint64) error {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	state := registry.stores[storeID]
	if err := registry.condition.WaitUntil(ctx, func() bool { return state.statistics != nil || !state.isAlive }); err != nil || state.statistics != nil {
		return err
	}
	return fmt.Errorf("store_id=%d has sent no heartbeat", storeID)
}
