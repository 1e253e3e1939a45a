package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
)

// copyRunningMeta copies the directories of the paused meta nodes. restore kills them and puts the copies back.
func (cluster recoveryCluster) copyRunningMeta() (restore func()) {
	t, members := cluster.t, cluster.GetNodes(node.RoleMeta)
	directory := t.TempDir()
	for _, member := range members {
		require.NoError(t, cluster.PauseNode(member.Name))
	}
	for _, member := range members {
		require.NoError(t, exec.Command("cp", "-a", "--sparse=always", member.DataDirectory, directory).Run())
	}
	for _, member := range members {
		require.NoError(t, cluster.ResumeNode(member.Name))
	}
	return func() {
		for _, member := range members {
			cluster.destroyNodes(member.Name)
			require.NoError(t, os.Rename(filepath.Join(directory, member.Name), member.DataDirectory))
		}
	}
}

func TestCopyWithoutLastAccountChangeServesNoGateway(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("sql", "-e", "CREATE USER former")
	restore := cluster.copyRunningMeta()
	cluster.run("sql", "-e", "DROP USER former")
	require.NoError(t, cluster.KillAll())
	restore()
	for _, member := range cluster.GetNodes() {
		require.NoError(t, cluster.LaunchNode(t.Context(), member.Name))
	}
	waitUntil(t, "the gateway's report of the old copy", func() bool {
		health := cluster.GetHealth(t.Context(), cluster.GetNodes(node.RoleGateway)[0])
		require.False(t, health.IsReady, "the gateway has loaded the dropped account")
		return strings.Contains(health.Problem, "accept-old-meta")
	})
	require.Contains(t, cluster.runFailing("job", "list", "--connect-timeout=3s"), "the stores have not confirmed")
}

func TestRunningGatewayCarriesNothingIntoAcceptedCopy(t *testing.T) {
	cluster := startRecoveryCluster(t)
	require.NoError(t, cluster.StopNode(t.Context(), "worker-1"))
	_, waitForCreateIndex := cluster.start("sql", "-e", "CREATE INDEX by_value ON d.items (value)")
	waitUntil(t, "the job", func() bool { return strings.Contains(cluster.run("job", "list"), "by_value") })
	restore := cluster.copyRunningMeta()
	cluster.run("sql", "-e", strings.Repeat("CREATE USER later; DROP USER later; ", 20)+"CREATE USER later; CREATE TABLE d.newer (value INT)")
	restore()
	for _, member := range cluster.GetNodes(node.RoleMeta) {
		require.NoError(t, cluster.LaunchNode(t.Context(), member.Name))
	}
	waitUntil(t, "the refusal", func() bool {
		return strings.Contains(cluster.getStatus().FindNode("store-1").Problem, "accept-old-meta")
	})
	cluster.run("cluster", "accept-old-meta")
	require.NotContains(t, cluster.run("job", "list"), "queued")
	waitForCreateIndex(1)
	require.NoError(t, cluster.WaitUntilReady(t.Context(), "gateway-1"))
	require.NotContains(t, cluster.run("sql", "-e", "SELECT user FROM mysql.user"), "later")
}
