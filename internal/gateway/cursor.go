package gateway

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"slices"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

const (
	// maxCursorBufferBytes is the size at which a cursor moves its rows to a temporary file.
	maxCursorBufferBytes = 1 << 20
	// maxCursorFileBytes bounds the temporary files of all cursors of a gateway.
	maxCursorFileBytes = 16 << 30
	rowLengthBytes     = 8
)

// cursor holds the encoded rows of a statement that has ended, as in MySQL, so it shares nothing
// with the session and holds no snapshot. All rows are appended before the first is read.
type cursor struct {
	// rowCount is the number of unread rows.
	rowCount int64
	// The rows, each after its length, are in file and then in buffer. file is unlinked, or nil.
	file   *os.File
	buffer []byte
	reader io.Reader
	memory *sqlmemory.Account
	disk   sqlmemory.Account
}

func newCursor(memory *sqlmemory.Account, files *sqlmemory.Budget) *cursor {
	return &cursor{memory: memory, disk: sqlmemory.Account{Budget: files}}
}

func (cursor *cursor) appendRow(payload []byte) error {
	if err := cursor.memory.AddBytes(int64(rowLengthBytes + len(payload))); err != nil {
		return err
	}
	cursor.buffer = append(binary.LittleEndian.AppendUint64(cursor.buffer, uint64(len(payload))), payload...)
	if cursor.rowCount++; len(cursor.buffer) < maxCursorBufferBytes {
		return nil
	}
	if cursor.disk.AddBytes(int64(len(cursor.buffer))) != nil {
		return sqlerror.TableFull.New("The gateway's cursors exceed %d bytes; read the result without a cursor", cursor.disk.Budget.LimitBytes)
	}
	if err := cursor.spillBuffer(); err != nil {
		return sqlerror.TableFull.New("Cannot store the cursor's rows in the gateway's TMPDIR: %v; read the result without a cursor", err)
	}
	return nil
}

func (cursor *cursor) spillBuffer() (err error) {
	if cursor.file == nil {
		if cursor.file, err = os.CreateTemp("", "rangefill-cursor-"); err != nil {
			return err
		}
		if err := os.Remove(cursor.file.Name()); err != nil {
			return err
		}
	}
	_, err = cursor.file.Write(cursor.buffer)
	cursor.memory.ReleaseBytes(int64(len(cursor.buffer)))
	cursor.buffer = nil
	return err
}

// readRow returns the next row, in the memory of payload if it fits.
func (cursor *cursor) readRow(payload []byte) ([]byte, error) {
	if cursor.reader == nil {
		if cursor.reader = bytes.NewReader(cursor.buffer); cursor.file != nil {
			cursor.reader = io.MultiReader(bufio.NewReader(io.NewSectionReader(cursor.file, 0, cursor.disk.GetUsedBytes())), cursor.reader)
		}
	}
	var length int64
	if err := binary.Read(cursor.reader, binary.LittleEndian, &length); err != nil {
		return nil, err
	}
	cursor.rowCount--
	payload = slices.Grow(payload[:0], int(length))[:length]
	_, err := io.ReadFull(cursor.reader, payload)
	return payload, err
}

// discardRows frees the memory and the file, and leaves an empty cursor.
func (cursor *cursor) discardRows() {
	if cursor.file != nil {
		_ = cursor.file.Close()
	}
	cursor.memory.ReleaseBytes(int64(len(cursor.buffer)))
	cursor.disk.ReleaseAll()
	cursor.rowCount, cursor.file, cursor.buffer, cursor.reader = 0, nil, nil, nil
}
