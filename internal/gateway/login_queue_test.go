package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoginsStartAtIntervalsNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startTime := &loginQueue{getInterval: func() time.Duration { return time.Second }}, time.Now()
		var delays [4]time.Duration
		for index, timeout := range []time.Duration{time.Hour, time.Hour, time.Hour, time.Millisecond} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if delays[index] = -1; queue.waitForTurn(ctx) == nil {
					delays[index] = time.Since(startTime)
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Equal(t, [4]time.Duration{0, 2 * time.Second, time.Second, -1}, delays)
		require.False(t, queue.isPausing)
	})
}
