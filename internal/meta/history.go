package meta

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// CheckCall enforces rpc.WithConfirmedHistory for a call of etcd's API or of the Meta service.
func (server *Server) CheckCall(ctx context.Context) error {
	known, err := rpc.GetKnownPosition(ctx)
	if known == nil || err != nil {
		return err
	}
	if !server.isHistoryConfirmed.Load() {
		leader := server.leader.Load()
		if leader == nil {
			return rpc.NewRedirectError(server.member.GetLeaderAddress())
		}
		return rpc.NewUnconfirmedError(cmp.Or(leader.registry.CheckHistory(), "they are writing its position to their disks"))
	}
	if !server.hasStoreRecord.Load() {
		if hasStoreRecord, err := registry.HasStoreRecord(ctx, server.localStore); err != nil {
			return rpc.NewRedirectError("")
		} else if !hasStoreRecord {
			return rpc.NewUnconfirmedError(registry.EmptyHistoryReason)
		}
		server.hasStoreRecord.Store(true)
	}
	cacheKey := [2]uint64{known.LeadershipId, known.AcceptanceId}
	if writeCount, isCached := server.containedWriteCounts.Load(cacheKey); known.WriteCount == 0 || isCached && known.WriteCount <= writeCount.(uint64) {
		return nil
	}
	isContained, err := registry.ContainsClientPosition(ctx, server.localStore, known)
	if err != nil {
		return rpc.NewRedirectError("")
	}
	if !isContained {
		return rpc.ErrHistoryReplaced
	}
	server.containedWriteCounts.Store(cacheKey, known.WriteCount)
	return nil
}

func (service service) PollPosition(ctx context.Context, known *pb.MetaPosition) (*pb.MetaPosition, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	ctx, cancel := leader.withPollTimeout(ctx)
	defer cancel()
	return leader.registry.PollPosition(ctx, known), nil
}

func (service service) PersistPosition(ctx context.Context, request *pb.PersistPositionRequest) (*pb.PersistPositionResponse, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	ctx, cancel := leader.withPollTimeout(ctx)
	defer cancel()
	revision := request.Revision
	if request.IsReplacement {
		revision, err = leader.waitForReplacedTables(ctx, revision)
	}
	if err == nil {
		revision, err = leader.registry.PersistPosition(ctx, revision)
	}
	if err == nil && request.RequiresMajority {
		err = leader.registry.WaitForMajority(ctx, revision)
	}
	switch {
	case err == nil:
		return &pb.PersistPositionResponse{Revision: revision}, nil
	case ctx.Err() != nil && leader.ctx.Err() == nil:
		return &pb.PersistPositionResponse{}, nil
	default:
		return nil, status.Error(codes.Unavailable, err.Error())
	}
}
