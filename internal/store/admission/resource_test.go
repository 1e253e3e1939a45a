package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/pacing"
	"rangefill/internal/platform/concurrency"
)

// startBulkWork returns a controller that has seen delays of 1 ms without bulk work.
func startBulkWork() *Controller {
	controller := NewController(concurrency.System, nil)
	runIntervals(controller, 10, func() float64 { return 1 }, func() float64 { return 1 })
	controller.isFollowing.Store(true)
	controller.setClusterBudget(pacing.InitialBudget)
	return controller
}

func runIntervals(controller *Controller, intervalCount int, getQueueMilliseconds, getSyncMilliseconds func() float64) {
	for range intervalCount {
		for range minDelayCount {
			controller.CPUResource.Delays.RecordLatency(time.Duration(getQueueMilliseconds() * 1e6))
			controller.DiskResource.Delays.RecordLatency(time.Duration(getSyncMilliseconds() * 1e6))
		}
		controller.adaptBudgets()
	}
}

func TestDelayLowersOnlyTheBudgetOfItsResource(t *testing.T) {
	getBaseline, controller := func() float64 { return 1 }, startBulkWork()
	cpuCeiling := controller.getBudget()
	getSyncMilliseconds := func() float64 { return 1 + 3*float64(controller.Disk.GetRequestBytes())/bytesPerBudget }
	runIntervals(controller, 10, getBaseline, getSyncMilliseconds)
	require.InDelta(t, 2, getSyncMilliseconds(), 0.2)
	require.Equal(t, cpuCeiling, controller.getBudget())

	getQueueMilliseconds := func() float64 { return 1 + float64(controller.getBudget()) }
	runIntervals(controller, 10, getQueueMilliseconds, getBaseline)
	require.InDelta(t, 2, getQueueMilliseconds(), 0.2)
	require.Equal(t, bytesPerBudget, controller.Disk.GetRequestBytes())

	controller.setClusterBudget(pacing.InitialBudget / 2)
	require.Equal(t, bytesPerBudget/2, controller.Disk.GetRequestBytes(), "the cluster's budget is a ceiling")
	controller.setClusterBudget(pacing.Unlimited)
	require.Equal(t, pacing.Unlimited, controller.getBudget())
}

func TestDelayWithAnotherCauseSlowsBulkWorkOnlyBriefly(t *testing.T) {
	getDelay, controller := func() float64 { return 10 }, startBulkWork()
	runIntervals(controller, 8, getDelay, getDelay)
	for range 100 {
		runIntervals(controller, 1, getDelay, getDelay)
		share, _ := controller.GetStatistics()
		require.InDelta(t, pacing.InitialBudget.GetShare(), share, 1e-9)
	}
}
