package dataservice

import (
	"cmp"
	"context"
	"slices"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/replica"
	"rangefill/internal/store/timestampcache"
)

// DescribeLeaderships implements pb.BulkServer.
func (server *bulkServer) DescribeLeaderships(ctx context.Context, request *pb.DescribeLeadershipsRequest) (*pb.DescribeLeadershipsResponse, error) {
	response := &pb.DescribeLeadershipsResponse{}
	if request.StoreId != server.config.StoreID {
		return response, nil
	}
	for headers := range slices.Chunk(request.Ranges, probeBatchLength) {
		leaderships, err := server.ranges.DescribeLeaderships(ctx, headers)
		if err != nil {
			return nil, err
		}
		for _, leadership := range leaderships {
			response.Leaderships = append(response.Leaderships, cmp.Or(leadership, &pb.Leadership{}))
		}
	}
	return response, nil
}

// admitConfirmedSpans returns one opener per span, which is nil if the span needs a read index round.
func (service *Service) admitConfirmedSpans(ctx context.Context, spans []*pb.RangeSpan, timestamp uint64) []replica.ViewOpener {
	openers := make([]replica.ViewOpener, len(spans))
	scope := timestampcache.Scope{Timestamp: timestamp, IsSpan: !faults.IsDisabled(faults.ConfirmedScanRead)}
	for startIndex := 0; startIndex < len(spans); startIndex += probeBatchLength {
		batch := spans[startIndex:min(startIndex+probeBatchLength, len(spans))]
		if slices.ContainsFunc(batch, func(span *pb.RangeSpan) bool { return span.Confirmation != nil }) {
			// The read index round reports the cause of a failure.
			admitted, _ := service.ranges.AdmitConfirmedReads(ctx, batch, scope)
			copy(openers[startIndex:], admitted)
		}
	}
	return openers
}
