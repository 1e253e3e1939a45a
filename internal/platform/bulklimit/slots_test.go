package bulklimit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"rangefill/internal/platform/concurrency"

	"github.com/stretchr/testify/require"
)

// The tests below run on the simulated clock of package synctest.

func TestFractionalSlotCountSetsTheDutyCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := NewSlotLimit(concurrency.System)
		limit.SetSlotCount(0.25)
		require.Equal(t, 4*time.Second-30*time.Millisecond, runUnits(t, limit, 100))

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, limit.RunUnit(ctx, nil), context.DeadlineExceeded)
		require.NoError(t, limit.WaitForAdmission(t.Context(), time.Millisecond))
		require.Equal(t, 14*time.Millisecond, runUnits(t, limit, 1))
	})
}

func TestBlockedUnitDoesNotStarveOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := NewSlotLimit(concurrency.System)
		limit.MaxWait = MaxStoreWait
		limit.SetSlotCount(0.04)
		require.NoError(t, limit.RunUnit(t.Context(), func() error {
			require.Equal(t, MaxStoreWait+10*time.Millisecond, runUnits(t, limit, 1))
			return nil
		}))
	})
}

// runUnits returns the time that count consecutive units of 10 ms take.
func runUnits(t *testing.T, limit *SlotLimit, count int) time.Duration {
	start := time.Now()
	for range count {
		require.NoError(t, limit.RunUnit(t.Context(), func() error {
			time.Sleep(10 * time.Millisecond)
			return nil
		}))
	}
	return time.Since(start)
}
