package gateway

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/gateway/sqlexec"
	"rangefill/internal/gateway/sqlparse"
)

const (
	// maxPreparedBytes bounds the text of the statements that one connection keeps parsed.
	maxPreparedBytes  = 1 << 20
	drainPollInterval = 5 * time.Millisecond
)

var (
	statementSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "rangefill_gateway_statement_seconds", Help: "Duration of statements, retries included.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 1.5, 32),
	}, []string{"kind"})
	readSeconds  = statementSeconds.WithLabelValues("read")
	writeSeconds = statementSeconds.WithLabelValues("write")
	otherSeconds = statementSeconds.WithLabelValues("other")

	failureCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_gateway_statement_errors_total", Help: "Statements that returned an error or had an unknown outcome.",
	})
	connectionCount = promauto.NewGauge(prometheus.GaugeOpts{Name: "rangefill_gateway_connections", Help: "Open SQL connections."})
)

// handler implements the MySQL protocol's commands. It replaces the engine's handler, which
// commits after some errors and starts four goroutines for each result.
type handler struct {
	executor *sqlexec.Executor
	// connections maps a connection id to its *connection.
	connections sync.Map
	isDraining  atomic.Bool
}

var _ mysql.Handler = (*handler)(nil)

// connection is the ClientData of a protocol connection.
type connection struct {
	protocol *mysql.Conn
	socket   syscall.RawConn
	ctx      context.Context
	cancel   context.CancelFunc
	// session is nil until the client has authenticated.
	session *sqlexec.Session
	// isBusy is set during a statement or an open transaction.
	isBusy atomic.Bool
	// clientDeadline is set while a snapshot is held and the client must act. computingSince is the
	// time of the start or the last output of a running query or write. See watchConnections.
	clientDeadline, computingSince atomic.Int64
	isOverMemoryLimit              atomic.Bool
	// prepared also outlives COM_STMT_CLOSE, because many drivers prepare before every execution.
	prepared      map[preparedKey]*preparedStatement
	preparedBytes int
}

type preparedKey struct {
	text    string
	options ast.ParserOptions
}

type preparedStatement struct {
	statement *sqlparse.Statement
	// fields describes the result as of database. An execution sends the current description.
	fields      []*query.Field
	database    string
	isDescribed bool
}

func newHandler(executor *sqlexec.Executor) *handler { return &handler{executor: executor} }

func getConnection(protocol *mysql.Conn) *connection { return protocol.ClientData.(*connection) }

func (connection *connection) close() {
	connection.protocol.Close()
	connection.cancel()
}

// drainConnections closes each connection once it is idle, and all of them after timeout.
func (handler *handler) drainConnections(timeout time.Duration) {
	handler.isDraining.Store(true)
	deadline := time.Now().Add(timeout)
	for isEmpty := false; !isEmpty && time.Since(deadline) < timeout; time.Sleep(drainPollInterval) {
		isEmpty = true
		for _, value := range handler.connections.Range {
			isEmpty = false
			if current := value.(*connection); !current.isBusy.Load() || time.Now().After(deadline) {
				current.close()
			}
		}
	}
}

func (handler *handler) NewConnection(protocol *mysql.Conn) {
	created := &connection{protocol: protocol, socket: protocol.Conn.(*coalescingConn).socket, prepared: map[preparedKey]*preparedStatement{}}
	created.ctx, created.cancel = context.WithCancel(context.Background())
	protocol.ClientData = created
	protocol.StatusFlags |= mysql.ServerStatusAutocommit
	handler.connections.Store(protocol.ConnectionID, created)
	connectionCount.Inc()
}

func (handler *handler) ConnectionAuthenticated(protocol *mysql.Conn) error {
	user, ok := protocol.UserData.(sql.MysqlConnectionUser)
	if !ok {
		return mysql.NewSQLError(mysql.ERAccessDeniedError, mysql.SSAccessDeniedError, "Access denied for user '%s'", protocol.User)
	}
	client := sql.Client{User: user.User, Address: user.Host, Capabilities: protocol.Capabilities}
	getConnection(protocol).session = handler.executor.NewSession(protocol.ConnectionID, client, sql.Services{
		KillConnection: func(connectionID uint32) error {
			if target, ok := handler.connections.Load(connectionID); ok {
				target.(*connection).close()
			}
			return nil
		},
	})
	return nil
}

func (handler *handler) ConnectionAborted(*mysql.Conn, string) error { return nil }

func (handler *handler) ConnectionClosed(protocol *mysql.Conn) {
	closed := getConnection(protocol)
	closed.cancel()
	if closed.session != nil {
		closed.session.Close()
	}
	handler.connections.Delete(protocol.ConnectionID)
	connectionCount.Dec()
}

func (handler *handler) ComResetConnection(protocol *mysql.Conn) error {
	current := getConnection(protocol)
	database := current.session.GetCurrentDatabase()
	current.session.Close()
	if err := handler.ConnectionAuthenticated(protocol); err != nil {
		return err
	}
	current.session.SetCurrentDatabase(database)
	current.updateStatus()
	current.markIdle()
	return nil
}

func (handler *handler) ComInitDB(protocol *mysql.Conn, database string) error {
	if database == "" {
		return nil
	}
	current := getConnection(protocol)
	return current.session.SelectDatabase(current.ctx, database)
}

func (handler *handler) WarningCount(protocol *mysql.Conn) uint16 {
	return getConnection(protocol).session.WarningCount()
}

func (handler *handler) ParserOptionsForConnection(protocol *mysql.Conn) (ast.ParserOptions, error) {
	return getConnection(protocol).session.GetParserOptions(), nil
}

func (handler *handler) ComQuery(_ context.Context, protocol *mysql.Conn, text string, send mysql.ResultSpoolFn) error {
	current := getConnection(protocol)
	statement, bindings, remainder, err := current.session.Parse(current.ctx, text)
	if remainder != "" {
		return makeRemainderError(remainder)
	} else if errors.Is(err, sqlparse.ErrEmpty) {
		return send(&sqltypes.Result{}, false)
	} else if err != nil {
		return err
	}
	return handler.executeStatement(current, statement, bindings, func(result *sqltypes.Result) error { return send(result, false) })
}

func (handler *handler) ComMultiQuery(_ context.Context, protocol *mysql.Conn, text string, send mysql.ResultSpoolFn) (string, error) {
	current := getConnection(protocol)
	statement, bindings, remainder, err := current.session.Parse(current.ctx, text)
	if errors.Is(err, sqlparse.ErrEmpty) {
		return remainder, send(&sqltypes.Result{}, remainder != "")
	} else if err != nil {
		return "", err
	}
	if err := handler.executeStatement(current, statement, bindings, func(result *sqltypes.Result) error { return send(result, remainder != "") }); err != nil {
		// The protocol library would run the remainder.
		return "", err
	}
	return remainder, nil
}

func (handler *handler) ComPrepare(_ context.Context, protocol *mysql.Conn, _ string, data *mysql.PrepareData) ([]*query.Field, error) {
	current := getConnection(protocol)
	prepared, err := current.getPrepared(data.PrepareStmt)
	if database := current.session.GetCurrentDatabase(); err == nil && (!prepared.isDescribed || prepared.database != database) {
		err = current.session.DescribeResult(current.ctx, prepared.statement, func(ctx *sql.Context, columns sql.Schema) {
			prepared.fields = describeFields(ctx, columns)
		})
		prepared.database, prepared.isDescribed = database, err == nil
	}
	if err != nil {
		delete(protocol.PrepareData, data.StatementID)
		return nil, err
	}
	return prepared.fields, nil
}

func (handler *handler) ComStmtExecute(_ context.Context, protocol *mysql.Conn, data *mysql.PrepareData, send func(*sqltypes.Result) error) error {
	current := getConnection(protocol)
	prepared, err := current.getPrepared(data.PrepareStmt)
	if err != nil {
		return err
	}
	bindings, err := convertParameters(data, current.session.GetCollation())
	if err != nil {
		return err
	}
	return handler.executeStatement(current, prepared.statement, bindings, send)
}

func makeRemainderError(remainder string) error {
	return sqlerror.Syntax.New("syntax error near '%.80s': the connection does not allow multiple statements", remainder)
}

func (connection *connection) getPrepared(text string) (*preparedStatement, error) {
	key := preparedKey{text, connection.session.GetParserOptions()}
	if prepared := connection.prepared[key]; prepared != nil {
		return prepared, nil
	}
	statement, remainder, err := sqlparse.Parse(connection.ctx, text, key.options)
	if remainder != "" {
		return nil, makeRemainderError(remainder)
	} else if err != nil {
		return nil, err
	}
	if connection.preparedBytes += len(text); connection.preparedBytes > maxPreparedBytes {
		clear(connection.prepared)
		connection.preparedBytes = len(text)
	}
	connection.prepared[key] = &preparedStatement{statement: statement}
	return connection.prepared[key], nil
}

func (handler *handler) executeStatement(current *connection, statement *sqlparse.Statement, bindings sqlexec.Bindings, send func(*sqltypes.Result) error) error {
	current.isBusy.Store(true)
	defer current.markIdle()
	if handler.isDraining.Load() && !current.session.IsInTransaction() {
		return sqlerror.ServerShutdown.New("Server shutdown in progress")
	}
	startTime := time.Now()
	durationMetric := getDurationMetric(statement)
	// Schema changes and commands run to their end.
	isInterruptible := durationMetric != otherSeconds
	current.markComputing(isInterruptible)
	writer := &resultWriter{send: func(result *sqltypes.Result) error {
		current.computingSince.Store(0)
		current.clientDeadline.Store(getUptime() + int64(sendTimeout))
		defer current.markComputing(isInterruptible)
		return send(result)
	}}
	err := current.session.Execute(current.ctx, statement, bindings, writer)
	durationMetric.Observe(time.Since(startTime).Seconds())
	current.updateStatus()
	if err == nil {
		return writer.finishResult()
	}
	failureCount.Inc()
	if errors.Is(err, sqlexec.ErrOutcomeUnknown) {
		slog.Warn("closing a connection whose statement has an unknown outcome", "connection_id", current.protocol.ConnectionID, "error", err)
		current.close()
	} else if sqlError, ok := errors.AsType[*mysql.SQLError](err); ok && sqlError.Num == int(sqlerror.Interrupted) && current.isOverMemoryLimit.Load() {
		return sqlerror.OutOfMemory.New("Out of memory for sorts, groups and joins; read fewer rows, add an index, or raise the gateway's --max-heap-bytes")
	}
	return err
}

func (connection *connection) markComputing(isInterruptible bool) {
	connection.clientDeadline.Store(0)
	if isInterruptible {
		connection.isOverMemoryLimit.Store(false)
		connection.computingSince.Store(getUptime())
	}
}

func (connection *connection) markIdle() {
	var deadline int64
	if connection.session.IsInTransaction() {
		deadline = getUptime() + int64(connection.session.GetIdleTimeout())
	}
	connection.computingSince.Store(0)
	connection.clientDeadline.Store(deadline)
	connection.isBusy.Store(deadline != 0)
}

func getDurationMetric(statement *sqlparse.Statement) prometheus.Observer {
	switch statement.Tree.(type) {
	case ast.SelectStatement:
		return readSeconds
	case *ast.Insert, *ast.Update, *ast.Delete, *ast.Commit:
		return writeSeconds
	}
	return otherSeconds
}

// updateStatus sets the flags that end every reply.
func (connection *connection) updateStatus() {
	flags := connection.protocol.StatusFlags &^ (mysql.ServerStatusAutocommit | mysql.ServerInTransaction)
	if connection.session.IsAutocommit() {
		flags |= mysql.ServerStatusAutocommit
	}
	if connection.session.IsInTransaction() {
		flags |= mysql.ServerInTransaction
	}
	connection.protocol.StatusFlags = flags
}
