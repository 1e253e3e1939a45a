package csvinput

import (
	"bufio"
	"context"
	"io"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestRecordHasLimitedFieldCount(t *testing.T) {
	table, delimiters := makeTable(t, "id int", "note longtext"), strings.Repeat(",", maxFieldCount-2)
	for _, format := range []Format{{}, {HasNoQuotes: true}, {Backslash: backslashEscape}} {
		rows, err := importRows(t, table, format, "id,note\n1,a\n2,b"+delimiters+"\n3,c\n")
		require.NoError(t, err)
		require.Len(t, rows, 3)
		_, err = importRows(t, table, format, "id,note\n1,a\n2,b,"+delimiters+"\n3,c\n")
		require.ErrorContains(t, err, "0.csv, line 3: the record has more than 65536 fields")
		_, err = importRows(t, table, format, "id,note\nx,a\n2,b,"+delimiters+"\n")
		require.ErrorContains(t, err, "0.csv, line 2")
	}
	rows, err := importRows(t, table, Format{}, "id,note\n1,\""+delimiters+"\n"+delimiters+"\"\n")
	require.NoError(t, err)
	require.Len(t, rows, 1)
}

// encodeRawFrame returns a zstd frame without a content size, as one from a pipe.
func encodeRawFrame(text string, windowLog byte) string {
	return "\x28\xb5\x2f\xfd\x00" + string([]byte{(windowLog - 10) << 3, byte(len(text)<<3 | 1), byte(len(text) >> 5), 0}) + text
}

func TestLargeZstdWindowReservesMemoryOrIsRejected(t *testing.T) {
	// The first frame exceeds a small window, and the text that decides the layout.
	rows := "id,note\n" + strings.Repeat("1,"+strings.Repeat("a", 97)+"\n", 100_000)
	encoder, err := zstd.NewWriter(nil, zstd.WithWindowSize(1<<20))
	require.NoError(t, err)
	for prefix, prefixRowCount := range map[string]int{encodeRawFrame("id,note\n", 20): 0, string(encoder.EncodeAll([]byte(rows), nil)): 100_000} {
		for windowLog, expectedCallCount := range map[byte]int{23: 0, 24: 1, 27: 1, 28: 0} {
			data := prefix + encodeRawFrame("2,b\n", windowLog) + encodeRawFrame("3,c\n", 20)
			input, schema, err := makeInput(makeTable(t, "id int", "note text"), Format{}, data, data)
			require.NoError(t, err)
			encoder, output, callCount := input.NewEncoder(schema), &sortingOutput{checkpointRowCount: 1 << 30}, 0
			encoder.OnLargeRecord = func(context.Context) error {
				callCount++
				return nil
			}
			_, err = encoder.EncodeRows(t.Context(), Position{}, input.GetEnd(), output)
			require.NoError(t, err)
			require.Equal(t, expectedCallCount, callCount, "window_log=%d", windowLog)
			if err := input.CheckFindings(encoder.GetFindings()); windowLog > 27 {
				require.ErrorContains(t, err, "0.csv: the zstd window exceeds 128 MiB")
			} else {
				require.NoError(t, err)
				require.Equal(t, 2*(prefixRowCount+2), output.rowCount, "window_log=%d", windowLog)
			}
			encoder.Close()
		}
	}
}

func TestUploadDecodesWindowAboveLimitOfWorkers(t *testing.T) {
	text, err := DecompressStream(bufio.NewReader(strings.NewReader(encodeRawFrame("1,a\n", 28))))
	require.NoError(t, err)
	data, err := io.ReadAll(text)
	require.NoError(t, err)
	require.Equal(t, "1,a\n", string(data))
}
