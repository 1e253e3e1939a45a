package store

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A range deletion frees space only after its flush, and a full or idle store has no writes that would cause one.
const rangeDeletionFlushDelay = 2 * time.Second

// deletionFlusher replaces Pebble's FlushDelayDeleteRange, which starts a new log even while an earlier flush waits
// for space. Each drop would then use up a spare log.
type deletionFlusher struct {
	// scheduledCount is the number of range deletions that the last or the scheduled flush covers.
	scheduledCount uint64
	// dueUptime is 0 unless a flush is scheduled.
	dueUptime time.Duration
}

// flushIfDue is called periodically with the number of range deletions so far.
func (flusher *deletionFlusher) flushIfDue(db *pebble.DB, deletionCount uint64, uptime time.Duration) {
	if flusher.dueUptime != 0 && uptime >= flusher.dueUptime && db.Metrics().MemTable.Count == 1 {
		_, _ = db.AsyncFlush() // Pebble logs a failure and retries.
		flusher.dueUptime = 0
	}
	// The batch of the latest deletion may be uncommitted, so only a later flush covers it.
	if deletionCount != flusher.scheduledCount {
		flusher.scheduledCount, flusher.dueUptime = deletionCount, cmp.Or(flusher.dueUptime, uptime+rangeDeletionFlushDelay)
	}
}
