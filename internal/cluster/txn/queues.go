package txn

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
)

// A row for which minHotWaiterCount retries wait is hot: sharing commits then pays for forwarding.
const minHotWaiterCount = 2

// grant is what a waiter receives with its key. At most one field is set.
type grant struct {
	// group is joined by the waiter.
	group *commitGroup
	// row saves the waiter a read.
	row *knownRow
}

type keyWaiter struct {
	sequence       uint64
	deadlineUptime time.Duration
	isExpired      bool
	granted        concurrency.Event
	grant          grant
}

type keyQueue struct {
	// waiters ascend by sequence.
	waiters []*keyWaiter
	// grantUptime is when the holder, or the first member of its group, received the key.
	grantUptime time.Duration
}

// keyQueues are mutexes by key that serve the oldest statement first, so that one which loses to
// another gateway keeps its position.
type keyQueues struct {
	runtime      concurrency.Runtime
	hotRows      *HotRows
	lastSequence atomic.Uint64

	mutex sync.Mutex
	// queues has an entry for each key that is held.
	queues map[string]*keyQueue
}

func newKeyQueues(runtime concurrency.Runtime) *keyQueues {
	return &keyQueues{runtime: runtime, hotRows: &HotRows{runtime: runtime, creationTime: runtime.Now()}, queues: map[string]*keyQueue{}}
}

// acquireKey waits for the row of plan, which is groupable.
func (set *keyQueues) acquireKey(ctx context.Context, plan RetryPlan) (grant, error) {
	key := plan.RowKeys[0]
	set.mutex.Lock()
	queue := set.queues[string(key)]
	if queue == nil {
		set.queues[string(key)] = &keyQueue{grantUptime: set.runtime.GetUptime()}
		set.mutex.Unlock()
		return grant{}, nil
	}
	waiter := &keyWaiter{sequence: plan.sequence, deadlineUptime: set.runtime.GetUptime() + plan.getLockTimeout(), granted: set.runtime.NewEvent()}
	position, _ := slices.BinarySearchFunc(queue.waiters, plan.sequence, func(other *keyWaiter, sequence uint64) int {
		return cmp.Compare(other.sequence, sequence)
	})
	queue.waiters = slices.Insert(queue.waiters, position, waiter)
	if len(queue.waiters) >= minHotWaiterCount {
		set.hotRows.SetHot(key, true)
	}
	isStalled := set.runtime.GetUptime()-queue.grantUptime >= minStalledWait
	set.mutex.Unlock()
	if isStalled {
		defer concurrency.BeginWait(ctx)()
	}
	err := waiter.granted.Wait(ctx)
	set.mutex.Lock()
	if waiter.isExpired {
		set.mutex.Unlock()
		return grant{}, plan.makeTimeoutError()
	}
	if waiter.grant.group != nil {
		// A group depends on this member even if ctx has ended.
		set.mutex.Unlock()
		return waiter.grant, nil
	}
	if err != nil && slices.Contains(queue.waiters, waiter) {
		queue.waiters = slices.DeleteFunc(queue.waiters, func(other *keyWaiter) bool { return other == waiter })
		set.mutex.Unlock()
		return grant{}, err
	}
	set.mutex.Unlock()
	if err != nil {
		set.releaseKeys([][]byte{key}, nil)
	}
	return waiter.grant, err
}

// expireWaiters is called while the holder of key, if any, waits for its row lock. That saves each waiter a timer.
func (set *keyQueues) expireWaiters(key []byte) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if queue, now := set.queues[string(key)], set.runtime.GetUptime(); queue != nil {
		queue.waiters = slices.DeleteFunc(queue.waiters, func(waiter *keyWaiter) bool {
			if waiter.isExpired = now >= waiter.deadlineUptime; waiter.isExpired {
				waiter.granted.Set()
			}
			return waiter.isExpired
		})
	}
}

// releaseKeys gives each key to its next waiter. row, if not nil, describes the only key.
func (set *keyQueues) releaseKeys(heldKeys [][]byte, row *knownRow) {
	if len(heldKeys) == 0 {
		return
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, key := range heldKeys {
		queue := set.queues[string(key)]
		if len(queue.waiters) == 0 {
			delete(set.queues, string(key))
			continue
		}
		next := queue.waiters[0]
		queue.waiters = queue.waiters[1:]
		next.grant.row, queue.grantUptime = row, set.runtime.GetUptime()
		next.granted.Set()
	}
}

// passKey gives a held key, with group, to the next waiter, if any.
func (set *keyQueues) passKey(key []byte, group *commitGroup) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	queue := set.queues[string(key)]
	if len(queue.waiters) == 0 {
		return false
	}
	next := queue.waiters[0]
	queue.waiters, next.grant.group = queue.waiters[1:], group
	next.granted.Set()
	return true
}
