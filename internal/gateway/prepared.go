package gateway

import (
	"cmp"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/proto/query"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqlexec"
	"rangefill/internal/gateway/wire"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
	"rangefill/internal/sqlengine/sqlparse"
)

const (
	// maxParsedBytes bounds the text of the statements that one connection keeps parsed.
	maxParsedBytes = 1 << 20
	// handleBytes estimates a statementHandle without its text.
	handleBytes = 256
)

// preparedStatements is the part of a connection that serves the COM_STMT commands.
type preparedStatements struct {
	handles         map[uint32]*statementHandle
	lastStatementID uint32
	// parsed also outlives COM_STMT_CLOSE, because many drivers prepare before every execution.
	parsed       map[parsedKey]*parsedStatement
	parsedMemory sqlmemory.Account
}

type parsedKey struct {
	text    string
	options ast.ParserOptions
	// collation was that of the connection at COM_STMT_PREPARE. The plans of a parsed statement depend on it.
	collation sql.CollationID
}

type parsedStatement struct {
	statement      *sqlparse.Statement
	parameterCount int
}

// statementHandle is the state of one statement id.
type statementHandle struct {
	key parsedKey
	// database was the default at COM_STMT_PREPARE. As in MySQL, it applies to every execution.
	database      string
	parameters    wire.ParameterState
	longDataBytes int64
	// longDataError is returned by the next execution, because COM_STMT_SEND_LONG_DATA has no reply.
	longDataError error
	// cursor is nil unless rows of the last execution remain to be fetched.
	cursor *cursor
}

func (connection *connection) parseStatement(key parsedKey) (*parsedStatement, error) {
	if parsed := connection.parsed[key]; parsed != nil {
		return parsed, nil
	}
	statement, remainder, err := sqlparse.Parse(connection.ctx, key.text, key.options)
	if !sqlparse.IsBlank(remainder) {
		return nil, makeRemainderError(remainder)
	} else if err != nil {
		return nil, err
	}
	parameterCount, err := statement.CountParameters()
	if err != nil {
		return nil, err
	}
	parsed := &parsedStatement{statement: statement, parameterCount: parameterCount}
	connection.cacheStatement(key, parsed)
	return parsed, nil
}

// cacheStatement evicts the connection's other statements if necessary. If that is not enough, each execution parses the text.
func (connection *connection) cacheStatement(key parsedKey, parsed *parsedStatement) {
	memory, treeBytes := &connection.parsedMemory, sqlexec.EstimateTreeBytes(len(key.text))
	if memory.GetUsedBytes()+treeBytes > sqlexec.EstimateTreeBytes(maxParsedBytes) || memory.AddBytes(treeBytes) != nil {
		clear(connection.parsed)
		if memory.ReleaseAll(); memory.AddBytes(treeBytes) != nil {
			return
		}
	}
	connection.parsed[key] = parsed
}

func (connection *connection) describeResult(statement *sqlparse.Statement) (fields []*query.Field, err error) {
	connection.computingSince.Store(getUptime())
	defer connection.computingSince.Store(0)
	err = connection.session.DescribeResult(connection.ctx, statement, func(ctx *sql.Context, columns sql.Schema) {
		fields = describeFields(ctx, columns)
	})
	if len(fields) > math.MaxUint16 {
		return nil, sqlerror.TooManyColumns.New("Too many columns: the result has %d, expected at most %d", len(fields), math.MaxUint16)
	}
	return fields, err
}

func (connection *connection) prepareStatement(text string) error {
	if len(connection.handles) >= sqlexec.MaxPreparedStatementCount {
		return sqlexec.ErrTooManyPreparedStatements
	}
	handle := &statementHandle{key: parsedKey{text, connection.session.GetParserOptions(), connection.session.GetCollation()}, database: connection.session.GetCurrentDatabase()}
	parsed, err := connection.parseStatement(handle.key)
	var fields []*query.Field
	if err == nil {
		fields, err = connection.describeResult(parsed.statement)
	}
	if err == nil {
		err = connection.retainedMemory.AddBytes(int64(handleBytes + len(text)))
	}
	if err != nil {
		connection.session.RecordRejectedPrepare(text, err)
		return err
	}
	for connection.lastStatementID++; connection.lastStatementID == 0 || connection.handles[connection.lastStatementID] != nil; {
		connection.lastStatementID++
	}
	handle.parameters.Count, connection.handles[connection.lastStatementID] = parsed.parameterCount, handle
	connection.protocol.WritePrepared(connection.lastStatementID, connection.session.ListIntegerParameters(parsed.statement, parsed.parameterCount), fields, connection.getStatus(0))
	return nil
}

func (connection *connection) runStatementCommand(command uint64, arguments *wire.Decoder) error {
	statementID := uint32(arguments.ReadInteger(4))
	switch handle := connection.handles[statementID]; {
	case handle == nil:
		return sqlerror.UnknownStatement.New("Unknown prepared statement handler (%d)", statementID)
	case command == mysql.ComStmtExecute:
		return connection.executePrepared(handle, arguments)
	case command == mysql.ComStmtReset:
		connection.resetStatement(handle)
		connection.writeOK()
		return nil
	case handle.cursor == nil:
		return sqlerror.NoOpenCursor.New("The statement (%d) has no open cursor", statementID)
	default:
		return connection.fetchRows(handle, arguments.ReadInteger(4))
	}
}

func (connection *connection) executePrepared(handle *statementHandle, arguments *wire.Decoder) error {
	parameters, requestsCursor, err := handle.parameters.DecodeExecute(arguments)
	err = cmp.Or(handle.longDataError, err)
	connection.resetStatement(handle)
	if err != nil {
		return err
	}
	parsed, err := connection.parseStatement(handle.key)
	if err != nil {
		return err
	}
	bindings, err := convertParameters(parameters, handle.key.collation, connection.session.GetCollation())
	if err != nil {
		return err
	}
	defer connection.session.EnterDatabase(handle.database)()
	defer connection.session.EnterCollation(parsed.statement, handle.key.collation)()
	writer := connection.newResultWriter(true)
	if !requestsCursor {
		return connection.executeStatement(parsed.statement, bindings, writer)
	}
	handle.cursor = newCursor(&connection.retainedMemory, &connection.server.cursorFiles)
	writer.cursor = handle.cursor
	if err = connection.executeStatement(parsed.statement, bindings, writer); err != nil || writer.columns == nil {
		handle.closeCursor()
	}
	return err
}

func (connection *connection) fetchRows(handle *statementHandle, maxRowCount uint64) error {
	for ; maxRowCount > 0 && handle.cursor.rowCount > 0; maxRowCount-- {
		payload, err := handle.cursor.readRow(connection.encoder.Payload)
		if connection.encoder.Payload = payload; err == nil {
			if connection.protocol.WritePacket(payload); connection.protocol.GetPosition().Offset >= flushBytes {
				err = connection.flushOutput()
			}
		}
		if err != nil {
			handle.closeCursor()
			return err
		}
	}
	flags := uint16(mysql.ServerCursorExists)
	if handle.cursor.rowCount == 0 {
		flags = mysql.ServerCursorLastRowSent
		handle.closeCursor()
	}
	connection.protocol.WriteEndOfRows(connection.getStatus(flags))
	return nil
}

func (connection *connection) appendLongData(arguments *wire.Decoder) {
	handle := connection.handles[uint32(arguments.ReadInteger(4))]
	parameterIndex := int(arguments.ReadInteger(2))
	switch byteCount := int64(len(arguments.Remainder)); {
	case handle == nil || handle.longDataError != nil:
	case arguments.Err != nil || parameterIndex >= handle.parameters.Count:
		handle.longDataError = sqlerror.WrongArguments.New("Long data for parameter index %d, expected less than %d", parameterIndex, handle.parameters.Count)
	case handle.longDataBytes+byteCount > sqlexec.MaxPacketBytes:
		handle.longDataError = errPacketTooLarge
	default:
		if handle.longDataError = connection.retainedMemory.AddBytes(byteCount); handle.longDataError != nil {
			return
		}
		if handle.longDataBytes += byteCount; handle.parameters.LongData == nil {
			handle.parameters.LongData = map[int][]byte{}
		}
		handle.parameters.LongData[parameterIndex] = append(handle.parameters.LongData[parameterIndex], arguments.Remainder...)
	}
}

func (handle *statementHandle) closeCursor() {
	if handle.cursor != nil {
		handle.cursor.discardRows()
		handle.cursor = nil
	}
}

func (connection *connection) resetStatement(handle *statementHandle) {
	handle.closeCursor()
	connection.retainedMemory.ReleaseBytes(handle.longDataBytes)
	handle.parameters.LongData, handle.longDataBytes, handle.longDataError = nil, 0, nil
}

func (connection *connection) closeStatement(statementID uint32) {
	if handle := connection.handles[statementID]; handle != nil {
		connection.resetStatement(handle)
		connection.retainedMemory.ReleaseBytes(int64(handleBytes + len(handle.key.text)))
		delete(connection.handles, statementID)
	}
}
