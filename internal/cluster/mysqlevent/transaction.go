package mysqlevent

import (
	"encoding/binary"
	"io"
	"iter"
)

const (
	// serverVersion is that of the MySQL release whose formats these are.
	serverVersion, serverVersionNumber = "8.4.2-rangefill", 80402
	// maxRowsEventBytes is MySQL's binlog_row_event_max_size. A longer row has an event of its own.
	maxRowsEventBytes = 8192
	// flushBytes is the size from which WriteTransaction writes its buffer.
	flushBytes = 256 << 10

	// The offsets of fields in the event of a GTID.
	numberOffset, dependencyOffset, transactionLengthOffset = headerBytes + 17, headerBytes + 26, headerBytes + 50

	rowsFlagsOffset = headerBytes + 6
	// The flags of a rows event.
	rowsFlagStatementEnd, rowsFlagNoForeignKeyChecks = 1, 2
)

// RowChange is the effect of a transaction on one row.
type RowChange struct {
	Table *Table
	Key   []byte
	// Before and After are whole tuples of Table. nil means that the row does not exist.
	Before, After []byte
}

// Encoder writes the transactions of one log, in their order. The zero value is ready, and serves one goroutine.
type Encoder struct {
	eventWriter
	fields       [][]byte
	dependencies dependencyTracker

	// These describe the open transaction. table is nil before its first rows event.
	output     io.Writer
	hasFlushed bool
	table      *Table
	rowsType   Type
}

// WriteTransaction writes the events of changes in bounded memory, and nothing if no row has changed. Each write has whole events.
// It iterates several times over changes, which have distinct keys, keep their order, and are best grouped by table.
// A change is valid only until the next one.
func (encoder *Encoder) WriteTransaction(output io.Writer, header Header, changes iter.Seq[RowChange]) error {
	if cap(encoder.buffer) > 2*flushBytes {
		encoder.buffer = nil
	}
	encoder.eventWriter, encoder.output, encoder.hasFlushed, encoder.table = newEventWriter(encoder.buffer[:0], header), output, false, nil
	encoder.dependencies.startTransaction()
	encoder.addGTID(header, false)
	encoder.addQuery(flagSuppressUse, beginStatusVariables, "", "BEGIN")
	if err := encoder.addOrderedRows(changes); err != nil || encoder.table == nil {
		return err
	}
	encoder.finishRows(true)
	encoder.startEvent(typeXID, 0)
	encoder.addInteger(header.Number, 8)
	encoder.finishEvent()
	// A GTID event that has left the buffer keeps the length 0, which means unknown, and the dependency on its predecessor.
	if dependency := encoder.dependencies.finishTransaction(header.Number, encoder.hasFlushed); !encoder.hasFlushed {
		encoder.setTransactionLength(0)
		binary.LittleEndian.PutUint64(encoder.buffer[dependencyOffset:], dependency)
	}
	_, err := output.Write(encoder.buffer)
	return err
}

// addRow continues the open rows event, or starts another. Consecutive rows of one table form one statement.
// A row that isOrdered after earlier ones starts an event: without a primary key, a replica applies the rows of one in the order of its scan.
func (encoder *Encoder) addRow(rowsType Type, row RowChange, isOrdered bool) (err error) {
	if isOrdered || row.Table != encoder.table || rowsType != encoder.rowsType || len(encoder.buffer)-encoder.eventStart+len(row.Before)+len(row.After) > maxRowsEventBytes {
		err = encoder.startRows(rowsType, row.Table)
	}
	if rowsType != typeWriteRows && err == nil {
		encoder.buffer, err = encoder.appendRow(encoder.buffer, row.Table, row.Key, row.Before)
	}
	if rowsType != typeDeleteRows && err == nil {
		encoder.buffer, err = encoder.appendRow(encoder.buffer, row.Table, row.Key, row.After)
	}
	return err
}

func (encoder *Encoder) finishRows(isStatementEnd bool) {
	if isStatementEnd {
		encoder.buffer[encoder.eventStart+rowsFlagsOffset] |= rowsFlagStatementEnd
	}
	encoder.finishEvent()
}

func (encoder *Encoder) startRows(rowsType Type, table *Table) error {
	if encoder.table != nil {
		encoder.finishRows(table != encoder.table)
	}
	if len(encoder.buffer) >= flushBytes {
		if _, err := encoder.output.Write(encoder.buffer); err != nil {
			return err
		}
		encoder.buffer, encoder.hasFlushed = encoder.buffer[:0], true
	}
	if table != encoder.table {
		encoder.startEvent(typeTableMap, 0)
		encoder.addBytes(table.tableMap...)
		encoder.finishEvent()
	}
	encoder.table, encoder.rowsType = table, rowsType
	encoder.startEvent(rowsType, 0)
	encoder.addInteger(table.id, 6)
	// The rows that a foreign key has changed are in the log, so a replica must not change them again.
	encoder.addInteger(rowsFlagNoForeignKeyChecks, 2)
	const extraDataBytes = 2
	encoder.addInteger(extraDataBytes, 2)
	encoder.buffer = appendPackedInteger(encoder.buffer, len(table.columns))
	encoder.addBytes(table.columnBitmap...)
	if rowsType == typeUpdateRows {
		encoder.addBytes(table.columnBitmap...)
	}
	return nil
}

func (encoder *Encoder) appendRow(destination []byte, table *Table, key, tuple []byte) (_ []byte, err error) {
	if encoder.fields, err = table.codec.SplitTuple(encoder.fields, key, tuple); err != nil {
		return nil, table.describeRowError(key, err)
	}
	nullBitmapStart := len(destination)
	destination = append(destination, make([]byte, len(table.columnBitmap))...)
	for columnIndex := range table.columns {
		if field := encoder.fields[columnIndex]; field == nil {
			destination[nullBitmapStart+columnIndex/8] |= 1 << (columnIndex % 8)
		} else if destination, err = table.columns[columnIndex].appendValue(destination, field); err != nil {
			return nil, table.describeRowError(key, err)
		}
	}
	return destination, nil
}

func (writer *eventWriter) addGTID(header Header, isStatement bool) {
	const logicalClockCode, eightByteMarker = 2, 0xfe
	writer.startEvent(typeGTID, 0)
	writer.addBytes(encodeBool(isStatement))
	writer.addBytes(header.UUID[:]...)
	writer.addInteger(header.Number, 8)
	// The dependency, and the number in the same sequence.
	writer.addBytes(logicalClockCode)
	writer.addInteger(header.Number-1, 8)
	writer.addInteger(header.Number, 8)
	writer.addInteger(uint64(max(header.CommitTime.UnixMicro(), 0)), 7)
	writer.addBytes(eightByteMarker)
	writer.addInteger(0, 8)
	writer.addInteger(serverVersionNumber, 4)
	writer.finishEvent()
}

func (writer *eventWriter) setTransactionLength(start int) {
	binary.LittleEndian.PutUint64(writer.buffer[start+transactionLengthOffset:], uint64(len(writer.buffer)-start))
}

// ReadNumber returns the Header.Number of the event that starts a transaction or a statement, and 0 for any other event.
func ReadNumber(event []byte) uint64 {
	if Type(event[typeOffset]) != typeGTID {
		return 0
	}
	return binary.LittleEndian.Uint64(event[numberOffset:])
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
