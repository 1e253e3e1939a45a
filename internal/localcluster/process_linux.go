package localcluster

import "syscall"

// makeProcessAttributes keeps a node in the caller's session. Linux schedules each session as a
// group of equal weight, so the workers' low priority would have no effect on nodes in other sessions.
func makeProcessAttributes(isAttached bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setpgid: true}
	if isAttached {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	return attributes
}
