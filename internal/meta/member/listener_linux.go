package member

import (
	"net"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"golang.org/x/sys/unix"
)

// limitRetransmission closes socket once data has been unacknowledged for etcd's write timeout. Neither end of
// etcd's streams has an effective timeout, so after a partition they would wait up to 2 minutes for TCP to retransmit.
// It fails only for a socket that is closed.
func limitRetransmission(socket net.Conn) {
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		if rawSocket, err := tcpSocket.SyscallConn(); err == nil {
			_ = rawSocket.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(rafthttp.DefaultConnWriteTimeout.Milliseconds()))
			})
		}
	}
}
