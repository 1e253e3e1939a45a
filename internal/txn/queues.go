package txn

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/concurrency"
)

const (
	// After maxConsecutiveCommitCount commits, a queue pauses for twice the time that one takes. It
	// starts its next transaction first, and would otherwise always win against explicit transactions, which do not queue.
	maxConsecutiveCommitCount = 64
	maxYieldDuration          = 50 * time.Millisecond
)

// grant is what a waiter receives with its key. At most one field is set.
type grant struct {
	// group is joined by the waiter.
	group *commitGroup
	// row saves the waiter a read.
	row *knownRow
}

type keyWaiter struct {
	plan    RetryPlan
	granted concurrency.Event
	grant   grant
}

type keyQueue struct {
	// waiters ascend by sequence.
	waiters                []*keyWaiter
	consecutiveCommitCount int
	acquireTime            time.Time
	// holdDuration is how long the last holder that committed held the key.
	holdDuration time.Duration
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

// acquireKeys acquires all keys of plan or none, in ascending order, which prevents deadlock.
func (set *keyQueues) acquireKeys(ctx context.Context, plan RetryPlan) (granted grant, err error) {
	for index, key := range plan.RowKeys {
		if granted, err = set.acquireKey(ctx, key, plan); err != nil {
			set.releaseKeys(plan.RowKeys[:index], false, nil)
			return grant{}, err
		}
	}
	return granted, nil
}

func (set *keyQueues) acquireKey(ctx context.Context, key []byte, plan RetryPlan) (grant, error) {
	set.mutex.Lock()
	queue := set.queues[string(key)]
	if queue == nil {
		set.queues[string(key)] = &keyQueue{acquireTime: set.runtime.Now()}
		set.mutex.Unlock()
		return grant{}, nil
	}
	waiter := &keyWaiter{plan: plan, granted: set.runtime.NewEvent()}
	position, _ := slices.BinarySearchFunc(queue.waiters, plan.sequence, func(other *keyWaiter, sequence uint64) int {
		return cmp.Compare(other.plan.sequence, sequence)
	})
	queue.waiters = slices.Insert(queue.waiters, position, waiter)
	set.mutex.Unlock()
	set.hotRows.SetHot(key, true)
	err := waiter.granted.Wait(ctx)
	set.mutex.Lock()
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
	var yieldDuration time.Duration
	if queue.consecutiveCommitCount >= maxConsecutiveCommitCount {
		queue.consecutiveCommitCount, yieldDuration = 0, min(2*queue.holdDuration, maxYieldDuration)
	}
	queue.acquireTime = set.runtime.Now().Add(yieldDuration)
	set.mutex.Unlock()
	if err == nil && yieldDuration > 0 {
		waiter.grant.row = nil
		err = concurrency.Sleep(ctx, set.runtime, yieldDuration)
	}
	if err != nil {
		set.releaseKeys([][]byte{key}, false, nil)
	}
	return waiter.grant, err
}

// releaseKeys gives each key to its next waiter. row, if not nil, describes the only key.
func (set *keyQueues) releaseKeys(heldKeys [][]byte, hasCommitted bool, row *knownRow) {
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
		if next.grant.row = row; hasCommitted {
			queue.consecutiveCommitCount++
			queue.holdDuration = set.runtime.Now().Sub(queue.acquireTime)
		} else if row == nil {
			queue.consecutiveCommitCount = 0
		}
		next.granted.Set()
	}
}

// passKey gives a held key, with group, to the next waiter if that one can join it.
func (set *keyQueues) passKey(key []byte, group *commitGroup) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	queue := set.queues[string(key)]
	if len(queue.waiters) == 0 || !queue.waiters[0].plan.IsGroupable {
		return false
	}
	next := queue.waiters[0]
	queue.waiters, next.grant.group = queue.waiters[1:], group
	next.granted.Set()
	return true
}

func (set *keyQueues) isHeld(key []byte) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.queues[string(key)] != nil
}
