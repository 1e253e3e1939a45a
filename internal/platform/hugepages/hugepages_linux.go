package hugepages

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rangefill/internal/platform/concurrency"
)

const (
	pageBytes, hugePageBytes = 4 << 10, 2 << 20
	// A huge page at most doubles the resident memory of its addresses.
	minResidentBytes = hugePageBytes / 2
	// maxResidentBytes bounds the work of a pass, and the memory that huge pages can add.
	maxResidentBytes = 1 << 30
	// A pass follows each passInterval in which the process has used minBusyDuration of CPU time.
	passInterval, minBusyDuration = time.Second, 100 * time.Millisecond
	// maxPassDuration bounds the share of time in which an access can wait for the copy of its page.
	maxPassDuration = 30 * time.Millisecond
)

// CollapseWhileBusy runs until ctx ends. It adds no memory beyond a quarter of availableBytes or half
// of Go's memory limit. MADV_HUGEPAGE would instead inflate idle nodes, and refill what the runtime has released.
func CollapseWhileBusy(ctx context.Context, availableBytes int64) {
	if !isEnabled() {
		return
	}
	pages, cpuTime := collapsedPages{}, getCPUTime()
	for concurrency.SleepUntilTick(ctx, concurrency.System, passInterval) == nil {
		if getCPUTime()-cpuTime >= minBusyDuration {
			pages.collapseMappings(listMappings(), min(maxResidentBytes, availableBytes/4, debug.SetMemoryLimit(-1)/2), time.Now().Add(maxPassDuration))
		}
		cpuTime = getCPUTime()
	}
}

// isEnabled applies the host's setting, which MADV_COLLAPSE ignores.
func isEnabled() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !strings.Contains(string(setting), "[never]") && os.Getpagesize() == pageBytes
}

func getCPUTime() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // It fails only for invalid arguments.
	return time.Duration(cpuTime.Nano())
}

// mapping is an address range, aligned to hugePageBytes.
type mapping struct{ start, end uintptr }

func alignMapping(start, end uintptr) mapping {
	return mapping{(start + hugePageBytes - 1) &^ (hugePageBytes - 1), end &^ (hugePageBytes - 1)}
}

// listMappings returns the private, readable mappings of the process: its executable and the runtime's memory.
func listMappings() (mappings []mapping) {
	content, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(content)) {
		var start, end uintptr
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); err == nil && strings.HasPrefix(permissions, "r") && strings.HasSuffix(permissions, "p") {
			mappings = append(mappings, alignMapping(start, end))
		}
	}
	return mappings
}

// collapsedPages holds the addresses of the huge pages that have been fully resident since their collapse.
// Even a collapse without effect would interrupt other cores.
type collapsedPages map[uintptr]bool

// collapseMappings does nothing that would take the resident memory of mappings above limitBytes.
func (pages collapsedPages) collapseMappings(mappings []mapping, limitBytes int64, deadline time.Time) {
	var candidates []uintptr
	var totalBytes int64
	for _, mapped := range mappings {
		for address := mapped.start; address < mapped.end && totalBytes <= limitBytes; address += hugePageBytes {
			residentBytes := measureResidentBytes(address)
			if totalBytes += residentBytes; residentBytes < hugePageBytes {
				delete(pages, address)
			}
			if residentBytes >= minResidentBytes && !pages[address] {
				candidates = append(candidates, address)
			}
		}
	}
	for _, address := range candidates {
		if totalBytes += hugePageBytes - measureResidentBytes(address); totalBytes > limitBytes || time.Now().After(deadline) {
			return
		}
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_COLLAPSE)
		pages[address] = errno != unix.EAGAIN
	}
}

// measureResidentBytes covers hugePageBytes from address, and returns 0 if they are no longer mapped.
func measureResidentBytes(address uintptr) (residentBytes int64) {
	var states [hugePageBytes / pageBytes]byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugePageBytes, uintptr(unsafe.Pointer(&states))); errno != 0 {
		return 0
	}
	for _, state := range states {
		residentBytes += int64(state&1) * pageBytes
	}
	return residentBytes
}
