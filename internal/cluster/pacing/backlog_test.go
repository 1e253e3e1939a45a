package pacing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func makeWindow(random *rand.Rand, count, meanMilliseconds float64) *[classCount]Histogram {
	var latencies [classCount]Histogram
	for range int(count) {
		latencies[ClassWrite][findBucket(time.Duration((1+random.ExpFloat64())/2*meanMilliseconds*1e6))]++
	}
	return &latencies
}

// queueModel is a cluster near its capacity, with open-loop clients. Work acts with a delay of a second.
type queueModel struct {
	policy *policy
	random *rand.Rand
	// capacity is relative to the arrivals. Unlimited work takes workCost of it.
	capacity, workCost float64
	shares             []float64
	backlogCount       float64
}

const modelArrivalCount, modelConnectionCount = 2500.0, 15_000.0

func newQueueModel(capacity, workCost float64) *queueModel {
	model := &queueModel{policy: newPolicy(), random: rand.New(rand.NewPCG(1, 2)), capacity: capacity, workCost: workCost, shares: make([]float64, 20)}
	for range 200 {
		model.policy.applyWindow(makeWindow(model.random, modelArrivalCount, 60), false)
	}
	return model
}

func (model *queueModel) runWindows(windowCount int) (meanShare, meanBacklogCount float64) {
	for range windowCount {
		share, arrivalCount := model.shares[0], modelArrivalCount+50*model.random.NormFloat64()
		completionCount := min(model.backlogCount+arrivalCount, modelArrivalCount*max(model.capacity-model.workCost*share, 0))
		model.backlogCount += arrivalCount - completionCount
		meanMilliseconds := 60*(1+share/2) + 50*min(model.backlogCount, modelConnectionCount)/modelArrivalCount
		budget := model.policy.applyWindow(makeWindow(model.random, completionCount, meanMilliseconds), true)
		model.shares = append(model.shares[1:], budget.GetShare())
		meanShare, meanBacklogCount = meanShare+budget.GetShare()/float64(windowCount), meanBacklogCount+model.backlogCount/float64(windowCount)
	}
	return meanShare, meanBacklogCount
}

func TestWorkYieldsToABacklogThatCanDrain(t *testing.T) {
	for name, fault := range map[string]struct {
		capacity       float64
		replacesLeader bool
	}{"stall": {}, "partial stall": {capacity: 0.5}, "meta failover": {replacesLeader: true}} {
		t.Run(name, func(t *testing.T) {
			model := newQueueModel(1.15, 0.3)
			model.runWindows(400)
			exported := model.policy.exportState()
			model.capacity = fault.capacity
			model.runWindows(40)
			if model.capacity = 1.15; fault.replacesLeader {
				model.policy = newPolicy()
				model.policy.importState(exported)
			}
			model.runWindows(400)
			meanShare, meanBacklogCount := model.runWindows(1200)
			require.Less(t, meanBacklogCount, modelArrivalCount)
			require.Greater(t, meanShare, 0.3)
		})
	}
}

func TestWorkContinuesUnderLastingOverload(t *testing.T) {
	for workCost, minShare := range map[float64]float64{0.02: 0.5, 0.3: 0.15} {
		model := newQueueModel(0.75, workCost)
		meanShare, _ := model.runWindows(1200)
		require.Greater(t, meanShare, minShare, "work_cost=%v", workCost)
		require.Less(t, meanShare*workCost, 0.1)
	}
}

func TestDecliningLoadIsNoBacklog(t *testing.T) {
	for _, count := range []float64{2300, 1000, 100} {
		model := newQueueModel(1, 0)
		for range 400 {
			model.policy.applyWindow(makeWindow(model.random, count, 60), true)
			require.False(t, model.policy.backlog.isActive(), "count=%v", count)
		}
	}
}

// Maintaining the index halves the rate of clients that wait for each reply, which is no backlog.
func TestSlowerClosedLoopLoadBecomesTheBaseline(t *testing.T) {
	state, random := newPolicy(), rand.New(rand.NewPCG(1, 2))
	for range 200 {
		state.applyWindow(makeWindow(random, 2000, 10), false)
	}
	for range 400 {
		state.applyWindow(makeWindow(random, 1000, 20), true)
	}
	require.Equal(t, Unlimited, state.getBudget())
}
