package gateway

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/gateway/sqlexec"
	"rangefill/internal/gateway/wire"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

const drainPollInterval = 5 * time.Millisecond

var connectionGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "rangefill_gateway_connections", Help: "Open SQL connections."})

// server holds what the connections of a gateway share.
type server struct {
	executor  *sqlexec.Executor
	options   Options
	tlsConfig *tls.Config
	// cursorFiles limits the bytes in the temporary files of all cursors.
	cursorFiles sqlmemory.Budget
	// connections maps a connection id to its *connection.
	connections           sync.Map
	connectionCount       atomic.Int64
	connectionIDs         connectionIDAllocator
	readQueue, writeQueue *admissionQueue
	logins                loginQueue
	isDraining            atomic.Bool
}

func newServer(executor *sqlexec.Executor, options Options, certificates []tls.Certificate) *server {
	created := &server{
		executor: executor, options: options, cursorFiles: sqlmemory.Budget{LimitBytes: maxCursorFileBytes},
		readQueue: newAdmissionQueue(), writeQueue: newAdmissionQueue(),
		tlsConfig: &tls.Config{MinVersion: tls.VersionTLS12, Certificates: certificates},
	}
	created.logins.getInterval = created.getLoginInterval
	return created
}

// serveSocket runs a connection until it ends, and closes socket.
func (server *server) serveSocket(socket net.Conn) {
	defer socket.Close()
	defer server.connectionCount.Add(-1)
	if server.connectionCount.Add(1) > int64(server.options.MaxConnectionCount) {
		refuseSocket(socket, sqlerror.TooManyConnections.New("Too many connections: the gateway has --max-connections=%d", server.options.MaxConnectionCount))
		return
	}
	connectionGauge.Inc()
	defer connectionGauge.Dec()
	if server.admitLogin(socket) != nil {
		return
	}
	accepted := newConnection(server, socket)
	defer accepted.cancel()
	for isTaken := true; isTaken; {
		var err error
		if accepted.id, err = server.connectionIDs.allocateID(accepted.ctx); err != nil {
			refuseSocket(socket, sqlerror.LockWaitTimeout.New("The meta nodes have not issued a connection id: %v", err))
			return
		}
		_, isTaken = server.connections.LoadOrStore(accepted.id, accepted)
	}
	defer server.connections.Delete(accepted.id)
	accepted.serveClient()
}

func refuseSocket(socket net.Conn, reason error) {
	refused := wire.NewConn(socket)
	refused.WriteError(reason)
	_ = refused.Flush()
}

func (server *server) killConnection(connectionID uint32) error {
	if target, ok := server.connections.Load(connectionID); ok {
		target.(*connection).close()
	}
	return nil
}

// drainConnections closes each connection once it is idle, and all of them after timeout.
func (server *server) drainConnections(timeout time.Duration) {
	server.isDraining.Store(true)
	deadline := time.Now().Add(timeout)
	for isEmpty := false; !isEmpty && time.Since(deadline) < timeout; time.Sleep(drainPollInterval) {
		isEmpty = true
		for _, value := range server.connections.Range {
			isEmpty = false
			if current := value.(*connection); !current.isBusy.Load() || time.Now().After(deadline) {
				current.close()
			}
		}
	}
}
