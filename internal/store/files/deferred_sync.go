package files

// Most runs are deleted seconds after they were written, and can be recomputed. So a store may keep some
// in the page cache, and sync only those that live longer. See journal/run-copies.md.

import (
	"errors"
	"io/fs"
	"slices"
	"time"
)

// runSyncDelay is below the 30 s after which Linux would write the pages, without any pacing.
const runSyncDelay = 25 * time.Second

// DeferSync is SkipSync until a later SyncOldRuns. It has no effect if such runs would exceed maxTotalBytes.
func (writer *Writer) DeferSync(maxTotalBytes uint64) {
	store, target := writer.store, writer.target
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if target.id.JobID != 0 && !target.isInline() && store.deferredBytes+target.sizeBytes <= maxTotalBytes {
		store.deferredRuns, store.deferredBytes = append(store.deferredRuns, target), store.deferredBytes+target.sizeBytes
		writer.SkipSync()
	}
}

// SyncOldRuns syncs the deferred runs that have reached runSyncDelay by now. Calls must not be concurrent.
func (store *Store) SyncOldRuns(now time.Time) error {
	store.mutex.Lock()
	finished := slices.DeleteFunc(slices.Clone(store.deferredRuns), func(run *entry) bool {
		return store.writerCounts[run.id] > 0 || store.entries[run.id] == run && now.Sub(run.touchTime) < runSyncDelay
	})
	store.mutex.Unlock()
	for _, run := range finished {
		if err := store.syncRun(run); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		store.mutex.Lock()
		store.deferredRuns = slices.DeleteFunc(store.deferredRuns, func(other *entry) bool { return other == run })
		store.deferredBytes -= run.sizeBytes
		store.mutex.Unlock()
	}
	return nil
}

func (store *Store) syncRun(run *entry) error {
	file, err := store.fileSystem.Open(store.makePath(run.formatFileName()))
	if err != nil {
		return err
	}
	for length := int64(0); length < int64(run.sizeBytes) && err == nil; {
		length += int64(getRequestBytes(store.Disk))
		err = store.Disk.RunRequest(func() error {
			_, err := file.SyncTo(length)
			return err
		})
	}
	return errors.Join(err, file.SyncData(), file.Close(), store.directoryFile.Sync())
}
