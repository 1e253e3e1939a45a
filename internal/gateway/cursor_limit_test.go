package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/sqlengine/sqlmemory"
)

func TestCursorsShareTheFileLimit(t *testing.T) {
	const rowCount = 4
	t.Setenv("TMPDIR", t.TempDir())
	files := &sqlmemory.Budget{LimitBytes: rowCount * maxCursorBufferBytes}
	row := make([]byte, maxCursorBufferBytes-rowLengthBytes)
	openCursor := func() *cursor {
		opened := newCursor(&sqlmemory.Account{Budget: &sqlmemory.Budget{}}, files)
		t.Cleanup(opened.discardRows)
		return opened
	}
	first, second, third := openCursor(), openCursor(), openCursor()
	for index := range byte(rowCount) {
		row[0] = index
		require.NoError(t, first.appendRow(row))
	}
	require.ErrorContains(t, second.appendRow(row), "The gateway's cursors exceed 4194304 bytes")
	for index := range byte(rowCount) {
		payload, err := first.readRow(nil)
		require.NoError(t, err)
		require.Equal(t, index, payload[0])
	}
	first.discardRows()
	require.NoError(t, third.appendRow(row))
}
