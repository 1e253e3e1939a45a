package threads

import "syscall"

// yieldThread keeps the goroutine's processor, as a preemption by the kernel would.
func yieldThread() { _, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
