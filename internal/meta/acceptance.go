package meta

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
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
func (service service) AcceptOldMeta(ctx context.Context, request *pb.AcceptOldMetaRequest) (*pb.AcceptOldMetaResponse, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	leader.registry.WaitForRefusedStores(ctx)
	positions := leader.registry.ListUnknownPositions()
	if len(positions) == 0 {
		return nil, status.Error(codes.FailedPrecondition, "no running store has seen a later state of the meta nodes")
	}
	isDroppedByID, replacedTables := leader.registry.ListRefusedKeyspaces(), leader.registry.FindLatestReplacedTables().GetTables()
	response, err := leader.catalog.CompareWithStores(ctx, isDroppedByID, replacedTables)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if request.IsCheckOnly {
		return response, nil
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
	if err == nil {
		err = leader.catalog.RepairNames(ctx)
	}
	for _, replaced := range replacedTables {
		if err == nil {
			err = leader.catalog.RepeatReplacement(ctx, replaced)
		}
	}
	if err == nil {
		err = leader.catalog.RepeatIndexDrops(ctx, isDroppedByID)
	}
	if err == nil {
		err = leader.catalog.MarkUnknownFields(ctx)
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	service.server.logger.Warn("old meta data is accepted", "store_count", len(positions))
	return response, leader.registry.AcceptPositions(positions)
}

// replacedTables is the list that the stores keep for AcceptOldMeta. It is zero until the catalog is loaded.
type replacedTables struct {
	list *pb.ReplacedTables
	// catalogRevision is the etcd revision that list describes.
	catalogRevision int64
	// Every heartbeat response with a position at or after positionRevision has list. It is 0 until that is known.
	positionRevision int64
}

// followReplacedTables maintains leader.replacedTables until ctx ends.
func (leader *leader) followReplacedTables(ctx context.Context) {
	leader.catalog.WatchReplacedTables(ctx, func(tables []*pb.ReplacedTable, revision int64) {
		next := *leader.replacedTables.Load()
		if next.list == nil || !slices.EqualFunc(next.list.Tables, tables, (*pb.ReplacedTable).EqualVT) {
			timestamp, err := leader.meta.GetTimestamp(ctx)
			if err != nil {
				return // ctx has ended.
			}
			next.list = &pb.ReplacedTables{Timestamp: timestamp, Tables: tables}
			leader.replacedTables.Store(&replacedTables{list: next.list})
			next.positionRevision = leader.registry.GetRevision() + 1
		}
		next.catalogRevision = revision
		leader.replacedTables.Store(&next)
	})
}

// waitForReplacedTables returns the revision of the first position with which the stores get the list of catalogRevision.
func (leader *leader) waitForReplacedTables(ctx context.Context, catalogRevision int64) (positionRevision int64, err error) {
	for backoff := (concurrency.Backoff{}); err == nil; err = backoff.Wait(ctx, leader.runtime) {
		if current := leader.replacedTables.Load(); current.catalogRevision >= catalogRevision {
			return max(catalogRevision, current.positionRevision), nil
		}
	}
	return 0, err
}
