package queue

import (
	"context"
	"errors"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// ConcludeJob follows a command's wait for its job, and cancels the job if that wait has failed with waitErr. If the job
// succeeds, it calls persist and returns the final record. It ignores the end of ctx, which would hide the outcome,
// unless its cause is rpc.ErrHistoryReplaced or an *rpc.VersionError, after which no call succeeds.
func (client *Client) ConcludeJob(parent context.Context, jobID uint64, waitErr error, persist func(context.Context) error) (*pb.Job, error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	defer cancel()
	defer context.AfterFunc(parent, func() {
		if cause := context.Cause(parent); errors.Is(cause, rpc.ErrHistoryReplaced) || errors.As(cause, new(*rpc.VersionError)) {
			cancel()
		}
	})()
	if waitErr != nil {
		if cancelErr := client.Cancel(ctx, jobID); !errors.Is(cancelErr, ErrInvalidState) {
			return nil, errors.Join(waitErr, cancelErr)
		}
	}
	final, err := client.WaitForFinalRecord(ctx, jobID)
	if err != nil {
		return nil, err
	}
	if final.Failure != nil {
		return nil, final.Failure
	}
	return final, persist(ctx)
}
