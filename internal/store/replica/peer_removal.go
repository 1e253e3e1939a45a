package replica

import (
	"context"

	"rangefill/internal/rpc/pb"
)

// CheckPeerRemoval implements pb.RangeAdminServer.
func (server AdminServer) CheckPeerRemoval(ctx context.Context, request *pb.CheckPeerRemovalRequest) (*pb.CheckPeerRemovalResponse, error) {
	return callLoop(ctx, server.Manager, func(finish func(*pb.CheckPeerRemovalResponse)) {
		finish(&pb.CheckPeerRemovalResponse{IsLossless: server.Manager.core.IsPeerRemovalLossless(request.DeadStoreId)})
	})
}
