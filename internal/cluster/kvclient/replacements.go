package kvclient

import (
	"context"

	"rangefill/internal/rpc/pb"
)

// ListReplacements returns the newest replacement in (startTimestamp, endTimestamp] of each of sortedKeys that has one. It resolves locks.
func (client *Client) ListReplacements(ctx context.Context, startTimestamp, endTimestamp uint64, sortedKeys [][]byte) (replacements []*pb.Replacement, _ error) {
	responses, err := client.sendGetRequests(ctx, &pb.GetRequest{Timestamp: endTimestamp, HistoryTimestamp: startTimestamp, Keys: sortedKeys, IsVersionsOnly: true})
	for _, response := range responses {
		replacements = append(replacements, response.GetReplacements()...)
	}
	return replacements, err
}
