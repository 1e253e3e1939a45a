package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/gateway/replication"
	"rangefill/internal/gateway/sqlexec"
	"rangefill/internal/gateway/wire"
	"rangefill/internal/sqlengine/sqlerror"
)

const binlogDumpCommand, registerReplicaCommand, binlogDumpGTIDCommand = 0x12, 0x15, 0x1e

var (
	binlogClientGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "rangefill_gateway_binlog_clients", Help: "Connections that read the binlog."})
	binlogSentBytes   = promauto.NewCounter(prometheus.CounterOpts{Name: "rangefill_gateway_binlog_sent_bytes_total", Help: "Bytes of binlog events sent to clients."})
)

func (connection *connection) registerReplica(arguments *wire.Decoder) error {
	readText := func() string { return string(arguments.ReadBytes(arguments.ReadInteger(1))) }
	replica := sqlexec.Replica{ServerID: uint32(arguments.ReadInteger(4)), Host: readText()}
	// The user and the password.
	_, _ = readText(), readText()
	if replica.Port = uint16(arguments.ReadInteger(2)); arguments.Err != nil {
		return arguments.Err
	}
	err := connection.session.RegisterReplica(connection.ctx, replica)
	if err == nil {
		connection.writeOK()
	}
	return err
}

func decodeDumpRequest(command uint64, arguments *wire.Decoder) (request replication.Request, _ error) {
	const flagNonBlocking = 1
	if request.UsesGTIDs = command == binlogDumpGTIDCommand; !request.UsesGTIDs {
		request.Position = arguments.ReadInteger(4)
	}
	flags, serverID := arguments.ReadInteger(2), arguments.ReadInteger(4)
	if request.StopsAtEnd = flags&flagNonBlocking != 0 || serverID == 0; !request.UsesGTIDs {
		request.FileName = arguments.ReadNullTerminated()
		return request, arguments.Err
	}
	// The file name and the position.
	arguments.ReadBytes(arguments.ReadInteger(4) + 8)
	request.EncodedGTIDs = arguments.ReadBytes(arguments.ReadInteger(4))
	return request, arguments.Err
}

// dumpBinlog runs COM_BINLOG_DUMP or COM_BINLOG_DUMP_GTID. A replica stops after an error, so a transient one closes the connection instead.
func (connection *connection) dumpBinlog(command uint64, arguments *wire.Decoder) error {
	request, err := decodeDumpRequest(command, arguments)
	if err != nil {
		return err
	}
	binlogClientGauge.Inc()
	defer binlogClientGauge.Dec()
	// A stopping gateway need not wait for the stream.
	connection.isBusy.Store(false)
	switch err := connection.session.DumpBinlog(connection.ctx, request, &eventSink{connection: connection}); {
	case err == nil:
		connection.protocol.WriteEndOfRows(connection.getStatus(0))
	case isFinalDumpError(err):
		return err
	default:
		if !errors.Is(context.Cause(connection.ctx), context.Canceled) {
			slog.Info("ending a stream of the binlog", "connection_id", connection.id, "error", err)
		}
		connection.close()
	}
	return nil
}

func isFinalDumpError(err error) bool {
	sqlError, isSQLError := errors.AsType[*mysql.SQLError](err)
	if !isSQLError {
		return false
	}
	switch sqlerror.Code(sqlError.Num) {
	case sqlerror.FatalBinlogError, sqlerror.MalformedPacket, sqlerror.PrivilegeRequired, sqlerror.AccessDenied:
		return true
	}
	return false
}

// eventSink implements replication.Sink.
type eventSink struct {
	connection *connection
	packet     []byte
}

func (sink *eventSink) WriteEvent(event []byte) {
	sink.packet = append(append(sink.packet[:0], mysql.OKPacket), event...)
	sink.connection.protocol.WritePacket(sink.packet)
}

func (sink *eventSink) FlushEvents() error {
	bufferedBytes := sink.connection.protocol.GetPosition().Offset
	if bufferedBytes == 0 && sink.connection.hasClientDisconnected() {
		sink.connection.close()
		return net.ErrClosed
	}
	binlogSentBytes.Add(float64(bufferedBytes))
	return sink.connection.flushOutput()
}
