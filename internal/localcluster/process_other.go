//go:build !linux

package localcluster

import "syscall"

func makeProcessAttributes(bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true}
}
