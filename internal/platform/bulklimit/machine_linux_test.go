package bulklimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessesOfOneMachineShareTheTrafficOfTheirCoresAndLink(t *testing.T) {
	openLimits := func(linkName string, coreIndex int) *Limits {
		machine, err := OpenMachine(linkName, "")
		if err != nil {
			t.Skipf("no System V shared memory: %v", err)
		}
		// No real process runs on these cores.
		machine.coreIndexes = []int{maxCoreCount - 1 - coreIndex}
		return New(machine)
	}
	store, worker, otherWorker := openLimits("test", 0), openLimits("test", 0), openLimits("other test", 1)
	store.UpdateTraffic(true)
	// A pause of this process may outlast the traffic.
	store.machine.cores[maxCoreCount-1].Add(int64(time.Minute))
	store.machine.link.trafficEndTime.Add(int64(time.Minute))

	coreShare, hasTraffic := worker.UpdateTraffic(false)
	require.True(t, hasTraffic)
	require.Less(t, coreShare, 1.0)
	require.Positive(t, worker.Link.GetWindowBytes())
	_, hasTraffic = otherWorker.UpdateTraffic(false)
	require.False(t, hasTraffic)
	require.Zero(t, otherWorker.Link.GetWindowBytes())
}
