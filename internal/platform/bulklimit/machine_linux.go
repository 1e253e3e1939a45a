package bulklimit

import (
	"fmt"
	"hash/crc32"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"rangefill/internal/platform/disklock"
)

// attachSegment replaces *state by the System V segment with the name, which needs no privilege and no shared directory.
// State has no pointers, and a release that changes its layout must change the name.
func attachSegment[State any](state **State, name string) error {
	// The key 0 would select a private segment.
	key := int32(crc32.ChecksumIEEE(fmt.Append(nil, "rangefill ", name, os.Geteuid())) | 1)
	segmentID, err := unix.SysvShmGet(int(key), int(unsafe.Sizeof(**state)), unix.IPC_CREAT|0o600)
	if err != nil {
		return fmt.Errorf("open shared memory name=%q: %w", name, err)
	}
	memory, err := unix.SysvShmAttach(segmentID, 0, 0)
	if err != nil {
		return fmt.Errorf("attach shared memory name=%q: %w", name, err)
	}
	*state = (*State)(unsafe.Pointer(&memory[0]))
	return nil
}

// readStolenSeconds returns zeros after an error.
func readStolenSeconds() (stolenSeconds, totalSeconds float64) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	statistics, _ := fileSystem.Stat()
	times := statistics.CPUTotal
	return times.Steal, times.Steal + times.Idle + times.Iowait + times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
}

func (machine *Machine) attachSharedState(linkName, dataDirectory string) error {
	machine.stolenTime.readSeconds = readStolenSeconds
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		return os.NewSyscallError("clock_gettime", err)
	}
	machine.clockOffset = initialTime + time.Duration(now.Nano()) - machine.runtime.GetUptime()
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) == nil {
		machine.coreIndexes = nil
		for index := range maxCoreCount {
			if allowed.IsSet(index) {
				machine.coreIndexes = append(machine.coreIndexes, index)
			}
		}
	}
	if linkName != "" {
		if err := attachSegment(&machine.link, "link 1 "+linkName); err != nil {
			return err
		}
	}
	if err := attachSegment(&machine.cores, "cores 1"); err != nil || dataDirectory == "" {
		return err
	}
	lock, err := disklock.Open(dataDirectory)
	if err != nil {
		return err
	}
	machine.diskLock = lock
	return attachSegment(&machine.statedDiskBucket, "disk 1 "+lock.GetDeviceName())
}
