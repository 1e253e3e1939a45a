package member

import (
	"net"

	"rangefill/internal/rpc"
)

// acceptConnections terminates TLS and hands each connection to the server of its ALPN protocol,
// until the listener is closed. etcd's peers offer no protocol.
func (member *Member) acceptConnections(listener net.Listener, frames *rpc.FrameServer, httpListener, grpcListener *rpc.ChannelListener) {
	protocols := append(frames.ListProtocols(), rpc.GRPCProtocol)
	rpc.AcceptConnections(listener, func(socket net.Conn) {
		connection, err := rpc.AcceptTLS(member.config.Credentials, socket, protocols...)
		if err != nil {
			return
		}
		switch running, protocol := member.running.Load(), connection.GetProtocol(); {
		case protocol == "":
			limitRetransmission(socket)
			httpListener.DeliverConnection(connection.Conn)
		case running == nil:
			_ = socket.Close()
		case protocol == rpc.GRPCProtocol:
			grpcListener.DeliverConnection(connection)
		default:
			frames.ServeConn(connection)
		}
	})
}
