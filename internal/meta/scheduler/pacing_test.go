package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/pacing"
)

func TestMovesYieldToStatementsButRepairsNeverStop(t *testing.T) {
	repair, balancing := &operation{reason: reasonRepair}, &operation{reason: reasonBalanceReplica}
	require.Equal(t, maxRunningPerStore, getSlotCount(pacing.Unlimited))
	require.Zero(t, balancing.computePause(time.Second, pacing.Unlimited))
	require.Equal(t, 1, getSlotCount(pacing.MinBudget))
	require.Zero(t, repair.computePause(time.Second, pacing.MinBudget))
	require.Equal(t, time.Second, balancing.computePause(time.Second, 1))
	require.Equal(t, maxPause, balancing.computePause(time.Second, pacing.MinBudget))
}

func TestAllStoresShareTheRepairOfALostStore(t *testing.T) {
	const rangeCount = 200
	model := newModel(13, 1)
	for index := range uint64(rangeCount) {
		model.addRange(1, 2+index%11, 2+(index+1)%11, 1)
		for range 10 {
			model.addRange(1, 2+index%11, 2+(index+1)%11, 2+(index+2)%11)
		}
	}
	model.stores[0].IsAlive, model.stores[0].IsLost = false, true
	repairCount := 0
	for _, operation := range model.planOperations() {
		repairCount += countTrue(operation.reason == reasonRepair)
	}
	require.Equal(t, rangeCount, repairCount)
}
