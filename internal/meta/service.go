package meta

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

var (
	reportCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_meta_range_reports_total", Help: "Range reports received in heartbeats.",
	})
	lookupCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_meta_lookups_total", Help: "Directory lookups.",
	})
	lookupRangeCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_meta_lookup_ranges_total", Help: "Ranges returned by directory lookups.",
	})
	directoryRangeCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_meta_directory_ranges", Help: "Ranges in this node's directory.",
	})
	isLeaderGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_meta_is_leader", Help: "1 if this node serves as the meta leader.",
	})
)

// service implements the Meta service on the leader and redirects elsewhere.
type service struct {
	pb.UnimplementedMetaServer
	server *Server
}

func (service service) getLeader() (*leader, error) {
	if leader := service.server.leader.Load(); leader != nil {
		return leader, nil
	}
	return nil, rpc.NewRedirectError(service.server.member.GetLeaderAddress())
}

func (service service) RegisterStore(ctx context.Context, request *pb.RegisterStoreRequest) (*pb.RegisterStoreResponse, error) {
	if err := rpc.ValidateAddress(request.Address); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "--advertise of store %q: %v", request.Name, err)
	}
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	return leader.registry.Register(ctx, request)
}

func (service service) Heartbeat(ctx context.Context, request *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	response, err := leader.registry.RecordHeartbeat(ctx, request)
	if err != nil || response.IsRetired || response.Refusal != "" {
		return response, err
	}
	response.DirectoryId, response.IsDirectoryInherited = leader.directoryID, leader.isDirectoryInherited
	safePoints := leader.safePoints.Load()
	response.SafePoint, response.KeyspaceSafePoints = safePoints.GetClusterSafePoint(), safePoints.GetKeyspaces()
	if version, _ := leader.registry.GetAddresses(request.StoreListVersion); version != request.StoreListVersion {
		// The version differs for each leader, and after each return of a store.
		leader.recordPendingReports()
	}
	if err := leader.acceptReports(request.Reports); err != nil {
		return nil, err
	}
	if response.DroppedKeyspaceIds, err = leader.findDroppedKeyspacesForHeartbeat(ctx, request.KeyspaceIds); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if revision := leader.getDropRevision(response.DroppedKeyspaceIds...); leader.registry.GetRevision() < revision && leader.requestedDropRevision.Swap(revision) != revision {
		// A later heartbeat repeats the drops. An error ends the leadership.
		leader.runtime.Go(func() { _, _ = leader.registry.PersistPosition(leader.ctx, revision) })
	}
	response.DroppedKeyspaceIds = slices.DeleteFunc(response.DroppedKeyspaceIds, func(keyspaceID uint32) bool {
		return !leader.registry.IsPersisted(leader.getDropRevision(keyspaceID)) || leader.mayHoldLastRows(ctx, rewrittenReport{request.StoreId, keyspaceID})
	})
	list := leader.storeLists.getCurrentList()
	if response.StoreListVersion = list.Version; list.Version != request.StoreListVersion {
		response.Stores, response.IsStoreListPartial = leader.storeLists.listChanges(list, request.BaseStoreListVersion)
	}
	if !service.server.baseline.IsHistoryAdmitted() {
		return response, nil
	}
	response.ReplacedTables = leader.replacedTables.Load().makeUpdate(request.ReplacedTablesTimestamp)
	return response, nil
}

func (service service) RemoveStore(ctx context.Context, request *pb.RemoveStoreRequest) (*pb.RemoveStoreResponse, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	response, err := leader.scheduler.RemoveStore(ctx, request)
	// An unconfirmed history gives the stores no position, and may need further removals first. Its confirmation persists this one.
	if err != nil || !response.IsLost || request.IsCheckOnly || leader.registry.CheckHistory() != "" {
		return response, err
	}
	// AcceptOldMeta repeats only the removals that the stores have persisted.
	if _, err := leader.registry.PersistPosition(ctx, leader.registry.GetRevision()); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return response, nil
}

func (service service) CheckStoreStop(_ context.Context, request *pb.StoreName) (*pb.Empty, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	store, err := registry.FindByName(leader.registry.ListStores(), request.Name)
	if err != nil {
		return nil, err
	}
	if err := leader.checkRedundancy(store.StoreId); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &pb.Empty{}, nil
}

func (service service) LookupRanges(ctx context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	leader, err := service.getLeader()
	if err != nil && (!request.IsFollowerAllowed || !service.server.hasRecentDirectory()) {
		return nil, err
	}
	if request.IsPrefetch {
		if err := service.server.waitForPrefetchTurn(ctx); err != nil {
			return nil, err
		}
	}
	response, ranges := &pb.LookupRangesResponse{}, service.server.directory
	if request.SampleSeed != 0 {
		response.Ranges, response.Scales = ranges.TakeSnapshot().SampleRanges(request.Span, int(request.Limit), request.SampleSeed)
	} else {
		response.Ranges = ranges.Lookup(request.Span, int(request.Limit), request.IsReverse)
	}
	for _, key := range request.FurtherKeys {
		// The keys are usually sorted, so one comparison finds the repetitions of a range.
		if count := len(response.Ranges); count == 0 || !response.Ranges[count-1].Route.Range.Span.ContainsKey(key) {
			response.Ranges = append(response.Ranges, ranges.Lookup(&pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)}, 1, false)...)
		}
	}
	lookupCount.Inc()
	lookupRangeCount.Add(float64(len(response.Ranges)))
	if startKey := request.Span.GetStartKey(); leader != nil && len(response.Ranges) == 0 && len(startKey) >= keys.PrefixLength {
		state, err := leader.readKeyspaceState(ctx, keys.GetKeyspaceID(startKey))
		if err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		response.IsKeyspaceDropped = state != keyspaceLive
	}
	return response, nil
}

func (service service) CreateKeyspace(_ context.Context, request *pb.CreateKeyspaceRequest) (*pb.Empty, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, leader.createKeyspace(request)
}
