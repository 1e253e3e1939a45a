// Package gateway is the gateway role: it serves the MySQL protocol and keeps no durable state.
//
// Invariants:
//   - Every connection authenticates, as root or as an account that all gateways share.
//   - A session is used by one goroutine, and a statement has ended before the next command is read.
//   - When the outcome of a statement is unknown, the connection is closed without a reply. An SQL
//     error therefore means that the statement committed nothing.
package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/log"
	"github.com/sirupsen/logrus"

	"rangefill/internal/cluster/node"
	"rangefill/internal/gateway/forwarding"
	"rangefill/internal/gateway/sqlexec"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/rpc"
)

const (
	// maxDefaultHeapBytes leaves room for a transaction of the maximum size.
	maxDefaultHeapBytes       = 4 << 30
	maxDefaultConnectionCount = 10_000
	// heapBytesPerConnection keeps idle sessions within a third of the heap.
	heapBytesPerConnection = 384 << 10
	// serverVersion is what clients use to choose their SQL dialect.
	serverVersion = "8.0.33-rangefill"
	// drainTimeout is how long a stopping gateway lets running statements and transactions finish.
	drainTimeout = 3 * time.Second
)

// Options configures a gateway. The zero value gives the defaults.
type Options struct {
	// RequiresTLS refuses connections without TLS, which is otherwise offered.
	RequiresTLS bool
	// MaxHeapBytes is the live heap above which statements are interrupted. 0 = two fifths of the
	// available memory, at most maxDefaultHeapBytes.
	MaxHeapBytes uint64
	// MaxConnectionCount includes the connections that have not authenticated. 0 = derived from MaxHeapBytes.
	MaxConnectionCount int
}

// Run serves SQL on the node's listen address until ctx ends.
func Run(ctx context.Context, environment *node.Environment, options Options) error {
	redirectLibraryLogs()
	cluster := sqltable.NewCluster(environment.Meta, environment.Config.LeaseTTL)
	cluster.Leases.GatewayName = fmt.Sprintf("%s (%s)", environment.Config.Name, environment.Config.AdvertiseAddress)
	executor, err := sqlexec.NewExecutor(cluster, environment.RootPassword)
	if err == nil {
		err = applyLimits(&options, executor)
	}
	if err != nil {
		return err
	}

	// The executor outlives ctx, so that draining statements can commit and release their leases.
	executorContext, stopExecutor := context.WithCancel(context.WithoutCancel(ctx))
	var background sync.WaitGroup
	background.Go(func() { executor.Run(executorContext) })
	defer background.Wait()
	defer stopExecutor()

	executor.Statistics.RegisterHandler(environment.Mux)
	executor.StatisticsCollector = statementstats.NewCollector(cluster.Metadata, environment.Credentials)

	router := forwarding.NewRouter(environment, cluster.Transactions)
	executor.EnableForwarding(router)
	cluster.Transactions.SetLockOwners(router)
	background.Go(func() { router.Run(executorContext) })

	connections := newServer(executor, options, environment.Credentials.MakeTLSConfig().Certificates)
	background.Go(func() { connections.watchConnections(executorContext, environment.Meta.GetRecentRoundTrip) })
	background.Go(func() { adjustThreadCount(executorContext) })
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", environment.Config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for SQL on %s: %w", environment.Config.ListenAddress, err)
	}
	defer listener.Close()
	if err := sql.SystemVariables.AssignValues(map[string]any{"port": int64(listener.Addr().(*net.TCPAddr).Port)}); err != nil {
		return err
	}

	connections.connectionIDs.store = cluster.Metadata
	if err := cmp.Or(executor.WaitUntilReady(ctx), environment.Meta.LoadVersion(ctx), connections.connectionIDs.reserveBlock(ctx)); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return fmt.Errorf("load the SQL accounts and the cluster version, and reserve connection ids: %w", err)
	}
	background.Go(func() { rpc.AcceptConnections(listener, connections.serveSocket) })
	stopForwarding := router.StartServer(environment.PeerListener, executor.ExecuteForwarded)
	environment.MarkReady()
	<-ctx.Done()
	listener.Close()
	var draining sync.WaitGroup
	draining.Go(func() { stopForwarding(drainTimeout) })
	defer draining.Wait()
	connections.drainConnections(drainTimeout)
	return nil
}

// applyLimits replaces the zero values of options with defaults that fit the available memory, and
// configures executor and the garbage collector.
func applyLimits(options *Options, executor *sqlexec.Executor) error {
	if options.MaxConnectionCount < 0 {
		return fmt.Errorf("max-connections=%d, expected a positive number", options.MaxConnectionCount)
	}
	options.MaxHeapBytes = cmp.Or(options.MaxHeapBytes, chooseMaxHeapBytes(uint64(node.GetAvailableMemoryBytes())))
	options.MaxConnectionCount = cmp.Or(options.MaxConnectionCount, int(min(options.MaxHeapBytes/heapBytesPerConnection+1, maxDefaultConnectionCount)))
	// The last third is for sessions, transactions, caches and errors of estimation.
	executor.Memory.LimitBytes = int64(options.MaxHeapBytes / 3 * 2)
	maxHeapBytes := options.MaxHeapBytes
	executor.Memory.IsHeapExceeded = func() bool { return measureHeapExcess(maxHeapBytes) > 0 }
	executor.CacheMemory.LimitBytes = int64(options.MaxHeapBytes / 8)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(options.MaxHeapBytes/2*3) + node.GetHeapReserveBytes())
	}
	return sql.SystemVariables.AssignValues(map[string]any{"max_connections": int64(options.MaxConnectionCount)})
}

// chooseMaxHeapBytes leaves a fifth of availableBytes free when the process takes twice the result.
func chooseMaxHeapBytes(availableBytes uint64) uint64 {
	return min(availableBytes/5*2, maxDefaultHeapBytes)
}

// redirectLibraryLogs quiets the engine and its parser, which log ordinary client errors.
func redirectLibraryLogs() {
	logrus.SetOutput(io.Discard)
	logrus.SetLevel(logrus.PanicLevel)
	logDebug := func(format string, arguments ...any) {
		slog.Debug("SQL parser", "message", fmt.Sprintf(format, arguments...))
	}
	log.Infof, log.Warningf, log.Errorf = logDebug, logDebug, logDebug
}
