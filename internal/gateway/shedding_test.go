package gateway

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/gateway/sqlexec"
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

func TestOnlyStatementsOfTheFullQueueAreRejectedUnparsed(t *testing.T) {
	queue, _, waiting := fillQueue(initialSlotCount)
	client := &connection{server: &server{readQueue: newAdmissionQueue(), writeQueue: queue}, session: &sqlexec.Session{}}
	waiting[0].startUptime = -time.Second
	require.False(t, client.rejectsUnparsed("DELETE FROM t"), "no client has timed out")
	queue.saturationEndUptime = math.MaxInt64
	for text, expected := range map[string]bool{
		"DELETE FROM t": true, "insert INTO t VALUES ()": true, "Update t SET a = 1": true, "SELECT 1": false, "COMMIT": false, "ROLLBACK": false, "": false,
	} {
		require.Equal(t, expected, client.rejectsUnparsed(text), text)
	}
}
