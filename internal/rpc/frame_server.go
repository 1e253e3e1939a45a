package rpc

import (
	"context"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/poller"
)

// The ALPN protocols of frame connections. The proto files describe their messages.
const (
	KVProtocol          = "rangefill.KV"
	LeaderProbeProtocol = "rangefill.LeaderProbe"
	RaftProtocol        = "rangefill.Raft"
	TimestampProtocol   = "rangefill.Timestamp"
)

// FrameHandler serves one connection by calling its Receive. ctx ends when the server stops.
type FrameHandler func(ctx context.Context, connection *FrameConn)

// FrameServer serves the frame connections of a port that it shares with gRPC.
type FrameServer struct {
	// Poller, if set before the first connection, reads all connections on one goroutine.
	Poller *poller.Poller

	handlers map[string]FrameHandler
	// link is set by LimitLink.
	link     *bulklimit.LinkLimit
	lifetime context.Context //nolint:containedctx // Bounds the connections.
	cancel   context.CancelFunc
	// mutex orders the start of a handler with Stop.
	mutex       sync.Mutex
	connections sync.WaitGroup
}

// NewFrameServer returns a server with one handler per protocol.
func NewFrameServer(handlers map[string]FrameHandler) *FrameServer {
	server := &FrameServer{handlers: handlers}
	server.lifetime, server.cancel = context.WithCancel(context.Background())
	return server
}

// MakeServerOption returns the option with which NewServer passes frame connections to server.
func (server *FrameServer) MakeServerOption(credentials *Credentials) grpc.ServerOption {
	return grpc.Creds(newTransportCredentials(credentials, server))
}

// ListProtocols returns the protocols that the server prefers to GRPCProtocol. A nil server has none.
func (server *FrameServer) ListProtocols() []string {
	if server == nil {
		return nil
	}
	protocols := slices.Collect(maps.Keys(server.handlers))
	if server.link != nil {
		return append(protocols, bulkProtocol)
	}
	return protocols
}

// ServeConn starts the handler of the connection's protocol, and returns false if there is none.
func (server *FrameServer) ServeConn(secure *SecureConn) bool {
	if server == nil {
		return false
	}
	switch secure.GetProtocol() {
	case bulkProtocol:
		secure.markAsBulk(server.link, connectionWindowBytes)
	case UploadProtocol:
		secure.markAsBulk(server.link, uploadWindowBytes)
	}
	if server.handlers[secure.GetProtocol()] == nil {
		return false
	}
	connection := NewFrameConn(secure)
	connection.poller = server.Poller
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if err := server.lifetime.Err(); err != nil {
		connection.Close(err)
		return true
	}
	server.connections.Go(func() {
		ctx, cancel := context.WithCancel(server.lifetime)
		defer cancel()
		context.AfterFunc(ctx, func() { connection.Close(ctx.Err()) })
		server.handlers[secure.GetProtocol()](ctx, connection)
	})
	return true
}

// Stop closes all connections and waits for their handlers.
func (server *FrameServer) Stop() {
	server.mutex.Lock()
	server.cancel()
	server.mutex.Unlock()
	server.connections.Wait()
}
