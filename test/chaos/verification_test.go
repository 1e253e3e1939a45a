package chaos

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

const validateCheckpointPoint = "worker.validate.before_checkpoint"

// startVerificationCluster returns a cluster with customerIndex, under writes, that keeps no old version without a hold.
func startVerificationCluster(t *testing.T) *testCluster {
	cluster := startCluster(t, clusterOptions{
		rowCount: 20_000, rangeCount: 8, metaFlags: []string{"--gc-retention=2s"}, workerFlags: []string{"--checkpoint-rows=200", "--subtask-rows=5000"},
	})
	cluster.startBuild(customerIndex).waitForPublic()
	cluster.startLoad()
	cluster.setTriggers(node.RoleWorker, makeSleepTrigger(validateCheckpointPoint, 500*time.Millisecond))
	return cluster
}

func (cluster *testCluster) startVerification() *build {
	job := &pb.Job{Kind: pb.JobKind_JOB_KIND_INDEX_VERIFY, Indexes: []*pb.Index{cluster.getIndex(customerIndex.Name)}}
	jobID, err := cluster.client.Jobs.SubmitJob(cluster.makeStepContext(), cluster.getTable(), job)
	require.NoError(cluster.t, err)
	verification := &build{cluster: cluster, jobID: jobID}
	verification.waitUntil("a checkpoint commits", func(status *queue.JobStatus) bool { return status.CheckpointCount > 0 })
	return verification
}

// requireVerified waits for a verification, which must pass.
func (build *build) requireVerified(expectedPassCount int) {
	t := build.cluster.t
	job, err := build.cluster.client.Jobs.WaitForFinalRecord(build.cluster.makeStepContext(), build.jobID)
	require.NoError(t, err)
	require.True(t, job.GetVerificationResult().GetIsVerified(), "result=%v failure=%v", job.GetVerificationResult(), job.Failure)
	require.Equal(t, job.GetVerificationResult().RowCount, job.Counters.ScannedRowCount)
	require.Len(t, slices.DeleteFunc(job.Events, func(event *pb.JobEvent) bool { return !strings.HasPrefix(event.Message, "a pass at") }), expectedPassCount)
	require.Equal(t, "succeeded", build.getStatus().State)
	require.False(t, build.getHold().Exists())
}

func (build *build) getHold() metakv.Entry {
	hold, err := build.cluster.client.Meta.KV.Get(build.cluster.makeStepContext(), queue.MakeHoldKey(build.jobID))
	require.NoError(build.cluster.t, err)
	return hold
}

func TestVerificationKeepsItsSnapshotAndCheckpointsThroughCrashes(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startVerificationCluster(t)
	stopChurn := cluster.startChurn(10)
	verification := cluster.startVerification()
	before := verification.getStatus()
	cluster.waitForOwner().kill(false)()
	restart := cutPower(cluster.getControllers(node.RoleWorker))
	cluster.sleep(8 * time.Second)
	require.GreaterOrEqual(t, verification.getStatus().CheckpointCount, before.CheckpointCount)
	restart()
	verification.requireVerified(1)
	require.NotZero(t, verification.getStatus().InterruptedClaimCount)
	stopChurn()
	cluster.checkCluster(1)
}

func TestVerificationFinishesDespiteABlockedWorker(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startVerificationCluster(t)
	cluster.setTriggers(node.RoleWorker)
	cluster.getControllers(node.RoleWorker)[0].setTriggers(makeSleepTrigger(validateCheckpointPoint, time.Hour))
	verification := cluster.startVerification()
	verification.requireVerified(1)
	require.NotZero(t, verification.getStatus().InterruptedClaimCount)
	cluster.setTriggers(node.RoleWorker)
	cluster.checkCluster(1)
}

func TestVerificationStartsAgainAfterLosingItsSnapshot(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startVerificationCluster(t)
	verification := cluster.startVerification()
	verification.controlJob("pause")
	// This anticipates the expiry of the hold.
	require.NoError(t, cluster.client.Meta.KV.RevokeLease(cluster.makeStepContext(), verification.getHold().Lease))
	cluster.sleep(15 * time.Second)
	cluster.setTriggers(node.RoleWorker)
	verification.controlJob("resume")
	verification.requireVerified(2)
	cluster.checkCluster(1)
}

func TestDroppedIndexEndsItsVerification(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startVerificationCluster(t)
	verification := cluster.startVerification()
	cluster.dropIndex(customerIndex.Name)
	require.Contains(t, verification.waitForState("rolled_back").Error, "was dropped or replaced during its verification")
	cluster.checkCluster(0)
}
