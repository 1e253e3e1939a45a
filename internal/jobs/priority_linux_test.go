package jobs

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
)

func TestLiftingTheCPULimitRestoresThreadsAndPolicy(t *testing.T) {
	limiter := &cpuLimiter{limits: bulklimit.NewPrivate(concurrency.System)}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	require.NoError(t, limiter.priority.lowerPriority())
	requirePolicy := func(expectedPolicy uint32) {
		t.Helper()
		attributes, err := unix.SchedGetAttr(0, 0)
		require.NoError(t, err)
		require.Equal(t, expectedPolicy, attributes.Policy)
	}

	limiter.limitCores(0.01, true)
	require.Equal(t, 1, runtime.GOMAXPROCS(0))
	if limiter.priority.isIdle {
		requirePolicy(unix.SCHED_IDLE)
	}

	limiter.limitCores(1, false)
	require.Equal(t, limiter.limits.GetThreadCount(), runtime.GOMAXPROCS(0))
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
