package queue

import (
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// encodeJob returns the stored form of job. Every release stores a drop as a build that is rolling back, and that
// has no failure if it succeeds.
func encodeJob(job *pb.Job) []byte {
	if job.Kind != pb.JobKind_JOB_KIND_INDEX_DROP {
		return Encode(job)
	}
	stored := job.CloneVT()
	stored.Kind, stored.IsDrop, stored.IsIrreversible, stored.State = pb.JobKind_JOB_KIND_INDEX_BUILD, true, false, pb.JobState_JOB_STATE_ROLLING_BACK
	if job.IsFinished() {
		stored.State = pb.JobState_JOB_STATE_ROLLED_BACK
	}
	return Encode(stored)
}

// decodeJob reverses encodeJob.
func decodeJob(entry metakv.Entry, job *pb.Job) error {
	if err := decodeRecord(entry, job); err != nil || !job.IsDrop {
		return err
	}
	job.Kind, job.IsDrop, job.IsIrreversible = pb.JobKind_JOB_KIND_INDEX_DROP, false, true
	if !job.IsFinished() {
		job.State = pb.JobState_JOB_STATE_RUNNING
	} else if job.Failure == nil {
		job.State = pb.JobState_JOB_STATE_SUCCEEDED
	}
	return nil
}
