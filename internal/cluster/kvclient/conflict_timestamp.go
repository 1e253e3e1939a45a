package kvclient

import (
	"context"

	"rangefill/internal/rpc/pb"
)

// ReadConflictTimestamp returns the successor of the last commit of key up to timestamp, or the safe point if that is later. It resolves locks.
func (client *Client) ReadConflictTimestamp(ctx context.Context, timestamp uint64, key []byte) (uint64, error) {
	responses, err := client.sendGetRequests(ctx, &pb.GetRequest{Timestamp: timestamp, Keys: [][]byte{key}, IsVersionsOnly: true})
	return responses[0].GetConflictTimestamp(), err
}
