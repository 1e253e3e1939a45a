package threads

import (
	"time"

	"golang.org/x/sys/unix"
)

// DefaultTimerSlack is how late Linux may end a timed sleep unless a thread has changed that.
const DefaultTimerSlack = 50 * time.Microsecond

// RestoreTimerSlack gives the calling thread DefaultTimerSlack. A node relaxes the timers of all threads,
// because it may not change only the runtime's monitor. But a thread sleeps for 3 µs before it steals a new
// goroutine, and must not take a millisecond for that. See journal/go-runtime.md.
func RestoreTimerSlack() {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(DefaultTimerSlack), 0)
}
