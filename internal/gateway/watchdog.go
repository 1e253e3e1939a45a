package gateway

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/metrics"
	"time"

	"rangefill/internal/concurrency"
)

const (
	watchInterval = 100 * time.Millisecond
	// sendTimeout is how long a client may leave a result unread.
	sendTimeout = 10 * time.Minute
)

var processStartTime = time.Now()

// getUptime is the monotonic clock of a connection's atomic fields, for which 0 means unset.
func getUptime() int64 { return int64(time.Since(processStartTime)) + 1 }

// watchConnections ends the work that would hold memory, or a snapshot and with it garbage
// collection, without bound. It runs until ctx ends.
func (handler *handler) watchConnections(ctx context.Context, maxHeapBytes uint64) {
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	isHeapFull := func() bool {
		metrics.Read(liveHeap)
		return liveHeap[0].Value.Uint64() > maxHeapBytes
	}
	for concurrency.WaitForTick(ctx, watchInterval) == nil {
		if isHeapFull() {
			// The figure dates from the last collection, and may include a statement that has ended.
			runtime.GC()
		}
		if silent := handler.checkConnections(); silent != nil && isHeapFull() && !silent.isOverMemoryLimit.Swap(true) {
			slog.Warn("interrupting a statement to free memory", "connection_id", silent.protocol.ConnectionID, "max_heap_bytes", maxHeapBytes)
			handler.executor.InterruptStatement(silent.protocol.ConnectionID)
		}
	}
}

// checkConnections closes the connections whose client is late or gone. It returns the one whose
// statement has run longest without output, as a sort, a grouping or a hash join does, or nil.
func (handler *handler) checkConnections() (silent *connection) {
	now := getUptime()
	earliestTime := now - int64(watchInterval)
	for _, value := range handler.connections.Range {
		current := value.(*connection)
		deadline, computingSince := current.clientDeadline.Load(), current.computingSince.Load()
		switch {
		case deadline != 0 && now > deadline:
			slog.Warn("closing a connection whose client has left a transaction idle or a result unread", "connection_id", current.protocol.ConnectionID)
			current.clientDeadline.Store(0)
			current.close()
		case computingSince == 0 || now-computingSince < int64(watchInterval):
		case hasPeerClosed(current.socket):
			current.cancel()
		case computingSince < earliestTime:
			silent, earliestTime = current, computingSince
		}
	}
	return silent
}
