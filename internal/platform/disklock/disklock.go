// Package disklock provides a lock per block device that the processes of one user share.
//
// It is a System V semaphore, because that needs no privilege and no shared directory, serves its
// waiters in order, has a timeout, and is released by the kernel when its holder dies.
package disklock

import "strconv"

// Lock is safe for concurrent use, and is not reentrant.
type Lock struct {
	semaphoreID uintptr
	key         uint32
}

// GetDeviceName returns a name that the locks of one device have in common.
func (lock *Lock) GetDeviceName() string { return strconv.FormatUint(uint64(lock.key), 16) }
