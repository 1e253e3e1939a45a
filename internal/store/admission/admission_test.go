package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"rangefill/internal/concurrency"

	"github.com/stretchr/testify/require"
)

// loadModel is a store with unlimited background demand and 100 foreground writes per window.
type loadModel struct {
	policy policy
	// computeLatency maps background usage to foreground latency.
	computeLatency func(usage float64) time.Duration
}

// run returns the mean usage and the foreground p99 of windowCount windows.
func (model *loadModel) run(windowCount int, hasDemand bool) (meanUsage float64, p99 time.Duration) {
	var total histogram
	for range windowCount {
		var observed window
		if hasDemand {
			observed.usage, observed.isLimited = model.policy.budget, true
		}
		observed.latencies[ClassWrite][findBucket(model.computeLatency(observed.usage))] = 100
		total.accumulateSamples(1, &observed.latencies[ClassWrite])
		meanUsage += observed.usage / float64(windowCount)
		model.policy.applyWindow(&observed)
	}
	return meanUsage, total.getP99()
}

func TestPolicyHoldsTheLatencyGuard(t *testing.T) {
	const baseline = 4 * time.Millisecond
	for name, quietWindowCount := range map[string]int{"load precedes the build": 20, "load starts during the build": 0} {
		t.Run(name, func(t *testing.T) {
			model := loadModel{newPolicy(), func(usage float64) time.Duration { return time.Duration(float64(baseline) * (1 + usage/10)) }}
			model.run(quietWindowCount, false)
			model.run(30, true)
			meanUsage, p99 := model.run(300, true)
			require.LessOrEqual(t, p99, getBucketEnd(findBucket(baseline))*3/2)
			require.Greater(t, meanUsage, 2.0)
		})
	}
}

func TestStoreFollowsTheMedianUnlessItIsFarSlower(t *testing.T) {
	for slowdown, isFollowing := range map[float64]bool{1.5: true, 2: false} {
		latency := 4 * time.Millisecond
		model := loadModel{newPolicy(), func(float64) time.Duration { return latency }}
		model.run(50, false)
		model.policy.medianBudget, latency = initialBudget, time.Duration(float64(latency)*slowdown)
		model.run(40, true)
		require.Equal(t, isFollowing, model.policy.budget > 0.8*initialBudget, "slowdown=%v, budget=%v", slowdown, model.policy.budget)
	}
}

func TestPolicyStartsLowUnderLoadAndHighWithout(t *testing.T) {
	model := loadModel{newPolicy(), func(float64) time.Duration { return time.Millisecond }}
	model.run(20, false)
	require.InDelta(t, initialBudget, model.policy.budget, 0)
	for range 12 {
		model.policy.applyWindow(&window{})
	}
	require.InDelta(t, maxBudget, model.policy.budget, 0)
}

func TestBudgetTakesMoreThanASecondToDouble(t *testing.T) {
	model := loadModel{newPolicy(), func(float64) time.Duration { return time.Millisecond }}
	model.run(20, false)
	observed := window{usage: 0.3}
	observed.latencies[ClassWrite][findBucket(time.Millisecond)] = 100
	for range 10 {
		model.policy.applyWindow(&observed)
	}
	require.InEpsilon(t, 1.65*initialBudget, model.policy.budget, 0.05)
}

func TestPolicyRecoversWhenLatencyDoesNotDependOnTheBuild(t *testing.T) {
	latency := time.Millisecond
	model := loadModel{newPolicy(), func(float64) time.Duration { return latency }}
	model.run(200, false)
	latency *= 10
	meanUsage, _ := model.run(rebaseWindowCount, true)
	require.Less(t, meanUsage, initialBudget)
	model.run(120, true)
	require.InDelta(t, maxBudget, model.policy.budget, 0)
}

func TestBucketsCoverLatenciesInOrder(t *testing.T) {
	for latency := time.Microsecond; latency < 10*time.Second; latency += latency/20 + time.Microsecond {
		bucket := findBucket(latency)
		require.Less(t, latency, getBucketEnd(bucket))
		require.GreaterOrEqual(t, latency, getBucketEnd(bucket-1))
	}
}

// The tests below run on the simulated clock of package synctest.

func TestIdleStoreDoesNotDelayUnits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(concurrency.System)
		go controller.Run(t.Context())
		require.Equal(t, time.Second, runUnits(t, controller, 100))
	})
}

func TestFractionalBudgetSetsTheDutyCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(concurrency.System)
		controller.policy.budget = 0.25
		require.Equal(t, 4*time.Second-30*time.Millisecond, runUnits(t, controller, 100))

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, controller.RunUnit(ctx, nil), context.DeadlineExceeded)
		require.NoError(t, controller.WaitForTurn(t.Context(), time.Millisecond))
		require.Equal(t, 14*time.Millisecond, runUnits(t, controller, 1))
	})
}

func TestBlockedUnitDoesNotStarveOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(concurrency.System)
		controller.policy.budget = minBudget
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
