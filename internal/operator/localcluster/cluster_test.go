package localcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
)

// writeScript returns the path of a stand-in for the rangefill binary.
func writeScript(t *testing.T, body string) string {
	path := filepath.Join(t.TempDir(), "node.sh")
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"+body+"\n"), 0o700))
	return path
}

// createStoppedCluster may run on any goroutine.
func createStoppedCluster(t *testing.T, config Config) (*Cluster, error) {
	config.Directory, config.IsAttached = t.TempDir(), true
	cluster, err := newCluster(config)
	if err != nil {
		return nil, err
	}
	return cluster, cluster.configureNodes(t.Context(), config)
}

func TestConcurrentClustersGetDistinctStablePorts(t *testing.T) {
	clusters, failures := make([]*Cluster, 4), make([]error, 4)
	var creating sync.WaitGroup
	for index := range clusters {
		creating.Go(func() {
			clusters[index], failures[index] = createStoppedCluster(t, Config{StoreCount: 300, WorkerCount: 60})
		})
	}
	creating.Wait()
	addresses := map[string]bool{}
	for index, cluster := range clusters {
		require.NoError(t, failures[index])
		for _, member := range cluster.GetNodes() {
			addresses[member.Address], addresses[member.HTTPAddress] = true, true
		}
		reopened, err := Open(cluster.Directory)
		require.NoError(t, err)
		require.Equal(t, cluster.GetNodes(), reopened.GetNodes())
	}
	require.Len(t, addresses, len(clusters)*2*(300+60+DefaultMetaCount+DefaultGatewayCount))
}

func TestPortsAvoidTheEphemeralRange(t *testing.T) {
	for _, firstPort := range listPortBlocks(16384, 32767)[:10*MaxNodeCount] {
		require.True(t, firstPort+portBlockSize <= 16384 || firstPort > 32767, firstPort)
	}
	require.NotEmpty(t, listPortBlocks(1024, 65535))
}

func TestOnlyTheLockHolderIsSignalled(t *testing.T) {
	cluster, err := createStoppedCluster(t, Config{BinaryPath: writeScript(t, "exec sleep 600")})
	require.NoError(t, err)
	require.NoError(t, cluster.LaunchNode(t.Context(), "store-1"))
	pid := cluster.GetPID("store-1")
	require.NotZero(t, pid)
	require.NoError(t, cluster.LaunchNode(t.Context(), "store-1"))
	require.Equal(t, pid, cluster.GetPID("store-1"))
	require.NoError(t, cluster.PauseNode("store-1"))
	require.NoError(t, cluster.Stop(t.Context()))
	require.Equal(t, Exited, cluster.GetProcessState("store-1"))

	// The recorded pid now belongs to another process: this one.
	require.NoError(t, os.WriteFile(cluster.getPIDPath("store-1"), fmt.Appendln(nil, os.Getpid()), 0o600))
	require.Zero(t, cluster.GetPID("store-1"))
	require.ErrorIs(t, cluster.ResumeNode("store-1"), ErrNotRunning)
}

func TestFailedStartReportsTheLogAndEndsItsProcesses(t *testing.T) {
	config := Config{Directory: t.TempDir(), IsAttached: true, BinaryPath: writeScript(t, `[ "$1" != gateway ] || { echo "port is taken"; exit 1; }; exec sleep 600`)}
	_, err := Start(t.Context(), config)
	require.ErrorContains(t, err, "port is taken")
	cluster, err := Open(config.Directory)
	require.NoError(t, err)
	for _, member := range cluster.GetNodes() {
		require.Zero(t, cluster.GetPID(member.Name), member.Name)
	}
}

func TestCoresAreDividedAmongNodes(t *testing.T) {
	cluster, err := createStoppedCluster(t, Config{StoreCount: 100, WorkerCount: 4, CoreCount: 32})
	require.NoError(t, err)
	require.Contains(t, cluster.getManifest().makeSizingEnvironment(node.RoleWorker), "GOMAXPROCS=8")
	require.Contains(t, cluster.getManifest().makeSizingEnvironment(node.RoleStore), "GOMAXPROCS=2")
}
