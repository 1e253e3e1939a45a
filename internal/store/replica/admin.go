package replica

import (
	"context"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/multiraft"
)

// maxCreatedRangesPerEvent keeps the event loop responsive while a large keyspace is created.
const maxCreatedRangesPerEvent = 256

// AdminServer serves RangeAdmin for a Manager. It coordinates a range change as a client of the
// core: it proposes the steps, and waits for their conditions.
type AdminServer struct {
	pb.UnimplementedRangeAdminServer
	Manager *Manager
}

func makeAdminResponse(routes []*pb.RangeRoute, rejection *pb.Error) (*pb.AdminResponse, error) {
	return &pb.AdminResponse{Routes: routes, Error: rejection}, nil
}

// CreateRanges implements pb.RangeAdminServer. The ranges elect a leader at their first request.
func (server AdminServer) CreateRanges(ctx context.Context, request *pb.CreateRangesRequest) (*pb.AdminResponse, error) {
	return makeAdminResponse(nil, server.createRanges(ctx, request))
}

func (server AdminServer) createRanges(ctx context.Context, request *pb.CreateRangesRequest) *pb.Error {
	manager := server.Manager
	storeID := manager.config.StoreID
	if request.StoreId != storeID {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "store_id=%d (expected %d)", request.StoreId, storeID)
	}
	for _, route := range request.Routes {
		if span := route.Range.GetSpan(); span.IsEmpty() || len(span.StartKey) < keys.PrefixLength || route.Range.FindReplica(storeID) == nil {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "descriptor {%v} needs a span and a replica on store_id=%d", route.Range, storeID)
		}
	}
	for routes := range slices.Chunk(request.Routes, maxCreatedRangesPerEvent) {
		rejection := manager.runInLoop(ctx, func() *pb.Error {
			for _, route := range routes {
				manager.core.CreateRange(route, request)
			}
			return nil
		})
		if rejection != nil {
			return rejection
		}
	}
	return manager.syncDatabase(ctx)
}

// DropKeyspaces implements pb.RangeAdminServer.
func (server AdminServer) DropKeyspaces(ctx context.Context, request *pb.DropKeyspacesRequest) (*pb.AdminResponse, error) {
	for _, keyspaceID := range request.KeyspaceIds {
		if rejection := server.dropKeyspace(ctx, keyspaceID); rejection != nil {
			return makeAdminResponse(nil, rejection)
		}
	}
	return makeAdminResponse(nil, nil)
}

// dropKeyspace destroys the replicas of a keyspace, a few per event. The caller must repeat it
// after a crash, which meta does while the store reports the keyspace.
func (server AdminServer) dropKeyspace(ctx context.Context, keyspaceID uint32) *pb.Error {
	manager := server.Manager
	for {
		isDone, err := callLoop(ctx, manager, func(finish func(bool)) { manager.core.DropKeyspace(keyspaceID, finish) })
		if err != nil {
			return manager.registry.MakeUnavailableError(err)
		}
		if isDone {
			return nil
		}
	}
}

// Split implements pb.RangeAdminServer. Without split keys it may use fewer ids than it is given.
func (server AdminServer) Split(ctx context.Context, request *pb.SplitRequest) (*pb.AdminResponse, error) {
	return makeAdminResponse(server.splitRange(ctx, request))
}

// Merge implements pb.RangeAdminServer.
func (server AdminServer) Merge(ctx context.Context, request *pb.MergeRequest) (*pb.AdminResponse, error) {
	return makeAdminResponse(server.mergeRanges(ctx, request))
}

// ChangeReplicas implements pb.RangeAdminServer.
func (server AdminServer) ChangeReplicas(ctx context.Context, request *pb.ChangeReplicasRequest) (*pb.AdminResponse, error) {
	return makeAdminResponse(server.changeReplicas(ctx, request))
}

// TransferLeader implements pb.RangeAdminServer.
func (server AdminServer) TransferLeader(ctx context.Context, request *pb.TransferLeaderRequest) (*pb.AdminResponse, error) {
	return makeAdminResponse(server.runChange(ctx, request.Header, func(replica *multiraft.Replica, applied multiraft.AppliedState) ([]*pb.RangeRoute, *pb.Error) {
		target := applied.State.Range.FindReplica(request.TargetStoreId)
		if target == nil || target.Role == membership.Learner || target.Role == membership.Outgoing {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "store_id=%d has no voter of range_id=%d", request.TargetStoreId, replica.RangeID)
		}
		rejection := server.transferLeader(ctx, replica, target)
		return []*pb.RangeRoute{replica.MakeRoute()}, rejection
	}))
}

// runChange runs change on the range's leader, unless another one is running.
func (server AdminServer) runChange(ctx context.Context, header *pb.RangeHeader,
	change func(*multiraft.Replica, multiraft.AppliedState) ([]*pb.RangeRoute, *pb.Error),
) ([]*pb.RangeRoute, *pb.Error) {
	manager := server.Manager
	replica, applied, rejection := manager.confirmLeadership(ctx, header)
	if rejection != nil {
		return nil, rejection
	}
	// Events run in order, so the release follows the acquisition even if ctx ends first.
	isAcquired := false
	defer manager.events.postEvents(func() {
		if isAcquired {
			replica.EndChange()
		}
	})
	rejection = manager.runInLoop(ctx, func() *pb.Error {
		rejection := replica.BeginChange()
		isAcquired = rejection == nil
		return rejection
	})
	if rejection != nil {
		return nil, rejection
	}
	return change(replica, applied)
}

func (server AdminServer) reachPoint(ctx context.Context, point string) *pb.Error {
	if err := faults.Reach(ctx, point); err != nil {
		return server.Manager.registry.MakeUnavailableError(err)
	}
	return nil
}

func (server AdminServer) splitRange(ctx context.Context, request *pb.SplitRequest) ([]*pb.RangeRoute, *pb.Error) {
	manager := server.Manager
	timestamp := manager.tryGetTimestamp(ctx)
	return server.runChange(ctx, request.Header, func(replica *multiraft.Replica, applied multiraft.AppliedState) ([]*pb.RangeRoute, *pb.Error) {
		split := &pb.SplitRequest{SplitKeys: request.SplitKeys, NewRangeIds: request.NewRangeIds}
		if len(split.SplitKeys) == 0 {
			view, _, rejection := manager.openView(replica)
			if rejection != nil {
				return nil, rejection
			}
			splitKeys, err := manager.config.StateMachine.ChooseSplitKeys(view, len(split.NewRangeIds))
			view.Close()
			if err != nil {
				return nil, manager.registry.MakeUnavailableError(err)
			}
			if len(splitKeys) == 0 {
				return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "range_id=%d has too few keys to split", replica.RangeID)
			}
			split.SplitKeys, split.NewRangeIds = splitKeys, split.NewRangeIds[:len(splitKeys)]
		}
		descriptor := applied.State.Range
		result := manager.proposeCommand(ctx, replica.RangeID, &pb.RaftCommand{Epoch: descriptor.Epoch, Command: &pb.RaftCommand_Split{Split: split}, SplitTimestamp: timestamp})
		if result.Rejection != nil {
			return nil, result.Rejection
		}
		var routes []*pb.RangeRoute
		for _, part := range manager.registry.ListOverlappingReplicas(descriptor.Span, len(split.SplitKeys)+1) {
			routes = append(routes, part.MakeRoute())
		}
		return routes, nil
	})
}
