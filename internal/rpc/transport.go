package rpc

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
)

// MaxMessageBytes limits one gRPC message or frame.
const MaxMessageBytes = 256 << 20

const (
	// streamWindowBytes is also what a stream with a slow reader can buffer. It allows 1 GB/s per
	// stream at a round trip of 2 ms.
	streamWindowBytes     = 2 << 20
	connectionWindowBytes = 32 << 20
	// Write buffers are pooled. TLS holds a whole record, so a read buffer would only add a copy.
	writeBufferBytes = 256 << 10
	readBufferBytes  = 0
)

// GetServerOptions returns the options of NewServer without TLS, for a server whose listener
// terminates TLS.
func GetServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		MakeCodecOption(),
		experimental.BufferPool(buffers),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.ReadBufferSize(readBufferBytes),
		// Releases the streams of a paused or vanished client.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 10 * time.Second, Timeout: 20 * time.Second}),
	}
}

// NewServer returns a gRPC server that requires a client certificate of the cluster.
func NewServer(credentials *Credentials, options ...grpc.ServerOption) *grpc.Server {
	options = append(append(GetServerOptions(), grpc.Creds(newTransportCredentials(credentials, nil))), options...)
	server := grpc.NewServer(options...)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	return server
}

// MakeCodecOption selects the codec of NewServer. Handlers that reuse a message rely on its merging decoder.
func MakeCodecOption() grpc.ServerOption { return grpc.ForceServerCodecV2(codec{}) }
