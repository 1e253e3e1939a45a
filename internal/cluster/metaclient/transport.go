package metaclient

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"rangefill/internal/rpc"
)

// Transport carries a client's calls to the meta leader and to the stores.
type Transport interface {
	// CallLeader runs attempt until it returns nil or an error that is not transient, or ctx ends.
	CallLeader(ctx context.Context, attemptTimeout time.Duration, attempt func(context.Context, grpc.ClientConnInterface) error) error
	// GetTimestamp retries until ctx ends.
	GetTimestamp(ctx context.Context) (uint64, error)
	// GetConnection does not block.
	GetConnection(address string, class rpc.TrafficClass) (grpc.ClientConnInterface, error)
}

// networkTransport is the Transport of Connect.
type networkTransport struct{ client *Client }

func (transport networkTransport) CallLeader(ctx context.Context, attemptTimeout time.Duration, attempt func(context.Context, grpc.ClientConnInterface) error) error {
	transport.client.startDiscovery()
	return transport.client.members.Call(ctx, attemptTimeout, func(ctx context.Context, connection *grpc.ClientConn) error { return attempt(ctx, connection) })
}

func (transport networkTransport) GetConnection(address string, class rpc.TrafficClass) (grpc.ClientConnInterface, error) {
	return transport.client.Pool.Get(address, class)
}
