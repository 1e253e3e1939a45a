package pacing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loadModel is a cluster with unlimited demand for bulk work, whose writes have an exponential tail.
type loadModel struct {
	policy         *policy
	budget         Budget
	random         *rand.Rand
	countPerWindow int
	// Latency is proportional to baselineP99 * (1 + sensitivity * budget).
	baselineP99 time.Duration
	sensitivity float64
	// saturatedShare of the statements wait for a saturated range, whatever the budget.
	saturatedShare float64
}

func newLoadModel(baselineP99 time.Duration, countPerWindow int, sensitivity float64) *loadModel {
	return &loadModel{policy: newPolicy(), budget: Unlimited, random: rand.New(rand.NewPCG(1, 2)), countPerWindow: countPerWindow, baselineP99: baselineP99, sensitivity: sensitivity}
}

func (model *loadModel) runWindows(windowCount int, hasWork bool) (meanBudget float64, p99 time.Duration) {
	var total Histogram
	for range windowCount {
		var latencies [classCount]Histogram
		for range model.countPerWindow {
			const exponentialP99 = 4.6
			factor := (1 + model.random.ExpFloat64()/exponentialP99) / 2
			if hasWork {
				factor *= 1 + model.sensitivity*float64(model.budget)
			}
			if model.saturatedShare > 0 && model.random.Float64() < model.saturatedShare {
				factor = 10 + 10*model.random.Float64()
			}
			latencies[ClassWrite][findBucket(time.Duration(factor*float64(model.baselineP99)))]++
		}
		total.addHistogram(&latencies[ClassWrite])
		meanBudget += float64(model.budget) / float64(windowCount)
		model.budget = model.policy.applyWindow(&latencies, hasWork)
	}
	return meanBudget, total.GetP99()
}

// requireNearGuard expects the guard to hold with at least 40% of the greatest budget that it allows.
func (model *loadModel) requireNearGuard(t *testing.T) {
	limit := max(model.baselineP99*3/2, model.baselineP99+4*time.Millisecond)
	meanBudget, p99 := model.runWindows(2000, true)
	require.LessOrEqual(t, p99, limit)
	require.Greater(t, meanBudget, (float64(limit)/float64(model.baselineP99)-1)/model.sensitivity*0.4)
}

func TestPolicyHoldsTheGuardAtAnyLoad(t *testing.T) {
	for name, model := range map[string]*loadModel{
		"fast statements":  newLoadModel(2*time.Millisecond, 250, 1),
		"slow statements":  newLoadModel(100*time.Millisecond, 2500, 1),
		"few statements":   newLoadModel(10*time.Millisecond, 10, 1),
		"sensitive load":   newLoadModel(10*time.Millisecond, 250, 4),
		"insensitive load": newLoadModel(10*time.Millisecond, 250, 0.1),
	} {
		t.Run(name, func(t *testing.T) {
			model.runWindows(100, false)
			model.requireNearGuard(t)
		})
	}
}

func TestBaselineFollowsTheLoadDuringWork(t *testing.T) {
	for name, factor := range map[string]float64{"index maintenance": 2, "much slower": 10, "faster": 0.3} {
		t.Run(name, func(t *testing.T) {
			model := newLoadModel(20*time.Millisecond, 250, 1)
			model.runWindows(100, false)
			model.baselineP99 = time.Duration(float64(model.baselineP99) * factor)
			model.runWindows(600, true)
			model.requireNearGuard(t)
		})
	}
}

func TestBudgetRecoversSoonAfterAStall(t *testing.T) {
	model := newLoadModel(10*time.Millisecond, 250, 0.5)
	model.runWindows(100, false)
	budgetBefore, _ := model.runWindows(100, true)
	model.baselineP99 *= 30
	model.runWindows(12, true)
	model.baselineP99 /= 30
	budgetAfter, _ := model.runWindows(30, true)
	require.Greater(t, budgetAfter, 0.6*budgetBefore)
}

func TestStallsWithOtherCausesDoNotKeepTheBudgetLow(t *testing.T) {
	for _, stall := range []struct{ windowCount, intervalWindowCount int }{{20, 140}, {1, 3}, {10, 10}} {
		model := newLoadModel(90*time.Millisecond, 1000, 0.1)
		model.runWindows(100, false)
		var budget float64
		for range 800 / (stall.windowCount + stall.intervalWindowCount) {
			model.baselineP99 *= 3
			model.runWindows(stall.windowCount, true)
			model.baselineP99 /= 3
			budget, _ = model.runWindows(stall.intervalWindowCount, true)
		}
		require.Greater(t, budget, 1.0, "%+v", stall)
	}
}

func TestSaturatedRangeDoesNotLowerTheBudget(t *testing.T) {
	for _, saturatedShare := range []float64{0.03, 0.3} {
		model := newLoadModel(10*time.Millisecond, 250, 1)
		model.runWindows(100, false)
		budgetBefore, _ := model.runWindows(100, true)
		model.saturatedShare = saturatedShare
		budgetDuring, _ := model.runWindows(100, true)
		require.InEpsilon(t, budgetBefore, budgetDuring, 0.3, "saturated_share=%v", saturatedShare)
		model.saturatedShare = 0
		_, p99After := model.runWindows(100, true)
		require.LessOrEqual(t, p99After, 15*time.Millisecond, "saturated_share=%v", saturatedShare)
	}
}

func TestBudgetDoesNotGrowWhileABuildPlans(t *testing.T) {
	model := newLoadModel(10*time.Millisecond, 250, 0)
	model.runWindows(100, false)
	model.runWindows(8, true)
	require.Equal(t, maxUnprobedBudget, model.budget)
}

func TestLoadMayStartAndEndDuringWork(t *testing.T) {
	model := newLoadModel(10*time.Millisecond, 0, 1)
	model.runWindows(100, true)
	require.Equal(t, Unlimited, model.budget)
	model.countPerWindow = 250
	model.requireNearGuard(t)
	model.countPerWindow = 0
	model.runWindows(30, true)
	require.Less(t, model.budget, Budget(1), "1.5 s of silence may be a stall")
	model.runWindows(50, true)
	require.Equal(t, Unlimited, model.budget)
}

func TestBucketsCoverLatenciesInOrder(t *testing.T) {
	for latency := time.Microsecond; latency < 10*time.Second; latency += latency/20 + time.Microsecond {
		bucket := findBucket(latency)
		require.Less(t, latency, getBucketEnd(bucket))
		require.GreaterOrEqual(t, latency, getBucketEnd(bucket-1))
	}
}
