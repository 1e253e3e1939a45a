package replica

import (
	"context"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/rpc/pb"
)

// ListReplicas implements pb.RangeAdminServer.
func (server AdminServer) ListReplicas(_ context.Context, request *pb.ListReplicasRequest) (*pb.ListReplicasResponse, error) {
	manager, response := server.Manager, &pb.ListReplicasResponse{}
	if request.StoreId != manager.config.StoreID {
		return nil, status.Errorf(codes.InvalidArgument, "store_id=%d (expected %d)", request.StoreId, manager.config.StoreID)
	}
	for _, span := range request.Spans {
		if span.IsEmpty() {
			return nil, status.Errorf(codes.InvalidArgument, "span={%v} is empty", span)
		}
		for _, replica := range manager.registry.ListOverlappingReplicas(span, math.MaxInt) {
			state := replica.GetPublishedState().State
			if response.Replicas = append(response.Replicas, state.Range); !state.IsSealed {
				response.UnsealedRangeIds = append(response.UnsealedRangeIds, state.Range.RangeId)
			}
		}
	}
	response.Replicas = slices.Compact(response.Replicas)
	for _, retained := range manager.registry.ListRetainedSpans() {
		if slices.ContainsFunc(request.Spans, retained.State.Range.Span.Overlaps) {
			if response.RetainedSpans = append(response.RetainedSpans, retained.State.Range); !retained.State.IsSealed {
				response.UnsealedRangeIds = append(response.UnsealedRangeIds, retained.State.Range.RangeId)
			}
		}
	}
	for rangeID, replicaID := range request.ReplicaIdsByRangeId {
		if isRemoved, err := manager.registry.IsReplicaRemoved(rangeID, replicaID); err != nil {
			return nil, err
		} else if isRemoved {
			response.RemovedRangeIds = append(response.RemovedRangeIds, rangeID)
		}
	}
	return response, nil
}
