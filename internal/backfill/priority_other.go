//go:build !linux

package backfill

import "syscall"

const workerNiceness = 10

// lowerPriority sets the niceness of the process.
func lowerPriority() error { return syscall.Setpriority(syscall.PRIO_PROCESS, 0, workerNiceness) }
