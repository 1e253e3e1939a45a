package chaos

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/test/history"
)

// The fault points that tests name.
const (
	// ownerPointPrefix starts the points that precede the owner's writes.
	ownerPointPrefix      = "owner."
	sealPoint             = "owner.before_seal"
	runWritePoint         = "worker.scan.before_write_run"
	scanReadPoint         = "worker.scan.before_read"
	scanCheckpointPoint   = "worker.scan.before_checkpoint"
	ingestStagedPoint     = "kvclient.ingest_staged"
	ingestCheckpointPoint = "worker.ingest.before_checkpoint"
)

// controlLatencyLimit bounds the time in which a pause or a cancellation takes effect.
const controlLatencyLimit = 10 * time.Second

// startSmallCluster returns a cluster on which a build of uniqueIndex passes through every step.
func startSmallCluster(t *testing.T) *testCluster {
	return startCluster(t, clusterOptions{rowCount: 20_000, rangeCount: 8, workerFlags: []string{"--checkpoint-rows=1000", "--subtask-rows=5000", "--merge-width=4"}})
}

// finishRound checks a finished build of uniqueIndex and restores the initial schema.
func (cluster *testCluster) finishRound(build *build) {
	cluster.t.Helper()
	status := build.waitUntil("the job ends", isFinished)
	if status.State == "rolled_back" {
		build.waitForRollback(history.InterruptedErrorNumber)
		cluster.checkCluster(0)
		return
	}
	build.waitForPublic()
	require.EqualValues(cluster.t, cluster.options.rowCount, status.RowsScanned)
	require.EqualValues(cluster.t, cluster.options.rowCount, status.RowsIngested)
	cluster.checkCluster(1)
	cluster.executeAll(cluster.openSession(0, false), "DROP INDEX "+uniqueIndex.Name+" ON "+history.Table)
}

// waitForTriggerOrEnd returns false if the job ends before find returns a node.
func (build *build) waitForTriggerOrEnd(find func() *nodeController) (isTriggered bool) {
	build.cluster.t.Helper()
	build.waitUntil("the trigger runs or the job ends", func(status *queue.JobStatus) bool {
		isTriggered = find() != nil
		return isTriggered || isFinished(status)
	})
	return isTriggered
}

// runAtEveryOwnerWrite repeats a job that startJob starts, and applies action to the owner before
// its first write, then before its second, and so on. onTriggered runs once the action has.
func runAtEveryOwnerWrite(cluster *testCluster, action faults.Action, startJob func(arm func()) *build, onTriggered func(*build, *nodeController)) {
	for skipCount, isTriggered := 0, true; isTriggered; skipCount++ {
		var owner *nodeController
		var find func() *nodeController
		build := startJob(func() {
			owner = cluster.waitForOwner()
			find = cluster.watchTrigger(faults.Trigger{Point: ownerPointPrefix, Action: action, SkipCount: skipCount, MaxCount: 1}, owner)
		})
		if isTriggered = build.waitForTriggerOrEnd(find); isTriggered {
			onTriggered(build, owner)
		} else {
			require.Greater(cluster.t, skipCount, 1, "the owner reached too few points")
			cluster.t.Logf("owner_write_count=%d", skipCount)
		}
		cluster.setTriggers(node.RoleWorker)
		cluster.finishRound(build)
	}
	cluster.checkNoOrphanReplica()
}

func (cluster *testCluster) startArmedBuild(arm func()) *build {
	arm()
	return cluster.startBuild(uniqueIndex)
}

func TestOwnerCrashesBeforeEveryWrite(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	// More than 512 subtasks need several pages.
	cluster := startCluster(t, clusterOptions{rowCount: 60_000, rangeCount: 8, workerFlags: []string{"--slots=8", "--checkpoint-rows=100", "--subtask-rows=100"}})
	runAtEveryOwnerWrite(cluster, faults.ActionCrash, cluster.startArmedBuild, func(*build, *nodeController) {
		stopChurn := cluster.startChurn(10)
		cluster.sleep(defaultLeaseTTL / 2)
		stopChurn()
	})
}

func TestOwnerCrashesBeforeEveryRollbackWrite(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startSmallCluster(t)
	startRollback := func(arm func()) *build {
		cluster.setRowLimit(10_000)
		build := cluster.startBuild(uniqueIndex)
		build.waitForRows("ingest", 2000)
		build.controlJob("pause")
		arm()
		require.NoError(t, cluster.client.Jobs.Cancel(cluster.makeStepContext(), build.jobID))
		return build
	}
	runAtEveryOwnerWrite(cluster, faults.ActionCrash, startRollback, func(build *build, _ *nodeController) {
		cutPower(cluster.getControllers(node.RoleStore))()
		build.waitForState("rolled_back")
		cluster.checkNoOrphanReplica()
	})
}

func TestOwnershipReturnsToStoppedOwner(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startSmallCluster(t)
	runAtEveryOwnerWrite(cluster, faults.ActionStop, cluster.startArmedBuild, func(build *build, first *nodeController) {
		// The second owner makes one write, which invalidates the write that the first one holds.
		second := cluster.getOtherWorkers(first)[0]
		find := cluster.watchTrigger(faults.Trigger{Point: ownerPointPrefix, Action: faults.ActionStop, SkipCount: 1, MaxCount: 1}, second)
		build.waitForTriggerOrEnd(find)
		require.NoError(t, cluster.ResumeNode(first.Name))
		build.waitForState("public")
		require.NoError(t, cluster.ResumeNode(second.Name))
		second.setTriggers()
	})
}

func TestCancelBeforeEveryOwnerWrite(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startSmallCluster(t)
	runAtEveryOwnerWrite(cluster, faults.ActionPause, cluster.startArmedBuild, func(build *build, owner *nodeController) {
		if err := cluster.client.Jobs.Cancel(cluster.makeStepContext(), build.jobID); err != nil {
			require.Equal(t, "public", build.getStatus().State, "cancel: %v", err)
			return
		}
		owner.setTriggers()
		build.waitForState("rolled_back")
	})
}

// requirePaused checks that a paused job holds no claim and commits nothing.
func (build *build) requirePaused() {
	before := build.getStatus()
	build.cluster.sleep(time.Second)
	after := build.getStatus()
	require.Equal(build.cluster.t, "paused", after.State)
	require.Empty(build.cluster.t, after.ActiveSubtasks)
	require.Equal(build.cluster.t, before.CheckpointCount, after.CheckpointCount)
}

func TestPauseBeforeEveryOwnerWrite(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startSmallCluster(t)
	runAtEveryOwnerWrite(cluster, faults.ActionPause, cluster.startArmedBuild, func(build *build, owner *nodeController) {
		if err := cluster.client.Jobs.Pause(cluster.makeStepContext(), build.jobID); err != nil {
			require.Equal(t, "public", build.getStatus().State, "pause: %v", err)
			return
		}
		owner.setTriggers()
		build.requirePaused()
		build.controlJob("resume")
		build.waitForPublic()
	})
}

func TestPauseAndCancelDuringFailoverWithTinyRowLimit(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startSmallCluster(t)
	for _, phase := range []string{"scan", "ingest"} {
		cluster.setRowLimit(10_000)
		running := cluster.startBuild(customerIndex)
		running.waitForRows(phase, 1000)
		cluster.setRowLimit(1)
		var queued []*build
		for number := range 5 {
			queued = append(queued, cluster.startBuild(makeCustomerIndex(fmt.Sprintf("idx_%d", number))))
		}
		restart := cluster.waitForOwner().kill(false)
		start := time.Now()
		running.controlJob("pause")
		running.requirePaused()
		for _, build := range append(queued, running) {
			require.NoError(t, cluster.client.Jobs.Cancel(cluster.makeStepContext(), build.jobID))
		}
		for _, build := range append(queued, running) {
			build.waitForRollback(history.InterruptedErrorNumber)
		}
		require.Less(t, time.Since(start), defaultLeaseTTL+controlLatencyLimit)
		restart()
		cluster.checkCluster(0)
		cluster.checkNoOrphanReplica()
	}
}

// TestFailureAtEveryStage applies each action, once per node, at every point that a build reaches.
func TestFailureAtEveryStage(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	for _, action := range []faults.Action{faults.ActionError, faults.ActionCancel, faults.ActionPanic} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			cluster := startSmallCluster(t)
			cluster.finishRound(cluster.startBuild(uniqueIndex))
			pointRoles := map[string]node.Role{}
			for _, controller := range cluster.getControllers(node.RoleWorker, node.RoleStore) {
				for point := range controller.getPointStatistics() {
					if controller.Role == node.RoleWorker || strings.HasPrefix(point, "dataservice.") {
						pointRoles[point] = controller.Role
					}
				}
			}
			points := slices.Sorted(maps.Keys(pointRoles))
			t.Logf("points=%v", points)
			for _, point := range points {
				cluster.setTriggers(pointRoles[point], faults.Trigger{Point: point, Action: action, MaxCount: 1})
				build := cluster.startBuild(uniqueIndex)
				build.waitForPublic()
				cluster.setTriggers(pointRoles[point])
				cluster.finishRound(build)
			}
		})
	}
}

func TestDropIndexSurvivesOwnerCrash(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startSmallCluster(t)
	cluster.startLoad()
	cluster.startBuild(customerIndex).waitForPublic()
	cluster.waitForOwner().setTriggers(faults.Trigger{Point: ownerPointPrefix, Action: faults.ActionCrash, SkipCount: 1})
	cluster.dropIndex(customerIndex.Name)
	cluster.waitUntil("the index is absent", func(context.Context) error {
		return expectTrue(len(cluster.getTable().Indexes) == 0, "it is in the catalog")
	})
	cluster.checkCluster(0)
	cluster.checkNoOrphanReplica()
}
