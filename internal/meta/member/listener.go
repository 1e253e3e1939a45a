package member

import (
	"errors"
	"net"
	"sync"
	"time"

	"rangefill/internal/rpc"
)

// acceptConnections terminates TLS and hands each connection to the server of its ALPN protocol,
// until the listener is closed. etcd's peers offer no protocol.
func (member *Member) acceptConnections(listener net.Listener, frames *rpc.FrameServer, httpListener, grpcListener *channelListener) {
	protocols := append(frames.ListProtocols(), rpc.GRPCProtocol, witnessProtocol)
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
			connection, err := rpc.AcceptTLS(member.config.Credentials, socket, protocols...)
			if err != nil {
				return
			}
			switch running, protocol := member.running.Load(), connection.GetProtocol(); {
			case protocol == "":
				httpListener.deliverConnection(connection.Conn)
			case running == nil:
				_ = socket.Close()
			case protocol == rpc.GRPCProtocol:
				grpcListener.deliverConnection(connection)
			case protocol == witnessProtocol:
				serveWitness(connection, running.server)
			default:
				frames.ServeConn(connection)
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
