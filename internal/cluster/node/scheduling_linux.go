package node

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rangefill/internal/platform/threads"
)

// timerSlack is how late the kernel may end a thread's timed sleep. Linux's default is 50 µs.
const timerSlack = time.Millisecond

// relaxTimers sets timerSlack on all present and future threads. The Go runtime's monitor thread
// sleeps 20 µs at a time in a process that often blocks or idles, which cost 13% of all CPU time
// under foreground load. Only timers are delayed; messages and disk completions are not. It has no
// effect in a binary with cgo. See journal/go-runtime.md.
func relaxTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

// shortenTimeSlice asks for the shortest time slice. Linux lets a running thread finish its slice, by
// default about 3 ms, so a statement would wait that long behind a scan or a garbage collection.
// It affects only speed. See journal/interference.md.
func shortenTimeSlice() {
	const minTimeSlice = 100 * time.Microsecond
	if current, err := unix.SchedGetAttr(0, 0); err == nil && current.Policy == unix.SCHED_NORMAL {
		_ = threads.SetPolicy(current.Policy, current.Nice, minTimeSlice)
	}
}
