package chaos

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// zombie ingests an entry of a row that does not exist, so that a leak cannot hide behind identical
// bytes. Its claim stays live: that equals a request that is delayed after the store confirmed it.
type zombie struct {
	cluster *testCluster
	claim   *pb.Claim
}

// createZombie returns a zombie whose fencing token is above all earlier and below all later ones.
func (cluster *testCluster) createZombie(name string) *zombie {
	key := "test/zombies/" + name
	result, err := cluster.client.Meta.KV.Commit(cluster.makeStepContext(), nil, metakv.Put(key, nil))
	require.NoError(cluster.t, err)
	return &zombie{cluster: cluster, claim: &pb.Claim{Key: key, FencingToken: result.Revision}}
}

// makeFile returns a segment for the span of one entry of customerIndex.
func (zombie *zombie) makeFile(keyspaceID uint32, customerID int64) kvclient.SegmentFile {
	entry := keys.AppendPrefix(nil, keyspaceID)
	for _, value := range []int64{customerID, 0, -1} {
		entry = rowcodec.AppendInteger(entry, value)
	}
	var writer segment.Writer
	require.NoError(zombie.cluster.t, writer.Add(entry, nil))
	return kvclient.SegmentFile{Span: &pb.Span{StartKey: entry, EndKey: keys.MakeSuccessor(entry)}, Data: writer.Finish(), RowCount: 1}
}

// ingestEntry returns the code of the rejection, or ERROR_CODE_UNSPECIFIED if the ingest applied.
func (zombie *zombie) ingestEntry(keyspaceID uint32, customerID int64) pb.ErrorCode {
	cluster := zombie.cluster
	err := cluster.client.Ranges.IngestFiles(cluster.makeStepContext(), kvclient.IngestOptions{Claim: zombie.claim, Timestamp: 1}, zombie.makeFile(keyspaceID, customerID))
	code := pb.GetErrorCode(err)
	require.True(cluster.t, err == nil || code != pb.ErrorCode_ERROR_CODE_UNSPECIFIED, "ingest failed without a rejection: %v", err)
	return code
}

// startPausedBuild returns once a goroutine of a worker waits at point.
func (cluster *testCluster) startPausedBuild(point string, index indexDefinition) (result *build, resume func()) {
	workers := cluster.getControllers(node.RoleWorker)
	wait := cluster.armTrigger(faults.Trigger{Point: point, Action: faults.ActionPause}, workers...)
	result = cluster.startBuild(index)
	wait()
	return result, func() { cluster.setTriggers(node.RoleWorker) }
}

func TestZombieIngestBeforeSuccessorIsErased(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	zombie := cluster.createZombie("early")
	build, resume := cluster.startPausedBuild(scanCheckpointPoint, customerIndex)
	// The first and the last entry lie where the successor has nothing to write.
	for _, customerID := range []int64{-1 << 60, 7, 1 << 60} {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_UNSPECIFIED, zombie.ingestEntry(cluster.getIndex(customerIndex.Name).KeyspaceId, customerID))
	}
	resume()
	build.waitForPublic()
	cluster.checkCluster(1)
}

func TestZombieIngestAfterSuccessorIsRejected(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	zombie := cluster.createZombie("early")
	build, resume := cluster.startPausedBuild(sealPoint, customerIndex)
	code := zombie.ingestEntry(cluster.getIndex(customerIndex.Name).KeyspaceId, 7)
	resume()
	build.waitForPublic()
	cluster.checkCluster(1)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_TOKEN, code)
}

func TestZombieIngestAfterPublicIsRejected(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	cluster.startBuild(customerIndex).waitForPublic()
	// This token passes the fence, so only the seal rejects it.
	code := cluster.createZombie("late").ingestEntry(cluster.getIndex(customerIndex.Name).KeyspaceId, 7)
	cluster.checkCluster(1)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_SEALED, code)
}

func TestZombieIngestAfterRollbackIsRejected(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	zombie := cluster.createZombie("early")
	cluster.setRowLimit(1)
	build := cluster.startBuild(customerIndex)
	build.waitUntil("the scan runs", func(status *queue.JobStatus) bool { return len(status.ActiveSubtasks) > 0 })
	keyspaceID := cluster.getIndex(customerIndex.Name).KeyspaceId
	require.Equal(t, pb.ErrorCode_ERROR_CODE_UNSPECIFIED, zombie.ingestEntry(keyspaceID, 7))
	build.controlJob("cancel")
	build.waitForState("rolled_back")
	require.Contains(t, []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_SEALED, pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED}, zombie.ingestEntry(keyspaceID, 8))
	cluster.checkNoOrphanReplica()
	// A new index of the same name inherits nothing.
	cluster.setRowLimit(0)
	cluster.startBuild(customerIndex).waitForPublic()
	cluster.checkCluster(1)
}

func TestIngestWithEndedClaimIsRejected(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	build, resume := cluster.startPausedBuild(sealPoint, customerIndex)
	// This token passes the fence, and no range is sealed.
	zombie := cluster.createZombie("late")
	_, err := cluster.client.Meta.KV.Commit(cluster.makeStepContext(), nil, metakv.Delete(zombie.claim.Key))
	require.NoError(t, err)
	code := zombie.ingestEntry(cluster.getIndex(customerIndex.Name).KeyspaceId, 7)
	resume()
	build.waitForPublic()
	cluster.checkCluster(1)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_TOKEN, code)
}

// splitRange splits the range that holds key, and returns its route from before the split.
func (cluster *testCluster) splitRange(ctx context.Context, key []byte, additionalKeys ...[]byte) (*pb.RangeRoute, error) {
	meta := cluster.client.Meta
	reports, err := meta.ListRanges(ctx, &pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)})
	if err != nil || len(reports) == 0 {
		return nil, fmt.Errorf("find the range of key %x: error=%w", key, err)
	}
	route := reports[0].Route
	request := &pb.SplitRequest{Header: route.Range.MakeHeader(), SplitKeys: append([][]byte{key}, additionalKeys...)}
	firstID, err := meta.AllocateRangeIDs(ctx, len(request.SplitKeys))
	if err != nil {
		return nil, err
	}
	for offset := range uint64(len(request.SplitKeys)) {
		request.NewRangeIds = append(request.NewRangeIds, firstID+offset)
	}
	admin, err := meta.GetRangeAdminClient(ctx, route.LeaderStoreId)
	if err != nil {
		return nil, err
	}
	response, err := admin.Split(ctx, request)
	if response.GetError() != nil {
		return nil, response.Error
	}
	return route, err
}

func TestIngestAtStaleEpochIsRejected(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	build, resume := cluster.startPausedBuild(scanCheckpointPoint, customerIndex)
	zombie := cluster.createZombie("live")
	file := zombie.makeFile(cluster.getIndex(customerIndex.Name).KeyspaceId, 1<<60)
	var staleRoute *pb.RangeRoute
	cluster.waitUntil("the range is split", func(ctx context.Context) (err error) {
		staleRoute, err = cluster.splitRange(ctx, file.Span.StartKey)
		return err
	})
	// The span now belongs to the new right-hand range. An empty file erases it.
	request := &pb.IngestRequest{Claim: zombie.claim, Ingests: []*pb.RangeIngest{{
		Header:  staleRoute.Range.MakeHeader(),
		Segment: &pb.Segment{Span: file.Span, Timestamp: 1, FencingToken: zombie.claim.FencingToken, Sequence: 1},
	}}}
	ctx := cluster.makeStepContext()
	for _, replica := range staleRoute.Range.Replicas {
		client, err := cluster.client.Meta.GetBulkClient(ctx, replica.StoreId)
		require.NoError(t, err)
		response, err := client.Ingest(ctx, request)
		require.NoError(t, err)
		require.Nil(t, response.Error)
		require.NotNil(t, response.Results[0].Error, "store %d acknowledged an ingest at a stale epoch", replica.StoreId)
	}
	resume()
	build.waitForPublic()
	cluster.checkCluster(1)
}

func TestCheckpointWithEndedClaimIsRejected(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{workerCount: 1, leaseTTL: 30 * time.Second})
	build, resume := cluster.startPausedBuild(scanCheckpointPoint, customerIndex)
	// The worker can send its checkpoint, but does not learn that its claim has ended.
	heal := blockTraffic(cluster.getControllers(node.RoleMeta), cluster.getControllers(node.RoleWorker))
	require.NoError(t, cluster.client.Jobs.Pause(cluster.makeStepContext(), build.jobID))
	resume()
	cluster.sleep(2 * time.Second)
	require.Zero(t, build.getStatus().RowsScanned, "a checkpoint committed without a claim")
	heal()
	build.controlJob("resume")
	build.waitForPublic()
	cluster.checkCluster(1)
}

// TestStoppedWorker stops a worker just before a write, for 40 s of a 30 s lease, and continues it
// in each state that the job can have reached.
func TestStoppedWorker(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	for phase, point := range map[string]string{"scan": runWritePoint, "ingest": ingestStagedPoint} {
		for _, situation := range []string{"with_successor", "without_successor", "after_public", "after_rollback"} {
			t.Run(phase+"/"+situation, func(t *testing.T) {
				t.Parallel()
				runStoppedWorker(t, point, situation)
			})
		}
	}
}

func runStoppedWorker(t *testing.T, point, situation string) {
	const leaseTTL, stopDuration = 30 * time.Second, 40 * time.Second
	options := clusterOptions{leaseTTL: leaseTTL, workerFlags: []string{"--checkpoint-rows=1000", "--subtask-rows=10000"}}
	if situation == "without_successor" {
		options.workerCount = 1
	}
	cluster := startCluster(t, options)
	cluster.startLoad()
	cluster.setRowLimit(20_000)
	wait := cluster.armTrigger(faults.Trigger{Point: point, Action: faults.ActionStop, SkipCount: 2, MaxCount: 1}, cluster.controllers["worker-1"])
	build := cluster.startBuild(customerIndex)
	stopped := wait()
	resumeTime := time.Now().Add(stopDuration)
	stoppedSubtasks := listSubtasksOf(build.getStatus(), stopped)
	require.NotEmpty(t, stoppedSubtasks)

	expectedIndexCount := 1
	switch situation {
	case "with_successor":
		hasSuccessor := func(status *queue.JobStatus) bool {
			return slices.ContainsFunc(status.ActiveSubtasks, func(active queue.SubtaskStatus) bool {
				return slices.ContainsFunc(stoppedSubtasks, func(old queue.SubtaskStatus) bool {
					return active.ID == old.ID && active.FencingToken > old.FencingToken
				})
			})
		}
		cluster.setRowLimit(500)
		build.waitUntil("a successor has claimed a subtask", hasSuccessor)
		// At 500 rows/s, a successor with one slot would finish its subtask before resumeTime.
		cluster.setRowLimit(10)
		cluster.sleep(time.Until(resumeTime))
		cluster.setRowLimit(500)
		build.waitUntil("the successor still has its claim", hasSuccessor)
	case "without_successor":
		build.waitUntil("the claims have expired", func(status *queue.JobStatus) bool { return len(status.ActiveSubtasks) == 0 })
	case "after_public":
		build.waitForPublic()
	case "after_rollback":
		build.controlJob("cancel")
		build.waitForState("rolled_back")
		expectedIndexCount = 0
	}
	cluster.sleep(time.Until(resumeTime))
	require.NoError(t, cluster.ResumeNode(stopped.Name))
	cluster.sleep(2 * time.Second)
	cluster.setRowLimit(0)
	if expectedIndexCount > 0 {
		build.waitForPublic()
	}
	cluster.checkCluster(expectedIndexCount)
	cluster.checkNoOrphanReplica()
}

func listSubtasksOf(status *queue.JobStatus, worker *nodeController) []queue.SubtaskStatus {
	return slices.DeleteFunc(slices.Clone(status.ActiveSubtasks), func(subtask queue.SubtaskStatus) bool { return subtask.Worker != worker.Name })
}
