package namedlock

import (
	"context"
	"hash/crc32"
	"slices"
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

// slowListStore delays the response of each List.
type slowListStore struct{ metakv.Store }

func (store slowListStore) List(ctx context.Context, prefix string) ([]metakv.Entry, int64, error) {
	defer time.Sleep(50 * time.Millisecond)
	return store.Store.List(ctx, prefix)
}

func TestManyWaitersReturnAtTheirTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, limiter := slowListStore{metakvtest.NewMemory(concurrency.System)}, new(ReadLimiter)
		newHolder(t, store, "job", t.Fail)
		startTime := time.Now()
		var waiters errgroup.Group
		for range 300 {
			waiters.Go(func() error {
				waiter := &Holder{Store: store, ReadLimiter: limiter, TTL: testTTL, OnExpiry: t.Fail}
				defer waiter.FinishStatement()
				isAcquired, err := waiter.AcquireLock(t.Context(), "job", time.Second)
				assert.False(t, isAcquired)
				return err
			})
		}
		require.NoError(t, waiters.Wait())
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}

func TestSessionsThatShareReadsExcludeEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, limiter := slowListStore{metakvtest.NewMemory(concurrency.System)}, new(ReadLimiter)
		var ownerCount atomic.Int64
		var sessions errgroup.Group
		for range 30 {
			sessions.Go(func() error {
				holder := &Holder{Store: store, ReadLimiter: limiter, TTL: testTTL, OnExpiry: t.Fail}
				isAcquired, err := holder.AcquireLock(t.Context(), "job", time.Hour)
				assert.True(t, isAcquired)
				assert.EqualValues(t, 1, ownerCount.Add(1))
				time.Sleep(time.Second)
				ownerCount.Add(-1)
				holder.ReleaseAllLocks()
				holder.FinishStatement()
				return err
			})
		}
		require.NoError(t, sessions.Wait())
	})
}

func TestQueueReadObservesEarlierWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, limiter, key := slowListStore{metakvtest.NewMemory(concurrency.System)}, new(ReadLimiter), makeLockKey("job")
		go func() { _, _, _ = limiter.readQueue(t.Context(), store, key) }()
		synctest.Wait()
		_, err := store.Commit(t.Context(), nil, metakv.Put(key, nil))
		require.NoError(t, err)
		entries, _, err := limiter.readQueue(t.Context(), store, key)
		require.NoError(t, err)
		require.Len(t, entries, 1)
	})
}

// countQueueReads returns the number of Lists that serve concurrent reads of keys, and checks each result.
func countQueueReads(t *testing.T, keys []string) int64 {
	memory, limiter := metakvtest.NewMemory(concurrency.System), new(ReadLimiter)
	var readCount atomic.Int64
	store := observedStore{slowListStore{memory}, func() { readCount.Add(1) }}
	var sessions errgroup.Group
	for _, key := range keys {
		_, err := memory.Commit(t.Context(), nil, metakv.Put(key, nil))
		require.NoError(t, err)
		sessions.Go(func() error {
			entries, _, err := limiter.readQueue(t.Context(), store, key)
			if assert.Len(t, entries, 1) {
				assert.Equal(t, key, entries[0].Key)
			}
			return err
		})
		synctest.Wait()
	}
	require.NoError(t, sessions.Wait())
	require.Empty(t, limiter.readers)
	return readCount.Load()
}

func TestKeysWithEqualHashesShareOnlyTheirOwnReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := []string{makeLockKey("plumless"), makeLockKey("buckeroo")}
		require.Equal(t, crc32.ChecksumIEEE([]byte(keys[0])), crc32.ChecksumIEEE([]byte(keys[1])))
		require.EqualValues(t, 4, countQueueReads(t, slices.Repeat(keys, 50)))
	})
}

func TestOneReadServesALimitedNumberOfSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The first List starts before the other sessions arrive, so it serves one.
		keys := slices.Repeat([]string{makeLockKey("job")}, maxSessionsPerRead+2)
		require.EqualValues(t, 2, countQueueReads(t, keys[1:]))
		require.EqualValues(t, 3, countQueueReads(t, keys))
	})
}
