package dataservice

import (
	"context"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// lockWaitTimeout bounds a request's total wait for locks. The client then checks their transactions.
	lockWaitTimeout   = 20 * time.Millisecond
	lockWaitSlotCount = 4096
)

// lockWaitTable wakes requests when this store has resolved a lock on their key. It is a hint: a
// collision or a change of leader causes a needless retry or a timeout.
type lockWaitTable [lockWaitSlotCount]lockWaitSlot

type lockWaitSlot struct {
	mutex sync.Mutex
	// resolvedTimestamp is the start timestamp of the last lock resolved, for a waiter that comes late.
	resolvedTimestamp uint64
	resolved          concurrency.Event
	// lastCommit is the last lazy commit that has arrived. It may not be applied yet.
	lastCommit struct{ startTimestamp, commitTimestamp uint64 }
}

func (table *lockWaitTable) findSlot(key []byte) *lockWaitSlot {
	return &table[xxh3.Hash(key)%lockWaitSlotCount]
}

func (table *lockWaitTable) notifyResolved(startTimestamp uint64, keys ...[]byte) {
	for _, key := range keys {
		slot := table.findSlot(key)
		slot.mutex.Lock()
		slot.resolvedTimestamp = startTimestamp
		if slot.resolved != nil {
			slot.resolved.Set()
			slot.resolved = nil
		}
		slot.mutex.Unlock()
	}
}

// recordCommit lets reads pass the locks of a commit that has yet to be replicated.
func (table *lockWaitTable) recordCommit(request *pb.ResolveRequest) {
	for _, key := range request.Keys {
		slot := table.findSlot(key)
		slot.mutex.Lock()
		slot.lastCommit.startTimestamp, slot.lastCommit.commitTimestamp = request.StartTimestamp, request.CommitTimestamp
		slot.mutex.Unlock()
	}
	table.notifyResolved(request.StartTimestamp, request.Keys...)
}

// findCommit is mvcc.View.FindCommit.
func (table *lockWaitTable) findCommit(key []byte, startTimestamp uint64) uint64 {
	slot := table.findSlot(key)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.lastCommit.startTimestamp != startTimestamp {
		return 0
	}
	return slot.lastCommit.commitTimestamp
}

// notifyApplied wakes the waiters for all locks that command has resolved.
func (table *lockWaitTable) notifyApplied(command *pb.DataCommand, response *pb.KVResponse) {
	for _, request := range command.Resolutions {
		table.notifyResolved(request.StartTimestamp, request.Keys...)
	}
	if request := command.GetResolve(); request != nil {
		table.notifyResolved(request.StartTimestamp, request.Keys...)
	}
	if request := command.GetCheckTransaction(); request != nil && response.TransactionStatus.GetState() == pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK {
		table.notifyResolved(request.StartTimestamp, request.PrimaryKey)
	}
}

// waitForRelease returns true if the lock may have been resolved within timeout. It calls
// beforeWait once it cannot miss a notification. previousLock, which may be nil, has blocked the previous attempt.
func (table *lockWaitTable) waitForRelease(ctx context.Context, runtime concurrency.Runtime, lock, previousLock *pb.Lock,
	timeout time.Duration, beforeWait func(),
) bool {
	if timeout <= 0 {
		return false
	}
	slot := table.findSlot(lock.Key)
	slot.mutex.Lock()
	// A lock that has outlasted the hint shares its slot with another key, or was written after its resolve.
	if slot.resolvedTimestamp == lock.StartTimestamp && !lock.EqualVT(previousLock) {
		slot.mutex.Unlock()
		return true
	}
	if slot.resolved == nil {
		slot.resolved = runtime.NewEvent()
	}
	resolved := slot.resolved
	slot.mutex.Unlock()
	beforeWait()
	ctx, cancel := runtime.WithTimeout(ctx, timeout)
	defer cancel()
	return resolved.Wait(ctx) == nil
}
