// Package rpctest lets tests serve and call a frame protocol.
package rpctest

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rangefill/internal/rpc"
)

// Server serves one protocol on a loopback port.
type Server struct {
	Credentials *rpc.Credentials
	Address     string
	protocol    string
}

// StartServer serves until the test ends. handler also serves furtherProtocols.
func StartServer(t *testing.T, protocol string, handler rpc.FrameHandler, furtherProtocols ...string) *Server {
	directory := t.TempDir()
	require.NoError(t, rpc.CreateCertificates(directory))
	credentials, err := rpc.LoadCredentials(directory)
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	handlers := map[string]rpc.FrameHandler{protocol: handler}
	for _, further := range furtherProtocols {
		handlers[further] = handler
	}
	frames := rpc.NewFrameServer(handlers)
	server := rpc.NewServer(credentials, frames.MakeServerOption(credentials))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(frames.Stop)
	t.Cleanup(server.Stop)
	return &Server{Credentials: credentials, Address: listener.Addr().String(), protocol: protocol}
}

// Connect returns a new connection to the server.
func (server *Server) Connect(t *testing.T) *Client {
	connection, err := rpc.DialTLS(t.Context(), server.Credentials, server.Address, server.protocol)
	require.NoError(t, err)
	return WrapConn(t, connection)
}

// Client is a frame connection with a blocking Receive.
type Client struct {
	*rpc.FrameConn
	// frames is closed after err is set.
	frames chan []byte
	err    error
}

// WrapConn returns a client that is closed when the test ends.
func WrapConn(t *testing.T, connection *rpc.SecureConn) *Client {
	client := &Client{FrameConn: rpc.NewFrameConn(connection), frames: make(chan []byte)}
	t.Cleanup(func() { client.Close(net.ErrClosed) })
	go func() {
		defer close(client.frames)
		client.err = client.FrameConn.Receive(func(body []byte) error {
			select {
			case client.frames <- bytes.Clone(body):
				return nil
			case <-t.Context().Done():
				return t.Context().Err()
			}
		}, nil)
	}()
	return client
}

// Receive replaces message with the next frame.
func (client *Client) Receive(message proto.Message) error {
	frame, isOpen := <-client.frames
	if !isOpen {
		return client.err
	}
	return proto.Unmarshal(frame, message)
}
