package namedlock

import (
	"context"
	"hash/crc32"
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
	// stripes is indexed by the hash of a lock's key.
	stripes [1024]struct {
		once             sync.Once
		startedReadCount atomic.Uint64
		// reads guards lastRead.
		reads    *semaphore.Weighted
		lastRead queueRead
	}
}

// queueRead is the result of a successful List.
type queueRead struct {
	key            string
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
	stripe := &limiter.stripes[crc32.ChecksumIEEE([]byte(key))%uint32(len(limiter.stripes))]
	stripe.once.Do(func() { stripe.reads = semaphore.NewWeighted(1) })
	earlierReadCount := stripe.startedReadCount.Load()
	if err := stripe.reads.Acquire(ctx, 1); err != nil {
		return nil, 0, err
	}
	defer stripe.reads.Release(1)
	read := &stripe.lastRead
	if read.key != key || read.sequenceNumber <= earlierReadCount || read.sessionCount == maxSessionsPerRead {
		sequenceNumber := stripe.startedReadCount.Add(1)
		if entries, revision, err = store.List(ctx, key); err != nil {
			return nil, 0, err
		}
		*read = queueRead{key: key, sequenceNumber: sequenceNumber, entries: entries, revision: revision}
	}
	read.sessionCount++
	return read.entries, read.revision, nil
}
