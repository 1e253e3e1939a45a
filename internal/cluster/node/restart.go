package node

import (
	"os"
	"syscall"
)

// RestartProcess starts the program again under the same pid. It returns only if that fails.
func RestartProcess() error {
	path, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(path, os.Args, os.Environ())
}
