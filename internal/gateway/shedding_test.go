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
	require.False(t, queue.isShedding)
	require.Equal(t, minTargetLatency, queue.targetLatency)
}
