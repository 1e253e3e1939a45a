package gateway

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Clients that have timed out all reconnect, and a login costs as much as several statements. Under
// overload, logins therefore start at intervals. See journal/overload.md.
const (
	// While statements wait for admission, a further connection adds no goodput.
	saturatedLoginInterval = 50 * time.Millisecond
	minLoginInterval       = 2 * time.Millisecond
)

// loginQueue serves the newest waiter first, whose client is the least likely to give up.
type loginQueue struct {
	getInterval func() time.Duration

	mutex sync.Mutex
	// isPausing is set during an interval.
	isPausing bool
	waiters   []chan struct{}
}

func (queue *loginQueue) waitForTurn(ctx context.Context) error {
	granted := make(chan struct{})
	queue.mutex.Lock()
	if queue.waiters = append(queue.waiters, granted); !queue.isPausing {
		queue.grantTurn()
	}
	queue.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.waiters = slices.DeleteFunc(queue.waiters, func(waiter chan struct{}) bool { return waiter == granted })
	return ctx.Err()
}

// grantTurn requires mutex.
func (queue *loginQueue) grantTurn() {
	lastIndex := len(queue.waiters) - 1
	if queue.isPausing = lastIndex >= 0; !queue.isPausing {
		return
	}
	close(queue.waiters[lastIndex])
	queue.waiters = queue.waiters[:lastIndex]
	time.AfterFunc(queue.getInterval(), func() {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		queue.grantTurn()
	})
}

func (server *server) getLoginInterval() time.Duration {
	if server.readQueue.hasWaiters() || server.writeQueue.hasWaiters() {
		return saturatedLoginInterval
	}
	return minLoginInterval
}

// admitLogin precedes the greeting, so a client that leaves meanwhile has cost almost nothing.
func (connection *connection) admitLogin() error {
	server := connection.server
	if !server.readQueue.isOverloaded() && !server.writeQueue.isOverloaded() {
		return nil
	}
	// The watchdog cancels the wait if the client leaves.
	connection.computingSince.Store(getUptime())
	defer connection.computingSince.Store(0)
	return server.logins.waitForTurn(connection.ctx)
}
