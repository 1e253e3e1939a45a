// Package metakvtest implements metakv.Store in memory, for tests and the simulation.
package metakvtest

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/google/btree"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

// Memory is a metakv.Store in one process. It starts no goroutine, and is deterministic if its Runtime is.
type Memory struct {
	runtime   concurrency.Runtime
	condition *concurrency.Condition

	entries           *btree.BTreeG[metakv.Entry]
	revision          int64
	compactedRevision int64
	// history holds every change after compactedRevision, in order.
	history     []metakv.Entry
	leases      map[metakv.LeaseID]*memoryLease
	lastLeaseID metakv.LeaseID
}

type memoryLease struct {
	ttl    time.Duration
	expiry time.Time
}

// NewMemory returns an empty store whose leases expire by the clock of runtime.
func NewMemory(runtime concurrency.Runtime) *Memory {
	return &Memory{
		runtime: runtime, condition: concurrency.NewCondition(runtime), revision: 1,
		entries: btree.NewG(16, func(left, right metakv.Entry) bool { return left.Key < right.Key }),
		leases:  map[metakv.LeaseID]*memoryLease{},
	}
}

func (memory *Memory) lockAndExpireLeases() {
	memory.condition.Lock()
	now := memory.runtime.Now()
	var expiredLeases []metakv.LeaseID
	for id, lease := range memory.leases {
		if !now.Before(lease.expiry) {
			expiredLeases = append(expiredLeases, id)
		}
	}
	slices.Sort(expiredLeases)
	for _, id := range expiredLeases {
		memory.endLease(id)
	}
}

func (memory *Memory) endLease(id metakv.LeaseID) {
	delete(memory.leases, id)
	var deletions []metakv.Operation
	memory.entries.Ascend(func(entry metakv.Entry) bool {
		if entry.Lease == id {
			deletions = append(deletions, metakv.Delete(entry.Key))
		}
		return true
	})
	memory.applyOperations(deletions)
}

// findEntries returns copies of the entries with the key or prefix.
func (memory *Memory) findEntries(key string, isPrefix bool) (entries []metakv.Entry) {
	memory.entries.AscendGreaterOrEqual(metakv.Entry{Key: key}, func(entry metakv.Entry) bool {
		if entry.Key != key && (!isPrefix || !strings.HasPrefix(entry.Key, key)) {
			return false
		}
		entry.Value = bytes.Clone(entry.Value)
		entries = append(entries, entry)
		return true
	})
	return entries
}

// Get implements metakv.Store.
func (memory *Memory) Get(ctx context.Context, key string) (metakv.Entry, error) {
	memory.lockAndExpireLeases()
	defer memory.condition.Unlock()
	if entries := memory.findEntries(key, false); len(entries) > 0 {
		return entries[0], ctx.Err()
	}
	return metakv.Entry{Key: key}, ctx.Err()
}

// List implements metakv.Store.
func (memory *Memory) List(ctx context.Context, prefix string) ([]metakv.Entry, int64, error) {
	memory.lockAndExpireLeases()
	defer memory.condition.Unlock()
	return memory.findEntries(prefix, true), memory.revision, ctx.Err()
}

// ListPage implements metakv.Store.
func (memory *Memory) ListPage(ctx context.Context, prefix, afterKey string, limit int) ([]metakv.Entry, error) {
	entries, _, err := memory.List(ctx, prefix)
	entries = slices.DeleteFunc(entries, func(entry metakv.Entry) bool { return entry.Key <= afterKey })
	return entries[:min(limit, len(entries))], err
}

// Commit implements metakv.Store.
func (memory *Memory) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	if err := metakv.ValidateTransaction(conditions, operations); err != nil {
		return metakv.CommitResult{}, err
	}
	if err := ctx.Err(); err != nil {
		return metakv.CommitResult{}, err
	}
	memory.lockAndExpireLeases()
	defer memory.condition.Unlock()
	for _, condition := range conditions {
		if !memory.checkCondition(condition) {
			return metakv.CommitResult{Revision: memory.revision}, nil
		}
	}
	for _, operation := range operations {
		if operation.Lease != 0 && memory.leases[operation.Lease] == nil {
			return metakv.CommitResult{}, metakv.ErrLeaseNotFound
		}
	}
	memory.applyOperations(operations)
	return metakv.CommitResult{IsApplied: true, Revision: memory.revision}, nil
}

func (memory *Memory) checkCondition(condition metakv.Condition) bool {
	entries := memory.findEntries(condition.Key, condition.IsPrefix)
	if len(entries) == 0 {
		return condition.Revision == 0
	}
	return !slices.ContainsFunc(entries, func(entry metakv.Entry) bool {
		if condition.IsCreateRevision {
			return entry.CreateRevision != condition.Revision
		}
		return entry.ModRevision != condition.Revision
	})
}

// applyOperations uses one new revision, or none if nothing changes.
func (memory *Memory) applyOperations(operations []metakv.Operation) {
	revision := memory.revision + 1
	for _, operation := range operations {
		if operation.IsDelete {
			for _, entry := range memory.findEntries(operation.Key, operation.IsPrefix) {
				memory.entries.Delete(entry)
				memory.recordChange(metakv.Entry{Key: entry.Key, ModRevision: revision})
			}
			continue
		}
		entry := metakv.Entry{
			Key: operation.Key, Value: append([]byte(nil), operation.Value...), Lease: operation.Lease,
			CreateRevision: revision, ModRevision: revision,
		}
		if previous, isFound := memory.entries.Get(entry); isFound {
			entry.CreateRevision = previous.CreateRevision
		}
		memory.entries.ReplaceOrInsert(entry)
		memory.recordChange(entry)
	}
}

func (memory *Memory) recordChange(change metakv.Entry) {
	memory.revision = change.ModRevision
	memory.history = append(memory.history, change)
	memory.condition.Broadcast()
}

// Compact discards the history, so that a watch that is behind fails with metakv.ErrCompacted.
func (memory *Memory) Compact() {
	memory.lockAndExpireLeases()
	defer memory.condition.Unlock()
	memory.compactedRevision, memory.history = memory.revision, nil
}

// Watch implements metakv.Store.
func (memory *Memory) Watch(ctx context.Context, prefix string, afterRevision int64, onChange func([]metakv.Entry) bool) error {
	for ctx.Err() == nil {
		changes, revision, err := memory.waitForChanges(ctx, prefix, afterRevision)
		if err != nil {
			return err
		}
		if afterRevision = max(afterRevision, revision); len(changes) > 0 && !onChange(changes) {
			return nil
		}
	}
	return ctx.Err()
}

// waitForChanges returns at the next revision, lease grant or lease expiry, possibly without changes.
func (memory *Memory) waitForChanges(ctx context.Context, prefix string, afterRevision int64) (changes []metakv.Entry, revision int64, err error) {
	memory.lockAndExpireLeases()
	defer memory.condition.Unlock()
	if memory.revision <= afterRevision {
		if len(memory.leases) > 0 {
			firstLease := slices.MinFunc(slices.Collect(maps.Values(memory.leases)), func(left, right *memoryLease) int {
				return left.expiry.Compare(right.expiry)
			})
			var cancel context.CancelFunc
			ctx, cancel = memory.runtime.WithTimeout(ctx, firstLease.expiry.Sub(memory.runtime.Now()))
			defer cancel()
		}
		lastLeaseID := memory.lastLeaseID
		_ = memory.condition.WaitUntil(ctx, func() bool { return memory.revision > afterRevision || memory.lastLeaseID != lastLeaseID })
	}
	if afterRevision < memory.compactedRevision {
		return nil, 0, metakv.ErrCompacted
	}
	firstIndex := sort.Search(len(memory.history), func(index int) bool { return memory.history[index].ModRevision > afterRevision })
	for _, change := range memory.history[firstIndex:] {
		if strings.HasPrefix(change.Key, prefix) {
			change.Value = bytes.Clone(change.Value)
			changes = append(changes, change)
		}
	}
	return changes, memory.revision, nil
}

// GrantLease implements metakv.Store.
func (memory *Memory) GrantLease(ctx context.Context, ttl time.Duration) (metakv.LeaseID, error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	memory.lockAndExpireLeases()
	defer memory.condition.Unlock()
	memory.lastLeaseID++
	memory.leases[memory.lastLeaseID] = &memoryLease{ttl: ttl, expiry: memory.runtime.Now().Add(ttl)}
	memory.condition.Broadcast()
	return memory.lastLeaseID, nil
}

// RenewLease implements metakv.Store.
func (memory *Memory) RenewLease(ctx context.Context, id metakv.LeaseID) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	memory.lockAndExpireLeases()
	defer memory.condition.Unlock()
	lease := memory.leases[id]
	if lease == nil {
		return metakv.ErrLeaseNotFound
	}
	lease.expiry = memory.runtime.Now().Add(lease.ttl)
	return nil
}

// RevokeLease implements metakv.Store.
func (memory *Memory) RevokeLease(ctx context.Context, id metakv.LeaseID) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	memory.lockAndExpireLeases()
	defer memory.condition.Unlock()
	if memory.leases[id] != nil {
		memory.endLease(id)
	}
	return nil
}
