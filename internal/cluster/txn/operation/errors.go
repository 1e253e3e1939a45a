package operation

import (
	"errors"
	"fmt"

	"rangefill/internal/rpc/pb"
)

// ErrOutcomeUnknown means that the transaction may or may not be committed.
var ErrOutcomeUnknown = errors.New("the outcome of the commit is unknown")

// ErrTooLarge is wrapped by the errors for a key, row or transaction that exceeds its limit.
var ErrTooLarge = errors.New("size limit exceeded")

// ErrTimestampRejected asks a commit in two phases for another commit timestamp.
var ErrTimestampRejected = errors.New("the transaction has no position in the serial order at its commit timestamp")

// ConflictError means that the transaction cannot commit, and that running it again may succeed.
type ConflictError struct {
	// Key is the key that another transaction wrote; nil for other causes.
	Key    []byte
	Reason string
	// NeedsRowLocks marks a conflict with another writer on an unknown key.
	NeedsRowLocks bool
	// NeedsReadLocks marks one on a key that the transaction has only read.
	NeedsReadLocks bool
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

// MakeUnknownOutcomeError wraps only ErrOutcomeUnknown, so that no caller retries because of cause.
func MakeUnknownOutcomeError(cause error) error {
	return fmt.Errorf("%w: %s", ErrOutcomeUnknown, cause.Error())
}

// ConvertError turns the rejections that a new transaction would not meet into a ConflictError.
func ConvertError(err error) error {
	switch pb.GetErrorCode(err) {
	case pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED:
		return &ConflictError{Reason: "a table or index was dropped during the transaction"}
	case pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT:
		return &ConflictError{Reason: "the transaction's snapshot is older than the garbage-collection safe point or than a forced commit"}
	case pb.ErrorCode_ERROR_CODE_ROW_LOCKED:
		return &ConflictError{Reason: "another transaction holds the row lock of one of this one's rows", NeedsRowLocks: true}
	default:
		return err
	}
}
