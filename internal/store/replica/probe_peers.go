package replica

import (
	"context"
	"slices"

	"rangefill/internal/rpc/pb"
)

// ProbePeers implements pb.RangeAdminServer.
func (server AdminServer) ProbePeers(ctx context.Context, request *pb.ProbePeersRequest) (*pb.ProbePeersResponse, error) {
	manager, response := server.Manager, &pb.ProbePeersResponse{}
	isProbed := map[uint64]bool{request.StoppingStoreId: true, manager.config.StoreID: true}
	for _, replica := range manager.registry.ListReplicas() {
		descriptor := replica.GetPublishedState().State.Range
		for _, member := range descriptor.Replicas {
			if isProbed[member.StoreId] || member.Role == pb.ReplicaRole_REPLICA_ROLE_LEARNER || descriptor.FindReplica(request.StoppingStoreId) == nil {
				continue
			}
			isProbed[member.StoreId] = true
			probe := &pb.PeerRequest{RangeId: descriptor.RangeId, Request: &pb.PeerRequest_DescribeLog{DescribeLog: descriptor.Span}}
			if manager.callPeer(ctx, member.StoreId, probe, peerCallTicks).Error != nil {
				response.UnreachableStoreIds = append(response.UnreachableStoreIds, member.StoreId)
			}
		}
	}
	slices.Sort(response.UnreachableStoreIds)
	return response, nil
}
