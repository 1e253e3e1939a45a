package txn

import (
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

type keyQueue struct {
	waiters     []concurrency.Event
	grantCount  int
	acquireTime time.Time
	// holdDuration is how long the last holder held the key.
	holdDuration time.Duration
}

// keyQueues are first-in, first-out mutexes by key. They affect only progress.
type keyQueues struct {
	runtime concurrency.Runtime
	mutex   sync.Mutex
	// queues has an entry for each key that is held.
	queues map[string]*keyQueue
}

func (set *keyQueues) acquireKey(ctx context.Context, key []byte) error {
	set.mutex.Lock()
	queue := set.queues[string(key)]
	if queue == nil {
		set.queues[string(key)] = &keyQueue{acquireTime: set.runtime.Now()}
		set.mutex.Unlock()
		return nil
	}
	granted := set.runtime.NewEvent()
	queue.waiters = append(queue.waiters, granted)
	set.mutex.Unlock()
	err := granted.Wait(ctx)
	set.mutex.Lock()
	if index := slices.Index(queue.waiters, granted); index >= 0 {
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
	queue.waiters[0].Set()
	queue.waiters = queue.waiters[1:]
}

func (set *keyQueues) isHeld(key []byte) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.queues[string(key)] != nil
}
