package rafttransport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/rpctest"
)

func TestPeerWithUnresponsivePortLosesItsDialledConnection(t *testing.T) {
	server := rpctest.StartServer(t, rpc.RaftProtocol, func(_ context.Context, connection *rpc.FrameConn) {
		_ = connection.Receive(func([]byte) error { return nil }, nil)
	})
	transport, accepted := New(nil, server.Credentials), server.Connect(t).FrameConn
	defer transport.Close()
	dialled := transport.pool.NewFrameClient(rpc.FrameClientConfig{
		Protocol: rpc.RaftProtocol, ResolveAddress: func(context.Context) (string, error) { return server.Address, nil }, OnFailure: func(error, bool) {},
	})
	transport.connections[1] = dialled
	transport.addAccepted(1, acceptedConnection{FrameConn: accepted, portCheck: new(portCheck)})
	require.Same(t, accepted, transport.getConnection(1, 0))
	require.Eventually(t, func() bool { return transport.getConnection(1, 0) == dialled }, time.Minute, 10*time.Millisecond)
}
