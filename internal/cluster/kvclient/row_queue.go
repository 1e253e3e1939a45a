package kvclient

import (
	"context"
	"math"

	"rangefill/internal/rpc/pb"
)

// ReadLatest returns a row, or its lock, from a leader that has not confirmed its leadership. Unless owner.ID is 0,
// it first waits for the row lock or reports IsQueued, and ReleaseRows must follow whatever it returns.
func (client *Client) ReadLatest(ctx context.Context, key []byte, owner RowOwner) (*pb.KVResponse, error) {
	body := &pb.KVRequest_Get{Get: &pb.GetRequest{Timestamp: math.MaxUint64, Keys: [][]byte{key}, IsUnconfirmed: true}}
	return client.sendRequest(ctx, routingKey{key: key}, func(route) *pb.KVRequest {
		request := owner.makeRequest()
		request.Request = body
		return request
	})
}

// ReleaseRows releases an owner's row locks without waiting. A row lock that it misses expires.
func (client *Client) ReleaseRows(ctx context.Context, sortedKeys [][]byte, ownerID uint64) {
	client.sendLazily(ctx, sortedKeys, func(sentKeys [][]byte) *pb.KVRequest {
		return &pb.KVRequest{Request: &pb.KVRequest_ReleaseRows{ReleaseRows: &pb.ReleaseRowsRequest{Keys: sentKeys}}, RowLockOwner: ownerID}
	})
}
