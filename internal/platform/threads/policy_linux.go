package threads

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// SetPolicy applies to all present and future threads. Linux before 6.12 ignores timeSlice.
func SetPolicy(policy uint32, niceness int32, timeSlice time.Duration) error {
	// A new thread inherits its creator's policy, so the second pass covers those created during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			err := unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: policy, Nice: niceness, Runtime: uint64(timeSlice)}, 0)
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set policy=%d and niceness=%d for thread_id=%d: %w", policy, niceness, threadID, err)
			}
		}
	}
	return nil
}
