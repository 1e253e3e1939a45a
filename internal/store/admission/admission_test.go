package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"rangefill/internal/cluster/pacing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"

	"github.com/stretchr/testify/require"
)

// The tests below run on the simulated clock of package synctest.

func TestStoreFollowsTheClusterBudgetOnlyWhileItHasWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, cluster := NewController(concurrency.System, nil), pacing.NewController(concurrency.System)
		go cluster.Run(t.Context())
		go controller.Run(t.Context(), func(ctx context.Context, known *pb.PacingBudget) (*pb.PacingBudget, error) {
			return cluster.PollBudget(ctx, known), nil
		})
		time.Sleep(time.Second)
		require.Equal(t, time.Second, runUnits(t, controller, 100))
		require.True(t, controller.isFollowing.Load())
		time.Sleep(2 * followDuration)
		require.False(t, controller.isFollowing.Load())
	})
}

func TestPauseHoldsUnitsUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(concurrency.System, nil)
		controller.setBudget(pacing.Paused)
		time.AfterFunc(200*time.Millisecond, func() { controller.setBudget(1) })
		require.NoError(t, controller.Maintenance.WaitForAdmission(t.Context(), 0))
		require.Equal(t, 210*time.Millisecond, runUnits(t, controller, 1))
	})
}

func TestFractionalBudgetSetsTheDutyCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(concurrency.System, nil)
		controller.setBudget(0.25)
		require.Equal(t, 4*time.Second-30*time.Millisecond, runUnits(t, controller, 100))

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, controller.RunUnit(ctx, nil), context.DeadlineExceeded)
		require.NoError(t, controller.WaitForAdmission(t.Context(), time.Millisecond))
		require.Equal(t, 14*time.Millisecond, runUnits(t, controller, 1))
	})
}

func TestBlockedUnitDoesNotStarveOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(concurrency.System, nil)
		controller.setBudget(pacing.MinBudget)
		require.NoError(t, controller.RunUnit(t.Context(), func() error {
			require.Equal(t, maxWaitDuration+10*time.Millisecond, runUnits(t, controller, 1))
			return nil
		}))
	})
}

// runUnits returns the time that count consecutive units of 10 ms take.
func runUnits(t *testing.T, controller *Controller, count int) time.Duration {
	start := time.Now()
	for range count {
		require.NoError(t, controller.RunUnit(t.Context(), func() error {
			time.Sleep(10 * time.Millisecond)
			return nil
		}))
	}
	return time.Since(start)
}
