package gateway

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// flushBytes is how much of a result is held back. Up to this size a failed statement can be
// retried or return its error; the protocol library can only close the connection afterwards.
const (
	flushBytes         = 256 << 10
	valueOverheadBytes = 32
)

// maxBlockRowCount is the most rows whose values are allocated at once.
const maxBlockRowCount = 64

// resultWriter converts one statement's result to the protocol's form and sends it in batches.
type resultWriter struct {
	send    func(*sqltypes.Result) error
	columns sql.Schema
	batch   sqltypes.Result
	// batchBytes approximates the memory of batch.
	batchBytes int
	isFlushed  bool
	// values and text are the unused ends of blocks that the rows of batch share.
	values []sqltypes.Value
	text   []byte
	// scratch is where the engine prints a value.
	scratch [64]byte
}

// WriteOK has no effect on a result that has columns.
func (writer *resultWriter) WriteOK(result types.OkResult) error {
	if writer.columns == nil {
		writer.batch = sqltypes.Result{RowsAffected: result.RowsAffected, InsertID: result.InsertID}
		if result.Info != nil {
			writer.batch.Info = result.Info.String()
		}
	}
	return nil
}

func (writer *resultWriter) StartRows(ctx *sql.Context, columns sql.Schema) {
	writer.columns, writer.batch.Fields = columns, describeFields(ctx, columns)
}

func (writer *resultWriter) WriteRow(ctx *sql.Context, row sql.Row) error {
	columnCount := len(writer.columns)
	if len(writer.values) < columnCount {
		writer.values = make([]sqltypes.Value, columnCount*min(len(writer.batch.Rows)+1, maxBlockRowCount))
	}
	values := writer.values[:columnCount:columnCount]
	writer.values = writer.values[columnCount:]
	for position, column := range writer.columns {
		if row[position] == nil {
			continue
		}
		value, err := column.Type.SQL(ctx, writer.scratch[:0], row[position])
		if err != nil {
			return err
		}
		values[position] = writer.copyFromScratch(value)
		writer.batchBytes += value.Len()
	}
	writer.batch.Rows = append(writer.batch.Rows, values)
	if writer.batchBytes += valueOverheadBytes * len(values); writer.batchBytes < flushBytes {
		return nil
	}
	// A server-side cursor keeps the batch.
	flushed := writer.batch
	writer.batch.Rows, writer.batchBytes, writer.isFlushed = nil, 0, true
	return writer.send(&flushed)
}

// copyFromScratch returns value in memory that the next value does not overwrite.
func (writer *resultWriter) copyFromScratch(value sqltypes.Value) sqltypes.Value {
	length := value.Len()
	if length == 0 || length > len(writer.scratch) {
		return value
	}
	if len(writer.text) < length {
		writer.text = make([]byte, len(writer.scratch)*min(len(writer.batch.Rows)+1, maxBlockRowCount))
	}
	text := writer.text[:length:length]
	writer.text = writer.text[copy(text, value.Raw()):]
	return sqltypes.MakeTrusted(value.Type(), text)
}

func (writer *resultWriter) Reset() bool {
	if !writer.isFlushed {
		*writer = resultWriter{send: writer.send}
	}
	return !writer.isFlushed
}

func (writer *resultWriter) finishResult() error {
	if writer.isFlushed && len(writer.batch.Rows) == 0 {
		return nil
	}
	return writer.send(&writer.batch)
}

func describeFields(ctx *sql.Context, columns sql.Schema) []*query.Field {
	resultCharacterSet := ctx.GetCharacterSetResults()
	fields, storage := make([]*query.Field, len(columns)), make([]query.Field, len(columns))
	for position, column := range columns {
		field := &storage[position]
		fields[position] = field
		field.Name, field.OrgName, field.Table, field.OrgTable = column.Name, column.Name, column.Source, column.Source
		field.Database, field.Type, field.ColumnLength = column.DatabaseSource, column.Type.Type(), column.Type.MaxTextResponseByteLength(ctx)

		field.Charset = uint32(sql.Collation_Default.CharacterSet())
		if types.IsBinaryType(column.Type) {
			field.Charset = uint32(sql.Collation_binary)
		} else if resultCharacterSet != sql.CharacterSet_Unspecified {
			field.Charset = uint32(resultCharacterSet)
		} else if collated, ok := column.Type.(sql.TypeWithCollation); ok {
			field.Charset = uint32(collated.Collation().CharacterSet())
		}
		// The protocol library derives the flags from the type only if there are none.
		_, typeFlags := sqltypes.TypeToMySQL(field.Type)
		field.Flags = uint32(typeFlags) | selectFlag(!column.Nullable, query.MySqlFlag_NOT_NULL_FLAG) |
			selectFlag(column.AutoIncrement, query.MySqlFlag_AUTO_INCREMENT_FLAG) | selectFlag(column.PrimaryKey, query.MySqlFlag_PRI_KEY_FLAG)
		if types.IsDecimal(column.Type) {
			field.Decimals = uint32(column.Type.(sql.DecimalType).Scale())
		} else if datetime, ok := column.Type.(sql.DatetimeType); ok {
			field.Decimals = uint32(datetime.Precision())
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
