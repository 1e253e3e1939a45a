package locks

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// A row for which minHotWaiterCount retries wait is hot: sharing commits then pays for forwarding.
const minHotWaiterCount = 2

// KnownRow is the state of a row that the last holder of its key read and did not write. The next holder
// uses it as a speculative read, so that statements which change nothing do not wait for each other's reads.
type KnownRow struct {
	Pairs             []*pb.KeyValue
	ConflictTimestamp uint64
}

// Grant is what a waiter receives with its key. At most one field is queues.
type Grant struct {
	// Group is the argument of PassKey.
	Group any
	// Row saves the waiter a read.
	Row *KnownRow
}

type keyWaiter struct {
	sequence       uint64
	deadlineUptime time.Duration
	isExpired      bool
	granted        concurrency.Event
	grant          Grant
}

type keyQueue struct {
	// waiters ascend by sequence.
	waiters []*keyWaiter
	// grantUptime is when the holder, or the first member of its group, received the key.
	grantUptime time.Duration
}

// Queues are mutexes by key that serve the oldest statement first, so that one which loses to
// another gateway keeps its position.
type Queues struct {
	runtime      concurrency.Runtime
	hotRows      *HotRows
	lastSequence atomic.Uint64

	mutex sync.Mutex
	// byKey has an entry for each key that is held.
	byKey map[string]*keyQueue
}

// NewQueues returns the queues of a new client.
func NewQueues(runtime concurrency.Runtime) *Queues {
	return &Queues{runtime: runtime, hotRows: &HotRows{runtime: runtime, creationTime: runtime.Now()}, byKey: map[string]*keyQueue{}}
}

// GetHotRows returns the rows that the client knows to be contended.
func (queues *Queues) GetHotRows() *HotRows { return queues.hotRows }

// StartRetry makes plan that of the next attempt. If it is groupable, StartRetry waits for its row, which the caller must release or pass on.
// newestTimestamp is that of the client.
func (queues *Queues) StartRetry(ctx context.Context, plan *RetryPlan, newestTimestamp uint64) (Grant, error) {
	if !plan.IsRetry() {
		plan.sequence = queues.lastSequence.Add(1)
	}
	if plan.firstTimestamp, plan.queuedDuration = cmp.Or(plan.firstTimestamp, newestTimestamp), 0; !plan.IsGroupable {
		return Grant{}, nil
	}
	startUptime := queues.runtime.GetUptime()
	granted, err := queues.acquireKey(ctx, *plan)
	plan.queuedDuration = queues.runtime.GetUptime() - startUptime
	return granted, err
}

func (queues *Queues) acquireKey(ctx context.Context, plan RetryPlan) (Grant, error) {
	key := plan.RowKeys[0]
	queues.mutex.Lock()
	queue := queues.byKey[string(key)]
	if queue == nil {
		queues.byKey[string(key)] = &keyQueue{grantUptime: queues.runtime.GetUptime()}
		queues.mutex.Unlock()
		return Grant{}, nil
	}
	waiter := &keyWaiter{sequence: plan.sequence, deadlineUptime: queues.runtime.GetUptime() + plan.getLockTimeout(), granted: queues.runtime.NewEvent()}
	position, _ := slices.BinarySearchFunc(queue.waiters, plan.sequence, func(other *keyWaiter, sequence uint64) int {
		return cmp.Compare(other.sequence, sequence)
	})
	queue.waiters = slices.Insert(queue.waiters, position, waiter)
	if len(queue.waiters) >= minHotWaiterCount {
		queues.hotRows.SetHot(key, true)
	}
	isStalled := queues.runtime.GetUptime()-queue.grantUptime >= minStalledWait
	queues.mutex.Unlock()
	if isStalled {
		defer concurrency.BeginWait(ctx)()
	}
	err := waiter.granted.Wait(ctx)
	queues.mutex.Lock()
	if waiter.isExpired {
		queues.mutex.Unlock()
		return Grant{}, plan.makeTimeoutError()
	}
	if waiter.grant.Group != nil {
		// A group depends on this member even if ctx has ended.
		queues.mutex.Unlock()
		return waiter.grant, nil
	}
	if err != nil && slices.Contains(queue.waiters, waiter) {
		queue.waiters = slices.DeleteFunc(queue.waiters, func(other *keyWaiter) bool { return other == waiter })
		queues.mutex.Unlock()
		return Grant{}, err
	}
	queues.mutex.Unlock()
	if err != nil {
		queues.ReleaseKeys([][]byte{key}, nil)
	}
	return waiter.grant, err
}

// expireWaiters is called while the holder of key, if any, waits for its row lock. That saves each waiter a timer.
func (queues *Queues) expireWaiters(key []byte) {
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	if queue, now := queues.byKey[string(key)], queues.runtime.GetUptime(); queue != nil {
		queue.waiters = slices.DeleteFunc(queue.waiters, func(waiter *keyWaiter) bool {
			if waiter.isExpired = now >= waiter.deadlineUptime; waiter.isExpired {
				waiter.granted.Set()
			}
			return waiter.isExpired
		})
	}
}

// ReleaseKeys gives each key to its next waiter. row, if not nil, describes the only key.
func (queues *Queues) ReleaseKeys(heldKeys [][]byte, row *KnownRow) {
	if len(heldKeys) == 0 {
		return
	}
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	for _, key := range heldKeys {
		queue := queues.byKey[string(key)]
		if len(queue.waiters) == 0 {
			delete(queues.byKey, string(key))
			continue
		}
		next := queue.waiters[0]
		queue.waiters = queue.waiters[1:]
		next.grant.Row, queue.grantUptime = row, queues.runtime.GetUptime()
		next.granted.Set()
	}
}

// PassKey gives a held key, with group, to the next waiter, if any.
func (queues *Queues) PassKey(key []byte, group any) bool {
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	queue := queues.byKey[string(key)]
	if len(queue.waiters) == 0 {
		return false
	}
	next := queue.waiters[0]
	queue.waiters, next.grant.Group = queue.waiters[1:], group
	next.granted.Set()
	return true
}
