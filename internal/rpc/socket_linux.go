package rpc

import "golang.org/x/sys/unix"

// minWindowSegmentCount keeps a window large enough for the receiver to announce its updates.
const minWindowSegmentCount = 3

// controlSocket does nothing for a nil or closed socket. The options affect only speed, so errors are ignored.
func (socket *tcpSocket) controlSocket(control func(descriptor int)) {
	if socket != nil {
		_ = socket.raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
	}
}

func (socket *tcpSocket) limitUnsentBytes(sizeBytes int) {
	socket.controlSocket(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, sizeBytes)
	})
}

// setReceiveWindow leaves the window to the kernel's autotuning if net.core.rmem_max forbids sizeBytes.
func (socket *tcpSocket) setReceiveWindow(sizeBytes int) {
	socket.controlSocket(func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sizeBytes = max(sizeBytes, minWindowSegmentCount*int(info.Advmss))
		}
		// Linux doubles the value.
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, (sizeBytes+1)/2)
		if actualBytes, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF); err == nil && actualBytes < sizeBytes {
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
		}
	})
}

// GetUnacknowledgedBytes implements bulklimit.Socket.
func (socket *tcpSocket) GetUnacknowledgedBytes() (sizeBytes int) {
	socket.controlSocket(func(descriptor int) {
		queuedBytes, _ := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
		unsentBytes, _ := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQNSD)
		sizeBytes = max(int(queuedBytes)-int(unsentBytes), 0)
	})
	return sizeBytes
}
