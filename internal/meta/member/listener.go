package member

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	handshakeTimeout = 5 * time.Second
	// grpcProtocol is the ALPN protocol that gRPC clients offer. etcd's peers offer none.
	grpcProtocol = "h2"
)

// acceptConnections terminates TLS and hands each connection to the server of its ALPN protocol,
// until the listener is closed.
func (member *Member) acceptConnections(listener net.Listener, httpListener, grpcListener *channelListener) {
	config := member.config.Credentials.MakeTLSConfig()
	config.NextProtos = []string{grpcProtocol, witnessProtocol}
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			member.config.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
			defer cancel()
			connection := tls.Server(socket, config)
			err := connection.HandshakeContext(ctx)
			switch running, protocol := member.running.Load(), connection.ConnectionState().NegotiatedProtocol; {
			case err == nil && protocol == "":
				httpListener.deliverConnection(connection)
			case err != nil || running == nil:
				_ = socket.Close()
			case protocol == grpcProtocol:
				grpcListener.deliverConnection(connection)
			default:
				serveWitness(connection, running.server)
			}
		}()
	}
}

// channelListener is a net.Listener for connections that another listener accepted.
type channelListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newChannelListener(address net.Addr) *channelListener {
	return &channelListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (listener *channelListener) deliverConnection(connection net.Conn) {
	select {
	case listener.connections <- connection:
	case <-listener.closed:
		_ = connection.Close()
	}
}

func (listener *channelListener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.connections:
		return connection, nil
	case <-listener.closed:
		return nil, net.ErrClosed
	}
}

func (listener *channelListener) Close() error {
	listener.closeOnce.Do(func() { close(listener.closed) })
	return nil
}

func (listener *channelListener) Addr() net.Addr { return listener.address }
