//go:build faultinject

package faults

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const deadlinePollInterval = 20 * time.Millisecond

// WrapConn adds injected partitions and delays to a connection dialled to address. A blocked
// direction stalls without an error and resumes without loss, as TCP does in a partition.
func WrapConn(connection net.Conn, address string) net.Conn {
	return &faultyConn{Conn: connection, address: address, closed: make(chan struct{})}
}

// IsSendImpaired reports whether a write to address must pass through WrapConn's result.
func IsSendImpaired(address string) bool {
	link := currentState.Load().Links[address]
	return link.IsSendBlocked || link.SendDelay > 0
}

type faultyConn struct {
	net.Conn
	address       string
	closeOnce     sync.Once
	closed        chan struct{}
	readDeadline  atomic.Pointer[time.Time]
	writeDeadline atomic.Pointer[time.Time]
}

func (connection *faultyConn) waitUntilUnblocked(deadline *atomic.Pointer[time.Time], isBlocked func(Link) bool) error {
	for {
		state := currentState.Load()
		if !isBlocked(state.Links[connection.address]) {
			return nil
		}
		if limit := deadline.Load(); limit != nil && !limit.IsZero() && time.Now().After(*limit) {
			return os.ErrDeadlineExceeded
		}
		select {
		case <-state.replaced:
		case <-time.After(deadlinePollInterval):
		case <-connection.closed:
			return net.ErrClosed
		}
	}
}

func (connection *faultyConn) Read(buffer []byte) (int, error) {
	count, err := connection.Conn.Read(buffer)
	// The check follows the read, which may have started before the partition.
	if waitErr := connection.waitUntilUnblocked(&connection.readDeadline, func(link Link) bool { return link.IsReceiveBlocked }); waitErr != nil {
		// The bytes are discarded, so the stream cannot continue.
		_ = connection.Close()
		return 0, waitErr
	}
	return count, err
}

func (connection *faultyConn) Write(data []byte) (int, error) {
	time.Sleep(currentState.Load().Links[connection.address].SendDelay)
	if err := connection.waitUntilUnblocked(&connection.writeDeadline, func(link Link) bool { return link.IsSendBlocked }); err != nil {
		return 0, err
	}
	return connection.Conn.Write(data)
}

func (connection *faultyConn) Close() error {
	connection.closeOnce.Do(func() { close(connection.closed) })
	return connection.Conn.Close()
}

func (connection *faultyConn) SetDeadline(deadline time.Time) error {
	connection.readDeadline.Store(&deadline)
	connection.writeDeadline.Store(&deadline)
	return connection.Conn.SetDeadline(deadline)
}

func (connection *faultyConn) SetReadDeadline(deadline time.Time) error {
	connection.readDeadline.Store(&deadline)
	return connection.Conn.SetReadDeadline(deadline)
}

func (connection *faultyConn) SetWriteDeadline(deadline time.Time) error {
	connection.writeDeadline.Store(&deadline)
	return connection.Conn.SetWriteDeadline(deadline)
}
