package gateway

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	sqlquery "rangefill/internal/gateway/query"
	"rangefill/internal/gateway/wire"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlmemory"
)

// flushBytes is how much of a result is buffered. Up to this size a failed statement can be retried.
const flushBytes = 256 << 10

// resultWriter encodes one statement's result, and sends it or stores it in a cursor.
type resultWriter struct {
	connection *connection
	// start is the position of the output before the result. It is invalid once isFlushed is set.
	start     wire.Position
	isFlushed bool
	// cursor receives the rows, unless it is nil.
	cursor     *cursor
	extraFlags uint16
	columns    sql.Schema
	fields     []*query.Field
	outcome    wire.Outcome
	// scratch is where the engine prints a value.
	scratch [64]byte
}

func (connection *connection) newResultWriter(isBinary bool) *resultWriter {
	connection.encoder.IsBinary = isBinary
	return &resultWriter{connection: connection, start: connection.protocol.GetPosition()}
}

// WriteOK has no effect on a result that has columns.
func (writer *resultWriter) WriteOK(result types.OkResult) error {
	writer.outcome = wire.Outcome{AffectedRowCount: result.RowsAffected, InsertID: result.InsertID}
	if result.Info != nil {
		writer.outcome.Info = result.Info.String()
	}
	return nil
}

func (writer *resultWriter) StartRows(ctx *sql.Context, columns sql.Schema) {
	writer.columns, writer.fields = columns, describeFields(ctx, columns)
	if writer.connection.protocol.WriteResultHeader(writer.fields); writer.cursor == nil {
		writer.connection.protocol.WriteEndOfColumns(writer.connection.getStatus(writer.extraFlags))
	}
}

func (writer *resultWriter) WriteRow(ctx *sql.Context, row sql.Row) error {
	encoder, protocol := &writer.connection.encoder, writer.connection.protocol
	encoder.StartRow(len(writer.columns))
	var memory sqlmemory.Reservation
	defer memory.ReleaseAll(ctx)
	for index, column := range writer.columns {
		if row[index] == nil {
			encoder.AppendNull(index)
			continue
		}
		if number, isFloat := row[index].(float32); isFloat && encoder.IsBinary && writer.fields[index].Type == query.Type_FLOAT32 {
			encoder.AppendBinaryFloat(number)
			continue
		}
		valueType := column.Type
		if _, isFixed := scalar.GetFixedScale(valueType); isFixed && encoder.IsBinary {
			valueType = scalar.GetColumnType(valueType)
		}
		value, err := scalar.FormatResult(ctx, valueType, writer.scratch[:0], row[index])
		if err == nil && len(encoder.Payload)+value.Len() > flushBytes {
			// The value is copied to the payload, and then to the output.
			err = memory.AddBytes(ctx, 2*int64(value.Len()))
		}
		if err != nil {
			return err
		}
		if value.IsNull() {
			encoder.AppendNull(index)
		} else if err := encoder.AppendValue(writer.fields[index].Type, value.Raw()); err != nil {
			return err
		}
	}
	if writer.cursor != nil {
		return writer.cursor.appendRow(encoder.Payload)
	}
	if protocol.WritePacket(encoder.Payload); protocol.GetPosition().Offset < flushBytes {
		return nil
	}
	// The output has up to twice its length as capacity, and waits for the client.
	if err := memory.AddBytes(ctx, 2*flushBytes); err != nil {
		return err
	}
	writer.isFlushed = true
	return writer.connection.flushOutput()
}

func (writer *resultWriter) Reset() bool {
	if writer.isFlushed {
		return false
	}
	if writer.cursor != nil {
		writer.cursor.discardRows()
	}
	writer.connection.protocol.TruncateOutput(writer.start)
	writer.columns, writer.outcome = nil, wire.Outcome{}
	return true
}

func (writer *resultWriter) finishResult() {
	switch protocol, status := writer.connection.protocol, writer.connection.getStatus(writer.extraFlags); {
	case writer.columns == nil:
		protocol.WriteOK(writer.outcome, status)
	case writer.cursor != nil:
		protocol.WriteEndOfRows(writer.connection.getStatus(mysql.ServerCursorExists))
	default:
		protocol.WriteEndOfRows(status)
	}
}

func describeFields(ctx *sql.Context, columns sql.Schema) []*query.Field {
	resultCharacterSet := ctx.GetCharacterSetResults()
	fields, storage := make([]*query.Field, len(columns)), make([]query.Field, len(columns))
	for position, column := range columns {
		field := &storage[position]
		fields[position] = field
		field.Name, field.Table = column.Name, column.Source
		field.OrgTable, field.OrgName = sqlquery.GetOrigin(column)
		field.Database, field.Type, field.ColumnLength = column.DatabaseSource, column.Type.Type(), column.Type.MaxTextResponseByteLength(ctx)
		for _, name := range [...]*string{&field.Name, &field.Table, &field.OrgTable, &field.OrgName, &field.Database} {
			*name = scalar.EncodeMetadata(resultCharacterSet, *name)
		}
		// Drivers take a stored TINYINT of length 1 for a BOOLEAN.
		if number, isNumber := column.Type.(sql.NumberType); isNumber && number.DisplayWidth() == 1 && field.Table != "" {
			field.ColumnLength = 1
		}

		switch collated, isCollated := column.Type.(sql.TypeWithCollation); {
		case types.IsBinaryType(column.Type) || !isCollated && !sqltypes.IsText(field.Type):
			field.Charset = uint32(sql.Collation_binary)
		case resultCharacterSet != sql.CharacterSet_Unspecified:
			// A driver divides the length by the bytes per character, which it knows for the collation that it has chosen.
			if field.Charset = uint32(resultCharacterSet); ctx.GetCollation().CharacterSet() == resultCharacterSet {
				field.Charset = uint32(ctx.GetCollation())
			}
			if text, isText := column.Type.(sql.StringType); isText && field.Type != sqltypes.Text && resultCharacterSet != sql.CharacterSet_binary {
				field.ColumnLength = uint32(text.MaxCharacterLength() * resultCharacterSet.MaxLength())
			}
		case isCollated:
			field.Charset = uint32(collated.Collation().CharacterSet())
		default:
			field.Charset = uint32(sql.Collation_Default.CharacterSet())
		}
		field.Flags = selectFlag(!column.Nullable, query.MySqlFlag_NOT_NULL_FLAG) |
			selectFlag(column.AutoIncrement, query.MySqlFlag_AUTO_INCREMENT_FLAG) | selectFlag(column.PrimaryKey, query.MySqlFlag_PRI_KEY_FLAG)
		if types.IsDecimal(column.Type) {
			field.Decimals = uint32(column.Type.(sql.DecimalType).Scale())
		} else if temporal, ok := column.Type.(interface{ Precision() int }); ok {
			field.Decimals = uint32(temporal.Precision())
		} else if types.IsTimespan(column.Type) {
			field.Decimals = types.MaxDatetimePrecision
		} else if scale, isFixed := scalar.GetFixedScale(column.Type); isFixed {
			field.Decimals = uint32(scale)
		} else if types.IsFloat(column.Type) {
			field.Decimals = unfixedDecimals
		}
	}
	return fields
}

// unfixedDecimals is the protocol's scale of a floating-point column.
const unfixedDecimals = 31

func selectFlag(isSet bool, flag query.MySqlFlag) uint32 {
	if isSet {
		return uint32(flag)
	}
	return 0
}
