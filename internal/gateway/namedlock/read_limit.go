package namedlock

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"rangefill/internal/cluster/metakv"
)

// maxSessionsPerRead paces the writes that follow the reads, which could otherwise delay the renewals of leases.
const maxSessionsPerRead = 256

// ReadLimiter runs one read of a lock's queue at a time, and shares its result among the sessions that were
// waiting when it started. The sessions of a gateway share it. The zero value is ready to use.
type ReadLimiter struct {
	// mutex guards readers and each referenceCount.
	mutex sync.Mutex
	// readers has an entry for each key with a running readQueue or a queueSlot.
	readers map[string]*queueReader
}

type queueReader struct {
	referenceCount   int
	startedReadCount atomic.Uint64
	// reads guards lastRead.
	reads    *semaphore.Weighted
	lastRead queueRead
	// These two belong to acquireQueueSlot.
	queueSlots    *semaphore.Weighted
	overflowCount atomic.Uint64
}

func (limiter *ReadLimiter) acquireReader(key string) (_ *queueReader, release func()) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.readers == nil {
		limiter.readers = map[string]*queueReader{}
	}
	reader := limiter.readers[key]
	if reader == nil {
		reader = &queueReader{reads: semaphore.NewWeighted(1), queueSlots: semaphore.NewWeighted(maxQueuedWaiterCount)}
		limiter.readers[key] = reader
	}
	reader.referenceCount++
	return reader, func() {
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		if reader.referenceCount--; reader.referenceCount == 0 {
			delete(limiter.readers, key)
		}
	}
}

// queueRead is the result of a successful List.
type queueRead struct {
	sequenceNumber uint64
	sessionCount   int
	entries        []metakv.Entry
	revision       int64
}

// readQueue lists the owner and the waiters of the lock with key. It is linearizable, since its List starts
// during the call. The caller must not modify entries. A nil limiter has no bound.
func (limiter *ReadLimiter) readQueue(ctx context.Context, store metakv.Store, key string) (entries []metakv.Entry, revision int64, err error) {
	if limiter == nil {
		return store.List(ctx, key)
	}
	reader, release := limiter.acquireReader(key)
	defer release()
	earlierReadCount := reader.startedReadCount.Load()
	if err := reader.reads.Acquire(ctx, 1); err != nil {
		return nil, 0, err
	}
	defer reader.reads.Release(1)
	read := &reader.lastRead
	if read.sequenceNumber <= earlierReadCount || read.sessionCount == maxSessionsPerRead {
		sequenceNumber := reader.startedReadCount.Add(1)
		if entries, revision, err = store.List(ctx, key); err != nil {
			return nil, 0, err
		}
		*read = queueRead{sequenceNumber: sequenceNumber, entries: entries, revision: revision}
	}
	read.sessionCount++
	return read.entries, read.revision, nil
}
