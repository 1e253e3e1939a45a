package segment

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/block"
	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
)

func makeKey(row int) []byte { return binary.BigEndian.AppendUint64([]byte{0, 0, 0, 1}, uint64(row)) }

// writeFile returns a file with the even rows below 2*rowCount, and their tuples.
func writeFile(t testing.TB, rowCount, paddingBytes int) ([]byte, [][]byte) {
	var writer Writer
	var tuples [][]byte
	random := rand.NewChaCha8([32]byte{})
	for row := range rowCount {
		padding := make([]byte, paddingBytes)
		_, _ = random.Read(padding)
		fields := [][]byte{padding, nil, makeKey(row * 7)}
		require.NoError(t, writer.Add(makeKey(2*row), fields))
		tuples = append(tuples, keys.AppendField(keys.AppendField(keys.AppendField(nil, fields[0]), nil), fields[2]))
	}
	return writer.Finish(), tuples
}

type countingReader struct {
	io.ReaderAt
	byteCount int
}

func (reader *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	reader.byteCount += len(buffer)
	return reader.ReaderAt.ReadAt(buffer, offset)
}

func TestGetReturnsRowsOfCopiedBlocks(t *testing.T) {
	for _, size := range []struct{ rowCount, paddingBytes int }{{0, 0}, {1500, 3}, {1500, 2000}} {
		file, tuples := writeFile(t, size.rowCount, size.paddingBytes)
		reader, err := Open(bytes.NewReader(file), int64(len(file)))
		require.NoError(t, err)
		var copier Writer
		require.NoError(t, reader.ReadBlocks(0, reader.GetBlockCount(), func(index int, encoded []byte) error {
			return copier.AddBlock(reader.GetBlock(index), encoded)
		}))
		require.Equal(t, file, copier.Finish())
		for row := range 2*size.rowCount + 1 {
			tuple, isFound, err := reader.Get(makeKey(row))
			require.NoError(t, err)
			require.Equal(t, row%2 == 0 && row < 2*size.rowCount, isFound)
			if isFound {
				require.Equal(t, tuples[row/2], tuple)
			}
		}
	}
}

func TestProjectionSkipsOutOfLineColumns(t *testing.T) {
	file, _ := writeFile(t, 2000, 3000)
	counter := &countingReader{ReaderAt: bytes.NewReader(file)}
	reader, err := Open(counter, int64(len(file)))
	require.NoError(t, err)
	first, end := reader.FindBlocks(&pb.Span{StartKey: makeKey(0), EndKey: makeKey(4000)})
	rowCount := 0
	require.NoError(t, reader.ReadProjectedBlocks(first, end, []uint32{2}, func(_ int, encoded []byte) error {
		var rows block.Rows
		require.NoError(t, block.Decode(&rows, encoded))
		for row := range rows.Len() {
			require.Equal(t, makeKey(7*rowCount), rows.Fields[0].At(row))
			rowCount++
		}
		return nil
	}))
	require.Equal(t, 2000, rowCount)
	require.Less(t, counter.byteCount, len(file)/100)
}

func TestWriterRejectsUnorderedKeys(t *testing.T) {
	var writer Writer
	var batch block.Vector
	batch.Append(makeKey(1))
	require.NoError(t, writer.AddKeys(&batch))
	require.Error(t, writer.AddKeys(&batch))
	require.Error(t, writer.Add(makeKey(0), nil))
	writer.Reset()
	batch.Append(makeKey(1))
	require.Error(t, writer.AddKeys(&batch))
}

func TestReaderDetectsCorruptionOfAnyByte(t *testing.T) {
	file, _ := writeFile(t, 5, 200)
	for offset := range file {
		corrupted := slices.Clone(file)
		corrupted[offset] ^= 0x10
		reader, err := Open(bytes.NewReader(corrupted), int64(len(file)))
		if err == nil {
			var tuple []byte
			if tuple, _, err = reader.Get(makeKey(2)); err == nil {
				t.Fatalf("offset %d: Get returned %d bytes, expected an error", offset, len(tuple))
			}
		}
		require.ErrorIs(t, err, block.ErrCorrupt)
	}
}

func BenchmarkGet(b *testing.B) {
	file, _ := writeFile(b, 100_000, 8)
	reader, err := Open(bytes.NewReader(file), int64(len(file)))
	require.NoError(b, err)
	for b.Loop() {
		if _, isFound, _ := reader.Get(makeKey(2 * rand.IntN(100_000))); !isFound {
			b.Fatal("row not found")
		}
	}
}
