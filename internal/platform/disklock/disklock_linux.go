//go:build amd64 || arm64

package disklock

import (
	"fmt"
	"hash/crc32"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// undoFlag is SEM_UNDO.
const undoFlag = 0x1000

// semaphoreOperation is the kernel's struct sembuf. A change of 0 waits until the value is 0.
type semaphoreOperation struct {
	_             uint16
	change, flags int16
}

// Open returns the lock of the device that holds path.
func Open(path string) (*Lock, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return nil, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	// The key 0 would select a private semaphore.
	return openSemaphore(crc32.ChecksumIEEE(fmt.Append(nil, "rangefill disk", os.Geteuid(), status.Dev)) | 1)
}

func openSemaphore(key uint32) (*Lock, error) {
	semaphoreID, _, errno := unix.Syscall(unix.SYS_SEMGET, uintptr(key), 1, unix.IPC_CREAT|0o600)
	if errno != 0 {
		return nil, os.NewSyscallError("semget", errno)
	}
	return &Lock{semaphoreID: semaphoreID, key: key}, nil
}

// Acquire reports whether it has taken the lock within timeout.
func (lock *Lock) Acquire(timeout time.Duration) bool {
	return lock.runOperations(timeout, semaphoreOperation{}, semaphoreOperation{change: 1, flags: undoFlag})
}

// Release follows a successful Acquire.
func (lock *Lock) Release() {
	lock.runOperations(0, semaphoreOperation{change: -1, flags: undoFlag})
}

func (lock *Lock) runOperations(timeout time.Duration, operations ...semaphoreOperation) bool {
	for deadline := time.Now().Add(timeout); ; {
		remaining := unix.NsecToTimespec(max(time.Until(deadline), 0).Nanoseconds())
		_, _, errno := unix.Syscall6(unix.SYS_SEMTIMEDOP, lock.semaphoreID, uintptr(unsafe.Pointer(&operations[0])), uintptr(len(operations)), uintptr(unsafe.Pointer(&remaining)), 0, 0)
		if errno != unix.EINTR {
			return errno == 0
		}
	}
}
