package gateway

import (
	"container/list"
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"
)

// Clients that have timed out all reconnect, and a login costs as much as several statements. Under
// overload, logins therefore start at intervals. See journal/overload.md.
const (
	// While statements wait for admission or are rejected, logins of about 0.5 ms of CPU time take 2.5% of each thread.
	// A longer interval saves nothing, because a client that waits in vain dials again.
	saturatedLoginIntervalPerThread = 20 * time.Millisecond
	// Otherwise they take a quarter.
	loginIntervalPerThread = 2 * time.Millisecond
)

// loginQueue serves the newest waiter first, whose client is the least likely to give up.
type loginQueue struct {
	getInterval func() time.Duration

	mutex sync.Mutex
	// isPausing is set during an interval.
	isPausing bool
	// waiters holds a chan struct{} for each.
	waiters list.List
}

func (queue *loginQueue) waitForTurn(ctx context.Context) error {
	granted := make(chan struct{})
	queue.mutex.Lock()
	element := queue.waiters.PushBack(granted)
	if !queue.isPausing {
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
	queue.waiters.Remove(element)
	return ctx.Err()
}

// grantTurn requires mutex.
func (queue *loginQueue) grantTurn() {
	if queue.isPausing = queue.waiters.Len() > 0; !queue.isPausing {
		return
	}
	close(queue.waiters.Remove(queue.waiters.Back()).(chan struct{}))
	time.AfterFunc(queue.getInterval(), func() {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		queue.grantTurn()
	})
}

func (server *server) getLoginInterval() time.Duration {
	if now := time.Duration(getUptime()); server.readQueue.isSaturated(now) || server.writeQueue.isSaturated(now) {
		return saturatedLoginIntervalPerThread / time.Duration(runtime.GOMAXPROCS(0))
	}
	return loginIntervalPerThread / time.Duration(runtime.GOMAXPROCS(0))
}

// admitLogin precedes the greeting, so a client that leaves meanwhile has cost almost nothing.
func (server *server) admitLogin(socket net.Conn) error {
	if !server.readQueue.isOverloaded() && !server.writeQueue.isOverloaded() {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		// A client sends nothing before the greeting, so this waits until it leaves.
		_, _ = socket.Read(make([]byte, 1))
	}()
	err := server.logins.waitForTurn(ctx)
	_ = socket.SetReadDeadline(time.Now())
	<-ctx.Done()
	return errors.Join(err, socket.SetReadDeadline(time.Time{}))
}
