package dataservice

import (
	"context"
	"slices"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/timestampcache"
)

// probeBatchLength bounds the time for which a probe holds the event loop of replication.
const probeBatchLength = 256

// makeSweepScope counts a search for locks as a read, so that no lock that it misses is staged at or below maxTimestamp.
func makeSweepScope(maxTimestamp uint64) timestampcache.Scope {
	return timestampcache.Scope{Timestamp: maxTimestamp, IsSpan: !faults.IsDisabled(faults.SweepRead)}
}

// ProbeLocks implements pb.BulkServer.
func (server *bulkServer) ProbeLocks(ctx context.Context, request *pb.ProbeLocksRequest) (*pb.ProbeLocksResponse, error) {
	response := &pb.ProbeLocksResponse{}
	if request.StoreId != server.config.StoreID {
		return response, nil
	}
	for headers := range slices.Chunk(request.Ranges, probeBatchLength) {
		startSequences, err := server.ranges.ProbeFullyApplied(ctx, headers, makeSweepScope(request.MaxTimestamp))
		if err != nil {
			return nil, err
		}
		for index, header := range headers {
			probe := &pb.LockProbe{}
			if startSequences[index] != nil && server.isLockFree(ctx, header, request.MaxTimestamp) {
				probe.StartSequences = startSequences[index]
			}
			response.Probes = append(response.Probes, probe)
			// Delete with clusterversion.Oldest.
			response.AreLockFree = append(response.AreLockFree, probe.StartSequences != nil)
		}
	}
	return response, nil
}

func (service *Service) isLockFree(ctx context.Context, header *pb.RangeHeader, maxTimestamp uint64) bool {
	var response *pb.KVResponse
	err := service.useStaleView(ctx, header, func(view mvcc.View) (err error) {
		response, err = service.engine.ScanLocks(view, &pb.ScanLocksRequest{Span: view.State.Range.Span, MaxTimestamp: maxTimestamp})
		return err
	})
	return err == nil && len(response.Locks) == 0
}
