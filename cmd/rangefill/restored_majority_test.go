package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
)

func TestRunningMetaNodeKeepsItsDataBesideRestoredMajority(t *testing.T) {
	cluster := startRecoveryCluster(t)
	members, snapshotDirectory := cluster.GetNodes(node.RoleMeta), t.TempDir()
	current, restored := members[0], members[1:]
	// The marker file stays, as it does in a snapshot of the block device.
	forEachPath := func(visit func(path, snapshotPath string)) {
		for _, member := range restored {
			for _, name := range []string{"etcd", "member.json"} {
				visit(filepath.Join(member.DataDirectory, "meta", name), filepath.Join(snapshotDirectory, member.Name+name))
			}
		}
	}
	cluster.run("cluster", "stop")
	forEachPath(func(path, snapshotPath string) {
		require.NoError(t, exec.Command("cp", "-a", path, snapshotPath).Run())
	})
	cluster.run("cluster", "start")
	cluster.run("sql", "-e", "CREATE TABLE d.newer (value INT); INSERT INTO d.newer VALUES (7)")

	require.NoError(t, cluster.PauseNode(current.Name))
	for _, member := range cluster.GetNodes() {
		if member.Name != current.Name {
			require.NoError(t, cluster.KillNode(member.Name))
		}
	}
	forEachPath(func(path, snapshotPath string) {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(snapshotPath, path))
	})
	for _, member := range restored {
		require.NoError(t, cluster.LaunchNode(t.Context(), member.Name))
	}
	waitUntil(t, "the report of the unconfirmed disk", func() bool {
		health := cluster.GetHealth(t.Context(), restored[0])
		require.False(t, health.IsReady, "the restored members have formed a quorum")
		return strings.Contains(health.Problem, "every other member must confirm")
	})
	require.NoError(t, cluster.ResumeNode(current.Name))
	// The current member may know that both disks are old, and then has no quorum to repair them.
	time.Sleep(2 * time.Second)
	require.NoError(t, cluster.KillAll())
	cluster.run("cluster", "recover-meta", "--data-dir", current.DataDirectory, "--accept-data-loss")
	require.NoError(t, cluster.StartNode(t.Context(), current.Name))
	cluster.run("cluster", "start")
	cluster.requireValues("d.newer", "7")
}
