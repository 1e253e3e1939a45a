package member

import (
	"net"

	"rangefill/internal/rpc"
)

// acceptConnections terminates TLS and hands each connection to the server of its ALPN protocol,
// until the listener is closed. etcd's peers offer no protocol.
func (member *Member) acceptConnections(listener net.Listener, frames *rpc.FrameServer, httpListener, grpcListener *rpc.ChannelListener) {
	protocols := append(frames.ListProtocols(), rpc.GRPCProtocol)
	handshakes := rpc.NewHandshakeLimiter(func() bool { return member.running.Load() != nil })
	rpc.AcceptConnections(listener, func(socket net.Conn) {
		connection, err := handshakes.AcceptTLS(member.config.Credentials, socket, protocols...)
		if err != nil {
			return
		}
		switch connection.GetProtocol() {
		case "":
			limitRetransmission(socket)
			httpListener.DeliverConnection(connection.Conn)
		case rpc.GRPCProtocol:
			grpcListener.DeliverConnection(connection)
		default:
			frames.ServeConn(connection)
		}
	})
}
