package registry

// All stores register, or withdraw a fence, at the same moment when a cluster or a zone starts. Their changes
// share etcd transactions. See journal/control-traffic.md.

import (
	"context"
	"slices"

	"google.golang.org/grpc/status"

	"rangefill/internal/platform/concurrency"
)

// maxGroupLength keeps a transaction near 100 KB.
const maxGroupLength = 256

// pendingWrite changes the records with one store id or name. No two writes of a group share either, so their plans are independent.
type pendingWrite struct {
	// storeID is 0 for a new store.
	storeID uint64
	name    string
	// prepare may be nil. It runs under writeMutex, and its error ends the write.
	prepare func() error
	// plan runs under writeMutex and condition, and adds its records to the group.
	plan func(*writeGroup)
	// finish may be nil. It runs under writeMutex and condition once the group's records are published.
	finish func(*writeGroup)

	err    error
	isDone concurrency.Event
}

// writeGroup is the content of one transaction.
type writeGroup struct {
	records []record
	// lastStoreID includes the new stores among records.
	lastStoreID uint64
	// peerVersions is nil until the first call of Registry.getPeerVersions.
	peerVersions *peerVersions
}

// commitInGroup returns nil once a transaction that was planned after the call has committed, even if write adds no
// record: a deposed leader must fail before it answers. After the end of ctx, the write leaves the queue or completes alone.
func (registry *Registry) commitInGroup(ctx context.Context, write *pendingWrite) error {
	write.isDone = registry.config.Runtime.NewEvent()
	registry.condition.Lock()
	registry.pendingWrites = append(registry.pendingWrites, write)
	if !registry.isCommittingGroups {
		registry.isCommittingGroups = true
		registry.config.Runtime.Go(func() {
			for registry.commitNextGroup() {
			}
		})
	}
	registry.condition.Unlock()
	if err := write.isDone.Wait(ctx); err != nil {
		registry.condition.Lock()
		defer registry.condition.Unlock()
		registry.pendingWrites = slices.DeleteFunc(registry.pendingWrites, func(pending *pendingWrite) bool { return pending == write })
		return status.FromContextError(err).Err()
	}
	return write.err
}

// takeGroup removes the earliest independent writes from the queue. Without any, it clears isCommittingGroups.
func (registry *Registry) takeGroup() (writes []*pendingWrite) {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	hasName, hasStoreID := map[string]bool{}, map[uint64]bool{}
	registry.pendingWrites = slices.DeleteFunc(registry.pendingWrites, func(write *pendingWrite) bool {
		name := write.name
		if state := registry.stores[write.storeID]; name == "" && state != nil {
			name = state.record.Name
		}
		isTaken := len(writes) < maxGroupLength && !hasName[name] && !hasStoreID[write.storeID]
		if hasName[name], hasStoreID[write.storeID] = name != "", write.storeID != 0; isTaken {
			writes = append(writes, write)
		}
		return isTaken
	})
	registry.isCommittingGroups = len(writes) > 0
	return writes
}

func (registry *Registry) commitNextGroup() (hasCommitted bool) {
	registry.writeMutex.Lock()
	defer registry.writeMutex.Unlock()
	writes := registry.takeGroup()
	if len(writes) == 0 {
		return false
	}
	writes = slices.DeleteFunc(writes, func(write *pendingWrite) bool {
		if write.prepare != nil {
			if write.err = write.prepare(); write.err != nil {
				write.isDone.Set()
				return true
			}
		}
		return false
	})
	registry.condition.Lock()
	group := &writeGroup{lastStoreID: uint64(len(registry.stores))} // Records are never deleted.
	for _, write := range writes {
		write.plan(group)
	}
	// This forces a transaction. The sequences may also seem unchanged only because an earlier one has failed.
	registry.hasUnflushedSequences = true
	registry.condition.Unlock()

	err := registry.persistRecords(group.records...)

	registry.condition.Lock()
	defer registry.condition.Unlock()
	for _, write := range writes {
		if write.err = err; err == nil && write.finish != nil {
			write.finish(group)
		}
		write.isDone.Set()
	}
	return true
}

// updateRecord commits a change of one store's record.
func (registry *Registry) updateRecord(ctx context.Context, storeID uint64, change func(*record)) error {
	return registry.commitInGroup(ctx, &pendingWrite{storeID: storeID, plan: func(group *writeGroup) {
		next := registry.stores[storeID].record
		if change(&next); next != registry.stores[storeID].record {
			group.records = append(group.records, next)
		}
	}})
}
