package timestamp

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
)

// skewedRuntime has a wall clock that a test can move.
type skewedRuntime struct {
	concurrency.Runtime
	offset time.Duration
}

func (runtime *skewedRuntime) Now() time.Time { return time.Now().Add(runtime.offset) }

// makeLeaderConfig describes an oracle that grants by itself.
func makeLeaderConfig(runtime concurrency.Runtime, store metakv.Store) Config {
	return Config{
		Runtime: runtime, Store: store, ListVoterAddresses: func() []string { return nil }, AreIssuersEnabled: func() bool { return false },
		ReadAsLeader: func(ctx context.Context, key string) ([]byte, error) {
			entry, err := store.Get(ctx, key)
			return entry.Value, err
		},
	}
}

func startOracle(t *testing.T, store metakv.Store, clockOffset time.Duration) (*Oracle, *skewedRuntime) {
	runtime := &skewedRuntime{Runtime: concurrency.System, offset: clockOffset}
	oracle, err := Start(t.Context(), makeLeaderConfig(runtime, store))
	require.NoError(t, err)
	return oracle, runtime
}

func grantTimestamps(t *testing.T, oracle *Oracle, count uint32) uint64 {
	timestamp, err := oracle.Grant(t.Context(), count)
	require.NoError(t, err)
	return timestamp
}

func TestSuccessorWithSlowClockFencesAndExceedsPredecessor(t *testing.T) {
	store := metakvtest.NewMemory(concurrency.System)
	predecessor, _ := startOracle(t, store, time.Hour)
	last := grantTimestamps(t, predecessor, 100) + 99
	successor, _ := startOracle(t, store, -time.Hour)
	require.Greater(t, grantTimestamps(t, successor, 1), last)
	_, err := predecessor.Grant(t.Context(), 1)
	require.ErrorIs(t, err, metakv.ErrFenced)
	require.ErrorIs(t, predecessor.Run(t.Context()), metakv.ErrFenced)
}

func TestPhysicalPartKeepsItsRateAfterClockJumps(t *testing.T) {
	for _, jump := range []time.Duration{0, 24 * time.Hour, -24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			oracle, runtime := startOracle(t, metakvtest.NewMemory(concurrency.System), 0)
			first := grantTimestamps(t, oracle, 1)
			runtime.offset = jump
			go func() { _ = oracle.Run(t.Context()) }()
			time.Sleep(100 * time.Second)
			elapsed := keys.GetWallTime(grantTimestamps(t, oracle, 1)).Sub(keys.GetWallTime(first))
			require.InDelta(t, 100, elapsed.Seconds(), 10.01, "jump=%s", jump)
		})
	}
}

func TestGrantsStayBelowThePersistedMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := metakvtest.NewMemory(concurrency.System)
		oracle, _ := startOracle(t, store, 0)
		time.Sleep(time.Hour) // Without Run, the mark is not extended.
		const count = 1 << 20
		last := grantTimestamps(t, oracle, 1)
		for {
			first, err := oracle.Grant(t.Context(), count)
			if err != nil {
				break
			}
			require.Greater(t, first, last)
			last = first + count - 1
		}
		successor, _ := startOracle(t, store, -2*time.Hour)
		require.Greater(t, grantTimestamps(t, successor, 1), last)
	})
}
