package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoginQueueServesTheNewestWaiterAndSurvivesTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue loginQueue
		require.NoError(t, queue.acquireTurn(t.Context()))
		granted := make(chan int, 3)
		for index, timeout := range []time.Duration{time.Hour, time.Hour, time.Second} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if queue.acquireTurn(ctx) == nil {
					granted <- index
					queue.releaseTurn()
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		queue.releaseTurn()
		require.Equal(t, []int{1, 0}, []int{<-granted, <-granted})
		require.NoError(t, queue.acquireTurn(t.Context()))
	})
}
