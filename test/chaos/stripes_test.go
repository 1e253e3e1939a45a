package chaos

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

var stripedWorkerFlags = []string{"--run-stripes=4", "--subtask-rows=10000", "--slots=1"}

// TestStripesOfZombieAreNeverRead stops a worker between the stripes of a run, and continues it once a successor has committed
// the same rows. Stores accept its other stripes without confirming its claim.
func TestStripesOfZombieAreNeverRead(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clusterOptions{workerFlags: stripedWorkerFlags})
	cluster.startLoad()
	zombie := cluster.getOtherWorkers(cluster.waitForOwner())[0]
	waitForFetch := cluster.armTrigger(faults.Trigger{Point: "worker.ingest.before_fetch", Action: faults.ActionPause}, cluster.getOtherWorkers(zombie)...)
	waitForStop := cluster.armTrigger(faults.Trigger{Point: runWritePoint, Action: faults.ActionStop, SkipCount: 2, MaxCount: 1}, zombie)
	build := cluster.startBuild(customerIndex)
	waitForStop()
	successor := waitForFetch()

	listRunFiles := func() (fileNames []string) {
		entries, _, err := cluster.client.Meta.KV.List(cluster.makeStepContext(), queue.MakeRunKey(build.jobID, ""))
		require.NoError(t, err)
		for _, entry := range entries {
			run := &pb.Run{}
			require.NoError(t, run.UnmarshalVT(entry.Value))
			for _, part := range run.Parts {
				require.True(t, strings.HasPrefix(queue.MakeRunKey(build.jobID, part.FileName), entry.Key), "run %s has the stripe %s", entry.Key, part.FileName)
				fileNames = append(fileNames, part.FileName)
			}
		}
		return fileNames
	}
	committedNames := listRunFiles()
	// The stripe of an upload that was in flight may arrive at any time.
	require.NoError(t, cluster.client.Ranges.PutFile(cluster.makeStepContext(), 1, makeZombieStripe(build.jobID)))
	require.NoError(t, cluster.ResumeNode(zombie.Name))
	cluster.waitUntil("the zombie has registered again", func(ctx context.Context) error {
		workers, err := cluster.client.Jobs.ListWorkers(ctx)
		return cmp.Or(err, expectTrue(len(workers) == len(cluster.getControllers(node.RoleWorker)), "%d workers", len(workers)))
	})
	require.Equal(t, committedNames, listRunFiles())
	successor.setTriggers()
	require.Positive(t, build.waitForPublic().InterruptedClaimCount)
	cluster.checkCluster(1)
}

// makeZombieStripe returns a stripe of subtask 1 under a claim that does not exist, with contents that no merge could decode.
func makeZombieStripe(jobID uint64) *pb.PutFileRequest {
	data := bytes.Repeat([]byte{0xff}, 1000)
	return &pb.PutFileRequest{
		File: &pb.FileReference{Name: fmt.Sprintf("run-%d-1-1-1-1", jobID), SizeBytes: uint64(len(data)), Checksum: segment.Checksum(data)}, Data: data,
		Kind: pb.FileKind_FILE_KIND_RUN, JobId: jobID, Claim: &pb.Claim{Key: queue.MakeClaimKey(jobID, 1), FencingToken: 1}, SkipsClaimCheck: true,
	}
}
