package metaclient

// A node that was paused or cut off while all meta nodes were replaced knows only removed ones. It asks the stores for the others.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const rediscoveryInterval = 2 * time.Second

// DiscoveryServer serves the meta addresses that a registered store knows.
type DiscoveryServer struct {
	pb.UnimplementedMetaDiscoveryServer
	Client *Client
}

// ListMetaAddresses implements pb.MetaDiscoveryServer.
func (server DiscoveryServer) ListMetaAddresses(_ context.Context, request *pb.ListMetaAddressesRequest) (*pb.MetaAddresses, error) {
	if clusterID := server.Client.clusterID.Load(); clusterID == nil || *clusterID != request.ClusterId {
		return nil, status.Errorf(codes.FailedPrecondition, "the store does not belong to cluster_id=%q", request.ClusterId)
	}
	return &pb.MetaAddresses{Addresses: server.Client.ListMemberAddresses()}, nil
}

// rediscoverMembers asks a random store whenever no known meta node answers. It returns when the client is closed.
func (client *Client) rediscoverMembers() {
	if _, err := client.GetStores(client.ctx); err != nil {
		return
	}
	for concurrency.SleepUntilTick(client.ctx, concurrency.System, rediscoveryInterval) == nil {
		if client.members.HasEveryMemberFailed() {
			client.addMembersFromStore()
		}
	}
}

func (client *Client) addMembersFromStore() {
	stores := slices.DeleteFunc(slices.Clone(client.getStoreList().Stores), func(store *pb.StoreAddress) bool { return store.IsLost })
	if len(stores) == 0 {
		return
	}
	connection, err := client.Pool.Get(stores[rand.IntN(len(stores))].Address, rpc.Foreground)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(client.ctx, attemptTimeout)
	defer cancel()
	// After an error, the next round asks another store.
	response, _ := pb.NewMetaDiscoveryClient(connection).ListMetaAddresses(ctx, &pb.ListMetaAddressesRequest{ClusterId: *client.stores.clusterID.Load()})
	for _, address := range response.GetAddresses() {
		client.members.AddAddress(address)
	}
}
