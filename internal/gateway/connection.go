package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/gateway/sqlexec"
	"rangefill/internal/gateway/wire"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

// packetCopyCount is how often a packet's bytes are in memory while it runs: as the packet, as text
// and as literals.
const packetCopyCount = 3

// connection is one client. One goroutine runs its commands, each to its end; other goroutines use
// only id, socket, cancel, close and the atomic fields.
type connection struct {
	server   *server
	id       uint32
	socket   net.Conn
	protocol *wire.Conn
	ctx      context.Context
	cancel   context.CancelFunc
	// session is nil until the client has authenticated.
	session *sqlexec.Session
	encoder wire.RowEncoder
	// packetMemory is the memory of the running command, and retainedMemory that of prepared
	// statements, their long data and their cursors.
	packetMemory, retainedMemory sqlmemory.Account
	preparedStatements

	// ticket is set while a statement waits for admission or runs after it.
	ticket atomic.Pointer[ticket]
	// isQueued is set while a statement waits for admission.
	isQueued atomic.Bool
	// isBusy is set during a command or an open transaction.
	isBusy atomic.Bool
	// isWaiting is set while a statement waits for a lock, or sleeps.
	isWaiting atomic.Bool
	// clientDeadline is set while a snapshot or a packet is held and the client must act. computingSince
	// is the time of the start or the last output of a running query or write. See watchConnections.
	clientDeadline, computingSince atomic.Int64
}

func newConnection(server *server, socket net.Conn) *connection {
	server.executor.CountConnection()
	created := &connection{server: server, socket: socket}
	created.protocol = wire.NewConn(rpc.UseRawSystemCalls(socket))
	ctx := concurrency.WithWaitHandler(kvclient.WithStallHandler(context.Background(), created.handleStall), created.beginWait)
	created.ctx, created.cancel = context.WithCancel(sqlmemory.WithAccount(ctx, &created.packetMemory))
	created.packetMemory.Budget, created.retainedMemory.Budget = &server.executor.Memory, &server.executor.Memory
	created.parsedMemory.Budget = &server.executor.CacheMemory
	created.parsed, created.handles = map[parsedKey]*parsedStatement{}, map[uint32]*statementHandle{}
	return created
}

func (connection *connection) close() {
	_ = connection.socket.Close()
	connection.cancel()
}

func (connection *connection) serveClient() {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("connection panicked", "connection_id", connection.id, "panic", cause, "stack", string(debug.Stack()))
		}
		connection.cancel()
		connection.closeSession()
		// A pooled plan can keep the connection reachable.
		connection.parsed = nil
		connection.parsedMemory.ReleaseAll()
	}()
	connection.logIn(func() (wire.Login, error) {
		return connection.protocol.ReadLogin(connection.ctx, serverVersion, connection.id, connection.server.tlsConfig)
	})
	admitLength := connection.admitPacketLength
	for connection.finishReply() == nil && connection.ctx.Err() == nil {
		packet, commandError, err := connection.protocol.ReadCommand(admitLength)
		if err != nil {
			return
		}
		connection.isBusy.Store(true)
		connection.clientDeadline.Store(0)
		if commandError == nil {
			commandError = connection.runCommand(&wire.Decoder{Remainder: packet})
		}
		if commandError != nil {
			connection.reportError(commandError)
		}
		if packet == nil {
			// The discarded command may have been one without a reply, so the stream is out of step.
			_ = connection.finishReply()
			return
		}
	}
}

func (connection *connection) admitPacketLength(packetBytes int) error {
	if packetBytes <= wire.MaxRetainedBytes {
		return nil
	}
	connection.clientDeadline.CompareAndSwap(0, getUptime()+int64(transferTimeout))
	if packetBytes > sqlexec.MaxPacketBytes {
		return errPacketTooLarge
	}
	return connection.packetMemory.AddBytes(packetCopyCount*int64(packetBytes) - connection.packetMemory.GetUsedBytes())
}

var errPacketTooLarge = sqlerror.PacketTooLarge.New("Got a packet bigger than 'max_allowed_packet' bytes (%d)", sqlexec.MaxPacketBytes)

// finishReply sends the reply to a command, and marks the connection as idle.
func (connection *connection) finishReply() error {
	connection.clientDeadline.Store(getUptime() + int64(transferTimeout))
	err := connection.protocol.FinishReply()
	connection.packetMemory.ReleaseAll()
	if cap(connection.encoder.Payload) > wire.MaxRetainedBytes {
		connection.encoder.Payload = nil
	}
	var deadline int64
	if connection.session != nil && connection.session.IsInTransaction() {
		deadline = getUptime() + int64(connection.session.GetIdleTimeout())
	}
	connection.clientDeadline.Store(deadline)
	connection.isBusy.Store(deadline != 0)
	return err
}

// logIn replaces the session with one of the account that the client proves, or closes the connection.
func (connection *connection) logIn(readLogin func() (wire.Login, error)) {
	connection.closeSession()
	_ = connection.socket.SetDeadline(time.Now().Add(sqlexec.LoginTimeout))
	login, err := readLogin()
	if err == nil {
		err = connection.authenticateClient(login)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = sqlerror.BadHandshake.New("Bad handshake: the login took more than %s", sqlexec.LoginTimeout)
	}
	if err != nil {
		_ = connection.socket.SetWriteDeadline(time.Now().Add(time.Second))
		connection.protocol.WriteError(err)
		_ = connection.protocol.Flush()
		connection.close()
		return
	}
	_ = connection.socket.SetDeadline(time.Time{})
	connection.writeOK()
}

func (connection *connection) authenticateClient(login wire.Login) error {
	if connection.server.options.RequiresTLS && connection.protocol.GetCipherSuite() == "" {
		return sqlerror.InsecureTransport.New("Connections without TLS are prohibited: the gateway has --require-tls")
	}
	ctx, cancel := context.WithTimeout(connection.ctx, sqlexec.LoginTimeout)
	defer cancel()
	client, err := connection.server.executor.Accounts.AuthenticateClient(ctx, connection.protocol, login, connection.getClientHost())
	if err != nil {
		return err
	}
	connection.openSession(client)
	if err := connection.session.SetLoginCollation(connection.ctx, login.CollationID); err != nil || login.Database == "" {
		return err
	}
	return connection.session.SelectDatabase(connection.ctx, login.Database)
}

func (connection *connection) openSession(client sql.Client) {
	connection.session = connection.server.executor.NewSession(connection.id, client, sql.Services{KillConnection: connection.server.killConnection})
	connection.session.SetPeer(sqlexec.Peer{Address: connection.socket.RemoteAddr().String(), CipherSuite: connection.protocol.GetCipherSuite()})
}

func (connection *connection) getClientHost() string {
	host, _, _ := net.SplitHostPort(connection.socket.RemoteAddr().String())
	return host
}

// recordError makes the error of a command visible to SHOW WARNINGS.
func (connection *connection) recordError(err error) {
	if sqlError, isSQLError := errors.AsType[*mysql.SQLError](err); isSQLError && connection.session != nil {
		connection.session.ClearWarnings()
		connection.session.Warn(&sql.Warning{Level: "Error", Code: sqlError.Num, Message: sqlError.Message})
	}
}

func (connection *connection) closeSession() {
	for statementID := range connection.handles {
		connection.closeStatement(statementID)
	}
	connection.packetMemory.ReleaseAll()
	if connection.session != nil {
		connection.session.Close()
		connection.session = nil
	}
}

func (connection *connection) writeOK() {
	connection.protocol.WriteOK(wire.Outcome{}, connection.getStatus(0))
}

// getStatus returns the state of the session, with extraFlags.
func (connection *connection) getStatus(extraFlags uint16) wire.Status {
	status := wire.Status{Flags: extraFlags, WarningCount: connection.session.WarningCount()}
	if connection.session.IsAutocommit() {
		status.Flags |= mysql.ServerStatusAutocommit
	}
	if connection.session.IsInTransaction() || connection.session.NeedsRollback() {
		status.Flags |= mysql.ServerInTransaction
	}
	return status
}
