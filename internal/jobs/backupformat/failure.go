package backupformat

import "rangefill/internal/rpc/pb"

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
