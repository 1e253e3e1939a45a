package gateway

import (
	"cmp"
	"errors"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/gateway/sqlexec"
	"rangefill/internal/gateway/wire"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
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
)

// runCommand buffers the reply to a command, or returns the error that ends the reply.
func (connection *connection) runCommand(arguments *wire.Decoder) error {
	switch command := arguments.ReadInteger(1); command {
	case mysql.ComQuery:
		return connection.runQuery(string(arguments.Remainder))
	case mysql.ComPrepare:
		return connection.prepareStatement(string(arguments.Remainder))
	case mysql.ComStmtExecute, mysql.ComStmtFetch, mysql.ComStmtReset:
		return connection.runStatementCommand(command, arguments)
	case mysql.ComStmtSendLongData:
		connection.appendLongData(arguments)
	case mysql.ComStmtClose:
		connection.closeStatement(uint32(arguments.ReadInteger(4)))
	case mysql.ComPing:
		connection.writeOK()
	case statisticsCommand:
		connection.protocol.WritePacket([]byte(connection.server.executor.FormatStatistics()))
	case mysql.ComInitDB:
		if err := connection.session.SelectDatabase(connection.ctx, string(arguments.Remainder)); err != nil {
			return err
		}
		connection.writeOK()
	case mysql.ComFieldList:
		return connection.listFields(arguments.ReadNullTerminated(), string(arguments.Remainder))
	case mysql.ComSetOption:
		return connection.setOption(arguments)
	case mysql.ComResetConnection:
		client, database := connection.session.Client(), connection.session.GetCurrentDatabase()
		connection.closeSession()
		connection.openSession(client)
		connection.session.SetCurrentDatabase(database)
		connection.writeOK()
	case registerReplicaCommand:
		return connection.registerReplica(arguments)
	case binlogDumpCommand, binlogDumpGTIDCommand:
		return connection.dumpBinlog(command, arguments)
	case changeUserCommand:
		connection.logIn(func() (wire.Login, error) { return connection.protocol.DecodeChangeUser(arguments) })
	case mysql.ComQuit:
		connection.close()
	default:
		return sqlerror.UnknownCommand.New("Unknown command 0x%02x", command)
	}
	return nil
}

const statisticsCommand, changeUserCommand = 0x09, 0x11

func (connection *connection) setOption(arguments *wire.Decoder) error {
	const enableMultiStatements, disableMultiStatements = 0, 1
	option := arguments.ReadInteger(2)
	if arguments.Err != nil || option > disableMultiStatements {
		return wire.ErrMalformed
	}
	if connection.protocol.Capabilities &^= mysql.CapabilityClientMultiStatements; option == enableMultiStatements {
		connection.protocol.Capabilities |= mysql.CapabilityClientMultiStatements
	}
	connection.protocol.WriteEndOfRows(connection.getStatus(0))
	return nil
}

func (connection *connection) listFields(table, pattern string) error {
	if pattern != "" && pattern != "%" {
		return sqlerror.NewNotSupported("COM_FIELD_LIST with a pattern; use SHOW COLUMNS")
	}
	statement, _, err := sqlparse.Parse(connection.ctx, "SELECT * FROM `"+strings.ReplaceAll(table, "`", "``")+"`", ast.ParserOptions{})
	if err != nil {
		return err
	}
	fields, err := connection.describeResult(statement)
	if err == nil {
		connection.protocol.WriteFieldList(fields, connection.getStatus(0))
	}
	return err
}

// runQuery runs the statements of text up to the first that fails.
func (connection *connection) runQuery(text string) error {
	if connection.rejectsUnparsed(text) {
		failureCount.Inc()
		return errOverloaded
	}
	defer connection.session.ReleaseTemplates()
	for packetBytes := connection.packetMemory.GetUsedBytes(); ; {
		// This releases the previous statement's syntax tree.
		connection.packetMemory.ReleaseBytes(connection.packetMemory.GetUsedBytes() - packetBytes)
		statement, bindings, remainder, err := connection.session.Parse(connection.ctx, text)
		writer := connection.newResultWriter(false)
		switch {
		case remainder == "":
		case connection.protocol.HasCapability(mysql.CapabilityClientMultiStatements):
			writer.extraFlags = mysql.ServerMoreResultsExists
		case sqlparse.IsBlank(remainder):
			remainder = ""
		default:
			return makeRemainderError(remainder)
		}
		if errors.Is(err, sqlparse.ErrEmpty) {
			writer.finishResult()
			err = nil
		} else if err == nil {
			err = connection.executeStatement(statement, bindings, writer)
		}
		if text = remainder; err != nil || text == "" {
			return err
		}
		if err := connection.flushOutput(); err != nil {
			return err
		}
	}
}

func makeRemainderError(remainder string) error {
	return sqlerror.Syntax.New("syntax error near '%.80s': the connection does not allow multiple statements", remainder)
}

func (connection *connection) executeStatement(statement *sqlparse.Statement, bindings sqlexec.Bindings, writer *resultWriter) error {
	if connection.server.isDraining.Load() && !connection.session.IsInTransaction() {
		return sqlerror.ServerShutdown.New("Server shutdown in progress")
	}
	resolved := connection.session.ResolveNamed(statement)
	tree := resolved.Tree
	startTime, durationMetric := time.Now(), getDurationMetric(tree)
	// The watchdog lets schema changes and commands run to their end.
	switch tree.(type) {
	case ast.SelectStatement, *ast.Insert, *ast.Update, *ast.Delete, *ast.Commit, *ast.Set, *ast.Explain, *ast.Show:
		connection.computingSince.Store(getUptime())
		defer connection.computingSince.Store(0)
	}
	var err error
	// A transaction that has begun may hold locks, so it waits no more.
	if _, isCommit := tree.(*ast.Commit); !isCommit && durationMetric != otherSeconds && !connection.session.HasSnapshot() {
		queue := connection.server.writeQueue
		if durationMetric == readSeconds {
			queue = connection.server.readQueue
		}
		err = connection.admitStatement(queue, statement)
		defer connection.finishAdmission()
	}
	if err == nil {
		err = connection.session.Execute(connection.ctx, statement, bindings, writer)
	}
	durationMetric.Observe(time.Since(startTime).Seconds())
	if err == nil {
		if writer.finishResult(); resolved.ReleasesConnection {
			defer connection.close()
			return cmp.Or(connection.flushOutput(), net.ErrClosed)
		}
		return nil
	}
	failureCount.Inc()
	writer.Reset()
	return err
}

// reportError buffers the error of a command. It closes the connection instead if a change may have been committed.
func (connection *connection) reportError(err error) {
	if errors.Is(err, sqlexec.ErrOutcomeUnknown) {
		slog.Warn("closing a connection whose statement has an unknown outcome", "connection_id", connection.id, "error", err)
		connection.close()
		return
	}
	connection.recordError(err)
	if sqlError, isSQLError := errors.AsType[*mysql.SQLError](err); isSQLError && connection.session != nil {
		encoded := *sqlError
		encoded.Message = scalar.EncodeMetadata(connection.session.GetCharacterSetResults(), sqlError.Message)
		err = &encoded
	}
	connection.protocol.WriteError(err)
}

// flushOutput sends a part of a reply. The time that it waits for the client does not count as computing.
func (connection *connection) flushOutput() error {
	if connection.computingSince.Swap(0) != 0 {
		defer func() { connection.computingSince.Store(getUptime()) }()
	}
	connection.clientDeadline.Store(getUptime() + int64(transferTimeout))
	defer connection.clientDeadline.Store(0)
	return connection.protocol.Flush()
}

func getDurationMetric(tree ast.Statement) prometheus.Observer {
	switch tree.(type) {
	case ast.SelectStatement:
		return readSeconds
	case *ast.Insert, *ast.Update, *ast.Delete, *ast.Commit:
		return writeSeconds
	}
	return otherSeconds
}
