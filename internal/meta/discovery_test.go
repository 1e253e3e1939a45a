package meta_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/meta"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

func TestClientFollowsReplacementOfAllMembers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	for index := 1; index <= 2; index++ {
		cluster.addresses = append(cluster.addresses, reserveAddress(t))
		cluster.directories, cluster.stopFuncs = append(cluster.directories, t.TempDir()), append(cluster.stopFuncs, nil)
		cluster.startNode(index)
		cluster.waitUntil("the node is ready", func() bool {
			records, err := node.ListRecords(cluster.ctx, cluster.client.KV)
			return err == nil && len(records) == index+1
		})
	}
	ctx, cancel := context.WithTimeout(cluster.ctx, 20*time.Second)
	defer cancel()
	cluster.stopNode(0)
	_, err := cluster.client.GetTimestamp(ctx)
	require.NoError(t, err)
}

func TestClientLearnsMetaAddressFromStore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	oldAddress, newAddress := cluster.addresses[0], reserveAddress(t)
	storeClient, err := metaclient.Connect([]string{oldAddress, newAddress}, cluster.credentials)
	require.NoError(t, err)
	defer storeClient.Close()
	listener, server, discovery := listenOnLoopback(t), rpc.NewServer(cluster.credentials), metaclient.DiscoveryServer{Client: storeClient}
	pb.RegisterMetaDiscoveryServer(server, discovery)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	_, err = storeClient.RegisterStore(cluster.ctx, &pb.RegisterStoreRequest{Name: "store", Address: listener.Addr().String()})
	require.NoError(t, err)
	cluster.waitUntil("the client knows the store", func() bool { return cluster.client.FindStore(1) != nil })

	cluster.stopNode(0)
	require.NoError(t, meta.RecoverFromSurvivor(cluster.directories[0]))
	cluster.addresses[0] = newAddress
	cluster.startNode(0)
	cluster.getTimestamp()
	_, err = discovery.ListMetaAddresses(cluster.ctx, &pb.ListMetaAddressesRequest{ClusterId: "other"})
	require.Error(t, err)
}
