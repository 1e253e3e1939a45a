package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"net"
	"runtime"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/sqlengine/sqlmemory"
)

const (
	watchInterval  = 100 * time.Millisecond
	stallThreshold = time.Second
	// transferTimeout is how long a client may leave a result unread or a large packet incomplete.
	transferTimeout = 10 * time.Minute
)

var (
	stalledGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_gateway_stalled_statements", Help: "Running queries and writes that have had no output for a second.",
	})
	longestStallGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_gateway_longest_stall_seconds", Help: "The longest time for which a stalled statement has had no output.",
	})
)

var processStartTime = time.Now()

// getUptime is the monotonic clock of a connection's atomic fields, for which 0 means unset.
func getUptime() int64 { return int64(time.Since(processStartTime)) + 1 }

// runningStatement is a statement that has sent no output for watchInterval.
type runningStatement struct {
	connectionID                uint32
	computingSince, memoryBytes int64
}

// watchConnections ends the work that would hold memory, or a snapshot and with it garbage
// collection, without bound. It covers the memory that package sqlmemory does not account for, and
// runs until ctx ends.
func (server *server) watchConnections(ctx context.Context, getRoundTrip func() time.Duration) {
	for concurrency.SleepUntilTick(ctx, concurrency.System, watchInterval) == nil {
		for _, queue := range []*admissionQueue{server.readQueue, server.writeQueue} {
			queue.handleTick(time.Duration(getUptime()), getRoundTrip())
		}
		if len(server.checkConnections()) == 0 {
			continue
		}
		if excess := measureHeapExcess(server.options.MaxHeapBytes); excess > 0 {
			server.interruptLargest(server.checkConnections(), min(2*excess, 1))
		}
	}
}

// measureHeapExcess returns the share of maxHeapBytes by which the live memory exceeds it. That is at most 0 within the limit.
func measureHeapExcess(maxHeapBytes uint64) float64 {
	readExcess := func() float64 {
		liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(liveHeap)
		return float64(int64(liveHeap[0].Value.Uint64())-node.GetHeapReserveBytes())/float64(maxHeapBytes) - 1
	}
	if excess := readExcess(); excess <= 0 {
		return excess
	}
	// The figure dates from the last collection, and may include a statement that has ended.
	runtime.GC()
	return readExcess()
}

// interruptLargest interrupts a fraction of statements: first those with the most accounted memory,
// then the oldest.
func (server *server) interruptLargest(statements []runningStatement, fraction float64) {
	slices.SortFunc(statements, func(left, right runningStatement) int {
		return cmp.Or(cmp.Compare(right.memoryBytes>>20, left.memoryBytes>>20), cmp.Compare(left.computingSince, right.computingSince))
	})
	for _, statement := range statements[:int(math.Ceil(fraction*float64(len(statements))))] {
		slog.Warn("interrupting a statement to free memory", "connection_id", statement.connectionID, "max_heap_bytes", server.options.MaxHeapBytes)
		server.executor.InterruptStatement(statement.connectionID, sqlmemory.ErrExhausted)
	}
}

// checkConnections closes the connections whose client is late or gone, and returns the running
// statements of the others.
func (server *server) checkConnections() (statements []runningStatement) {
	now := getUptime()
	for _, value := range server.connections.Range {
		current := value.(*connection)
		deadline, computingSince := current.clientDeadline.Load(), current.computingSince.Load()
		switch {
		case deadline != 0 && now > deadline:
			slog.Warn("closing a connection whose client has left a transaction idle or a transfer incomplete", "connection_id", current.id)
			current.clientDeadline.Store(0)
			current.close()
		case computingSince == 0 && current.isBusy.Load() && (current.isWaiting.Load() || server.executor.IsAwaitingBuild(current.id)) && current.hasClientDisconnected():
			// This releases the named locks of a killed migration tool.
			current.close()
		case computingSince == 0 || now-computingSince < int64(watchInterval):
		// Admission checks the client of a queued statement too, and polling thousands of them would take much of the capacity.
		case (!current.isQueued.Load() || now-computingSince >= int64(stallThreshold)) && current.hasClientDisconnected():
			current.abandonStatement()
		default:
			statements = append(statements, runningStatement{current.id, computingSince, server.executor.GetStatementMemoryBytes(current.id)})
		}
	}
	exportStalls(statements, now)
	return statements
}

// exportStalls covers the statements that the latency histogram counts only once they end.
func exportStalls(statements []runningStatement, now int64) {
	var stalledCount, longestSeconds float64
	for _, statement := range statements {
		if duration := time.Duration(now - statement.computingSince); duration >= stallThreshold {
			stalledCount, longestSeconds = stalledCount+1, max(longestSeconds, duration.Seconds())
		}
	}
	stalledGauge.Set(stalledCount)
	longestStallGauge.Set(longestSeconds)
}

func (connection *connection) hasClientDisconnected() bool {
	descriptor, err := connection.socket.(*net.TCPConn).SyscallConn()
	return err == nil && hasPeerClosed(descriptor)
}
