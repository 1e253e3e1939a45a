package gateway

import (
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// maxPendingBytes is the output after which a connection writes without waiting for the next read.
	maxPendingBytes = 16 << 10
	closeTimeout    = 100 * time.Millisecond
)

// coalescingListener accepts connections that send each reply in one system call. The protocol
// library writes the reply to COM_STMT_PREPARE one packet at a time.
type coalescingListener struct {
	net.Listener
}

func (listener coalescingListener) Accept() (net.Conn, error) {
	accepted, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket, err := accepted.(*net.TCPConn).SyscallConn()
	return &coalescingConn{Conn: accepted, socket: socket}, err
}

// coalescingConn holds output back until the server reads or closes, which it does after every reply.
type coalescingConn struct {
	net.Conn
	socket syscall.RawConn
	// mutex guards pending, because KILL closes a connection from another goroutine.
	mutex   sync.Mutex
	pending []byte
}

func (connection *coalescingConn) Write(data []byte) (int, error) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if len(connection.pending)+len(data) <= maxPendingBytes {
		connection.pending = append(connection.pending, data...)
		return len(data), nil
	}
	if err := connection.flushLocked(); err != nil {
		return 0, err
	}
	return connection.Conn.Write(data)
}

func (connection *coalescingConn) flushLocked() (err error) {
	if len(connection.pending) > 0 {
		_, err = connection.Conn.Write(connection.pending)
		connection.pending = connection.pending[:0]
	}
	return err
}

func (connection *coalescingConn) Read(buffer []byte) (int, error) {
	connection.mutex.Lock()
	err := connection.flushLocked()
	connection.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	return connection.Conn.Read(buffer)
}

// Close sends what is pending, but does not wait for a client that has stopped reading.
func (connection *coalescingConn) Close() error {
	_ = connection.SetWriteDeadline(time.Now().Add(closeTimeout))
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	_ = connection.flushLocked()
	return connection.Conn.Close()
}
