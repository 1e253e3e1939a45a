package txn

// A transaction can fail in every attempt if other writers always change what it reads.
// A gateway remembers the reads of such failures. The next open transactions with one of them first lock that read's table.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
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

// starvedReads is a hint. It is safe for concurrent use.
type starvedReads struct {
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

func (starved *starvedReads) isStarved(shape uint64, uptime time.Duration) bool {
	starved.mutex.Lock()
	defer starved.mutex.Unlock()
	failures := starved.byShape[shape]
	return failures.remainingLockCount > 0 && uptime-failures.lastUptime < starvationDuration
}

// recordReadOutcome is given the result of the commit of an interactive transaction.
func (transaction *Transaction) recordReadOutcome(err error) {
	lacksSerialOrder := errors.Is(err, errNoSerialOrder)
	if err != nil && !lacksSerialOrder && !errors.Is(err, errReadChanged) && !errors.Is(err, errPhantom) || transaction.interactive == nil || !transaction.HasReadRecords() {
		return
	}
	starved, records, addedCount := &transaction.client.starved, transaction.latestReads.listUnlockedRecords(), 1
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
			starved.byShape[shape] = failures.addFailures(addedCount, transaction.interactive.beginUptime, transaction.client.runtime.GetUptime())
		case failures.remainingLockCount > 0:
			failures.remainingLockCount--
			starved.byShape[shape] = failures
		default:
			delete(starved.byShape, shape)
		}
	}
}

// LockIfStarved precedes the reads of record, which start with firstSpan. If such reads are starved, it locks their
// table, which keeps them valid. It returns ErrStatementOutdated if the statement has read before that.
func (transaction *Transaction) LockIfStarved(ctx context.Context, record *ReadRecord, firstSpan *pb.Span, isShared bool) error {
	state, client := transaction.interactive, transaction.client
	if state == nil || record.shape != 0 {
		return nil
	}
	request := kvclient.LockRequest{Span: keys.MakeKeyspaceSpan(record.TableKeyspaceID)}
	if isShared {
		request.Mode = pb.LockMode_LOCK_MODE_SHARED
	}
	record.shape = xxh3.HashSeed(getSpanPrefix(firstSpan), uint64(len(record.FieldIndexes))<<8|uint64(request.Mode))
	if !client.starved.isStarved(record.shape, client.runtime.GetUptime()) || transaction.locks != nil && slices.Contains(transaction.locks.tableKeyspaceIDs, record.TableKeyspaceID) {
		return nil
	}
	locks := transaction.getRowLocks(rowLeaseDuration)
	locks.tableKeyspaceIDs = append(locks.tableKeyspaceIDs, record.TableKeyspaceID)
	if _, err := transaction.acquireLocks(ctx, request); err != nil {
		return err
	}
	if err := transaction.waitForCommits(ctx, request.Span); err != nil {
		return err
	}
	return transaction.expireStatementTimestamp()
}

// waitForCommits follows the lock of span. It waits for the transactions that have already prewritten a key in it, which wait for no row lock.
func (transaction *Transaction) waitForCommits(ctx context.Context, span *pb.Span) error {
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	kv := transaction.client.kv
	timestamp, err := kv.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	return convertError(kv.ScanLocks(ctx, span, timestamp, func(locks []*pb.Lock) (err error) {
		for backoff := (concurrency.Backoff{Limit: maintenanceInterval}); err == nil; {
			if locks, err = kv.ResolveLocks(ctx, locks); err != nil || len(locks) == 0 {
				break
			}
			err = backoff.Wait(ctx, transaction.client.runtime)
		}
		return err
	}))
}
