//go:build !linux

package localcluster

import (
	"os/exec"
	"syscall"
)

func makeProcessAttributes(bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true}
}

func startWithAffinity(command *exec.Cmd, _ func([]int) []int) error {
	return command.Start()
}
