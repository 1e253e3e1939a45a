package member

import (
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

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

// deadlineWriter gives etcd's streams the write timeout of its own listener. Without it, a write that a
// partition has blocked keeps the peer's next stream unused until TCP retransmits, up to 2 minutes later.
type deadlineWriter struct{ http.ResponseWriter }

func (writer deadlineWriter) extendDeadline() *http.ResponseController {
	controller := http.NewResponseController(writer.ResponseWriter)
	_ = controller.SetWriteDeadline(time.Now().Add(rafthttp.DefaultConnWriteTimeout)) // The write reports a closed connection.
	return controller
}

func (writer deadlineWriter) Write(data []byte) (int, error) {
	writer.extendDeadline()
	return writer.ResponseWriter.Write(data)
}

// Flush implements http.Flusher. The next write reports its failure.
func (writer deadlineWriter) Flush() { _ = writer.extendDeadline().Flush() }
