package node

import (
	"errors"
	"os"
	"slices"
	"syscall"
)

// ListMissingJoinFlags returns a --join flag for each known meta node, unless os.Args has that flag.
func (environment *Environment) ListMissingJoinFlags() (flags []string) {
	for _, address := range environment.Meta.ListMemberAddresses() {
		if flag := "--join=" + address; !slices.Contains(os.Args, flag) {
			flags = append(flags, flag)
		}
	}
	return flags
}

// ErrMustRestart makes a role's process start again instead of exiting.
var ErrMustRestart = errors.New("the node restarts")

// RestartProcess starts the program again under the same pid, with extraArguments appended. It returns only if that fails.
func RestartProcess(extraArguments ...string) error {
	path, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(path, slices.Concat(os.Args, extraArguments), os.Environ())
}
