package registry

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
)

func TestEachRecoverySkipsSequenceMarginsOnce(t *testing.T) {
	ctx, store := t.Context(), metakvtest.NewMemory(concurrency.System)
	const counterCount = 2*metakv.MaxOperationCount + 1
	for counterIndex := range counterCount {
		_, err := store.Commit(ctx, nil, metakv.Put(fmt.Sprint(metakv.SequencePrefix, counterIndex, "/0"), metakv.EncodeNumber(1600)))
		require.NoError(t, err)
	}
	for _, step := range []struct{ recoveryCount, expectedCounter uint64 }{{0, 1600}, {1, 2724}, {1, 2724}, {2, 3918}} {
		require.NoError(t, RecordRecovery(ctx, store, step.recoveryCount, step.recoveryCount > 0))
		entries, _, err := store.List(ctx, metakv.SequencePrefix)
		require.NoError(t, err)
		require.Len(t, entries, counterCount)
		for _, entry := range entries {
			require.Equal(t, metakv.EncodeNumber(step.expectedCounter), entry.Value, step)
		}
	}
}

func TestSequenceMarginIsMonotonicAndExhaustsNoType(t *testing.T) {
	for _, maxValue := range []uint64{
		math.MaxInt8, math.MaxUint8, math.MaxInt16, math.MaxUint16, 1<<23 - 1, 1<<24 - 1, math.MaxInt32, math.MaxUint32, math.MaxInt64, math.MaxUint64 - 1,
	} {
		for counter := maxValue - min(maxValue, 10_000); counter <= maxValue; counter++ {
			next := metakv.AddSequenceMargin(counter)
			require.True(t, counter <= next && next <= maxValue && next <= metakv.AddSequenceMargin(counter+1), "counter=%d next=%d", counter, next)
		}
	}
}
