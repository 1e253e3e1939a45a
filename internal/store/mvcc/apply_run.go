package mvcc

import (
	"github.com/cockroachdb/pebble/v2"
)

// maxDeferredLockBytes bounds the memory of a run that the size of its batch does not show.
const maxDeferredLockBytes = 4 << 20

// applyRun is the state that consecutive commands of one range share. It writes a lock only when a command
// reads its key or the run ends. A follower applies many commands at once, so it never writes most locks.
type applyRun struct {
	batch  *pebble.Batch
	cursor *keyCursor
	// deferredLocks has a nil key for each lock that has been written or committed.
	deferredLocks []deferredLock
	// lockIndexes maps the other keys to their index in deferredLocks.
	lockIndexes   map[string]int
	keyBuffer     []byte
	deferredBytes int
}

type deferredLock struct {
	key, encodedRecord []byte
	startTimestamp     uint64
}

// BeginRun makes the calls of Apply on batch share one iterator, and with it the open files of each level.
// The batch is complete only after endRun. Nothing else may write their range meanwhile.
func (engine *Engine) BeginRun(batch *pebble.Batch) (endRun func() error) {
	cursor, err := openKeyCursor(batch)
	if err != nil {
		return func() error { return err }
	}
	run := &applyRun{batch: batch, cursor: cursor, lockIndexes: map[string]int{}}
	cursor.run = run
	engine.runCursors.Store(batch, cursor)
	return func() (err error) {
		engine.runCursors.Delete(batch)
		err = cursor.close()
		for _, lock := range run.deferredLocks {
			if lock.key != nil && err == nil {
				err = lock.writeTo(batch, &run.keyBuffer)
			}
		}
		return err
	}
}

func (engine *Engine) getApplyCursor(batch *pebble.Batch) (_ *keyCursor, finishCursor func(*keyCursor) error, _ error) {
	shared, isShared := engine.runCursors.Load(batch)
	if !isShared {
		cursor, err := openKeyCursor(batch)
		return cursor, (*keyCursor).close, err
	}
	cursor := shared.(*keyCursor)
	cursor.refreshBatchView()
	return cursor, func(cursor *keyCursor) error {
		cursor.merger.close()
		cursor.merger = recordMerger{reader: cursor.merger.reader}
		return cursor.err
	}, nil
}

func (lock deferredLock) writeTo(batch *pebble.Batch, keyBuffer *[]byte) error {
	physicalKey := appendPhysicalKey((*keyBuffer)[:0], versionPrefix, lock.key, lock.startTimestamp)
	if err := batch.Set(physicalKey, lock.encodedRecord, nil); err != nil {
		return err
	}
	*keyBuffer, physicalKey[0] = physicalKey, markerPrefix
	return batch.Set(physicalKey, []byte{markerLocked}, nil)
}

// writeLock writes a lock and its marker, or leaves that to the run.
func (writer *commandWriter) writeLock(key []byte, entry *record) error {
	writer.valueBuffer = appendRecord(writer.valueBuffer[:0], entry)
	lock, run := deferredLock{key, writer.valueBuffer, entry.startTimestamp}, writer.cursor.run
	if run == nil || run.deferredBytes >= maxDeferredLockBytes {
		return lock.writeTo(writer.batch, &writer.keyBuffer)
	}
	run.deferredBytes += len(lock.encodedRecord)
	run.lockIndexes[string(key)] = len(run.deferredLocks)
	run.deferredLocks, writer.valueBuffer = append(run.deferredLocks, lock), nil
	return nil
}

// findLock returns nil if key has no deferred lock. run may be nil.
func (run *applyRun) findLock(key []byte) *deferredLock {
	if run != nil {
		if index, isFound := run.lockIndexes[string(key)]; isFound {
			return &run.deferredLocks[index]
		}
	}
	return nil
}

// removeLock follows the write that replaces a deferred lock, and makes that write visible to the cursor.
func (run *applyRun) removeLock(lock *deferredLock) {
	delete(run.lockIndexes, string(lock.key))
	lock.key = nil
	run.cursor.refreshBatchView()
}

// writeDeferredLock precedes every seek to the records of key. run may be nil.
func (run *applyRun) writeDeferredLock(key []byte) error {
	lock := run.findLock(key)
	if lock == nil {
		return nil
	}
	defer run.removeLock(lock)
	return lock.writeTo(run.batch, &run.keyBuffer)
}

// commitDeferredLock writes the version of a lock that the batch lacks.
func (writer *commandWriter) commitDeferredLock(lock *deferredLock, commitTimestamp uint64) error {
	var version record
	version.decodeValue(lock.encodedRecord)
	defer writer.cursor.run.removeLock(lock)
	return writer.writeVersion(lock.key, commitTimestamp, version)
}
