package txn

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"rangefill/internal/concurrency"
)

const (
	// After maxConsecutiveCommitCount commits, a queue pauses for half the time that one takes. The
	// gateway that wins a hot row starts its next transaction first, and would otherwise always win.
	maxConsecutiveCommitCount = 2
	maxYieldDuration          = 20 * time.Millisecond
)

// retryPlan says how to repeat a transaction after a conflict.
type retryPlan struct {
	// keys are the ascending rows for which the retry queues.
	keys [][]byte
	// firstTimestamp is the start timestamp of the first attempt, which orders the queues.
	firstTimestamp uint64
	// isGroupable marks a short transaction that changes the row keys[0], and reads or writes no other.
	isGroupable bool
}

type keyWaiter struct {
	plan    retryPlan
	granted concurrency.Event
	// group is set before granted if the waiter is to join one.
	group *commitGroup
}

type keyQueue struct {
	// waiters ascend by firstTimestamp.
	waiters                []*keyWaiter
	consecutiveCommitCount int
	acquireTime            time.Time
	// holdDuration is how long the last holder held the key.
	holdDuration time.Duration
}

// keyQueues are mutexes by key that serve the oldest statement first, so that one which loses to
// another gateway keeps its position.
type keyQueues struct {
	runtime concurrency.Runtime
	mutex   sync.Mutex
	// queues has an entry for each key that is held.
	queues map[string]*keyQueue
}

// acquireKeys acquires all keys of plan or none, in ascending order, which prevents deadlock. If it
// returns a group, the caller is that group's newest member.
func (set *keyQueues) acquireKeys(ctx context.Context, plan retryPlan) (group *commitGroup, err error) {
	for index, key := range plan.keys {
		if group, err = set.acquireKey(ctx, key, plan); err != nil {
			set.releaseKeys(plan.keys[:index], false)
			return nil, err
		}
	}
	return group, nil
}

func (set *keyQueues) acquireKey(ctx context.Context, key []byte, plan retryPlan) (*commitGroup, error) {
	set.mutex.Lock()
	queue := set.queues[string(key)]
	if queue == nil {
		set.queues[string(key)] = &keyQueue{acquireTime: set.runtime.Now()}
		set.mutex.Unlock()
		return nil, nil
	}
	waiter := &keyWaiter{plan: plan, granted: set.runtime.NewEvent()}
	position, _ := slices.BinarySearchFunc(queue.waiters, plan.firstTimestamp, func(other *keyWaiter, timestamp uint64) int {
		return cmp.Compare(other.plan.firstTimestamp, timestamp)
	})
	queue.waiters = slices.Insert(queue.waiters, position, waiter)
	set.mutex.Unlock()
	err := waiter.granted.Wait(ctx)
	set.mutex.Lock()
	if waiter.group != nil {
		// The group depends on this member even if ctx has ended.
		set.mutex.Unlock()
		return waiter.group, nil
	}
	if err != nil && slices.Contains(queue.waiters, waiter) {
		queue.waiters = slices.DeleteFunc(queue.waiters, func(other *keyWaiter) bool { return other == waiter })
		set.mutex.Unlock()
		return nil, err
	}
	var yieldDuration time.Duration
	if queue.consecutiveCommitCount >= maxConsecutiveCommitCount {
		queue.consecutiveCommitCount, yieldDuration = 0, min(queue.holdDuration/2, maxYieldDuration)
	}
	queue.acquireTime = set.runtime.Now().Add(yieldDuration)
	set.mutex.Unlock()
	if err == nil && yieldDuration > 0 {
		err = concurrency.Sleep(ctx, set.runtime, yieldDuration)
	}
	if err != nil {
		set.releaseKeys([][]byte{key}, false)
	}
	return nil, err
}

func (set *keyQueues) releaseKeys(heldKeys [][]byte, hasCommitted bool) {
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
		if queue.consecutiveCommitCount++; !hasCommitted {
			queue.consecutiveCommitCount = 0
		}
		queue.holdDuration = set.runtime.Now().Sub(queue.acquireTime)
		queue.waiters[0].granted.Set()
		queue.waiters = queue.waiters[1:]
	}
}

// passKey gives a held key, with group, to the next waiter if that one can join it. A waiter can if
// it began before the group's snapshot was taken, which is then recent enough for it.
func (set *keyQueues) passKey(key []byte, group *commitGroup) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	queue := set.queues[string(key)]
	if len(queue.waiters) == 0 {
		return false
	}
	next := queue.waiters[0]
	if !next.plan.isGroupable || next.plan.firstTimestamp > group.startTimestamp {
		return false
	}
	queue.waiters, next.group = queue.waiters[1:], group
	next.granted.Set()
	return true
}

func (set *keyQueues) isHeld(key []byte) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.queues[string(key)] != nil
}
