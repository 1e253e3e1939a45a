package csvinput

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/htmlindex"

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
	var points []*pb.ResumePoint
	for position := (Position{}); position != input.GetEnd() && err == nil; {
		reader, end, rowLimit := input.NewReader(), input.GetEnd(), 1+random.IntN(20_000)
		reader.ListResumePoints = func() []*pb.ResumePoint { return points }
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

// compressFrames writes a skippable frame before each one, as pzstd does.
func compressFrames(t *testing.T, text []byte, frameBytes int, options ...zstd.EOption) []byte {
	var compressed bytes.Buffer
	for frame := range slices.Chunk(text, frameBytes) {
		compressed.WriteString("\x50\x2a\x4d\x18\x04\x00\x00\x00size")
		writer, err := zstd.NewWriter(&compressed, append(options, zstd.WithEncoderLevel(zstd.SpeedFastest))...)
		require.NoError(t, err)
		_, _ = writer.Write(frame)
		require.NoError(t, writer.Close())
	}
	return compressed.Bytes()
}

func TestResumedReaderDecodesFramesAndEncodings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	compressByName := map[string]func([]byte) []byte{
		"none":         func(data []byte) []byte { return data },
		"gzip":         func(data []byte) []byte { return compressMembers(t, data, gzip.BestSpeed, 1<<30) },
		"zstd":         func(data []byte) []byte { return compressFrames(t, data, 300_001) },
		"large window": func(data []byte) []byte { return compressFrames(t, data, 1<<20+1, zstd.WithWindowSize(32<<20)) },
	}
	for _, test := range []struct{ compression, encoding, flag, mark, characters string }{
		{"zstd", "utf-8", "", "", "é😀"},
		{"large window", "utf-8", "", byteOrderMark, "é😀"},
		{"none", "utf-16le", "", byteOrderMark, "é😀"},
		{"gzip", "utf-16be", "", byteOrderMark, "é😀"},
		{"zstd", "utf-16le", "utf-16le", "", "é😀"},
		{"none", "utf-8", "windows-1252", byteOrderMark, "é😀"},
		{"gzip", "windows-1252", "windows-1252", "", "é€"},
		{"none", "shift_jis", "shift_jis", "", "表ｱソ"},
		{"none", "gb18030", "gb18030", "", "表😀"},
		{"none", "iso-2022-jp", "iso-2022-jp", "", "表ソ"},
	} {
		text := []byte(test.mark + "id,note\n")
		var expected []byte
		for row := 0; len(text) < 7<<20; row++ {
			note := fmt.Sprintf("%x\n%s", random.Uint64(), strings.Repeat(test.characters, random.IntN(40)))
			if row%5000 == 4999 {
				note += strings.Repeat("0", 300<<10) // This gives run-length blocks.
			}
			text, expected = fmt.Appendf(text, "%d,\"%s\"\n", row, note), fmt.Appendf(expected, "%d %q\n", 2*row+2, []string{fmt.Sprint(row), note})
		}
		encoding, err := htmlindex.Get(test.encoding)
		require.NoError(t, err)
		data, err := encoding.NewEncoder().Bytes(text)
		require.NoError(t, err)
		data = compressByName[test.compression](data)
		input, _, err := makeInput(makeTable(t, "id int", "note longtext"), Format{Encoding: test.flag}, string(data))
		require.NoError(t, err)
		var lastStartOffset int64
		input.Files[0].OpenRange = func(_ context.Context, offset, _ int64) (io.ReadCloser, error) {
			lastStartOffset = offset
			return io.NopCloser(bytes.NewReader(data[offset:])), nil
		}
		actual, err := readWithResumes(t, input, random)
		require.NoError(t, err, "%+v", test)
		require.True(t, bytes.Equal(expected, actual), "%+v", test)
		if test.encoding != "iso-2022-jp" {
			require.Greater(t, lastStartOffset, int64(len(data)/4), "%+v: the last reader has decoded most of the file", test)
		}
		if test.compression == "zstd" {
			data[len(data)-1]++
			_, err = readWithResumes(t, input, random)
			require.ErrorContains(t, err, "the file is damaged or truncated", "%+v", test)
		}
	}
}
