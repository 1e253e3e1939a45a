package rpc

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

// silentClient sends its first message, and then reads nothing.
type silentClient struct {
	net.Conn
	hasResponse chan struct{}
	isClosed    <-chan struct{}
}

func (client silentClient) Read([]byte) (int, error) {
	_, _ = client.Conn.Read(make([]byte, 1))
	close(client.hasResponse)
	<-client.isClosed
	return 0, net.ErrClosed
}

func TestHandshakeLimiterAdmitsPeersAlwaysAndClientsInTurn(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, CreateCertificates(directory))
	credentials, err := LoadCredentials(directory)
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var isServing atomic.Bool
	limiter := &HandshakeLimiter{isServing: isServing.Load, slots: semaphore.NewWeighted(1)}
	go AcceptConnections(listener, func(socket net.Conn) { _, _ = limiter.AcceptTLS(credentials, socket, GRPCProtocol, relayProtocol) })
	dialServer := func(protocols ...string) error {
		connection, err := DialTLS(t.Context(), credentials, listener.Addr().String(), protocols...)
		if err == nil {
			_ = connection.Close()
		}
		return err
	}
	require.Error(t, dialServer(GRPCProtocol))
	require.NoError(t, dialServer())

	isServing.Store(true)
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	silent := silentClient{socket, make(chan struct{}), t.Context().Done()}
	go func() {
		_ = tls.Client(silent, credentials.MakePeerTLSConfig(GRPCProtocol)).HandshakeContext(t.Context())
	}()
	<-silent.hasResponse
	require.NoError(t, dialServer(GRPCProtocol), "a silent client holds no slot")

	require.NoError(t, limiter.slots.Acquire(t.Context(), 1))
	require.Error(t, dialServer(relayProtocol))
	require.NoError(t, dialServer())
	limiter.slots.Release(1)
	require.NoError(t, dialServer(relayProtocol))
}
