// Package disklock provides a lock per block device that the processes of one user share.
//
// It is a System V semaphore, because that needs no privilege and no shared directory, serves its
// waiters in order, has a timeout, and is released by the kernel when its holder dies.
package disklock

// Lock is safe for concurrent use, and is not reentrant.
type Lock struct{ semaphoreID uintptr }
