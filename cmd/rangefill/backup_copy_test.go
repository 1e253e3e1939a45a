package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

func readFiles(t *testing.T, paths []string) (contents [][]byte) {
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		contents = append(contents, data)
	}
	return contents
}

// checkCopyOfCluster puts back the records of a backup's job from before its end, as a copy of the cluster has them.
func checkCopyOfCluster(t *testing.T, fixture backupFixture) {
	ctx, metadata := t.Context(), fixture.client.Meta.KV
	directory, url := makeCollection(t)
	wait := fixture.startSlowJob("backup", "create", "--to", url)
	fixture.run("job", "pause")
	jobs := runForJSON[[]queue.JobStatus](fixture.commandRunner, "job", "list")
	jobID := jobs[len(jobs)-1].ID
	entry, err := metadata.Get(ctx, queue.MakeJobKey(jobID))
	require.NoError(t, err)
	protection, err := metadata.Get(ctx, metakv.MakeProtectionKey(jobID))
	require.NoError(t, err)
	running := new(pb.Job)
	require.NoError(t, running.UnmarshalVT(entry.Value))
	fixture.setRowLimit("0")
	fixture.run("job", "resume")
	wait(0)
	paths := listFiles(t, directory, "")
	manifestPath := filepath.Join(directory, backupformat.MakeManifestPath(running.GetBackup().Name))

	resumeJob := func(step pb.JobStep, state pb.JobState) {
		job := running.CloneVT()
		if job.Step, job.State, job.SubtaskCount = step, state, 0; step == pb.JobStep_JOB_STEP_CREATE_SUBTASKS {
			job.Plan, job.GetBackup().Timestamp = nil, 0
		}
		if state == pb.JobState_JOB_STATE_ROLLING_BACK {
			job.Failure = &pb.JobFailure{Kind: pb.FailureKind_FAILURE_KIND_CANCELLED}
		}
		expected := readFiles(t, paths)
		_, err := metadata.Commit(ctx, nil, metakv.Put(entry.Key, queue.Encode(job)), metakv.Put(protection.Key, protection.Value))
		require.NoError(t, err)
		waitUntil(t, "the end of the job", func() bool { return fixture.countKeys(entry.Key) == 0 })
		require.Equal(t, expected, readFiles(t, paths), "step=%s state=%s", step, state)
	}
	for _, hasManifest := range []bool{true, false} {
		if !hasManifest {
			require.NoError(t, os.Remove(manifestPath))
			paths = listFiles(t, filepath.Join(directory, running.GetBackup().Name), "")
		}
		for _, step := range []pb.JobStep{pb.JobStep_JOB_STEP_CREATE_SUBTASKS, pb.JobStep_JOB_STEP_BACKFILL, pb.JobStep_JOB_STEP_SEAL} {
			resumeJob(step, pb.JobState_JOB_STATE_ROLLING_BACK)
			resumeJob(step, pb.JobState_JOB_STATE_RUNNING)
		}
	}
	require.Len(t, listFiles(t, directory, ".manifest"), 2, "each job from before its snapshot writes a backup under a new name")
}
