// Package gateway is the gateway role: it serves the MySQL protocol and keeps no durable state.
//
// Invariants:
//   - Every connection authenticates, as root or as an account that all gateways share.
//   - When the outcome of a statement is unknown, the connection is closed without a reply. An SQL
//     error therefore means that the statement committed nothing.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/log"
	"github.com/sirupsen/logrus"

	"rangefill/internal/gateway/forwarding"
	"rangefill/internal/gateway/sqlexec"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/node"
)

// DefaultMaxHeapBytes leaves room for a transaction of the maximum size.
const DefaultMaxHeapBytes = 4 << 30

const (
	// serverVersion is what clients use to choose their SQL dialect.
	serverVersion = "8.0.33-rangefill"
	// drainTimeout is how long a stopping gateway lets running statements and transactions finish.
	drainTimeout = 3 * time.Second
)

// Options configures a gateway. The zero value gives the defaults.
type Options struct {
	// RequiresTLS refuses connections without TLS, which is otherwise offered.
	RequiresTLS bool
	// MaxHeapBytes is the live heap above which statements are interrupted. 0 = DefaultMaxHeapBytes.
	MaxHeapBytes uint64
}

// Run serves SQL on the node's listen address until ctx ends.
func Run(ctx context.Context, environment *node.Environment, options Options) error {
	redirectLibraryLogs()
	cluster := sqltable.NewCluster(environment.Meta, environment.Config.LeaseTTL)
	executor, err := sqlexec.NewExecutor(cluster, environment.RootPassword)
	if err != nil {
		return err
	}

	// The executor outlives ctx, so that draining statements can commit and release their leases.
	executorContext, stopExecutor := context.WithCancel(context.WithoutCancel(ctx))
	var background sync.WaitGroup
	background.Go(func() { executor.Run(executorContext) })
	defer background.Wait()
	defer stopExecutor()

	router := forwarding.NewRouter(environment)
	executor.EnableForwarding(router)
	background.Go(func() { router.Run(executorContext) })

	connections := newHandler(executor)
	background.Go(func() {
		connections.watchConnections(executorContext, cmp.Or(options.MaxHeapBytes, DefaultMaxHeapBytes))
	})
	socket, err := new(net.ListenConfig).Listen(ctx, "tcp", environment.Config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for SQL on %s: %w", environment.Config.ListenAddress, err)
	}
	defer socket.Close()
	listener, err := mysql.NewListenerWithConfig(mysql.ListenerConfig{
		Listener: coalescingListener{socket}, AuthServer: executor.GetAccounts(), Handler: connections,
		ConnReadBufferSize: mysql.DefaultConnBufferSize,
	})
	if err != nil {
		return err
	}
	listener.ServerVersion, listener.RequireSecureTransport = serverVersion, options.RequiresTLS
	listener.TLSConfig = &tls.Config{MinVersion: tls.VersionTLS12, Certificates: environment.Credentials.MakeTLSConfig().Certificates}

	if err := executor.WaitUntilReady(ctx); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return fmt.Errorf("load the SQL accounts: %w", err)
	}
	background.Go(listener.Accept)
	stopForwarding := forwarding.StartServer(environment.PeerListener, forwarding.Backend{
		ExecuteStatement: executor.ExecuteForwarded, HoldRow: cluster.Transactions.HoldRow,
	})
	environment.MarkReady()
	<-ctx.Done()
	listener.Close()
	var draining sync.WaitGroup
	draining.Go(func() { stopForwarding(drainTimeout) })
	defer draining.Wait()
	connections.drainConnections(drainTimeout)
	return nil
}

// redirectLibraryLogs quiets the engine and the protocol library, which log ordinary client
// errors and disconnections.
func redirectLibraryLogs() {
	logrus.SetOutput(io.Discard)
	logrus.SetLevel(logrus.PanicLevel)
	logDebug := func(format string, arguments ...any) {
		slog.Debug("MySQL protocol", "message", fmt.Sprintf(format, arguments...))
	}
	log.Infof, log.Warningf, log.Errorf = logDebug, logDebug, logDebug
}
