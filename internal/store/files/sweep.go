package files

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// stagedGracePeriod is the time that a staged segment waits for its ingest.
	stagedGracePeriod = 30 * time.Second
	// referencedGracePeriod applies once a sweep has seen a reference to the segment.
	referencedGracePeriod = 3 * time.Second
	// minIdleSweepCount keeps a process pause from using up a grace period.
	minIdleSweepCount = 3
)

// SweepSegments deletes the segments that are absent from the result of listReferenced and whose
// grace period has ended by now.
func (store *Store) SweepSegments(now time.Time, listReferenced func() (map[string]struct{}, error)) error {
	store.mutex.Lock()
	for _, file := range store.entries {
		file.idleSweepCount++
	}
	store.mutex.Unlock()
	// A file that is touched from here on has idleSweepCount 0 below.
	referenced, err := listReferenced()
	if err != nil {
		return err
	}
	return store.deleteMatching(true, func(file *entry) bool {
		if file.id.JobID != 0 {
			return false
		}
		if _, isReferenced := referenced[file.id.Name]; isReferenced {
			file.wasReferenced = true
			return false
		}
		gracePeriod := stagedGracePeriod
		if file.wasReferenced {
			gracePeriod = referencedGracePeriod
		}
		return file.idleSweepCount >= minIdleSweepCount && now.Sub(file.touchTime) >= gracePeriod
	})
}

// ListRunJobs returns the ids of the jobs that have runs here.
func (store *Store) ListRunJobs() []uint64 {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	jobIDs := map[uint64]struct{}{}
	for id := range store.entries {
		if id.JobID != 0 {
			jobIDs[id.JobID] = struct{}{}
		}
	}
	return slices.Sorted(maps.Keys(jobIDs))
}

// DeleteRuns deletes the named runs of a job, or all its runs if names is empty. Only the latter is paced.
func (store *Store) DeleteRuns(jobID uint64, names []string) error {
	sortedNames := slices.Sorted(slices.Values(names))
	return store.deleteMatching(len(names) == 0, func(file *entry) bool {
		if jobID == 0 || file.id.JobID != jobID {
			return false
		}
		_, isNamed := slices.BinarySearch(sortedNames, file.id.Name)
		return isNamed || len(names) == 0
	})
}

// deleteMatching calls isObsolete under the mutex, and again just before each deletion. If isPaced,
// the files that have blocks on the disk pass RunDeletion.
func (store *Store) deleteMatching(isPaced bool, isObsolete func(*entry) bool) (err error) {
	var pacedIDs, unpacedIDs []ID
	store.mutex.Lock()
	for id, file := range store.entries {
		switch {
		case !isObsolete(file):
		case isPaced && !file.isInline() && !file.isInPageCache:
			pacedIDs = append(pacedIDs, id)
		default:
			unpacedIDs = append(unpacedIDs, id)
		}
	}
	store.mutex.Unlock()
	for _, id := range sortByName(unpacedIDs) {
		err = cmp.Or(err, store.deleteIfObsolete(id, isObsolete))
	}
	for _, id := range sortByName(pacedIDs) {
		err = cmp.Or(err, store.RunDeletion(func() error { return store.deleteIfObsolete(id, isObsolete) }))
	}
	return err
}

func sortByName(ids []ID) []ID {
	slices.SortFunc(ids, func(left, right ID) int { return cmp.Compare(left.Name, right.Name) })
	return ids
}

// deleteIfObsolete skips a name that is being written. The deletion is not synced: a file that reappears after a crash is swept again.
func (store *Store) deleteIfObsolete(id ID, isObsolete func(*entry) bool) error {
	store.mutex.Lock()
	file := store.entries[id]
	if file == nil || !isObsolete(file) || store.writerCounts[id] > 0 {
		store.mutex.Unlock()
		return nil
	}
	evicted, deleted := store.cache.evictEntry(file), make(chan struct{})
	store.setEntry(id, nil)
	store.deleting[id] = deleted
	store.mutex.Unlock()
	closeHandles(evicted)

	err := store.removeStorage(file)
	store.mutex.Lock()
	delete(store.deleting, id)
	store.mutex.Unlock()
	close(deleted)
	return err
}

func (store *Store) removeStorage(file *entry) error {
	if file.isInline() {
		return store.database.DeleteSized(file.makeInlineKey(), uint32(file.sizeBytes), pebble.NoSync)
	}
	if err := store.fileSystem.Remove(store.makePath(file.formatFileName())); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
