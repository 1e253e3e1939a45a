package rpc

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"rangefill/internal/platform/faults"
)

// tcpSocket reads and writes a non-blocking socket with raw system calls. An ordinary system call
// wakes the runtime's monitor thread, which then polls every 20 µs in case the call blocks.
// See journal/go-runtime.md.
type tcpSocket struct {
	net.Conn
	raw syscall.RawConn
	// address is the dialled address, or empty for an accepted socket.
	address string
	// The transfers are fields so that a call allocates no closure.
	reading, writing transfer
}

// transfer is one read or write system call at a time.
type transfer struct {
	systemCallNumber uintptr
	// isWaiting makes the call wait until the socket is ready.
	isWaiting bool
	buffer    []byte
	count     int
	errno     syscall.Errno
	callback  func(descriptor uintptr) bool
}

func (call *transfer) runSystemCall(descriptor uintptr) (isDone bool) {
	for {
		count, _, errno := syscall.RawSyscall(call.systemCallNumber, descriptor, uintptr(unsafe.Pointer(&call.buffer[0])), uintptr(len(call.buffer)))
		if errno != syscall.EINTR {
			call.count, call.errno = max(int(count), 0), errno
			return errno != syscall.EAGAIN || !call.isWaiting
		}
	}
}

// wrapSocket returns connection unchanged unless it has a file descriptor.
func wrapSocket(connection net.Conn, address string) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return connection
	}
	socket := &tcpSocket{
		Conn: connection, raw: raw, address: address,
		reading: transfer{systemCallNumber: syscall.SYS_READ, isWaiting: true}, writing: transfer{systemCallNumber: syscall.SYS_WRITE},
	}
	socket.reading.callback, socket.writing.callback = socket.reading.runSystemCall, socket.writing.runSystemCall
	return socket
}

// Read must not be called concurrently. TLS, its only caller, does not.
func (socket *tcpSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	call := &socket.reading
	call.buffer = buffer
	err := socket.raw.Read(call.callback)
	call.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case call.errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: socket.LocalAddr(), Addr: socket.RemoteAddr(), Err: os.NewSyscallError("read", call.errno)}
	case call.count == 0:
		return 0, io.EOF
	}
	return call.count, nil
}

// Write must not be called concurrently.
func (socket *tcpSocket) Write(data []byte) (int, error) {
	count := socket.WriteWithoutBlocking(data)
	if count == len(data) {
		return count, nil
	}
	remainderCount, err := socket.Conn.Write(data[count:])
	return count + remainderCount, err
}

// WriteWithoutBlocking returns the number of bytes that the kernel accepted. It leaves errors, and
// injected delays and partitions, to the Write of the remainder. socket may be nil.
func (socket *tcpSocket) WriteWithoutBlocking(data []byte) int {
	if socket == nil || len(data) == 0 || faults.IsSendImpaired(socket.address) {
		return 0
	}
	call := &socket.writing
	call.buffer, call.count = data, 0
	_ = socket.raw.Write(call.callback)
	call.buffer = nil
	return call.count
}
