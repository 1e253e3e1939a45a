package namedlock

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
)

// grantCountingStore counts the leases.
type grantCountingStore struct {
	metakv.Store
	grantCount atomic.Int64
}

func (store *grantCountingStore) GrantLease(ctx context.Context, ttl time.Duration) (metakv.LeaseID, error) {
	store.grantCount.Add(1)
	return store.Store.GrantLease(ctx, ttl)
}

func TestOverflowingWaitersTimeOutWithoutLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, limiter := metakvtest.NewMemory(concurrency.System), new(ReadLimiter)
		newHolder(t, memory, "job", t.Fail)
		store := &grantCountingStore{Store: memory}
		var waiters errgroup.Group
		for index := range 2 * maxQueuedWaiterCount {
			waiters.Go(func() error {
				waiter := &Holder{Store: store, ReadLimiter: limiter, TTL: testTTL, OnExpiry: t.Fail}
				defer waiter.FinishStatement()
				timeout, startTime := time.Duration(2-index/maxQueuedWaiterCount)*time.Second, time.Now()
				isAcquired, err := waiter.AcquireLock(t.Context(), "job", timeout)
				assert.False(t, isAcquired)
				assert.Equal(t, timeout, time.Since(startTime))
				return err
			})
			synctest.Wait()
		}
		require.NoError(t, waiters.Wait())
		require.EqualValues(t, maxQueuedWaiterCount, store.grantCount.Load())
		require.Empty(t, limiter.readers)
	})
}

func TestOverflowingWaitersAcquireInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = maxQueuedWaiterCount + 40
		store, limiters := metakvtest.NewMemory(concurrency.System), new([2]ReadLimiter)
		owner := newHolder(t, store, "job", t.Fail)
		acquisitions := make(chan int, waiterCount)
		var waiters errgroup.Group
		for index := range waiterCount {
			waiter := &Holder{Store: store, ReadLimiter: &limiters[0], TTL: testTTL, OnExpiry: t.Fail}
			if index > maxQueuedWaiterCount && index%4 == 0 {
				// The other gateway's waiter enters the queue before earlier ones.
				waiter.ReadLimiter = &limiters[1]
			}
			waiters.Go(func() error {
				_, err := waiter.AcquireLock(t.Context(), "job", time.Hour)
				acquisitions <- index
				time.Sleep(time.Millisecond)
				waiter.ReleaseAllLocks()
				waiter.FinishStatement()
				return err
			})
			synctest.Wait()
		}
		owner.ReleaseAllLocks()
		owner.FinishStatement()
		require.NoError(t, waiters.Wait())
		for index := range waiterCount {
			require.Equal(t, index, <-acquisitions)
		}
	})
}

// listCountingStore counts the lists of the whole wait-for graph.
type listCountingStore struct {
	metakv.Store
	listCount atomic.Int64
}

func (store *listCountingStore) List(ctx context.Context, prefix string) ([]metakv.Entry, int64, error) {
	if prefix == keyPrefix {
		store.listCount.Add(1)
	}
	return store.Store.List(ctx, prefix)
}

func TestOverflowingLockHolderWaitsInMemoryAndInWaitForGraph(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, limiter := &listCountingStore{Store: metakvtest.NewMemory(concurrency.System)}, new(ReadLimiter)
		owner, last := newHolder(t, store, "job", t.Fail), newHolder(t, store, "other", t.Fail)
		owner.ReadLimiter, last.ReadLimiter = limiter, limiter
		var waiters, lastWaiter errgroup.Group
		startWait := func(group *errgroup.Group, waiter *Holder, timeout time.Duration) {
			group.Go(func() error {
				isAcquired, err := waiter.AcquireLock(t.Context(), "job", timeout)
				assert.False(t, isAcquired)
				return err
			})
			synctest.Wait()
		}
		for index := range maxQueuedWaiterCount {
			waiter := newHolder(t, store, fmt.Sprint("own_", index), t.Fail)
			waiter.ReadLimiter = limiter
			startWait(&waiters, waiter, 10*time.Second)
		}
		startWait(&lastWaiter, last, time.Second)
		entries, _, err := store.List(t.Context(), makeLockKey("job"))
		require.NoError(t, err)
		require.Len(t, entries, 1+maxQueuedWaiterCount)
		require.Zero(t, store.listCount.Load())

		_, err = owner.AcquireLock(t.Context(), "other", time.Minute)
		require.ErrorContains(t, err, "3058")
		owner.FinishStatement()
		require.NoError(t, lastWaiter.Wait())
		isAcquired, err := owner.AcquireLock(t.Context(), "other", time.Second)
		require.NoError(t, err, "the edge has outlasted its wait")
		require.False(t, isAcquired)

		require.True(t, owner.ReleaseLock("job"))
		requireLock(t, owner, "job")

		lastWaiter.Go(func() error {
			_, err := owner.AcquireLock(t.Context(), "other", time.Second)
			return err
		})
		synctest.Wait()
		_, err = last.AcquireLock(t.Context(), "job", time.Minute)
		require.ErrorContains(t, err, "3058")
		require.NoError(t, errors.Join(lastWaiter.Wait(), waiters.Wait()))
	})
}
