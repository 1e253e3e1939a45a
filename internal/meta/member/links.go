package member

import (
	"context"

	"rangefill/internal/rpc/pb"
)

type linkServer struct {
	pb.UnimplementedMetaLinksServer
	member *Member
}

// ListReachablePeers dials as etcd's peer protocol does, without a relay.
func (server linkServer) ListReachablePeers(ctx context.Context, _ *pb.Empty) (*pb.MetaAddresses, error) {
	var addresses []string
	for _, peer := range server.member.running.Load().server.Cluster().Members() {
		addresses = append(addresses, getAddress(peer))
	}
	peers, _ := server.member.probePeers(ctx, addresses, "")
	reachable := &pb.MetaAddresses{}
	for _, peer := range peers {
		reachable.Addresses = append(reachable.Addresses, peer.Address)
	}
	return reachable, nil
}
