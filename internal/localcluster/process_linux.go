package localcluster

import "syscall"

func makeProcessAttributes(isAttached bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if isAttached {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	return attributes
}
