//go:build !linux

package jobs

import "syscall"

type priorityController struct{}

// lowerPriority sets the niceness of the process.
func (*priorityController) lowerPriority() error {
	return syscall.Setpriority(syscall.PRIO_PROCESS, 0, workerNiceness)
}

func (*priorityController) updatePolicy(bool) {}
