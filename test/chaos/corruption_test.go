package chaos

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/test/history"
)

// corruptFiles overwrites a few bytes in every 4 KiB of a store's files. Their names start with the
// job id, which is 0 for a segment.
func (controller *nodeController) corruptFiles(namePattern string) {
	t := controller.cluster.t
	paths, err := filepath.Glob(filepath.Join(controller.DataDirectory, "store", "files", namePattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := 1000; offset < len(data); offset += 4096 {
			copy(data[offset:], "damage")
		}
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

func TestCorruptRunsAreRecomputed(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 600_000, workerFlags: []string{"--checkpoint-rows=30000"}})
	cluster.startLoad()
	cluster.setRowLimit(150_000)
	build := cluster.startBuild(customerIndex)
	build.waitForRows("scan", 300_000)
	build.controlJob("pause")
	for _, store := range cluster.getControllers(node.RoleStore) {
		store.corruptFiles("[1-9]*")
	}
	build.controlJob("resume")
	require.Positive(t, build.waitForPublic().RowsRescanned)
	cluster.checkCluster(1)
}

func TestCorruptSegmentsWithoutCopiesAreReplaced(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 300_000, rangeCount: 1})
	cluster.runCommand("range", "split", "--table", "shop.orders", "--count", "6")
	// The snapshots give the new store one file per range, whereas its peers share the unsplit one.
	store := cluster.controllers["store-1"]
	restart := store.kill(false)
	store.replaceDisk("")
	restart()
	cluster.waitForAllNodes()
	cluster.waitForFullReplication()
	restart = store.kill(false)
	store.corruptFiles("0.*")
	restart()
	cluster.startLoad()
	cluster.startBuild(customerIndex).waitForPublic()
	cluster.waitUntil("every replica is readable", func(ctx context.Context) error {
		_, err := cluster.client.CheckReplicas(ctx, history.Table)
		return err
	})
	require.Positive(t, cluster.sumMetric(node.RoleStore, "rangefill_raft_range_events_total", "repair_started"))
	cluster.checkCluster(1)
}
