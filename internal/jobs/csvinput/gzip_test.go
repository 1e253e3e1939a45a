package csvinput

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func compressMembers(t *testing.T, text []byte, level, memberBytes int) []byte {
	var compressed bytes.Buffer
	for member := range slices.Chunk(text, memberBytes) {
		writer, err := gzip.NewWriterLevel(&compressed, level)
		require.NoError(t, err)
		_, _ = writer.Write(member)
		require.NoError(t, writer.Close())
	}
	return compressed.Bytes()
}

// readWithResumes replaces its reader at random rows and offsets. It returns a line of text per record.
func readWithResumes(t *testing.T, input *Input, random *rand.Rand) (text []byte, err error) {
	var points []*pb.GzipResumePoint
	for position := (Position{}); position != input.GetEnd() && err == nil; {
		reader, end, rowLimit := input.NewReader(), input.GetEnd(), 1+random.IntN(20_000)
		reader.ListResumePoints = func() []*pb.GzipResumePoint { return points }
		if random.IntN(2) == 0 && position.Offset < 6<<20 {
			end = Position{Offset: position.Offset + 1 + random.Int64N(1<<20)}
		}
		position, err = reader.visitRecords(t.Context(), position, end, func(record []string, _ []bool, line int) error {
			if rowLimit--; rowLimit < 0 {
				return errStop
			}
			text = fmt.Appendf(text, "%d %q\n", line, record)
			return nil
		})
		if point := reader.GetResumePoint(); point != nil {
			points = append(points, point)
		}
		reader.Close()
	}
	return text, err
}

func TestResumedGzipReaderYieldsEachRecordOnce(t *testing.T) {
	random, text := rand.New(rand.NewPCG(1, 0)), []byte(byteOrderMark+"id,note\n")
	var expected []byte
	for row := 0; len(text) < 8<<20; row++ {
		note := fmt.Sprintf("%x\nnote of row %d, %x", random.Uint64(), row%100, random.Uint64())
		text, expected = fmt.Appendf(text, "%d,\"%s\"\n", row, note), fmt.Appendf(expected, "%d %q\n", 2*row+2, []string{fmt.Sprint(row), note})
	}
	for _, test := range []struct{ level, memberBytes int }{{gzip.NoCompression, 1 << 30}, {gzip.BestSpeed, 1 << 30}, {6, 3<<20 + 1}, {6, 60_000}} {
		data := compressMembers(t, text, test.level, test.memberBytes)
		input, _, err := makeInput(makeTable(t, "id int", "note text"), Format{}, string(data))
		require.NoError(t, err)
		var lastStartOffset int64
		input.Files[0].OpenRange = func(_ context.Context, offset, _ int64) (io.ReadCloser, error) {
			lastStartOffset = offset
			return io.NopCloser(bytes.NewReader(data[offset:])), nil
		}
		actual, err := readWithResumes(t, input, random)
		require.NoError(t, err, "%+v", test)
		require.True(t, bytes.Equal(expected, actual), "%+v", test)
		require.Greater(t, lastStartOffset, int64(len(data)/2), "%+v: the last reader has decoded most of the file", test)

		// The checksum of the last member covers text that earlier readers have decoded.
		data[len(data)-8]++
		_, err = readWithResumes(t, input, random)
		require.ErrorContains(t, err, "the file is damaged or truncated", "%+v", test)
	}
}
