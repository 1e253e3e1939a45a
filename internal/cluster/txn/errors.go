package txn

import (
	"errors"
	"fmt"
)

// ErrOutcomeUnknown means that the transaction may or may not be committed.
var ErrOutcomeUnknown = errors.New("the outcome of the commit is unknown")

// ErrFinished means that the transaction was already committed or rolled back.
var ErrFinished = errors.New("the transaction is finished")

// ErrTooLarge is wrapped by the errors for a key, row or transaction that exceeds its limit.
var ErrTooLarge = errors.New("size limit exceeded")

// ErrHotRow ends the first attempt of a retryable transaction, whose retry queues for the row.
var ErrHotRow = errors.New("other transactions are queued for the row")

// IsRetryable reports whether err aborted a transaction that may succeed if it runs again.
func IsRetryable(err error) bool {
	_, isConflict := errors.AsType[*ConflictError](err)
	return isConflict || errors.Is(err, ErrHotRow)
}

// ConflictError means that the transaction cannot commit, and that running it again may succeed.
type ConflictError struct {
	// Key is the key that another transaction wrote; nil for other causes.
	Key    []byte
	Reason string
	// needsRowLocks marks a conflict with another writer on an unknown key.
	needsRowLocks bool
	// needsReadLocks marks one on a key that the transaction has only read.
	needsReadLocks bool
}

// findWriteConflict returns nil unless err is a conflict with another writer.
func findWriteConflict(err error) *ConflictError {
	if conflict, isConflict := errors.AsType[*ConflictError](err); isConflict && (conflict.Key != nil || conflict.needsRowLocks) {
		return conflict
	}
	return nil
}

func (err *ConflictError) Error() string {
	if err.Key == nil {
		return "transaction conflict: " + err.Reason
	}
	return fmt.Sprintf("transaction conflict on key %x: %s", err.Key, err.Reason)
}

// KeyExistsError means that a key passed to Insert exists.
type KeyExistsError struct {
	Key []byte
}

func (err *KeyExistsError) Error() string {
	return fmt.Sprintf("key %x exists", err.Key)
}
