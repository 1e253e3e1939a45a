package node

// An operator's confirmation of a disk is in shared memory. No copy of the disk has it, and it ends with a reboot or with the next start.

import (
	"fmt"
	"os"
	"path/filepath"
)

// ConfirmDisk tells the next start of the stopped node in dataDirectory that its disk is not a copy.
func ConfirmDisk(dataDirectory string) error {
	path := filepath.Join(dataDirectory, LockFileName)
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("%s is not the data directory of a node: %w", dataDirectory, err)
	}
	lock, err := LockFile(path)
	if err != nil {
		return fmt.Errorf("data directory %s: %w; stop its node first", dataDirectory, err)
	}
	defer lock.Close()
	_, err = swapConfirmation(dataDirectory, 1)
	return err
}

// TakeDiskConfirmation reports whether ConfirmDisk has run since the last call.
func (config Config) TakeDiskConfirmation() bool {
	previous, err := swapConfirmation(config.DataDirectory, 0)
	return err == nil && previous != 0
}

func swapConfirmation(dataDirectory string, value uint64) (previous uint64, err error) {
	if dataDirectory, err = filepath.Abs(dataDirectory); err == nil {
		dataDirectory, err = filepath.EvalSymlinks(dataDirectory)
	}
	if err != nil {
		return 0, err
	}
	counters, unmap, err := MapSharedCounters(dataDirectory, "confirmation "+dataDirectory)
	if err != nil {
		return 0, err
	}
	defer unmap()
	return counters[0].Swap(value), nil
}
