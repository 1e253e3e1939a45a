// Package bulklimit limits bulk work at each resource that it shares with statements: cores, disks and network links.
// A statement then waits for at most about one unit of bulk work at each of them. See journal/resource-limits.md.
//
// Invariants:
//   - The limits affect only speed. No guarantee depends on them.
//   - Statements never wait here, and the limits do not depend on their latency.
//   - Nothing is limited on a machine without traffic.
//   - Every limit has a positive minimum, so bulk work does not starve.
package bulklimit

import (
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
)

const (
	// UpdateInterval is the period at which a process calls Limits.UpdateTraffic.
	UpdateInterval = 250 * time.Millisecond
	// trafficTimeout is how long the limits apply after the last foreground request.
	trafficTimeout = 2 * time.Second
)

// Limits holds the limits of one process. It is safe for concurrent use.
type Limits struct {
	// Cores admits units of computation. The role sets its number of slots.
	Cores *SlotLimit
	// Disk admits reads and writes.
	Disk *DiskLimit
	// Link admits the bytes of bulk connections. Package rpc calls it.
	Link *LinkLimit

	machine  *Machine
	settings atomic.Pointer[Settings]
	meters   [ResourceCount]waitMeter
}

// New returns limits that admit everything until UpdateTraffic.
func New(machine *Machine) *Limits {
	limits := &Limits{machine: machine}
	for resource := range limits.meters {
		limits.meters[resource].initialize(machine.runtime, Resource(resource))
	}
	limits.Cores = NewSlotLimit(machine.runtime)
	limits.Cores.meter = &limits.meters[Cores]
	limits.Disk, limits.Link = newDiskLimit(limits), newLinkLimit(limits)
	limits.SetSettings(ParseSettings(nil))
	return limits
}

// NewPrivate returns limits that share nothing with other processes, as in a simulation.
func NewPrivate(runtime concurrency.Runtime) *Limits { return New(newPrivateMachine(runtime)) }

// SetSettings takes effect by the next UpdateTraffic.
func (limits *Limits) SetSettings(settings Settings) { limits.settings.Store(&settings) }

func (limits *Limits) getSetting(setting Setting) uint64 { return limits.settings.Load()[setting] }

// UpdateTraffic records whether this process has served a foreground request since the last call.
// It returns the share of its threads that bulk work may use, which is 1 on a machine without traffic. Calls must not be concurrent.
func (limits *Limits) UpdateTraffic(hasServedRequest bool) (coreShare float64, hasTraffic bool) {
	if hasServedRequest {
		limits.machine.recordTraffic()
		limits.machine.stolenTime.update(limits.machine.getTime())
	}
	hasTraffic = limits.machine.hasTrafficOnCores()
	if limits.Disk.update(hasTraffic); !hasTraffic {
		return 1, false
	}
	return float64(limits.getSetting(CorePercent)) / 100, true
}

// GetThreadCount returns the number of threads with which the process has started.
func (limits *Limits) GetThreadCount() int { return limits.machine.threadCount }
