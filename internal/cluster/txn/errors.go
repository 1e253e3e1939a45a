package txn

import (
	"errors"

	"rangefill/internal/cluster/txn/locks"
	"rangefill/internal/cluster/txn/operation"
)

// These are the errors of the subpackages that a caller must tell apart.
var (
	ErrOutcomeUnknown = operation.ErrOutcomeUnknown
	ErrTooLarge       = operation.ErrTooLarge
	ErrLockTimeout    = locks.ErrTimeout
	ErrRowLocked      = locks.ErrRowLocked
	ErrDeadlock       = locks.ErrDeadlock
)

type (
	// ConflictError means that the transaction cannot commit, and that running it again may succeed.
	ConflictError = operation.ConflictError
	// KeyExistsError means that a key passed to Insert exists.
	KeyExistsError = operation.KeyExistsError
)

// ErrFinished means that the transaction was already committed or rolled back.
var ErrFinished = errors.New("the transaction is finished")

// IsRetryable reports whether err aborted a transaction that may succeed if it runs again.
func IsRetryable(err error) bool {
	_, isConflict := errors.AsType[*ConflictError](err)
	return isConflict || errors.Is(err, locks.ErrHotRow)
}
