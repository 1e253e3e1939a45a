package wire

import (
	"errors"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"rangefill/internal/sqlengine/sqlerror"
)

const (
	okHeader    = 0x00
	eofHeader   = 0xfe
	errorHeader = 0xff
	// maxMessageBytes bounds an error message, which may quote a statement.
	maxMessageBytes = 4 << 10
)

// Status is the session state that ends every successful reply.
type Status struct {
	Flags, WarningCount uint16
}

// Outcome is the result of a statement without columns.
type Outcome struct {
	AffectedRowCount, InsertID uint64
	Info                       string
}

// WriteOK buffers an OK packet.
func (conn *Conn) WriteOK(outcome Outcome, status Status) { conn.writeOK(okHeader, outcome, status) }

func (conn *Conn) writeOK(header byte, outcome Outcome, status Status) {
	payload := append(make([]byte, 0, 128), header)
	payload = appendLength(appendLength(payload, outcome.AffectedRowCount), outcome.InsertID)
	payload = appendInteger(appendInteger(payload, uint64(status.Flags), 2), uint64(status.WarningCount), 2)
	if outcome.Info != "" {
		payload = appendLengthPrefixed(payload, outcome.Info)
	}
	conn.WritePacket(payload)
}

// WriteError buffers an error packet, which may also follow rows.
func (conn *Conn) WriteError(err error) {
	code, state, message := mysql.ERUnknownError, mysql.SSUnknownSQLState, err.Error()
	if sqlError, ok := errors.AsType[*mysql.SQLError](err); ok {
		code, state, message = sqlError.Num, sqlerror.Code(sqlError.Num).GetState(), sqlError.Message
	}
	conn.WritePacket(append(appendInteger([]byte{errorHeader}, uint64(code), 2), "#"+state+message[:min(len(message), maxMessageBytes)]...))
}

// WriteEndOfRows buffers the last packet of a result set, of COM_STMT_FETCH or of a cursor's columns.
func (conn *Conn) WriteEndOfRows(status Status) {
	if conn.HasCapability(mysql.CapabilityClientDeprecateEOF) {
		conn.writeOK(eofHeader, Outcome{}, status)
	} else {
		conn.WriteEndOfColumns(status)
	}
}

// WriteEndOfColumns buffers the EOF packet that older clients expect after column definitions.
func (conn *Conn) WriteEndOfColumns(status Status) {
	if !conn.HasCapability(mysql.CapabilityClientDeprecateEOF) {
		payload := append(make([]byte, 0, 16), eofHeader)
		conn.WritePacket(appendInteger(appendInteger(payload, uint64(status.WarningCount), 2), uint64(status.Flags), 2))
	}
}

// WriteResultHeader buffers the column count and the column definitions of a result set.
func (conn *Conn) WriteResultHeader(fields []*query.Field) {
	conn.WritePacket(appendLength(make([]byte, 0, 16), uint64(len(fields))))
	for _, field := range fields {
		conn.writeColumn(field)
	}
}

// WriteFieldList buffers the reply to COM_FIELD_LIST, with empty default values.
func (conn *Conn) WriteFieldList(fields []*query.Field, status Status) {
	for _, field := range fields {
		conn.writeColumn(field, 0)
	}
	conn.WriteEndOfRows(status)
}

var (
	parameterField = &query.Field{Name: "?", Type: sqltypes.VarBinary, Charset: mysql.CharacterSetBinary}
	// A driver for a language without integers sends a DOUBLE for any other parameter.
	integerParameterField = &query.Field{Name: "?", Type: sqltypes.Int64, Charset: mysql.CharacterSetBinary}
)

// WritePrepared buffers the reply to COM_STMT_PREPARE. isInteger has one element per parameter.
func (conn *Conn) WritePrepared(statementID uint32, isInteger []bool, fields []*query.Field, status Status) {
	parameterCount := len(isInteger)
	payload := appendInteger(append(make([]byte, 0, 24), okHeader), uint64(statementID), 4)
	payload = appendInteger(appendInteger(payload, uint64(len(fields)), 2), uint64(parameterCount), 2)
	conn.WritePacket(append(payload, 0, 0, 0))
	for position := range parameterCount {
		field := parameterField
		if isInteger[position] {
			field = integerParameterField
		}
		conn.writeColumn(field)
	}
	if parameterCount > 0 {
		conn.WriteEndOfColumns(status)
	}
	for _, field := range fields {
		conn.writeColumn(field)
	}
	if len(fields) > 0 {
		conn.WriteEndOfColumns(status)
	}
}

func (conn *Conn) writeColumn(field *query.Field, suffix ...byte) {
	const fixedFieldBytes = 12
	payload := make([]byte, 0, 256)
	for _, name := range [...]string{"def", field.Database, field.Table, field.OrgTable, field.Name, field.OrgName} {
		payload = appendLengthPrefixed(payload, name)
	}
	typeCode, typeFlags := sqltypes.TypeToMySQL(field.Type)
	payload = appendInteger(appendInteger(append(payload, fixedFieldBytes), uint64(field.Charset), 2), uint64(field.ColumnLength), 4)
	payload = appendInteger(append(payload, byte(typeCode)), uint64(typeFlags)|uint64(field.Flags), 2)
	conn.WritePacket(append(append(payload, byte(field.Decimals), 0, 0), suffix...))
}
