package isolation

// A transaction can fail in every attempt if other writers always change what it reads.
// A gateway remembers the reads of such failures. The next open transactions with one of them first lock that read's table.

import (
	"errors"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"rangefill/internal/rpc/pb"
)

const (
	// A read is starved after starvedFailureCount failures without a commit. Concurrent check-then-inserts cause many of those in passing.
	starvedFailureCount = 9
	// The lack of a serial order counts serialFailureWeight times, and suffices if the transaction has read minLargeRowCount rows.
	serialFailureWeight, minLargeRowCount = 3, 1000
	starvationDuration                    = 10 * time.Minute
	maxLockedCommitCount                  = 32
	maxStarvedReadCount                   = 4096
)

// StarvedReads is a hint. It is safe for concurrent use.
type StarvedReads struct {
	mutex   sync.Mutex
	byShape map[uint64]readFailures
}

type readFailures struct {
	count int
	// The next remainingLockCount commits lock the table. lockCount, its initial value, doubles if the one after them fails again.
	lockCount, remainingLockCount int
	lastUptime                    time.Duration
}

func (failures readFailures) addFailures(addedCount int, beginUptime, uptime time.Duration) readFailures {
	// A transaction that began before the last counted failure is no retry of it, and may have lost to the same commit.
	if beginUptime < failures.lastUptime && addedCount < starvedFailureCount {
		return failures
	}
	if uptime-failures.lastUptime >= starvationDuration {
		failures = readFailures{}
	}
	if failures.count, failures.lastUptime = failures.count+addedCount, uptime; failures.count >= starvedFailureCount && failures.remainingLockCount == 0 {
		failures.lockCount = min(max(2*failures.lockCount, 1), maxLockedCommitCount)
		failures.remainingLockCount = failures.lockCount
	}
	return failures
}

// NeedsTableLock precedes the reads of record, which start with firstSpan. It is true at most once for a record.
func (starved *StarvedReads) NeedsTableLock(record *ReadRecord, firstSpan *pb.Span, mode pb.LockMode, uptime time.Duration) bool {
	if record.shape != 0 {
		return false
	}
	record.shape = xxh3.HashSeed(getSpanPrefix(firstSpan), uint64(len(record.FieldIndexes))<<8|uint64(mode))
	starved.mutex.Lock()
	defer starved.mutex.Unlock()
	failures := starved.byShape[record.shape]
	return failures.remainingLockCount > 0 && uptime-failures.lastUptime < starvationDuration
}

// RecordOutcome is given the result of the commit of an interactive transaction with reads.
func (starved *StarvedReads) RecordOutcome(reads *Records, err error, beginUptime, uptime time.Duration) {
	lacksSerialOrder := errors.Is(err, errNoSerialOrder)
	if err != nil && !lacksSerialOrder && !errors.Is(err, errReadChanged) && !errors.Is(err, errPhantom) || reads.IsEmpty() {
		return
	}
	records, addedCount := reads.listUnlockedRecords(), 1
	rowCount, shapes := 0, map[uint64]bool{}
	for _, record := range records {
		rowCount, shapes[record.shape] = rowCount+record.rowCount, true
	}
	if lacksSerialOrder && rowCount >= minLargeRowCount {
		addedCount = starvedFailureCount
	} else if lacksSerialOrder {
		addedCount = serialFailureWeight
	}
	starved.mutex.Lock()
	defer starved.mutex.Unlock()
	if starved.byShape == nil || len(starved.byShape) >= maxStarvedReadCount {
		starved.byShape = map[uint64]readFailures{}
	}
	for shape := range shapes {
		switch failures := starved.byShape[shape]; {
		case err != nil:
			starved.byShape[shape] = failures.addFailures(addedCount, beginUptime, uptime)
		case failures.remainingLockCount > 0:
			failures.remainingLockCount--
			starved.byShape[shape] = failures
		default:
			delete(starved.byShape, shape)
		}
	}
}
