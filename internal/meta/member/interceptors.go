package member

import (
	"context"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// checkCall lets only the calls that describe the membership pass before the database is verified.
func (member *Member) checkCall(ctx context.Context, method string) error {
	if strings.HasPrefix(method, "/etcdserverpb.Cluster/") || strings.HasPrefix(method, "/etcdserverpb.Maintenance/") {
		return nil
	}
	if !member.isVerified.Load() {
		// Clients take this error as proof that a transaction was not proposed.
		return rpctypes.ErrGRPCNoLeader
	}
	if member.config.CheckCall == nil {
		return nil
	}
	return member.config.CheckCall(ctx)
}

func (member *Member) checkUnaryCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := member.checkCall(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

func (member *Member) checkStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if err := member.checkCall(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	return handle(service, stream)
}
