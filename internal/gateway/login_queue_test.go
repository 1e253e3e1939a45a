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
		require.NoError(t, queue.acquirePermit(t.Context()))
		granted := make(chan int, 3)
		for index, timeout := range []time.Duration{time.Hour, time.Hour, time.Second} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if queue.acquirePermit(ctx) == nil {
					granted <- index
					queue.releasePermit()
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		queue.releasePermit()
		require.Equal(t, []int{1, 0}, []int{<-granted, <-granted})
		require.NoError(t, queue.acquirePermit(t.Context()))
	})
}
