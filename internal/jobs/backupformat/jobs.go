package backupformat

import (
	"context"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

// SlotBytes is the memory that a subtask of a backup or a restore asks for.
const SlotBytes = 96 << 20

// GetFileBytes returns the size at which such a subtask finishes a data file or a segment, of which it holds several copies.
func GetFileBytes(slotBytes uint64) int { return int(min(slotBytes, SlotBytes) / 8) }

// NewFailure returns the cause of the rollback of a backup or a restore.
func NewFailure(format string, arguments ...any) error {
	return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_BACKUP, format, arguments...)
}

// ConvertToFailure makes a permanent error about a file end the job. Any other is retried.
func ConvertToFailure(err error) error {
	if IsPermanent(err) {
		return NewFailure("%v", err)
	}
	return err
}

// RunFirstRequests waits out a short outage at the start of a job, and makes any other error of requests end the job.
func RunFirstRequests(ctx context.Context, runtime concurrency.Runtime, requests func() error) error {
	err := objectstore.RetryWhileUnavailable(ctx, runtime, requests)
	if err != nil && ctx.Err() == nil {
		return NewFailure("%v", err)
	}
	return err
}
