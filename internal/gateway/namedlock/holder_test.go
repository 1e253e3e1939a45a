package namedlock

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
)

const testTTL = 10 * time.Second

// faultyStore loses renewals, or delays one Commit after reporting an error.
type faultyStore struct {
	metakv.Store
	isPartitioned    atomic.Bool
	delaysNextCommit bool
	delayedCommit    func() (metakv.CommitResult, error)
}

func (store *faultyStore) RenewLease(ctx context.Context, lease metakv.LeaseID) error {
	if store.isPartitioned.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	return store.Store.RenewLease(ctx, lease)
}

func (store *faultyStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	runCommit := func() (metakv.CommitResult, error) { return store.Store.Commit(ctx, conditions, operations...) }
	if !store.delaysNextCommit {
		return runCommit()
	}
	store.delaysNextCommit, store.delayedCommit = false, runCommit
	return metakv.CommitResult{}, errors.New("connection reset")
}

func newHolder(t *testing.T, store metakv.Store, heldName string, onExpiry func()) *Holder {
	holder := &Holder{Store: store, TTL: testTTL, ConnectionID: 7, OnExpiry: onExpiry}
	t.Cleanup(func() {
		holder.ReleaseAllLocks()
		holder.FinishStatement()
	})
	requireLock(t, holder, heldName)
	return holder
}

func requireLock(t *testing.T, holder *Holder, name string) {
	isAcquired, err := holder.AcquireLock(t.Context(), name, time.Minute)
	require.NoError(t, err)
	require.True(t, isAcquired)
	holder.FinishStatement()
}

func TestPartitionedHolderEndsBeforeItsLockIsReassigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &faultyStore{Store: metakvtest.NewMemory(concurrency.System)}
		var isEnded atomic.Bool
		first := newHolder(t, store, "first", func() { isEnded.Store(true) })
		time.Sleep(3 * testTTL)
		require.NoError(t, first.CheckLease())
		store.isPartitioned.Store(true)
		requireLock(t, newHolder(t, store.Store, "second", t.Fail), "first")
		require.True(t, isEnded.Load())
		require.ErrorIs(t, first.CheckLease(), ErrLeaseExpired)
	})
}

func TestDelayedAcquisitionCannotApplyAfterRelease(t *testing.T) {
	store := &faultyStore{Store: metakvtest.NewMemory(concurrency.System)}
	holder := newHolder(t, store, "first", t.Fail)
	store.delaysNextCommit = true
	requireLock(t, holder, "second")
	require.True(t, holder.ReleaseLock("second"))
	holder.FinishStatement()
	result, err := store.delayedCommit()
	require.NoError(t, err)
	require.False(t, result.IsApplied)
}

func TestLastWaiterOfACycleGetsADeadlockError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := metakvtest.NewMemory(concurrency.System)
		first, second := newHolder(t, store, "first", t.Fail), newHolder(t, store, "second", t.Fail)
		outcome := make(chan bool)
		go func() {
			isAcquired, _ := first.AcquireLock(t.Context(), "second", time.Minute)
			outcome <- isAcquired
		}()
		synctest.Wait()
		_, err := second.AcquireLock(t.Context(), "first", time.Minute)
		require.ErrorContains(t, err, "3058")
		second.ReleaseAllLocks()
		second.FinishStatement()
		require.True(t, <-outcome)
	})
}

func TestCycleThroughLocksReleasedInTheStatementIsADeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := metakvtest.NewMemory(concurrency.System)
		first, second := newHolder(t, store, "first", t.Fail), newHolder(t, store, "second", t.Fail)
		first.ReleaseLock("first")
		second.ReleaseLock("second")
		outcome := make(chan bool, 1)
		go func() {
			isAcquired, _ := first.AcquireLock(t.Context(), "second", time.Minute)
			outcome <- isAcquired
		}()
		synctest.Wait()
		_, err := second.AcquireLock(t.Context(), "first", time.Minute)
		second.FinishStatement()
		isAcquired := <-outcome
		require.ErrorContains(t, err, "3058")
		require.True(t, isAcquired)
	})
}

func TestWaitersAcquireInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 20
		store := metakvtest.NewMemory(concurrency.System)
		owner := newHolder(t, store, "shared", t.Fail)
		acquisitions := make(chan int, waiterCount)
		for index := range waiterCount {
			// Its other lock keeps the lease of a waiter that times out.
			waiter := newHolder(t, store, strconv.Itoa(index), t.Fail)
			go func() {
				if isAcquired, _ := waiter.AcquireLock(t.Context(), "shared", []time.Duration{time.Hour, time.Second}[index%2]); isAcquired {
					acquisitions <- index
					waiter.ReleaseLock("shared")
				}
				waiter.FinishStatement()
			}()
			synctest.Wait()
		}
		time.Sleep(2 * time.Second)
		releaseTime := time.Now()
		owner.ReleaseLock("shared")
		owner.FinishStatement()
		requireLock(t, owner, "shared")
		synctest.Wait()
		require.Less(t, time.Since(releaseTime), time.Second)
		require.Len(t, acquisitions, waiterCount/2)
		for index := 0; index < waiterCount; index += 2 {
			require.Equal(t, index, <-acquisitions)
		}
	})
}

// observedStore calls beforeList before each List.
type observedStore struct {
	metakv.Store
	beforeList func()
}

func (store observedStore) List(ctx context.Context, prefix string) ([]metakv.Entry, int64, error) {
	store.beforeList()
	return store.Store.List(ctx, prefix)
}

func TestQueueIsReadWithoutAdmissionSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := metakvtest.NewMemory(concurrency.System)
		newHolder(t, store, "job", func() {})
		waiter := newHolder(t, store, "other", func() {})
		var isWaiting bool
		waitStates := map[bool]int{}
		waiter.Store = observedStore{store, func() { waitStates[isWaiting]++ }}
		isAcquired, err := waiter.AcquireLock(concurrency.WithWaitHandler(t.Context(), func() func() {
			isWaiting = true
			return func() { isWaiting = false }
		}), "job", time.Second)
		require.NoError(t, err)
		require.False(t, isAcquired)
		require.Positive(t, waitStates[true])
		require.Zero(t, waitStates[false])
	})
}

func TestReadsOfOneQueueAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, limiter, isUnblocked := metakvtest.NewMemory(concurrency.System), new(ReadLimiter), make(chan struct{})
		var readCount atomic.Int64
		var waiters errgroup.Group
		for index, name := range append(slices.Repeat([]string{"job"}, 20), "other") {
			waiter := newHolder(t, store, strconv.Itoa(index), func() {})
			waiter.ReadLimiter, waiter.Store = limiter, observedStore{store, func() { readCount.Add(1); <-isUnblocked }}
			waiters.Go(func() error {
				_, err := waiter.AcquireLock(t.Context(), name, 0)
				return err
			})
		}
		synctest.Wait()
		blockedCount := readCount.Load()
		close(isUnblocked)
		require.NoError(t, waiters.Wait())
		require.EqualValues(t, 2, blockedCount)
	})
}

func TestSimultaneousWaitsOfACycleFailOneSession(t *testing.T) {
	for _, sessionCount := range []int{2, 3, 5} {
		synctest.Test(t, func(t *testing.T) {
			// The delays before and after each List let every session read the complete cycle.
			store := observedStore{slowListStore{metakvtest.NewMemory(concurrency.System)}, func() { time.Sleep(time.Millisecond) }}
			var holders []*Holder
			for index := range sessionCount {
				holders = append(holders, newHolder(t, store, strconv.Itoa(index), t.Fail))
			}
			var acquisitionCount atomic.Int64
			var sessions errgroup.Group
			for index, holder := range holders {
				sessions.Go(func() error {
					isAcquired, err := holder.AcquireLock(t.Context(), strconv.Itoa((index+1)%sessionCount), time.Minute)
					if isAcquired {
						acquisitionCount.Add(1)
					}
					holder.ReleaseAllLocks()
					holder.FinishStatement()
					return err
				})
			}
			require.ErrorContains(t, sessions.Wait(), "3058")
			require.EqualValues(t, sessionCount-1, acquisitionCount.Load())
		})
	}
}
