package catalog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
)

func TestGraceFollowsDelaysAndIsBounded(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{minGraceDelay / 2: 0, time.Second: maxGracePollCount * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			runtime := concurrency.System
			grace, startTime := expiryGrace{runtime: runtime, endUptime: runtime.GetUptime()}, time.Now()
			for grace.recordDelay(runtime.GetUptime()-delay, true); grace.getRemaining() > 0; grace.recordDelay(runtime.GetUptime()-delay, true) {
				time.Sleep(time.Second)
			}
			require.Equal(t, expected, time.Since(startTime), "delay=%s", delay)
		})
	}
}
