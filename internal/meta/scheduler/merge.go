package scheduler

// Small ranges may be deliberate: a load or a build pre-splits its keyspace, and an operator splits a
// table. Each keyspace therefore has a limit that comes from the size of its ranges at that time, and
// only ranges that have shrunk since are merged. See journal/range-merges.md.

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// A merged range is at most 1/maxMergedDivisor of the size at which it is split.
	maxMergedDivisor = 4
	// A range is not merged for busyDelayFactor times MergeDelay after it was last busy.
	busyDelayFactor    = 10
	limitCheckInterval = 2 * time.Second
)

// recordMergeLimits gives each new keyspace its limit, and deletes those of dropped keyspaces, until ctx ends.
func (scheduler *Scheduler) recordMergeLimits(ctx context.Context) {
	config := scheduler.config
	var wasComplete map[uint32]bool
	for concurrency.SleepUntilTick(ctx, config.Runtime, limitCheckInterval) == nil {
		isComplete, isListed := map[uint32]bool{}, map[string]bool{}
		mayBeIngesting := sync.OnceValue(func() bool { return scheduler.mayBeIngesting(ctx) })
		recorded, revision := scheduler.mergeLimits.List()
		for _, keyspaceID := range config.ListKeyspaces() {
			key := metakv.MakeMergeLimitKey(keyspaceID)
			if isListed[key] = true; revision == 0 || scheduler.mergeLimits.Get(key).Exists() {
				continue
			}
			// The sizes are final one interval after the last ingest.
			if isComplete[keyspaceID] = !mayBeIngesting(); isComplete[keyspaceID] && wasComplete[keyspaceID] {
				if limit, isKnown := computeMergeLimit(config.Directory.TakeSnapshot(), keyspaceID); isKnown {
					_, _ = config.Store.Commit(ctx, []metakv.Condition{metakv.RequireAbsent(key)}, metakv.Put(key, metakv.EncodeNumber(limit)))
				}
			}
		}
		for _, entry := range recorded {
			if !isListed[entry.Key] {
				_, _ = config.Store.Commit(ctx, nil, metakv.Delete(entry.Key))
			}
		}
		wasComplete = isComplete
	}
}

// mayBeIngesting considers only builds, since a keyspace is not listed while it is bulk-loaded.
func (scheduler *Scheduler) mayBeIngesting(ctx context.Context) bool {
	builds, _, err := scheduler.config.Store.List(ctx, metakv.RunOwnerPrefix)
	return err != nil || len(builds) > 0
}

func computeMergeLimit(snapshot directory.Snapshot, keyspaceID uint32) (limit uint64, isKnown bool) {
	if len(snapshot.ListHoles(keyspaceID)) > 0 {
		return 0, false
	}
	var sizes []uint64
	for entry := range snapshot.IterateKeyspace(keyspaceID) {
		sizes = append(sizes, entry.Report.SizeBytes)
	}
	if len(sizes) == 1 {
		return math.MaxUint64, true
	}
	slices.Sort(sizes)
	return rangeadmin.GetMergeLimit(sizes[len(sizes)/2]), true
}

// getMergeLimit returns 0 while the keyspace has no limit.
func (scheduler *Scheduler) getMergeLimit(keyspaceID uint32) uint64 {
	limit, _ := metakv.DecodeNumber(scheduler.mergeLimits.Get(metakv.MakeMergeLimitKey(keyspaceID)))
	return min(limit, scheduler.config.RangeMaxBytes/maxMergedDivisor)
}

// planMerges merges disjoint pairs among the ranges of one keyspace.
func (planner *planner) planMerges(entries []*directory.Entry) {
	limit := planner.getMergeLimit(entries[0].GetKeyspaceID())
	for index, right := range entries[1:] {
		left := entries[index]
		if left.Report.SizeBytes+right.Report.SizeBytes >= limit || !bytes.Equal(left.GetRange().Span.EndKey, right.GetRange().Span.StartKey) ||
			planner.isLastOfShard(left) || !planner.isMergeable(left) || !planner.isMergeable(right) {
			continue
		}
		store := planner.stores[left.GetRange().Replicas[0].StoreId]
		if store.pendingCount >= maxRunningPerIdleStore {
			continue
		}
		store.pendingCount++
		merge := &operation{reason: reasonMerge, route: left.Report.Route, rightRoute: right.Report.Route, storeID: store.StoreId}
		for _, rangeID := range merge.listRangeIDs() {
			planner.pending[rangeID] = merge
		}
		planner.operations = append(planner.operations, merge)
	}
}

func (planner *planner) isMergeable(entry *directory.Entry) bool {
	descriptor := entry.GetRange()
	if planner.pending[descriptor.RangeId] != nil || len(descriptor.Replicas) != planner.options.ReplicaCount || rangeadmin.IsMoving(descriptor) ||
		slices.ContainsFunc(descriptor.Replicas, func(replica *pb.Replica) bool { return !planner.stores[replica.StoreId].isAvailable }) {
		return false
	}
	if _, wasBusy := planner.busyTimes[descriptor.RangeId]; wasBusy {
		return false
	}
	isRecent := planner.now.Sub(entry.ChangeTime) < planner.options.MergeDelay
	planner.hasDeferredWork = planner.hasDeferredWork || isRecent
	return !isRecent
}

func (planner *planner) updateBusyTimes() {
	for rangeID := range planner.rangeLoads {
		planner.busyTimes[rangeID] = planner.now
	}
	maps.DeleteFunc(planner.busyTimes, func(_ uint64, busyTime time.Time) bool {
		return planner.now.Sub(busyTime) > busyDelayFactor*planner.options.MergeDelay
	})
}
