package rpc

import (
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/soheilhy/cmux"
)

// AcceptRetryDelay is the pause after a failed accept, such as one without a free file descriptor.
const AcceptRetryDelay = 100 * time.Millisecond

// AcceptConnections calls serve concurrently with each connection, until listener is closed.
func AcceptConnections(listener net.Listener, serve func(socket net.Conn)) {
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) || errors.Is(err, cmux.ErrListenerClosed) || errors.Is(err, cmux.ErrServerClosed) {
			return
		}
		if err != nil {
			slog.Warn("cannot accept a connection", "error", err)
			time.Sleep(AcceptRetryDelay)
			continue
		}
		go serve(socket)
	}
}

// ChannelListener is a net.Listener for connections that another listener accepted.
type ChannelListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

// NewChannelListener returns a listener that reports address.
func NewChannelListener(address net.Addr) *ChannelListener {
	return &ChannelListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

// DeliverConnection waits for Accept, or closes connection once the listener is closed.
func (listener *ChannelListener) DeliverConnection(connection net.Conn) {
	select {
	case listener.connections <- connection:
	case <-listener.closed:
		_ = connection.Close()
	}
}

// Accept implements net.Listener.
func (listener *ChannelListener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.connections:
		return connection, nil
	case <-listener.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (listener *ChannelListener) Close() error {
	listener.closeOnce.Do(func() { close(listener.closed) })
	return nil
}

// Addr implements net.Listener.
func (listener *ChannelListener) Addr() net.Addr { return listener.address }

// UseRawSystemCalls wraps an accepted socket that has one reader and one writer at a time. See tcpSocket.
func UseRawSystemCalls(socket net.Conn) net.Conn { return wrapSocket(socket, "") }
