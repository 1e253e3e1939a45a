package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/rpc/pb"
)

func TestMissingMetaQuorumIsReported(t *testing.T) {
	cluster := startRecoveryCluster(t)
	require.NoError(t, cluster.PauseNode("meta-1"))
	require.NoError(t, cluster.PauseNode("meta-2"))
	for _, member := range cluster.GetNodes(node.RoleMeta, node.RoleGateway)[2:] {
		waitUntil(t, "a failing health check of "+member.Name, func() bool {
			health := cluster.GetHealth(t.Context(), member)
			return !health.IsReady && health.Problem != ""
		})
	}
}

func TestRepeatedStartFailsWhileStoresAreRefused(t *testing.T) {
	cluster := startRecoveryCluster(t)
	restore := cluster.copyDirectories(node.RoleStore)
	cluster.run("cluster", "start")
	cluster.run("sql", "-e", "INSERT INTO d.items VALUES (2)")
	restore()
	cluster.startUntilRefused("rangefill cluster accept-old-disk")
	require.Contains(t, cluster.runFailing("cluster", "start"), "is running, but cannot serve")
}

func TestOneOfTwoMetaNodesIsNotStoppable(t *testing.T) {
	cluster := startRecoveryCluster(t)
	meta := clustertest.ConnectMeta(t, cluster.Cluster)
	waitUntil(t, "three serving meta nodes", func() bool { return meta.CheckMemberStop(t.Context(), "meta-1") == nil })
	cluster.run("cluster", "remove-node", "meta-3")
	waitUntil(t, "the refusal", func() bool {
		err := meta.CheckMemberStop(t.Context(), "meta-1")
		return err != nil && strings.Contains(err.Error(), "add a third")
	})
}

func TestSplitDoesNotScatterFewerThanThreeReplicas(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("range", "check")
	cluster.destroyNodes("store-1", "store-2")
	cluster.waitForRecoveryPlan(1, 0)
	cluster.run("range", "recover", "--accept-loss-of", "store-1,store-2")
	require.Contains(t, cluster.runFailing("range", "split", "--table", "d.items", "--count", "1"), "expected at least 3")
}

func TestDrainNeedsThreeOtherLiveStores(t *testing.T) {
	cluster := startRecoveryCluster(t)
	_, err := cluster.AddNode(t.Context(), node.RoleStore, "")
	require.NoError(t, err)
	require.NoError(t, cluster.KillNode("store-4"))
	_, err = clustertest.ConnectMeta(t, cluster.Cluster).RemoveStore(t.Context(), &pb.RemoveStoreRequest{Name: "store-1"})
	require.ErrorContains(t, err, "2 live stores would remain")
}
