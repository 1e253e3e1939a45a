package gateway

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// hasPeerClosed reports whether the client has closed its end. It consumes no input.
func hasPeerClosed(socket syscall.RawConn) (hasClosed bool) {
	_ = socket.Control(func(descriptor uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		hasClosed = readyCount > 0
	})
	return hasClosed
}
