package meta

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

func (service service) AcceptOldDisk(_ context.Context, request *pb.StoreName) (*pb.Empty, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, leader.registry.AcceptOldDisk(request.Name)
}

// AcceptOldMeta first makes sure that nothing issued after the copy was taken is issued again.
func (service service) AcceptOldMeta(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	positions := leader.registry.ListUnknownPositions()
	if len(positions) == 0 {
		return nil, status.Error(codes.FailedPrecondition, "no running store has seen a later state of the meta nodes")
	}
	latest := &pb.MetaPosition{}
	for _, position := range positions {
		leader.oracle.SkipPast(position.Timestamp)
		latest.LastKeyspaceId, latest.LastRangeId = max(latest.LastKeyspaceId, position.LastKeyspaceId), max(latest.LastRangeId, position.LastRangeId)
	}
	if err = leader.meta.SkipForgottenIDs(ctx, latest); err == nil {
		// Without its counter, a sequence continues after the greatest value in its table.
		_, err = leader.meta.KV.Commit(ctx, nil, metakv.DeletePrefix(metakv.SequencePrefix))
	}
	if err == nil {
		// A grant shows that the new high-water mark is durable.
		_, err = leader.meta.GetTimestamp(ctx)
	}
	for _, replaced := range leader.registry.FindLatestReplacedTables().GetTables() {
		if err == nil {
			err = leader.catalog.RepeatReplacement(ctx, replaced)
		}
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	service.server.logger.Warn("old meta data is accepted", "store_count", len(positions))
	return &pb.Empty{}, leader.registry.AcceptPositions(positions)
}

// followReplacedTables maintains the list that the stores keep for AcceptOldMeta, until ctx ends.
func (leader *leader) followReplacedTables(ctx context.Context) {
	leader.catalog.WatchReplacedTables(ctx, func(tables []*pb.ReplacedTable) {
		if previous := leader.replacedTables.Load(); previous != nil && slices.EqualFunc(previous.Tables, tables, (*pb.ReplacedTable).EqualVT) {
			return
		}
		// It fails only when ctx has ended.
		if timestamp, err := leader.meta.GetTimestamp(ctx); err == nil {
			leader.replacedTables.Store(&pb.ReplacedTables{Timestamp: timestamp, Tables: tables})
		}
	})
}
