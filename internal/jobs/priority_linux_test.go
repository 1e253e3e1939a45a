package jobs

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLiftingTheCPULimitRestoresThreadsAndPolicy(t *testing.T) {
	limiter := &cpuLimiter{maxThreadCount: runtime.GOMAXPROCS(0)}
	require.NoError(t, limiter.priority.lowerPriority())
	requirePolicy := func(expectedPolicy uint32) {
		t.Helper()
		attributes, err := unix.SchedGetAttr(0, 0)
		require.NoError(t, err)
		require.Equal(t, expectedPolicy, attributes.Policy)
	}

	require.Equal(t, 1, limiter.limitCores(0))
	require.Equal(t, 1, runtime.GOMAXPROCS(0))
	if limiter.priority.isIdle {
		requirePolicy(unix.SCHED_IDLE)
	}

	limiter.limitCores(1)
	require.Equal(t, limiter.maxThreadCount, runtime.GOMAXPROCS(0))
	requirePolicy(unix.SCHED_NORMAL)
}

func TestSaturatedHostEndsIdlePolicy(t *testing.T) {
	var controller priorityController
	require.NoError(t, controller.lowerPriority())
	controller.hasSpareCPU()
	// The next interval appears to hold a day of busy time.
	controller.totalSeconds -= 24 * 3600
	controller.isIdle = true
	controller.updatePolicy(true)
	require.False(t, controller.isIdle)
}
