package chaos

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
)

// storeRowCounts is the work of all builds as the stores counted it, per copy.
type storeRowCounts struct{ served, runs, segments int }

func (cluster *testCluster) countStoreRows(runCopyCount int) storeRowCounts {
	const replicaCount = 3
	const receivedMetric = "rangefill_store_build_rows_received_total"
	return storeRowCounts{
		served:   cluster.sumMetric(node.RoleStore, "rangefill_store_build_rows_served_total", ""),
		runs:     cluster.sumMetric(node.RoleStore, receivedMetric, `kind="run"`) / runCopyCount,
		segments: cluster.sumMetric(node.RoleStore, receivedMetric, `kind="segment"`) / replicaCount,
	}
}

// requireRedoBound checks that each interrupted subtask of a phase redid at most one checkpoint.
func (cluster *testCluster) requireRedoBound(status *queue.JobStatus, interruptedCounts map[string]int) {
	t, rowCount, counts := cluster.t, cluster.options.rowCount, cluster.countStoreRows(status.RunCopyCount)
	t.Helper()
	t.Logf("row_count=%d checkpoint_row_limit=%d interrupted_subtasks=%v store_counts=%+v", rowCount, status.CheckpointRowLimit, interruptedCounts, counts)
	require.EqualValues(t, rowCount, status.RowsScanned)
	require.EqualValues(t, rowCount, status.RowsIngested)
	for _, counter := range []struct {
		name, phase string
		actual      int
	}{{"served", "scan", counts.served}, {"received in runs", "scan", counts.runs}, {"received in segments", "ingest", counts.segments}} {
		require.GreaterOrEqual(t, counter.actual, rowCount, "rows %s", counter.name)
		require.LessOrEqual(t, counter.actual, rowCount+interruptedCounts[counter.phase]*int(status.CheckpointRowLimit), "rows %s", counter.name)
	}
}

// crashWorker kills a worker and adds the subtasks that it held to interruptedCounts.
func (build *build) crashWorker(worker *nodeController, interruptedCounts map[string]int) (restart func()) {
	restart = worker.kill(false)
	for _, subtask := range listSubtasksOf(build.getStatus(), worker) {
		interruptedCounts[subtask.Phase]++
	}
	return restart
}

func TestRepeatedCrashesRedoAtMostOneCheckpointEach(t *testing.T) {
	t.Parallel()
	const rowCount = 200_000
	cluster := startCluster(t, clusterOptions{rowCount: rowCount, workerCount: 1, workerFlags: []string{"--slots=2", "--checkpoint-rows=2000", "--subtask-rows=50000"}})
	cluster.setRowLimit(60_000)
	worker, interruptedCounts := cluster.controllers["worker-1"], map[string]int{}
	build := cluster.startBuild(customerIndex)
	for _, phase := range []string{"scan", "ingest"} {
		before := build.waitForRows(phase, rowCount/4)
		// The second and the third crash come before the next checkpoint.
		point := map[string]string{"scan": scanCheckpointPoint, "ingest": ingestCheckpointPoint}[phase]
		worker.setLaunchTriggers(faults.Trigger{Point: point, Action: faults.ActionPause})
		for crashIndex := range 3 {
			if crashIndex == 2 {
				worker.setLaunchTriggers()
			}
			restart := build.crashWorker(worker, interruptedCounts)
			actionCount := worker.countTriggeredActions(point)
			restart()
			cluster.waitUntil("the worker has redone a checkpoint", func(context.Context) error {
				return expectTrue(crashIndex == 2 || worker.countTriggeredActions(point) > actionCount, "it has not reached %s", point)
			})
			requireCheckpointsKept(t, before, build.getStatus())
		}
	}
	subtaskCount := len(build.getStatus().Subtasks)
	status := build.waitForPublic()
	require.GreaterOrEqual(t, int(status.CheckpointCount), 10*subtaskCount)
	cluster.requireRedoBound(status, interruptedCounts)
	cluster.checkCluster(1)
}

func TestEarlierChunkIsRedoneAfterLaterChunksFinish(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{workerCount: 1, workerFlags: []string{"--slots=4", "--checkpoint-rows=2000", "--subtask-rows=20000"}})
	worker, interruptedCounts := cluster.controllers["worker-1"], map[string]int{}
	makeTrigger := func(point string) faults.Trigger {
		return faults.Trigger{Point: point, Action: faults.ActionPause, SkipCount: 1, MaxCount: 1}
	}
	worker.setTriggers(makeTrigger(runWritePoint))
	worker.setLaunchTriggers(makeTrigger(ingestStagedPoint))
	build := cluster.startBuild(customerIndex)
	for _, phase := range []string{"scan", "ingest"} {
		build.waitForRows(phase, 60_000)
		restart := build.crashWorker(worker, interruptedCounts)
		restart()
		cluster.waitForAllNodes()
		worker.setLaunchTriggers()
	}
	cluster.requireRedoBound(build.waitForPublic(), interruptedCounts)
	cluster.checkCluster(1)
}

func TestWorkersDestroyedBetweenPhases(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{workerFlags: []string{"--checkpoint-rows=2000"}})
	build, _ := cluster.startPausedBuild(ingestStagedPoint, customerIndex)
	interruptedCounts := map[string]int{}
	var restarts []func()
	for _, worker := range cluster.getControllers(node.RoleWorker) {
		restarts = append(restarts, build.crashWorker(worker, interruptedCounts))
		worker.replaceDisk("")
	}
	combineFunctions(restarts)()
	cluster.requireRedoBound(build.waitForPublic(), interruptedCounts)
	cluster.checkCluster(1)
}

func TestOwnerFailoverWithHundredsOfSubtasksInFlight(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	t.Run("paused successor", func(t *testing.T) { checkOwnerFailover(t, true) })
	t.Run("immediate successor", func(t *testing.T) { checkOwnerFailover(t, false) })
}

// checkOwnerFailover kills the owner. A successor is elected within about 1 s, so only with isSuccessorPaused
// do the next checkpoints commit without an owner's help.
func checkOwnerFailover(t *testing.T, isSuccessorPaused bool) {
	t.Parallel()
	const minActiveCount = 300
	cluster := startCluster(t, clusterOptions{
		rowCount: 1_000_000, rangeCount: 200, workerCount: 4, leaseTTL: node.DefaultLeaseTTL,
		workerFlags: []string{"--slots=85", "--checkpoint-rows=200", "--subtask-rows=1000", "--memory-bytes=2147483648"},
	})
	cluster.setRowLimit(50_000)
	owner := cluster.waitForOwner()
	build := cluster.startBuild(customerIndex)
	build.waitUntil("300 subtasks are in flight and some are done", func(status *queue.JobStatus) bool {
		return len(status.ActiveSubtasks) >= minActiveCount && status.RowsScanned >= 300_000
	})
	survivors := slices.DeleteFunc(cluster.getControllers(node.RoleWorker), func(worker *nodeController) bool { return worker == owner })
	var waitForPausedSuccessor func() *nodeController
	if isSuccessorPaused {
		waitForPausedSuccessor = cluster.armTrigger(faults.Trigger{Point: "owner.before_write", Action: faults.ActionPause}, survivors...)
	}
	require.Same(t, owner, cluster.findOwner(cluster.makeStepContext()), "the owner changed before its crash")
	interruptedCounts := map[string]int{}
	defer build.crashWorker(owner, interruptedCounts)()
	atCrash := build.getStatus()
	require.GreaterOrEqual(t, len(atCrash.ActiveSubtasks), minActiveCount)
	withoutOwner := build.waitUntil("100 more checkpoints commit", func(status *queue.JobStatus) bool {
		return status.CheckpointCount >= atCrash.CheckpointCount+100
	})
	if isSuccessorPaused {
		waitForPausedSuccessor()
	}
	for _, worker := range survivors {
		worker.setTriggers()
	}
	cluster.waitUntil("another worker is the owner", func(ctx context.Context) error {
		successor := cluster.findOwner(ctx)
		return expectTrue(successor != nil && successor != owner, "none is")
	})
	// Further checkpoints give the successor's first write time to take effect.
	atTakeover, doneCount := build.getStatus(), 0
	afterFailover := build.waitUntil("100 checkpoints commit under the successor", func(status *queue.JobStatus) bool {
		return status.CheckpointCount >= atTakeover.CheckpointCount+100
	})
	require.GreaterOrEqual(t, len(afterFailover.Subtasks), len(withoutOwner.Subtasks))
	for position, subtask := range withoutOwner.Subtasks {
		if subtask.State == "done" {
			doneCount++
			require.Equal(t, subtask, afterFailover.Subtasks[position])
		}
	}
	for position, subtask := range atCrash.Subtasks {
		if subtask.State == "done" {
			require.Equal(t, subtask, afterFailover.Subtasks[position])
		}
	}
	require.Positive(t, doneCount)
	t.Logf("in_flight=%d done_before_failover=%d", len(atCrash.ActiveSubtasks), doneCount)
	cluster.setRowLimit(0)
	status := build.waitForPublic()
	require.EqualValues(t, cluster.options.rowCount, status.RowsScanned)
	require.EqualValues(t, cluster.options.rowCount, status.RowsIngested)
	require.LessOrEqual(t, cluster.countStoreRows(status.RunCopyCount).served, cluster.options.rowCount+interruptedCounts["scan"]*int(status.CheckpointRowLimit))
	cluster.checkReplicas("shop.orders")
}

func TestEveryKeyIsScannedOnceDespiteIncompleteDirectory(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{storeCount: 4, rangeCount: 200, workerFlags: []string{"--checkpoint-rows=2000"}})
	cluster.setRowLimit(15_000)
	stopChurn := cluster.startChurn(100)
	// A new meta leader starts with an empty directory, which late and repeated reports then fill.
	heal := addFaultToAll(cluster.getControllers(node.RoleStore), func(state *faults.State) {
		state.Requests = faults.RequestFault{MethodSuffix: "Meta/Heartbeat", DelayProbability: 0.5, DuplicateProbability: 0.5, MaxDelay: 2 * time.Second}
	})
	cluster.waitForNode("meta has a leader", cluster.findMetaLeader).kill(false)()
	build := cluster.startBuild(customerIndex)
	build.waitForRows("scan", 30_000)
	cluster.waitForNode("meta has a leader", cluster.findMetaLeader).kill(false)()
	status := build.waitForPublic()
	heal()
	stopChurn()
	require.EqualValues(t, cluster.options.rowCount, status.RowsScanned)
	cluster.checkCluster(1)
}

// TestStaleEpochsAreRetriedWithoutSleep splits the target range after every ingest checkpoint. With
// RANGEFILL_DISABLED_SAFEGUARDS=immediate_retry it measures the same run under 2/4/8/16 s backoff.
func TestStaleEpochsAreRetriedWithoutSleep(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	const minRejectionCount = 2000
	cluster := startCluster(t, clusterOptions{rowCount: 1_000_000, workerFlags: []string{"--slots=16", "--checkpoint-rows=250", "--subtask-rows=30000"}})
	cluster.setTriggers(node.RoleWorker, makeSleepTrigger(ingestStagedPoint, 150*time.Millisecond))
	build := cluster.startBuild(customerIndex)
	build.waitForRows("scan", cluster.options.rowCount)
	ingestStart := time.Now()
	var splitters sync.WaitGroup
	for status, splitKeys := build.getStatus(), map[uint64]string{}; !isFinished(status); {
		for _, subtask := range status.ActiveSubtasks {
			if key, err := hex.DecodeString(subtask.NextKey); err == nil && subtask.Phase == "ingest" && splitKeys[subtask.ID] != subtask.NextKey {
				splitKeys[subtask.ID] = subtask.NextKey
				// A split that loses a race is not retried: the next checkpoint brings another.
				splitters.Go(func() { _, _ = cluster.splitRange(cluster.ctx, keys.MakeSuccessor(key)) })
			}
		}
		previous := status
		status = build.waitUntil("a checkpoint commits", func(status *queue.JobStatus) bool {
			return status.CheckpointCount > previous.CheckpointCount || isFinished(status)
		})
	}
	splitters.Wait()
	status := build.waitForPublic()
	storeRejectionCount := cluster.sumMetric(node.RoleStore, "rangefill_store_ingest_rejections_total", "stale_epoch")
	sleepCount := cluster.sumMetric(node.RoleWorker, "rangefill_kvclient_backoff_total", "stale_epoch")
	t.Logf("ingest_seconds=%.1f stale_epoch_rejections=%d (counted by stores: %d) sleeps_after_stale_epoch=%d",
		time.Since(ingestStart).Seconds(), status.StaleEpochRejectionCount, storeRejectionCount, sleepCount)
	require.GreaterOrEqual(t, storeRejectionCount, minRejectionCount)
	require.Zero(t, sleepCount, "sleeps after a stale epoch")
	cluster.checkCluster(1)
}

// readMemoryBytes returns a field of /proc/PID/status, such as VmHWM.
func (controller *nodeController) readMemoryBytes(field string) int {
	t := controller.cluster.t
	contents, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", controller.cluster.GetPID(controller.Name)))
	if os.IsNotExist(err) {
		t.Skip("reading the memory of a process requires /proc")
	}
	require.NoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(field + `:\s+(\d+)`).FindSubmatch(contents)[1]))
	require.NoError(t, err)
	return kibibytes << 10
}

// requireMemoryWithinBudget checks the peak resident memory of a worker above its idle level.
func requireMemoryWithinBudget(t *testing.T, worker *nodeController, idleBytes int) {
	peakBytes := worker.readMemoryBytes("VmHWM")
	t.Logf("%s: idle_bytes=%d peak_bytes=%d budget_bytes=%d", worker.Name, idleBytes, peakBytes, workerBudgetBytes)
	require.LessOrEqual(t, peakBytes-idleBytes, workerBudgetBytes)
}

const workerBudgetBytes = 128 << 20

func TestIngestTargetSplitThousandWays(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 1_000_000, workerCount: 1, leaseTTL: node.DefaultLeaseTTL, workerFlags: []string{fmt.Sprint("--memory-bytes=", workerBudgetBytes)}})
	worker := cluster.controllers["worker-1"]
	idleBytes := worker.readMemoryBytes("VmRSS")
	build, resume := cluster.startPausedBuild(ingestStagedPoint, customerIndex)
	firstKey, err := hex.DecodeString(build.getStatus().ActiveSubtasks[0].NextKey)
	require.NoError(t, err)
	var splitKeys [][]byte
	for number := range 999 {
		splitKeys = append(splitKeys, fmt.Appendf(keys.MakeSuccessor(firstKey), "%03d", number))
	}
	cluster.waitUntil("the range is split", func(ctx context.Context) error {
		_, err := cluster.splitRange(ctx, splitKeys[0], splitKeys[1:]...)
		return err
	})
	resume()
	require.Positive(t, build.waitForPublic().StaleEpochRejectionCount)
	require.Zero(t, cluster.sumMetric(node.RoleWorker, "rangefill_kvclient_backoff_total", "stale_epoch"), "sleeps after a stale epoch")
	requireMemoryWithinBudget(t, worker, idleBytes)
	cluster.checkCluster(1)
}

func TestReassignedWorkStaysWithinMemoryBudget(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 5_000_000, workerCount: 4, workerFlags: []string{fmt.Sprint("--memory-bytes=", workerBudgetBytes)}})
	survivor := cluster.controllers["worker-1"]
	idleBytes := survivor.readMemoryBytes("VmRSS")
	build, _ := cluster.startPausedBuild(scanCheckpointPoint, customerIndex)
	restart := cutPower(cluster.getOtherWorkers(survivor))
	survivor.setTriggers()
	build.waitForPublic()
	requireMemoryWithinBudget(t, survivor, idleBytes)
	restart()
	cluster.checkCluster(1)
}
