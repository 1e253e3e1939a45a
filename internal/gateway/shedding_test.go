package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRejectionsDoNotProlongShedding(t *testing.T) {
	queue, _, waiting := fillQueue(1)
	for index := range minAbandonmentCount {
		queue.recordAbandonment(time.Duration(index)*time.Second/minAbandonmentCount, time.Second)
	}
	queue.handleTick(sheddingDuration, 0)
	require.ErrorIs(t, waiting[0].waitForSlot(t.Context()), errOverloaded)
	queue.handleTick(sheddingDuration+time.Second, 0)
	require.False(t, queue.timeouts.isConfirmed)
	require.Equal(t, minTargetLatency, queue.targetLatency)
}

func TestFullQueueRejectsOnArrivalWhileSaturated(t *testing.T) {
	const maxDelay = 200 * time.Millisecond
	queue, _, waiting := fillQueue(1)
	queue.timeouts.isConfirmed, queue.timeouts.meanAge, queue.timeouts.expiryUptime = true, waitLimitDivisor*maxDelay, sheddingDuration
	for range initialSlotCount {
		require.NotNil(t, queue.addTicket(maxDelay/2))
	}
	queue.handleTick(maxDelay, 0)
	require.Empty(t, waiting[0].result)
	now := maxDelay + time.Millisecond
	queue.handleTick(now, 0)
	require.ErrorIs(t, waiting[0].waitForSlot(t.Context()), errOverloaded)
	require.Nil(t, queue.addTicket(now))
	queue.running.Front().Value.(*ticket).yieldSlot(now)
	require.NotNil(t, queue.addTicket(now), "the queue has room again")
}
