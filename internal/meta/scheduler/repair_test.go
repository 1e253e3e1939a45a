package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
)

func TestRepairsPrecedeTheWindowInOrderOfUrgency(t *testing.T) {
	model := newModel(6, 1)
	model.selector.windowLength = 3
	for range 50 {
		model.addRange(1, 3, 4, 5)
	}
	model.addRange(2, 3, 4, 2)
	model.addRange(3, 3, 4, 1)
	model.addRange(4, 3, 2, 1)
	require.Empty(t, model.planOperations())
	model.stores[0].IsAlive, model.stores[0].IsLost, model.stores[1].IsDraining = false, true, true
	var rangeIDs []uint64
	for _, operation := range model.planOperations() {
		rangeIDs = append(rangeIDs, operation.route.Range.RangeId)
	}
	require.Equal(t, []uint64{53, 52, 51}, rangeIDs)
	model.applyUntilConverged(t)
	require.Empty(t, model.selector.repairs.rangeIDs)
}

func TestEmptyStoreReceivesNoMoreRepairsThanTheOthers(t *testing.T) {
	model := newModel(33, 3)
	for index := range uint64(1000) {
		model.addRange(1, 2+index%11*3, 3+index%11*3, 1+index%10*3)
	}
	model.stores[0].IsAlive, model.stores[0].IsLost = false, true
	repairCounts := map[uint64]int{}
	for _, operation := range model.planOperations() {
		repairCounts[operation.storeID]++
	}
	require.Len(t, repairCounts, 10)
	for storeID, count := range repairCounts {
		require.InDelta(t, 10, count, maxRunningPerIdleStore, "store_id=%d", storeID)
	}
}

func TestShortWindowSeesTheLoadsOfAllRanges(t *testing.T) {
	model := newModel(6, 1)
	model.selector.windowLength = 20
	for index := range uint64(120) {
		firstStoreID := 1 + index/60*3
		model.addRange(1, firstStoreID+index%3, firstStoreID+(index+1)%3, firstStoreID+(index+2)%3)
	}
	require.Zero(t, model.applyUntilConverged(t))

	for range 2 {
		model.reportLoad(model.addRange(1, 1, 2, 3), minSplitRate, nil)
	}
	model.now = model.now.Add(time.Minute)
	require.Equal(t, reasonSpreadLoad, model.planOperations()[0].reason, "a busy range does not wait for the window")
}

func TestQueuedRepairOvertakesBalancing(t *testing.T) {
	added := []*operation{
		{reason: reasonBalanceReplica}, {reason: reasonBalanceLeader}, {reason: reasonSplit},
		{reason: reasonRepair, repairUrgency: urgencyLastCopy}, {reason: reasonRepair, repairUrgency: urgencyDraining},
	}
	var executed []*operation
	tasks, areAllAdded := concurrency.NewWaitGroup(concurrency.System), make(chan struct{})
	queues := newStoreQueues(tasks, func() int { return 1 }, func(next *operation) {
		<-areAllAdded
		executed = append(executed, next)
	})
	for _, next := range added {
		queues.addOperation(next)
	}
	require.True(t, queues.hasUrgentOperation(0))
	close(areAllAdded)
	tasks.Wait()
	require.Equal(t, []*operation{added[0], added[3], added[4], added[2], added[1]}, executed)
}

func TestSlowStoreReceivesRepairOnlyIfNoOtherCan(t *testing.T) {
	for storeCount, expectedStoreID := range map[int]uint64{4: 4, 5: 5} {
		model := newModel(storeCount, 1)
		model.addRange(1, 2, 3, 1)
		model.stores[0].IsAlive, model.stores[0].IsLost, model.stores[3].Statistics.IsDiskSlow = false, true, true
		operations := model.planOperations()
		require.Len(t, operations, 1)
		require.Equal(t, expectedStoreID, operations[0].storeID)
	}
}
