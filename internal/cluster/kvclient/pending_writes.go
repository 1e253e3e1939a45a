package kvclient

import (
	"context"
	"slices"

	"rangefill/internal/rpc/pb"
)

// ScanPagePastLocks is ScanPage for a forward scan with PendingWrites, which no lock blocks. The response's RemainingSpan is the rest of request.Span.
func (client *Client) ScanPagePastLocks(ctx context.Context, request *pb.ScanRequest) (*pb.KVResponse, error) {
	if err := client.redoForcedEntries(ctx, request.Span, request.Timestamp, 0); err != nil {
		return nil, err
	}
	var sentSpan *pb.Span
	response, err := client.sendRead(ctx, routingKey{key: request.Span.StartKey}, func(current route) *pb.KVRequest {
		sent := request.CloneVT()
		sentSpan = current.clipSpan(request.Span)
		sent.Span = sentSpan
		return &pb.KVRequest{Request: &pb.KVRequest_Scan{Scan: sent}}
	})
	if err != nil {
		return nil, err
	}
	return &pb.KVResponse{
		Pairs: response.Pairs, HasPendingWrite: response.HasPendingWrite, RemainingSpan: getRemainingSpan(request.Span, sentSpan, response.RemainingSpan, false),
	}, nil
}

// GetPastLocks is Get for a request with PendingWrites, which no lock blocks.
func (client *Client) GetPastLocks(ctx context.Context, request *pb.GetRequest) (pairs []*pb.KeyValue, hasPendingWrite bool, _ error) {
	responses, err := client.sendGetRequests(ctx, request)
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_INVALID_REQUEST && len(request.Keys) > 1 {
		// The response was too large.
		for half := range slices.Chunk(request.Keys, (len(request.Keys)+1)/2) {
			part := request.CloneVT()
			part.Keys = half
			partPairs, hasPendingPart, err := client.GetPastLocks(ctx, part)
			if err != nil {
				return nil, false, err
			}
			pairs, hasPendingWrite = append(pairs, partPairs...), hasPendingWrite || hasPendingPart
		}
		return pairs, hasPendingWrite, nil
	}
	for _, response := range responses {
		pairs, hasPendingWrite = append(pairs, response.GetPairs()...), hasPendingWrite || response.GetHasPendingWrite()
	}
	return pairs, hasPendingWrite, err
}
