package csvinput

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"rangefill/internal/rpc/pb"
)

func compressGzip(text string) string {
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.HuffmanOnly)
	_, _ = io.WriteString(writer, text)
	writer.Close()
	return compressed.String()
}

func compressZstd(text string) string { return string(zstd.EncodeTo(nil, []byte(text))) }

var storedForms = []func(text string) string{
	func(text string) string { return text },
	func(text string) string { return byteOrderMark + text },
	func(text string) string {
		encoded, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(text)
		return encoded
	},
	func(text string) string { return compressGzip(text[:len(text)/2]) + compressGzip(text[len(text)/2:]) },
	compressZstd,
}

// The values resemble rows, so that a wrong boundary would go unnoticed by the parser.
func TestEveryDivisionYieldsEachRowOnce(t *testing.T) {
	table := makeTable(t, "id int", "number int", "value text")
	table.Columns[0].IsAutoIncrement = true
	valueParts := rapid.SliceOfN(rapid.SampledFrom([]string{"\n", "\n7,x\n", `"`, `\`, ",", "é", "text"}), 0, 6)
	rapid.Check(t, func(draw *rapid.T) {
		format, encodeValue := Format{Backslash: backslashLiteral}, func(value string) string { return `"` + strings.ReplaceAll(value, `"`, `""`) + `"` }
		if rapid.Bool().Draw(draw, "is_escaped") {
			format.Backslash, encodeValue = backslashEscape, strings.NewReplacer(`\`, `\\`, "\n", "\\\n", ",", `\,`, `"`, `\"`).Replace
		}
		var contents, expected []string
		for range rapid.IntRange(1, 3).Draw(draw, "file_count") {
			text := rapid.SampledFrom([]string{"", "5\" disks\n\n"}).Draw(draw, "title") + "number,value"
			for number := range rapid.IntRange(0, 30).Draw(draw, "row_count") {
				value := strings.Join(valueParts.Draw(draw, "value"), "")
				text += fmt.Sprintf("%s%d,%s", rapid.SampledFrom([]string{"\n", "\n\n", "\nnumber,value\n"}).Draw(draw, "separator"), number, encodeValue(value))
				expected = append(expected, fmt.Sprintf("%d|%d|%s", len(expected)+1, number, value))
			}
			text += rapid.SampledFrom([]string{"", "\n"}).Draw(draw, "ending")
			contents = append(contents, storedForms[rapid.IntRange(0, len(storedForms)-1).Draw(draw, "form")](text))
		}
		input, schema, err := makeInput(table, format, contents...)
		require.NoError(draw, err)
		rows, err := importDivided(t, input, schema, division{
			rapid.Int64Range(1, 200).Draw(draw, "piece_bytes"), rapid.IntRange(1, 200).Draw(draw, "chunk_bytes"), rapid.IntRange(1, 9).Draw(draw, "checkpoint_row_count"),
		})
		require.NoError(draw, err)
		require.Equal(draw, expected, rows)
	})
}

func TestFirstBadRecordIsNamed(t *testing.T) {
	rows := strings.Repeat("\"a\nb\",1\n", 50)
	for badRow, expectedError := range map[string]string{"c,x\n": "0.csv, line 102, column 2 (number)", "5\" disk,1\n": `0.csv, line 102: bare "`} {
		for _, storeText := range storedForms {
			table := makeTable(t, "id int", "value text", "number int")
			table.Columns[0].IsAutoIncrement = true
			_, err := importRows(t, table, Format{}, storeText("value,number\n"+rows+badRow+rows+badRow+rows), "no header")
			require.ErrorContains(t, err, expectedError)
		}
	}
}

func TestDamagedCompressedFileIsRejected(t *testing.T) {
	var text strings.Builder
	for id := 0; text.Len() < 2*detectionBytes; id++ {
		fmt.Fprintf(&text, "%d,%0500d\n", id, rand.Uint64())
	}
	for _, stored := range []string{compressGzip(text.String()), compressZstd(text.String())} {
		for _, length := range []int{6, 100, len(stored) * 3 / 4, len(stored) - 1} {
			input, schema, err := makeInput(makeTable(t, "id int", "value text"), Format{}, stored[:length])
			require.NoError(t, err)
			_, err = importDivided(t, input, schema, division{int64(length / 2), defaultChunkBytes, 1000})
			require.ErrorContains(t, err, "0.csv: the file is damaged or truncated", "length=%d", length)
		}
	}
}

func TestBrokenRequestIsResumedOrReported(t *testing.T) {
	errReset := errors.New("connection reset")
	for _, storeText := range storedForms {
		for _, isResumable := range []bool{true, false} {
			stored := storeText("id\n1\n2\n3\n")
			input, schema, err := makeInput(makeTable(t, "id int"), Format{}, stored)
			require.NoError(t, err)
			input.Files[0].OpenRange = func(_ context.Context, offset, _ int64) (io.ReadCloser, error) {
				if !isResumable && int(offset) == len(stored)-1 {
					return io.NopCloser(iotest.ErrReader(errReset)), nil
				}
				return io.NopCloser(io.MultiReader(strings.NewReader(stored[offset:offset+1]), iotest.ErrReader(errReset))), nil
			}
			rows, err := importDivided(t, input, schema, division{1 << 20, 4, 2})
			if isResumable {
				require.NoError(t, err)
				require.Equal(t, []string{"1", "2", "3"}, rows)
			} else {
				require.Equal(t, errReset, err)
			}
		}
	}
}

func TestShiftedBoundaryIsRejected(t *testing.T) {
	input, schema, err := makeInput(makeTable(t, "id int"), Format{}, "id\n100\n200\n")
	require.NoError(t, err)
	encoder := input.NewEncoder(schema)
	defer encoder.Close()
	_, err = encoder.EncodeRows(t.Context(), Position{}, Position{Offset: 8, LineCount: 2}, &sortingOutput{checkpointRowCount: 9})
	require.NoError(t, err)
	require.Contains(t, encoder.GetFindings().Error, "the file has changed")
}

// BenchmarkEncodeRows measures the conversion of one row with two indexes.
func BenchmarkEncodeRows(b *testing.B) {
	for name, amount := range map[string]string{"bigint": "%d", "decimal(12,2)": "%d.25", "double": "%d.25", "varchar(40)": "user%d@example.com", "text": `"a, %d"`} {
		b.Run(name, func(b *testing.B) {
			table := makeTable(b, "id bigint", "customer_id bigint", "created_at datetime(6)", "status int", "amount "+name)
			table.Indexes = []*pb.Index{{KeyspaceId: 2, Parts: []*pb.KeyPart{{ColumnIndex: 1}, {ColumnIndex: 2}}}, {KeyspaceId: 3, Parts: []*pb.KeyPart{{ColumnIndex: 3}}}}
			var contents strings.Builder
			for _, id := range rand.Perm(b.N) {
				fmt.Fprintf(&contents, "%d,%d,2026-03-%02d 10:%02d:00.%06d,%d,"+amount+"\n", id, id*7919%1000003, 1+id%28, id%60, id%1000000, id%5, id%99991)
			}
			input, schema, err := makeInput(table, Format{}, contents.String())
			require.NoError(b, err)
			encoder, output := input.NewEncoder(schema), &sortingOutput{checkpointRowCount: 20_000}
			b.ResetTimer()
			for position := (Position{}); position != input.GetEnd(); output.Reset() {
				position, err = encoder.EncodeRows(b.Context(), position, input.GetEnd(), output)
				require.NoError(b, err)
			}
			require.Equal(b, b.N, output.rowCount)
		})
	}
}
