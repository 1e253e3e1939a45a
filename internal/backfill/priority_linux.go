package backfill

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// workerNiceness gives a worker about a tenth of the CPU weight of a store or gateway on its host:
// little enough not to delay them, and enough to renew its lease.
const workerNiceness = 10

// lowerPriority sets the niceness of the process. Linux keeps one per thread, and a new thread
// inherits its creator's, so the second pass covers the threads created during the first.
func lowerPriority() error {
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			// EACCES means that the thread is already nicer.
			if err := unix.Setpriority(unix.PRIO_PROCESS, threadID, workerNiceness); err != nil && !errors.Is(err, unix.ESRCH) && !errors.Is(err, unix.EACCES) {
				return fmt.Errorf("set the niceness of thread %d: %w", threadID, err)
			}
		}
	}
	return nil
}
