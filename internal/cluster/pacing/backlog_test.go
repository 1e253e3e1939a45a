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

// The cluster has 10% of spare capacity. Unlimited work takes 30%, and acts with a delay of a second.
func TestBacklogDoesNotBecomeTheBaseline(t *testing.T) {
	const arrivalCount, connectionCount, delayWindowCount, windowCount = 2500.0, 15_000.0, 20, 2000
	state, random := newPolicy(), rand.New(rand.NewPCG(1, 2))
	shares := make([]float64, delayWindowCount)
	var backlogCount, shareSum float64
	for window := -200; window < windowCount; window++ {
		share := shares[len(shares)-delayWindowCount]
		completionCount := min(backlogCount+arrivalCount, arrivalCount*(1.1-0.3*share))
		if isFailover := window >= 400 && window < 440; isFailover {
			completionCount = 0
		}
		backlogCount += arrivalCount - completionCount
		budget := state.applyWindow(makeWindow(random, completionCount, 60*(1+share)+50*min(backlogCount, connectionCount)/arrivalCount), window >= 0)
		if window >= 0 {
			shares, shareSum = append(shares, budget.GetShare()), shareSum+budget.GetShare()
		}
	}
	require.Less(t, backlogCount, 4*arrivalCount)
	require.Greater(t, shareSum/windowCount, 0.1)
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
