package queue

import (
	"context"
	"errors"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// AbandonRestoredJobs prepares an old copy of the queue for use. Its builds may have continued or ended
// since, under fencing tokens that the copy issues again, and the stores may hold runs of later job ids.
func (client *Client) AbandonRestoredJobs(ctx context.Context) error {
	const skippedJobIDCount = 1_000_000
	if err := client.cancelJobs(ctx, func(*pb.Job) bool { return true }); err != nil {
		return err
	}
	_, err := metakv.AllocateIDs(ctx, client.runtime, client.store, lastJobIDKey, skippedJobIDCount)
	return err
}

// CancelKind cancels the unfinished jobs of a kind.
func (client *Client) CancelKind(ctx context.Context, kind pb.JobKind) error {
	return client.cancelJobs(ctx, func(job *pb.Job) bool { return job.Kind == kind })
}

func (client *Client) cancelJobs(ctx context.Context, isSelected func(job *pb.Job) bool) error {
	state, err := client.readState(ctx, statusPrefix)
	if err != nil {
		return err
	}
	for _, job := range state.ListJobs() {
		if !isSelected(job.Record) {
			continue
		}
		if err := client.Cancel(ctx, job.Record.Id); err != nil && !errors.Is(err, ErrInvalidState) {
			return err
		}
	}
	return nil
}
