package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/admin"
)

func TestRemovedNodeJoinsAgainOnlyOnRequest(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("cluster", "add-node", "--role", "store")
	client, err := admin.ConnectLocal(cluster.Cluster)
	require.NoError(t, err)
	defer client.Close()
	client.Local = nil // The nodes then count as those of other machines, which the command does not stop.
	for _, name := range []string{"store-1", "meta-1"} {
		require.NoError(t, client.RemoveNode(t.Context(), name, func(uint64) {}, func() {}))
		waitUntil(t, "the exit of "+name, func() bool { return cluster.GetPID(name) == 0 })
		require.ErrorContains(t, cluster.StartNode(t.Context(), name), "was removed from the cluster", "a start by a service manager")
		require.NoError(t, cluster.StartAll(t.Context()), "a start of the cluster whose manifest still lists the node")

		cluster.run("cluster", "restart-node", name)
		waitUntil(t, "the return of "+name, func() bool { return cluster.getStatus().FindNode(name).IsAlive })
		require.NoFileExists(t, cluster.Directory+"/data/"+name+"/rejoin")
	}
	cluster.requireValues("d.items", "1")
}

// A store that has never become ready has no node record, and blocks a finalization until it is removed.
func TestStoreWithoutNodeRecordIsRemovedByName(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("cluster", "add-node", "--role", "store")
	client, err := admin.ConnectLocal(cluster.Cluster)
	require.NoError(t, err)
	defer client.Close()
	client.Local = nil
	require.NoError(t, node.RemoveRecord(t.Context(), client.Meta.KV, "store-4"))
	require.NoError(t, client.RemoveNode(t.Context(), "store-4", func(uint64) {}, func() {}))
	waitUntil(t, "the exit of store-4", func() bool { return cluster.GetPID("store-4") == 0 })
}
