package metakv

import (
	"context"
	"maps"
	"slices"
	"strings"

	"rangefill/internal/platform/concurrency"
)

// Mirror is a local copy of the keys with one prefix. It is a consistent snapshot that may lag.
type Mirror struct {
	runtime  concurrency.Runtime
	store    Store
	prefix   string
	onChange func(changes []Entry)

	condition *concurrency.Condition
	entries   map[string]Entry
	revision  int64
}

// NewMirror returns an empty mirror; Run fills it. onChange may be nil. Run calls it without a lock,
// after applying the changes: first with all keys (possibly none), then with each batch of changes.
// If history was compacted, a batch is the difference between two snapshots.
func NewMirror(runtime concurrency.Runtime, store Store, prefix string, onChange func(changes []Entry)) *Mirror {
	return &Mirror{
		runtime: runtime, store: store, prefix: prefix, onChange: onChange,
		condition: concurrency.NewCondition(runtime), entries: map[string]Entry{},
	}
}

// Run keeps the mirror current until ctx ends.
func (mirror *Mirror) Run(ctx context.Context) {
	var backoff concurrency.Backoff
	for ctx.Err() == nil {
		if entries, revision, err := mirror.store.List(ctx, mirror.prefix); err == nil {
			mirror.applyChanges(mirror.computeDifference(entries, revision), revision)
			_ = mirror.store.Watch(ctx, mirror.prefix, revision, func(changes []Entry) bool {
				backoff.Reset()
				mirror.applyChanges(changes, changes[len(changes)-1].ModRevision)
				return true
			})
		}
		_ = backoff.Wait(ctx, mirror.runtime)
	}
}

func (mirror *Mirror) computeDifference(entries []Entry, revision int64) (changes []Entry) {
	mirror.condition.Lock()
	defer mirror.condition.Unlock()
	remaining := maps.Clone(mirror.entries)
	for _, entry := range entries {
		if remaining[entry.Key].ModRevision != entry.ModRevision {
			changes = append(changes, entry)
		}
		delete(remaining, entry.Key)
	}
	for _, key := range slices.Sorted(maps.Keys(remaining)) {
		changes = append(changes, Entry{Key: key, ModRevision: revision})
	}
	return changes
}

func (mirror *Mirror) applyChanges(changes []Entry, revision int64) {
	mirror.condition.Lock()
	for _, change := range changes {
		if change.Exists() {
			mirror.entries[change.Key] = change
		} else {
			delete(mirror.entries, change.Key)
		}
	}
	mirror.revision = revision
	mirror.condition.Broadcast()
	mirror.condition.Unlock()
	if mirror.onChange != nil {
		mirror.onChange(changes)
	}
}

// Get returns the entry of a key. The caller must not modify its value.
func (mirror *Mirror) Get(key string) Entry {
	mirror.condition.Lock()
	defer mirror.condition.Unlock()
	entry := mirror.entries[key]
	entry.Key = key
	return entry
}

// List returns the entries in key order, and their revision: 0 until the mirror is loaded.
func (mirror *Mirror) List() (entries []Entry, revision int64) {
	mirror.condition.Lock()
	defer mirror.condition.Unlock()
	return slices.SortedFunc(maps.Values(mirror.entries), func(left, right Entry) int {
		return strings.Compare(left.Key, right.Key)
	}), mirror.revision
}

// GetRevision returns the revision that List would.
func (mirror *Mirror) GetRevision() int64 {
	mirror.condition.Lock()
	defer mirror.condition.Unlock()
	return mirror.revision
}

// WaitForRevision waits until the mirror has reached revision. The mirror's revision advances only
// with changes under its prefix. WaitForRevision(ctx, 1) waits until it is loaded.
func (mirror *Mirror) WaitForRevision(ctx context.Context, revision int64) error {
	mirror.condition.Lock()
	defer mirror.condition.Unlock()
	return mirror.condition.WaitUntil(ctx, func() bool { return mirror.revision >= revision })
}

// WaitUntil waits until the mirror is loaded and isSatisfied is true. isSatisfied runs under the
// mirror's lock, and must neither modify nor keep entries.
func (mirror *Mirror) WaitUntil(ctx context.Context, isSatisfied func(entries map[string]Entry) bool) error {
	mirror.condition.Lock()
	defer mirror.condition.Unlock()
	return mirror.condition.WaitUntil(ctx, func() bool { return mirror.revision > 0 && isSatisfied(mirror.entries) })
}
