package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
)

func TestStoreThatMissesRestoreOfMetaAcceptsRestoredPeer(t *testing.T) {
	cluster, directory := startRecoveryCluster(t), t.TempDir()
	peer := cluster.GetNodes(node.RoleStore)[1]
	require.NoError(t, cluster.StopNode(t.Context(), peer.Name))
	require.NoError(t, exec.Command("cp", "-a", "--sparse=always", peer.DataDirectory, directory).Run())
	restoreMeta := cluster.copyRunningMeta()
	// The second start has a higher sequence than the copy will get.
	for range 2 {
		cluster.run("cluster", "restart-node", peer.Name)
	}
	cluster.run("sql", "-e", strings.Repeat("CREATE USER later; DROP USER later; ", 20)+"CREATE USER later")
	cluster.run("range", "check")
	require.NoError(t, cluster.PauseNode("store-3"))
	cluster.destroyNodes(peer.Name)
	require.NoError(t, os.Rename(filepath.Join(directory, peer.Name), peer.DataDirectory))
	restoreMeta()
	for _, member := range append(slices.Clone(cluster.GetNodes(node.RoleMeta)), peer) {
		require.NoError(t, cluster.LaunchNode(t.Context(), member.Name))
	}
	waitUntil(t, "the refusal", func() bool {
		return strings.Contains(cluster.getStatus().FindNode("store-1").Problem, "accept-old-meta")
	})
	cluster.run("cluster", "accept-old-meta")
	require.NoError(t, cluster.ResumeNode("store-3"))
	// The copy has no proof, so it is ready only once store-3 has answered it.
	waitUntil(t, "the recovery of the restored store", func() bool { return cluster.GetHealth(t.Context(), peer).IsReady })
	cluster.run("range", "check")
}
