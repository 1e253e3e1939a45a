package timestamp

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clockhistory"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
)

// slowStore delays each write before it applies, and again before its reply.
type slowStore struct {
	metakv.Store
	delay atomic.Int64
}

func (store *slowStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (result metakv.CommitResult, err error) {
	delay := time.Duration(store.delay.Load())
	if err = concurrency.Sleep(ctx, concurrency.System, delay); err == nil {
		result, err = store.Store.Commit(ctx, conditions, operations...)
	}
	return result, errors.Join(err, concurrency.Sleep(ctx, concurrency.System, delay))
}

// steppedRuntime has a wall clock that a test can step while an oracle runs.
type steppedRuntime struct {
	concurrency.Runtime
	offset atomic.Int64
}

func (runtime *steppedRuntime) Now() time.Time {
	return time.Now().Add(time.Duration(runtime.offset.Load()))
}

// Each seed mixes failovers, slow writes, forward steps of the wall clock and skips. Every wall time must separate the
// timestamps granted before it from those granted after it, or lie in a stall.
func TestHistorySeparatesTimestampsAtEveryWallTime(t *testing.T) {
	type grant struct {
		wallTime  time.Time
		timestamp uint64
	}
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random, hasSlowWrites := rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
			store, runtime := &slowStore{Store: metakvtest.NewMemory(concurrency.System)}, &steppedRuntime{Runtime: concurrency.System}
			var oracle *Oracle
			stopOracle := func() {}
			replaceOracle := func(downtime time.Duration) {
				stopOracle()
				time.Sleep(downtime)
				ctx, cancel := context.WithCancel(t.Context())
				started, err := Start(ctx, makeLeaderConfig(runtime, store))
				require.NoError(t, err)
				oracle, stopOracle = started, cancel
				go func() { _ = started.Run(ctx) }()
			}
			var grants []grant
			grantTimestampsFor := func(duration time.Duration) {
				for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(1+random.IntN(40_000)) * time.Microsecond) {
					if timestamp, err := oracle.allocateTimestamps(1); err == nil {
						grants = append(grants, grant{runtime.Now(), timestamp})
					}
				}
			}
			replaceOracle(0)
			for range 12 {
				grantTimestampsFor(time.Duration(random.IntN(8000)) * time.Millisecond)
				switch kind := random.IntN(5); {
				case kind == 0:
					runtime.offset.Add(int64(random.IntN(3000)) * int64(time.Millisecond))
					grantTimestampsFor(time.Second)
				case kind == 1:
					require.NoError(t, oracle.SkipPast(t.Context(), oracle.GetHighWaterMark(), 0, nil))
					time.Sleep(time.Second)
				case kind == 2 && hasSlowWrites:
					store.delay.Store(int64(random.IntN(3000)) * int64(time.Millisecond))
					grantTimestampsFor(time.Duration(random.IntN(8000)) * time.Millisecond)
					store.delay.Store(0)
					replaceOracle(time.Duration(random.IntN(2)) * time.Second)
				default:
					replaceOracle(time.Duration(random.IntN(3000)) * time.Millisecond)
				}
			}
			time.Sleep(time.Second)
			stopOracle()
			history, err := clockhistory.Read(t.Context(), store)
			require.NoError(t, err)
			require.False(t, history.IsOutdated)
			for index, later := range grants[1:] {
				earlier := grants[index]
				for _, wallTime := range []time.Time{earlier.wallTime.Add(time.Millisecond).Truncate(time.Millisecond), later.wallTime.Truncate(time.Millisecond)} {
					if wallTime.Sub(earlier.wallTime) < maxAnchorError || later.wallTime.Sub(wallTime) < maxAnchorError {
						continue
					}
					timestamp, err := history.GetTimestamp(wallTime)
					if stall, isStall := errors.AsType[clockhistory.StallError](err); isStall {
						require.True(t, hasSlowWrites || later.wallTime.Sub(earlier.wallTime) > 500*time.Millisecond, "seed=%d: a stall while timestamps were granted", seed)
						for _, namedTime := range []time.Time{stall.StartTime.Truncate(time.Millisecond), stall.EndTime.Add(time.Millisecond)} {
							_, err := history.GetTimestamp(namedTime)
							require.NoError(t, err, "seed=%d", seed)
						}
						continue
					}
					require.Less(t, earlier.timestamp, timestamp, "seed=%d wall_time=%s", seed, wallTime)
					require.LessOrEqual(t, timestamp, later.timestamp, "seed=%d wall_time=%s", seed, wallTime)
				}
				if !hasSlowWrites {
					require.WithinDuration(t, later.wallTime, history.GetWallTime(later.timestamp), 2*time.Millisecond, "seed=%d", seed)
				}
			}
		})
	}
}

func TestUndisturbedOracleAddsNoAnchor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := metakvtest.NewMemory(concurrency.System)
		oracle, _ := startOracle(t, store, 0)
		go func() { _ = oracle.Run(t.Context()) }()
		time.Sleep(time.Minute)
		history, err := clockhistory.Read(t.Context(), store)
		require.NoError(t, err)
		require.Len(t, history.Anchors, 1)
		require.Greater(t, history.Bound, grantTimestamps(t, oracle, 1), "a read of the present would wait")
	})
}

func TestPrunedHistoryRejectsEarlierTimes(t *testing.T) {
	var history clockhistory.History
	startTime := time.UnixMilli(1 << 40)
	for index := range 5000 {
		history.AddAnchor(clockhistory.Anchor{WallNanoseconds: startTime.Add(time.Duration(index) * time.Minute).UnixNano(), Offset: time.Second})
	}
	_, err := history.GetTimestamp(startTime.Add(time.Second))
	require.ErrorAs(t, err, new(clockhistory.StallError))
	timestamp, err := history.GetTimestamp(startTime.Add(4000 * time.Minute))
	require.NoError(t, err)
	require.Equal(t, keys.MakeTimestamp(startTime.Add(4000*time.Minute+time.Second)), timestamp)
}

// A reader takes a timestamp and then the stored history, which must already have the step.
func TestReadJustAfterClockStepSeparatesCommits(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, -3 * time.Second, -20 * time.Millisecond, 20 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			store, runtime := &slowStore{Store: metakvtest.NewMemory(concurrency.System)}, &steppedRuntime{Runtime: concurrency.System}
			oracle, err := Start(t.Context(), makeLeaderConfig(runtime, store))
			require.NoError(t, err)
			go func() { _ = oracle.Run(t.Context()) }()
			waitForGrant := func() uint64 {
				for {
					time.Sleep(2 * time.Millisecond)
					if timestamp, err := oracle.allocateTimestamps(1); err == nil {
						return timestamp
					}
				}
			}
			time.Sleep(5*time.Second + time.Millisecond)
			store.delay.Store(int64(30 * time.Millisecond))
			runtime.offset.Add(int64(step))
			stepTime := time.Now()
			earlier := waitForGrant()
			require.Less(t, time.Since(stepTime), 70*time.Millisecond, "step=%s: the grant has waited for more than one write", step)
			time.Sleep(2 * time.Millisecond)
			wallTime := runtime.Now()
			later := waitForGrant()
			history, err := clockhistory.Read(t.Context(), store)
			require.NoError(t, err)
			timestamp, err := history.GetTimestamp(wallTime)
			require.NoError(t, err)
			require.Less(t, earlier, timestamp, "step=%s", step)
			require.LessOrEqual(t, timestamp, later, "step=%s", step)
		})
	}
}

// Each seed copies the oracle's keys, continues with failovers and steps, and then restores the copy with a store's last position.
func TestRestoredHistorySeparatesForgottenTimestamps(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random, runtime := rand.New(rand.NewPCG(seed, 0)), &steppedRuntime{Runtime: concurrency.System}
			store, copied := metakvtest.NewMemory(concurrency.System), metakvtest.NewMemory(concurrency.System)
			var oracle *Oracle
			stopOracle := func() {}
			replaceOracle := func(store metakv.Store) {
				stopOracle()
				time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
				ctx, cancel := context.WithCancel(t.Context())
				started, err := Start(ctx, makeLeaderConfig(runtime, store))
				require.NoError(t, err)
				oracle, stopOracle = started, cancel
				go func() { _ = started.Run(ctx) }()
			}
			// wallTime lies between the grants of earlier and later.
			type sample struct {
				wallTime       time.Time
				earlier, later uint64
			}
			var samples []sample
			addSamples := func(count int) {
				for range count {
					time.Sleep(50 * time.Millisecond)
					earlier, earlierErr := oracle.allocateTimestamps(1)
					time.Sleep(3 * time.Millisecond)
					wallTime := runtime.Now().Truncate(time.Millisecond)
					time.Sleep(3 * time.Millisecond)
					if later, laterErr := oracle.allocateTimestamps(1); earlierErr == nil && laterErr == nil {
						samples = append(samples, sample{wallTime, earlier, later})
					}
				}
			}
			addEvents := func(count int) {
				for range count {
					if random.IntN(4) == 0 {
						runtime.offset.Add(int64(random.IntN(3000)) * int64(time.Millisecond))
					} else {
						replaceOracle(store)
					}
					addSamples(5 + random.IntN(40))
				}
			}
			replaceOracle(store)
			addEvents(random.IntN(25))
			copyTime := runtime.Now()
			entries, _, err := store.List(t.Context(), "")
			require.NoError(t, err)
			var operations []metakv.Operation
			for _, entry := range entries {
				operations = append(operations, metakv.Put(entry.Key, entry.Value))
			}
			_, err = copied.Commit(t.Context(), nil, operations...)
			require.NoError(t, err)
			eventCount := random.IntN(25)
			addEvents(eventCount)
			highWaterMark, anchors, positionTime := oracle.GetHighWaterMark(), oracle.EncodeRecentAnchors(), runtime.Now()
			addSamples(random.IntN(15))
			for range 1 + random.IntN(2) {
				replaceOracle(copied)
				time.Sleep(time.Duration(random.IntN(6000)) * time.Millisecond)
			}
			acceptanceTime := runtime.Now()
			// The second acceptance is that of a store that returns later.
			for range 1 + seed%2 {
				require.NoError(t, oracle.SkipPast(t.Context(), highWaterMark, highWaterMark, anchors))
				addSamples(40)
			}
			stopOracle()
			history, err := clockhistory.Read(t.Context(), copied)
			require.NoError(t, err)
			for _, sample := range samples {
				timestamp, err := history.GetTimestamp(sample.wallTime)
				if err != nil {
					isLost := eventCount >= 16 && sample.wallTime.After(copyTime.Add(-5*time.Second)) || sample.wallTime.After(positionTime.Add(-4*time.Second))
					require.True(t, isLost && sample.wallTime.Before(acceptanceTime), "seed=%d wall_time=%s: %v", seed, sample.wallTime, err)
					continue
				}
				require.Less(t, sample.earlier, timestamp, "seed=%d wall_time=%s", seed, sample.wallTime)
				require.LessOrEqual(t, timestamp, sample.later, "seed=%d wall_time=%s", seed, sample.wallTime)
			}
		})
	}
}

// An oracle of 23a1ea9f is one whose anchors and bound are discarded. Odd seeds have started with a later release.
func TestTimesOfEarlierReleaseAreRejected(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			random, store := rand.New(rand.NewPCG(seed, 0)), metakvtest.NewMemory(concurrency.System)
			runtime := &steppedRuntime{Runtime: concurrency.System}
			// wallTime lies between the grants of earlier and later.
			type sample struct {
				wallTime       time.Time
				earlier, later uint64
				isReleased     bool
			}
			var samples []sample
			for index := range 8 {
				config, isReleased := makeLeaderConfig(runtime, store), index < 7 && (index > 1 || seed%2 == 0)
				if isReleased {
					config.Store = releasedStore{store}
				}
				ctx, cancel := context.WithCancel(t.Context())
				oracle, err := Start(ctx, config)
				require.NoError(t, err)
				go func() { _ = oracle.Run(ctx) }()
				for range 5 + random.IntN(1+random.IntN(2)*500) {
					if isReleased && random.IntN(100) == 0 {
						runtime.offset.Add(int64(random.IntN(5000)) * int64(time.Millisecond))
					}
					time.Sleep(50 * time.Millisecond)
					earlier, earlierErr := oracle.allocateTimestamps(1)
					time.Sleep(25 * time.Millisecond)
					wallTime := runtime.Now()
					time.Sleep(25 * time.Millisecond)
					if later, laterErr := oracle.allocateTimestamps(1); earlierErr == nil && laterErr == nil {
						samples = append(samples, sample{wallTime, earlier, later, isReleased})
					}
				}
				cancel()
				time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
				history, err := clockhistory.Read(t.Context(), store)
				require.NoError(t, err)
				for position, current := range samples {
					timestamp, err := history.GetTimestamp(current.wallTime)
					if err != nil {
						// The stall starts up to 2 s before the outage that precedes the earlier release.
						precedesRelease := func(other sample) bool {
							return other.isReleased && other.wallTime.Sub(current.wallTime) < 11*time.Second
						}
						require.True(t, slices.ContainsFunc(samples[position:], precedesRelease), "seed=%d wall_time=%s: %v", seed, current.wallTime, err)
						continue
					}
					require.Less(t, current.earlier, timestamp, "seed=%d wall_time=%s", seed, current.wallTime)
					require.LessOrEqual(t, timestamp, current.later, "seed=%d wall_time=%s", seed, current.wallTime)
				}
			}
		})
	}
}

// releasedStore writes only the keys that 23a1ea9f has.
type releasedStore struct{ metakv.Store }

func (store releasedStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	return store.Store.Commit(ctx, conditions, slices.DeleteFunc(operations, func(operation metakv.Operation) bool { return strings.Contains(operation.Key, "clock-") })...)
}
