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
	// After maxConsecutiveGrantCount holders, a queue pauses for about as long as a holder takes. The
	// gateway that wins a hot row starts its next transaction first, and would otherwise always win.
	maxConsecutiveGrantCount = 16
	maxYieldDuration         = 20 * time.Millisecond
)

type keyWaiter struct {
	firstTimestamp uint64
	granted        concurrency.Event
}

type keyQueue struct {
	// waiters ascend by firstTimestamp.
	waiters     []keyWaiter
	grantCount  int
	acquireTime time.Time
	// holdDuration is how long the last holder held the key.
	holdDuration time.Duration
}

// keyQueues are mutexes by key that serve the oldest statement first, so that one which loses to
// another gateway keeps its position. They affect only progress.
type keyQueues struct {
	runtime concurrency.Runtime
	mutex   sync.Mutex
	// queues has an entry for each key that is held.
	queues map[string]*keyQueue
}

// acquireKeys acquires all keys or none. Every caller passes ascending keys, which prevents deadlock.
func (set *keyQueues) acquireKeys(ctx context.Context, sortedKeys [][]byte, firstTimestamp uint64) error {
	for index, key := range sortedKeys {
		if err := set.acquireKey(ctx, key, firstTimestamp); err != nil {
			set.releaseKeys(sortedKeys[:index])
			return err
		}
	}
	return nil
}

func (set *keyQueues) releaseKeys(heldKeys [][]byte) {
	for _, key := range heldKeys {
		set.releaseKey(key)
	}
}

func (set *keyQueues) acquireKey(ctx context.Context, key []byte, firstTimestamp uint64) error {
	set.mutex.Lock()
	queue := set.queues[string(key)]
	if queue == nil {
		set.queues[string(key)] = &keyQueue{acquireTime: set.runtime.Now()}
		set.mutex.Unlock()
		return nil
	}
	waiter := keyWaiter{firstTimestamp: firstTimestamp, granted: set.runtime.NewEvent()}
	position, _ := slices.BinarySearchFunc(queue.waiters, firstTimestamp, func(other keyWaiter, timestamp uint64) int {
		return cmp.Compare(other.firstTimestamp, timestamp)
	})
	queue.waiters = slices.Insert(queue.waiters, position, waiter)
	set.mutex.Unlock()
	err := waiter.granted.Wait(ctx)
	set.mutex.Lock()
	if index := slices.Index(queue.waiters, waiter); index >= 0 {
		queue.waiters = slices.Delete(queue.waiters, index, index+1)
		set.mutex.Unlock()
		return err
	}
	queue.grantCount++
	var yieldDuration time.Duration
	if queue.grantCount%maxConsecutiveGrantCount == 0 {
		yieldDuration = min(queue.holdDuration, maxYieldDuration)
	}
	queue.acquireTime = set.runtime.Now().Add(yieldDuration)
	set.mutex.Unlock()
	if err == nil && yieldDuration > 0 {
		err = concurrency.Sleep(ctx, set.runtime, yieldDuration)
	}
	if err != nil {
		set.releaseKey(key)
	}
	return err
}

func (set *keyQueues) releaseKey(key []byte) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	queue := set.queues[string(key)]
	if len(queue.waiters) == 0 {
		delete(set.queues, string(key))
		return
	}
	queue.holdDuration = set.runtime.Now().Sub(queue.acquireTime)
	queue.waiters[0].granted.Set()
	queue.waiters = queue.waiters[1:]
}

func (set *keyQueues) isHeld(key []byte) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.queues[string(key)] != nil
}
