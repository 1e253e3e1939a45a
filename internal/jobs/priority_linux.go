package jobs

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"rangefill/internal/platform/threads"
)

const (
	// From Linux 6.12, a waking thread preempts one that has asked for a longer time slice.
	// A much longer one would starve a worker that yields on a saturated host.
	workerTimeSlice = 300 * time.Microsecond
	// minSpareShare is the share of the CPU time that must be left over for SCHED_IDLE to be safe.
	minSpareShare = 0.2
	// The kernel counts CPU time in ticks of 10 ms, so a shorter sample would be noise.
	minSampleSeconds = 0.1
)

// priorityController keeps the worker from delaying the stores and gateways on its host.
//
// Under SCHED_IDLE, their threads preempt the worker at once. But it then gets almost no time on a
// saturated host, and could lose its lease. So it is used only while CPU time is left over, and only
// if the process may leave it again, which takes CAP_SYS_NICE or RLIMIT_NICE.
type priorityController struct {
	niceness             int32
	canLeaveIdle, isIdle bool
	// The CPU times are those of the previous call of hasSpareCPU.
	spareSeconds, totalSeconds float64
}

// lowerPriority must be called first.
func (controller *priorityController) lowerPriority() error {
	current, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return fmt.Errorf("get the scheduling policy: %w", err)
	}
	controller.niceness = max(current.Nice, workerNiceness)
	if err := controller.setProcessPolicy(unix.SCHED_NORMAL); err != nil {
		return err
	}
	// Lowering the niceness takes the same privilege as leaving SCHED_IDLE.
	controller.canLeaveIdle = unix.Setpriority(unix.PRIO_PROCESS, os.Getpid(), int(controller.niceness)-1) == nil
	return controller.setProcessPolicy(unix.SCHED_NORMAL)
}

// updatePolicy is called periodically while hasForegroundTraffic, and once afterwards.
func (controller *priorityController) updatePolicy(hasForegroundTraffic bool) {
	threads.SetYielding(hasForegroundTraffic)
	isIdle := hasForegroundTraffic && controller.canLeaveIdle && controller.hasSpareCPU()
	if isIdle == controller.isIdle {
		return
	}
	policy := uint32(unix.SCHED_NORMAL)
	if isIdle {
		policy = unix.SCHED_IDLE
	}
	// After an error some threads may be idle, so the next call without spare CPU must try again.
	controller.isIdle = controller.setProcessPolicy(policy) != nil || isIdle
}

// hasSpareCPU examines the CPUs that the process may use, since its previous call. The time of
// threads with a positive niceness, which include the workers', is spare.
func (controller *priorityController) hasSpareCPU() bool {
	var allowed unix.CPUSet
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return false
	}
	statistics, err := fileSystem.Stat()
	if err != nil {
		return false
	}
	var spareSeconds, busySeconds float64
	for index, times := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			spareSeconds += times.Idle + times.Iowait + times.Nice
			busySeconds += times.User + times.System + times.IRQ + times.SoftIRQ
		}
	}
	totalSeconds := spareSeconds + busySeconds
	if totalSeconds-controller.totalSeconds < minSampleSeconds*float64(allowed.Count()) {
		return controller.isIdle
	}
	hasSpare := spareSeconds-controller.spareSeconds > minSpareShare*(totalSeconds-controller.totalSeconds)
	controller.spareSeconds, controller.totalSeconds = spareSeconds, totalSeconds
	return hasSpare
}

func (controller *priorityController) setProcessPolicy(policy uint32) error {
	return threads.SetPolicy(policy, controller.niceness, workerTimeSlice)
}
