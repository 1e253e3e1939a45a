package main

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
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

	leaderCount := cluster.countEtcdLeaders(current)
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
	// The restarts raise the term of the restored members above that of the paused one.
	for range 2 {
		for _, member := range restored {
			require.NoError(t, cluster.KillNode(member.Name))
			require.NoError(t, cluster.LaunchNode(t.Context(), member.Name))
		}
		require.NoError(t, cluster.WaitUntilReady(t.Context(), restored[0].Name))
	}
	require.NoError(t, cluster.ResumeNode(current.Name))
	waitUntil(t, "the report of the old copy", func() bool {
		return strings.Contains(cluster.GetHealth(t.Context(), current).Problem, "has continued from an old copy")
	})
	time.Sleep(2 * time.Second) // Twenty heartbeats of the restored leader.
	require.Equal(t, leaderCount, cluster.countEtcdLeaders(current), "the current member has formed a quorum with a restored one")

	require.NoError(t, cluster.KillAll())
	cluster.run("cluster", "recover-meta", "--data-dir", current.DataDirectory, "--accept-data-loss")
	require.NoError(t, cluster.StartNode(t.Context(), current.Name))
	cluster.run("cluster", "start")
	cluster.requireValues("d.newer", "7")
}

func (cluster recoveryCluster) countEtcdLeaders(member localcluster.Node) string {
	t := cluster.t
	password, err := os.ReadFile(filepath.Join(cluster.Directory, "certs", "root.password"))
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+member.HTTPAddress+"/metrics", nil)
	require.NoError(t, err)
	request.SetBasicAuth(node.RootUser, strings.TrimSpace(string(password)))
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(regexp.MustCompile(`etcd_server_leader_changes_seen_total (\d+)`).FindSubmatch(metrics)[1])
}
