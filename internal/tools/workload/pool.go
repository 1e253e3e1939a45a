package workload

import "sync"

const maxBacklogLength = 1 << 20

// pool hands operations to idle sessions. It reuses the most recently idle one, so that spare
// connections cost nothing until latency rises.
type pool struct {
	mutex sync.Mutex
	// idleInboxes is a stack. Each inbox has room for one operation.
	idleInboxes []chan operation
	backlog     []operation
	isClosed    bool
}

// submitOperation returns false if no session is idle and the backlog is full.
func (pool *pool) submitOperation(operation operation) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	switch lastIndex := len(pool.idleInboxes) - 1; {
	case lastIndex >= 0:
		pool.idleInboxes[lastIndex] <- operation
		pool.idleInboxes = pool.idleInboxes[:lastIndex]
	case len(pool.backlog) < maxBacklogLength:
		pool.backlog = append(pool.backlog, operation)
	default:
		return false
	}
	return true
}

// takeOperation waits for the next operation. ok is false once the pool is closed and has no backlog.
func (pool *pool) takeOperation(inbox chan operation) (next operation, ok bool) {
	pool.mutex.Lock()
	switch {
	case len(pool.backlog) > 0:
		inbox <- pool.backlog[0]
		pool.backlog = pool.backlog[1:]
	case pool.isClosed:
		close(inbox)
	default:
		pool.idleInboxes = append(pool.idleInboxes, inbox)
	}
	pool.mutex.Unlock()
	next, ok = <-inbox
	return next, ok
}

func (pool *pool) close() {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.isClosed = true
	for _, inbox := range pool.idleInboxes {
		close(inbox)
	}
	pool.idleInboxes = nil
}
