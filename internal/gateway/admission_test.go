package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func fillQueue(waitingCount int) (queue *admissionQueue, running, waiting []*ticket) {
	queue = newAdmissionQueue()
	for range initialSlotCount + waitingCount {
		running = append(running, queue.addTicket(0))
	}
	return queue, running[:initialSlotCount], running[initialSlotCount:]
}

func TestAdmissionIsInOrderAndSkipsCancelledStatements(t *testing.T) {
	queue, running, waiting := fillQueue(3)
	queue.addCredits(initialSlotCount)
	waiting[0].releaseSlot(0)
	require.Empty(t, waiting[1].result)
	// A stalled statement that later finishes frees one slot.
	running[0].markOverdue(0)
	running[0].releaseSlot(0)
	require.NoError(t, waiting[1].waitForSlot(t.Context()))
	require.Empty(t, waiting[2].result)
}

func TestSlowStatementsLoseTheirSlotsAndNoneIsRejected(t *testing.T) {
	queue, _, waiting := fillQueue(1000)
	for now := time.Second; queue.waiting.Len() > 0; now += time.Second {
		queue.handleTick(now, 0)
	}
	require.EqualValues(t, minSlotCount, queue.slotCount)
	for _, entry := range waiting {
		require.NoError(t, entry.waitForSlot(t.Context()))
	}
}

func TestStalledStatementsFreeTheirSlotsOnlyWhileOthersSucceed(t *testing.T) {
	for successInterval, isQueueDrained := range map[int]bool{3: true, 10_000: false} {
		queue, _, _ := fillQueue(1000)
		for index := 1; queue.running.Len() > 0; index++ {
			if oldest := queue.running.Front().Value.(*ticket); index%successInterval == 0 {
				oldest.releaseSlot(0)
			} else {
				oldest.markOverdue(0)
			}
		}
		if isQueueDrained {
			require.Zero(t, queue.waiting.Len())
		} else {
			queue.handleTick(0, 0)
			require.Equal(t, 1000-creditsPerTick, queue.waiting.Len())
		}
	}
}

func TestWaitsAreLimitedOnlyWhileClientsTimeOut(t *testing.T) {
	const clientTimeout = time.Second
	queue, _, waiting := fillQueue(1)
	for range minAbandonmentCount {
		queue.recordAbandonment(0, clientTimeout)
	}
	require.False(t, queue.timeouts.isConfirmed, "simultaneous departures are no timeouts")
	queue.recordAbandonment(minAbandonmentSpan, clientTimeout)
	queue.handleTick(clientTimeout/waitLimitDivisor, 0)
	require.Empty(t, waiting[0].result)
	queue.handleTick(clientTimeout/waitLimitDivisor+time.Millisecond, 0)
	require.ErrorIs(t, waiting[0].waitForSlot(t.Context()), errOverloaded)

	late := queue.addTicket(clientTimeout)
	for range initialSlotCount / creditsPerTick {
		queue.handleTick(2*sheddingDuration, 0)
	}
	require.Len(t, late.result, 1)
	require.NoError(t, late.waitForSlot(t.Context()))
}
