package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
)

func TestDamagedMetaDatabaseIsReplacedBeforeItServes(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("sql", "-e", "CREATE TABLE d.prices (value VARCHAR(20) DEFAULT 'default-0')")
	path := filepath.Join(cluster.GetNodes(node.RoleMeta)[0].DataDirectory, "meta/etcd/member/snap/db")
	readDatabase := func() []byte {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		return contents
	}
	waitUntil(t, "the write of the descriptor", func() bool { return bytes.Contains(readDatabase(), []byte("default-0")) })
	require.NoError(t, cluster.StopNode(t.Context(), "meta-1"))
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(readDatabase(), []byte("default-0"), []byte("default-1")), 0o600))
	require.ErrorContains(t, cluster.StartNode(t.Context(), "meta-1"), "differs from that of a majority")
	require.NoError(t, cluster.StartNode(t.Context(), "meta-1"))
	require.False(t, bytes.Contains(readDatabase(), []byte("default-1")))
}

func TestLaterOfTwoMetaRecoveriesPrevails(t *testing.T) {
	cluster := startRecoveryCluster(t)
	members := cluster.GetNodes(node.RoleMeta)
	cluster.run("cluster", "stop")
	for _, survivor := range members[:2] {
		require.NoError(t, cluster.KillAll())
		cluster.run("cluster", "recover-meta", "--data-dir", survivor.DataDirectory, "--accept-data-loss")
		require.NoError(t, cluster.StartNode(t.Context(), survivor.Name))
	}
	require.NoError(t, cluster.LaunchNode(t.Context(), members[0].Name))
	waitUntil(t, "the first survivor's wait for the stores", func() bool {
		return strings.Contains(cluster.GetHealth(t.Context(), members[0]).Problem, "keeps its data")
	})
	cluster.run("cluster", "start")
	// A rejoin that is retried because of a concurrent one also retires a directory without a log.
	retiredPaths, err := filepath.Glob(filepath.Join(members[0].DataDirectory, "meta", "retired-*", "member", "wal"))
	require.NoError(t, err)
	require.Len(t, retiredPaths, 1, "the first survivor leads a cluster of its own")
}
