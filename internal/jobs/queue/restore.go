package queue

import (
	"context"
	"errors"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// AbandonRestoredJobs prepares an old copy of the queue for use, and returns the jobs that it has ended. Each may have succeeded
// since, so none runs its rollback. The stores may hold runs of later job ids, also of those after maxAcceptanceCount earlier calls.
func (client *Client) AbandonRestoredJobs(ctx context.Context, maxAcceptanceCount uint64) (abandoned []*pb.Job, _ error) {
	const skippedJobIDCount = 1_000_000
	state, err := client.readState(ctx, statusPrefix)
	if err != nil {
		return nil, err
	}
	for _, job := range state.ListJobs() {
		if err := client.UpdateJob(ctx, job.Record.Id, client.abandonJob); err != nil {
			return abandoned, err
		}
		abandoned = append(abandoned, job.Record)
	}
	_, lastID, err := client.readNumber(ctx, lastJobIDKey)
	if err == nil {
		_, err = metakv.AllocateIDs(ctx, client.runtime, client.store, lastJobIDKey, max(lastID, maxAcceptanceCount*skippedJobIDCount)-lastID+skippedJobIDCount)
	}
	return abandoned, err
}

func (client *Client) abandonJob(job *pb.Job) error {
	if job.IsFinished() {
		return nil
	}
	now := client.runtime.Now()
	job.State, job.FinishedUnixMilliseconds = pb.JobState_JOB_STATE_ROLLED_BACK, now.UnixMilli()
	job.Failure = pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_CANCELLED, "job %d was cancelled by accept-old-meta, and may have succeeded before", job.Id)
	job.WaitReason, job.IsPausedByFullDisk, job.SubtaskCount = "", false, 0
	if job.Plan != nil {
		job.Plan.Table = nil
	}
	if job.Kind == pb.JobKind_JOB_KIND_IMPORT || job.Kind == pb.JobKind_JOB_KIND_TABLE_CHANGE {
		job.Details = nil // These hold a table definition.
	}
	AddJobEvent(job, now, "rollback", "%s", job.Failure.Message)
	return nil
}

// CancelKind cancels the unfinished jobs of a kind.
func (client *Client) CancelKind(ctx context.Context, kind pb.JobKind) error {
	state, err := client.readState(ctx, statusPrefix)
	if err != nil {
		return err
	}
	for _, job := range state.ListJobs() {
		if job.Record.Kind != kind {
			continue
		}
		if err := client.Cancel(ctx, job.Record.Id); err != nil && !errors.Is(err, ErrInvalidState) {
			return err
		}
	}
	return nil
}
