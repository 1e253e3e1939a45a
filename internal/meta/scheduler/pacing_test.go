package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMovesYieldToStatementsButRepairsNeverStop(t *testing.T) {
	repair, balancing := &operation{reason: reasonRepair}, &operation{reason: reasonBalanceReplica}
	require.Equal(t, maxRunningPerIdleStore, getSlotCount(false))
	require.Zero(t, balancing.computePause(time.Second, false))
	require.Equal(t, maxRunningPerBusyStore, getSlotCount(true))
	require.Zero(t, repair.computePause(time.Second, true))
	require.Equal(t, time.Second, balancing.computePause(time.Second, true))
	require.Equal(t, maxPause, balancing.computePause(time.Minute, true))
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
