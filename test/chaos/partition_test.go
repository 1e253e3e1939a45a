package chaos

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/faults"
)

// TestLargePartitionIsSplitAndResumed moves most rows into one partition after the plan is fixed.
func TestLargePartitionIsSplitAndResumed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 160_000, workerFlags: []string{"--subtask-rows=20000", "--checkpoint-rows=15000"}})
	wait := cluster.armTrigger(faults.Trigger{Point: scanReadPoint, Action: faults.ActionPause}, cluster.getControllers(node.RoleWorker)...)
	build := cluster.startBuild(customerIndex)
	wait()
	session := cluster.openSession(1, false)
	for firstID := 0; firstID < 120_000; firstID += 10_000 {
		cluster.executeAll(session, fmt.Sprintf("UPDATE shop.orders SET customer_id = 1000000 + amount_cents WHERE id > %d AND id <= %d", firstID, firstID+10_000))
	}
	cluster.setTriggers(node.RoleWorker, faults.Trigger{Point: ingestCheckpointPoint, Action: faults.ActionCrash, SkipCount: 3})
	status := build.waitForPublic()
	require.Contains(t, fmt.Sprint(status.Events), "split a large partition")
	require.Positive(t, status.InterruptedClaimCount)
	cluster.checkCluster(1)
}
