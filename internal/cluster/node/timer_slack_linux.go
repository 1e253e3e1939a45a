package node

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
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
