package localcluster

import (
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// makeProcessAttributes keeps a node in the caller's session. Linux schedules each session as a
// group of equal weight, so the workers' low priority would have no effect on nodes in other sessions.
func makeProcessAttributes(isAttached bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setpgid: true}
	if isAttached {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	return attributes
}

// startWithAffinity needs a locked thread, whose CPU affinity the process inherits. Affinity affects
// only speed, so the process also starts where it cannot be set.
func startWithAffinity(command *exec.Cmd, selectCores func(allowedCores []int) []int) error {
	var allowed, selected unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return command.Start()
	}
	var allowedCores []int
	for core := 0; len(allowedCores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			allowedCores = append(allowedCores, core)
		}
	}
	for _, core := range selectCores(allowedCores) {
		selected.Set(core)
	}
	_ = unix.SchedSetaffinity(0, &selected)
	defer func() { _ = unix.SchedSetaffinity(0, &allowed) }()
	return command.Start()
}
