package gateway

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

// Clients that have timed out all reconnect, and thousands of concurrent handshakes make each other and
// the remaining statements time out too. Under overload, logins therefore compute one at a time.

// loginPauseFactor leaves logins at most a fifth of the time of one thread.
const (
	loginPauseFactor = 4
	maxLoginPause    = 10 * time.Millisecond
)

// loginQueue is a mutex that serves the newest waiter first, whose client is the least likely to give up.
type loginQueue struct {
	mutex   sync.Mutex
	isHeld  bool
	waiters []chan struct{}
}

func (queue *loginQueue) acquirePermit(ctx context.Context) error {
	queue.mutex.Lock()
	if !queue.isHeld {
		queue.isHeld = true
		queue.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	queue.waiters = append(queue.waiters, granted)
	queue.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	index := slices.Index(queue.waiters, granted)
	if index < 0 {
		return nil
	}
	queue.waiters = slices.Delete(queue.waiters, index, index+1)
	return ctx.Err()
}

func (queue *loginQueue) releasePermit() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	last := len(queue.waiters) - 1
	if queue.isHeld = last >= 0; queue.isHeld {
		close(queue.waiters[last])
		queue.waiters = queue.waiters[:last]
	}
}

// loginSocket makes a login hold a permit between each read and its next input or output.
type loginSocket struct {
	net.Conn
	connection *connection
	isLoggedIn bool
	// permitStartUptime is 0 without a permit.
	permitStartUptime int64
}

func (socket *loginSocket) Read(buffer []byte) (int, error) {
	socket.releasePermit()
	count, err := socket.Conn.Read(buffer)
	current := socket.connection
	if socket.isLoggedIn || err != nil || !current.server.writeQueue.isOverloaded() && !current.server.readQueue.isOverloaded() {
		return count, err
	}
	// The watchdog cancels the wait if the client leaves.
	current.computingSince.Store(getUptime())
	defer current.computingSince.Store(0)
	if err := current.server.logins.acquirePermit(current.ctx); err != nil {
		return 0, err
	}
	socket.permitStartUptime = getUptime()
	return count, nil
}

func (socket *loginSocket) Write(data []byte) (int, error) {
	socket.releasePermit()
	return socket.Conn.Write(data)
}

func (socket *loginSocket) releasePermit() {
	if socket.permitStartUptime != 0 {
		pause := min(loginPauseFactor*time.Duration(getUptime()-socket.permitStartUptime), maxLoginPause)
		if logins := &socket.connection.server.logins; pause < time.Millisecond {
			logins.releasePermit()
		} else {
			time.AfterFunc(pause, logins.releasePermit)
		}
		socket.permitStartUptime = 0
	}
}
