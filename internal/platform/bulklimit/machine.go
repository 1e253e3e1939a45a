package bulklimit

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
)

const (
	maxCoreCount = 1024
	// initialTime puts the zero value of the shared state into the past.
	initialTime = time.Hour
	// privateThreadCount does not depend on the host, so that a simulation is repeatable.
	privateThreadCount = 4
)

// Machine holds what a process shares with the others on its machine. The shared state is only
// counters and times, so a process that dies or is paused holds nothing that another one needs.
type Machine struct {
	runtime concurrency.Runtime
	// clockOffset converts the uptime to the clock of the shared state.
	clockOffset time.Duration
	threadCount int
	// coreIndexes are those on which the process may run.
	coreIndexes      []int
	cores            *coreState
	link             *linkState
	statedDiskBucket *tokenBucket
	stolenTime       stolenTimeMonitor
	// diskLock may be nil.
	diskLock DiskLock
}

// coreState holds, per core, the time until which a process that may run there counts as having traffic.
type coreState [maxCoreCount]atomic.Int64

func newPrivateMachine(runtime concurrency.Runtime) *Machine {
	return &Machine{
		runtime: runtime, clockOffset: initialTime - runtime.GetUptime(), threadCount: privateThreadCount, coreIndexes: []int{0}, cores: new(coreState), link: new(linkState),
		statedDiskBucket: new(tokenBucket),
	}
}

// OpenMachine returns the machine of a real process. linkName is empty for a process that shares no link, and dataDirectory for one without a disk.
// The result is usable after an error too, but then ignores the other processes at some resources.
func OpenMachine(linkName, dataDirectory string) (*Machine, error) {
	machine := newPrivateMachine(concurrency.System)
	machine.threadCount = runtime.GOMAXPROCS(0)
	return machine, machine.attachSharedState(linkName, dataDirectory)
}

func (machine *Machine) getTime() time.Duration {
	return machine.runtime.GetUptime() + machine.clockOffset
}

func (machine *Machine) recordTraffic() {
	endTime := int64(machine.getTime() + trafficTimeout)
	machine.link.trafficEndTime.Store(endTime)
	for _, index := range machine.coreIndexes {
		machine.cores[index].Store(endTime)
	}
}

func (machine *Machine) hasTrafficOnCores() bool {
	now := int64(machine.getTime())
	return slices.ContainsFunc(machine.coreIndexes, func(index int) bool { return machine.cores[index].Load() > now })
}
