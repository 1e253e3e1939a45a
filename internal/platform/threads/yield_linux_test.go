package threads

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Without a yield, each turn spins until the kernel's next tick, which takes at least 1 ms.
func TestYieldingThreadsAlternateOnOneCore(t *testing.T) {
	const turnCount = 1000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	SetYielding(true)
	defer SetYielding(false)
	var allowed, shared unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; shared.Count() == 0; core++ {
		if allowed.IsSet(core) {
			shared.Set(core)
		}
	}
	var turn atomic.Int64
	var threads sync.WaitGroup
	for parity := range int64(2) {
		threads.Go(func() {
			runtime.LockOSThread()
			var start, end unix.Timespec
			assert.NoError(t, unix.SchedSetaffinity(0, &shared))
			assert.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
			for ; turn.Load() < turnCount; YieldCore() {
				if turn.Load()%2 == parity {
					turn.Add(1)
				}
			}
			assert.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
			assert.Less(t, time.Duration(end.Nano()-start.Nano()), turnCount/2*500*time.Microsecond)
		})
	}
	threads.Wait()
}
