package blockscan

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A gateway is busy if it starts more statements per second than maxIdleStatementRate. A scan cancels
	// statementsPerScan of them, which covers its own and those of its transaction.
	maxIdleStatementRate = 100
	statementsPerScan    = 4
	trafficInterval      = 100 * time.Millisecond
	// A read gives up its slot after maxReadSlotDuration, so that an unavailable range delays no other scan.
	maxReadSlotDuration = 50 * time.Millisecond
)

// The runtime polls the network promptly only on an idle processor, so scans never evaluate on all of them.
// Reads are limited too, because decrypting and copying their pages takes place outside of threadSlots and of the stores' admission.
var (
	threadSlots = newSlotPool(maxThreadCount*3/4, maxThreadCount/4)
	readSlots   = newSlotPool(maxStreamCount*maxThreadCount, maxThreadCount/4)
)

var traffic struct {
	statementCount atomic.Int64
	mutex          sync.Mutex
	intervalStart  time.Time
	isBusy         bool
}

// CountStatement records that the gateway has started a statement.
func CountStatement() { traffic.statementCount.Add(1) }

func isGatewayBusy() bool {
	traffic.mutex.Lock()
	defer traffic.mutex.Unlock()
	if duration := time.Since(traffic.intervalStart); duration >= trafficInterval {
		traffic.intervalStart, traffic.isBusy = time.Now(), float64(traffic.statementCount.Swap(0)) > maxIdleStatementRate*duration.Seconds()
	}
	return traffic.isBusy
}

// slotPool admits the tasks of all scans in order of arrival, and fewer at once while the gateway is busy.
type slotPool struct {
	semaphore                    *semaphore.Weighted
	idleSlotCount, busySlotCount int64
}

func newSlotPool(idleSlotCount, busySlotCount int) *slotPool {
	pool := &slotPool{idleSlotCount: int64(max(idleSlotCount, 1)), busySlotCount: int64(max(busySlotCount, 1))}
	pool.semaphore = semaphore.NewWeighted(pool.idleSlotCount * pool.busySlotCount)
	return pool
}

// acquireSlot waits for a slot or the end of ctx. In either case the caller passes the result to releaseSlot.
func (pool *slotPool) acquireSlot(ctx context.Context) (weight int64) {
	if weight = pool.busySlotCount; isGatewayBusy() {
		weight = pool.idleSlotCount
	}
	if pool.semaphore.Acquire(ctx, weight) != nil {
		return 0
	}
	return weight
}

func (pool *slotPool) releaseSlot(weight int64) { pool.semaphore.Release(weight) }
