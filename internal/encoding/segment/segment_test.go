package segment

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/rpc/pb"
)

func makeKey(row int) []byte { return binary.BigEndian.AppendUint64([]byte{0, 0, 0, 1}, uint64(row)) }

// writeFile returns a file with the even rows below 2*rowCount, and their tuples. A row has random padding,
// NULL, a number and further padding.
func writeFile(t testing.TB, rowCount int, paddingSizes ...int) ([]byte, [][]byte) {
	var writer Writer
	var tuples [][]byte
	random := rand.NewChaCha8([32]byte{})
	for row := range rowCount {
		var fields [][]byte
		for _, sizeBytes := range paddingSizes {
			fields = append(fields, make([]byte, sizeBytes))
			_, _ = random.Read(fields[len(fields)-1])
		}
		fields = slices.Insert(fields, 1, nil, makeKey(row*7))
		require.NoError(t, writer.Add(makeKey(2*row), fields))
		var tuple []byte
		for _, field := range fields {
			tuple = keys.AppendField(tuple, field)
		}
		tuples = append(tuples, tuple)
	}
	return writer.Finish(), tuples
}

// readVersion2File returns what release 22dcf4d wrote for writeFile(600, 3), if name is narrow, or (600, 130).
func readVersion2File(t testing.TB, name string) []byte {
	file, err := os.ReadFile("testdata/version2-" + name + ".segment")
	require.NoError(t, err)
	return file
}

var wholeSpan = &pb.Span{EndKey: []byte{0xff}}

// getTuple returns nil for a missing row.
func getTuple(reader *Reader, key []byte) ([]byte, error) {
	cursor := reader.OpenCursor()
	defer cursor.Close()
	var row packedrow.Row
	if err := cursor.MergeKey(&row, key); err != nil || row.Kind != packedrow.Whole {
		return nil, err
	}
	return row.AppendTuple(nil), nil
}

// scanFields returns the projected tuples up to any error.
func scanFields(reader *Reader, fieldIndexes ...uint32) (tuples [][]byte, err error) {
	reader = reader.SelectFields(fieldIndexes)
	cursor := reader.OpenCursor()
	defer cursor.Close()
	cursor.StartSpan(wholeSpan, BulkScan)
	err = cursor.ReadProjectedBlocks(0, reader.GetBlockCount(), fieldIndexes, func(_ int, encoded []byte) error {
		var rows block.Rows
		err := block.Decode(&rows, encoded)
		for row := 0; err == nil && row < rows.Len(); row++ {
			tuples = append(tuples, rows.AppendTuple(nil, row))
		}
		return err
	})
	return tuples, err
}

type countingReader struct {
	io.ReaderAt
	readCount, byteCount int
}

func (reader *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	reader.readCount++
	reader.byteCount += len(buffer)
	return reader.ReaderAt.ReadAt(buffer, offset)
}

func TestEveryLayoutReturnsItsRows(t *testing.T) {
	for name, test := range map[string]struct {
		rowCount     int
		paddingSizes []int
		version2Name string
	}{
		"empty":                 {0, []int{0}, ""},
		"narrow":                {1500, []int{3}, ""},
		"wide":                  {1500, []int{2000}, ""},
		"wide with one group":   {1500, []int{500, 0, 100, 400}, ""},
		"wide with four groups": {1500, []int{300, 301, 302, 303, 304}, ""},
		"rows above a block":    {5, []int{100_000}, ""},
		"narrow of version 2":   {600, []int{3}, "narrow"},
		"wide of version 2":     {600, []int{130}, "wide"},
	} {
		t.Run(name, func(t *testing.T) {
			file, tuples := writeFile(t, test.rowCount, test.paddingSizes...)
			if test.version2Name != "" {
				file = readVersion2File(t, test.version2Name)
			}
			reader, err := Open(bytes.NewReader(file), int64(len(file)))
			require.NoError(t, err)
			require.NoError(t, reader.VerifyChecksums())
			require.Equal(t, test.version2Name == "wide", reader.IsOutdated())
			for row := range 2*test.rowCount + 1 {
				var expected []byte
				if row%2 == 0 && row < 2*test.rowCount {
					expected = tuples[row/2]
				}
				actual, err := getTuple(reader, makeKey(row))
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
			scanned, err := scanFields(reader, []uint32{0, 1, 2, 3, 4, 5, 6}[:2+len(test.paddingSizes)]...)
			require.NoError(t, err)
			require.Equal(t, tuples, scanned)
		})
	}
}

func TestWideFileBoundsTheReadsOfScansAndRows(t *testing.T) {
	const rowCount, maxKeyBytesPerRow = 2000, 2
	for name, test := range map[string]struct {
		paddingSizes                    []int
		maxSizePercent, maxRowReadCount int
	}{
		"one long field":        {[]int{3000, 20, 100}, 106, 1},
		"two long fields":       {[]int{1500, 1500, 20}, 103, 2},
		"several long fields":   {[]int{160, 1020, 300, 480, 640, 95, 95, 60, 60, 60}, 120, 4},
		"long and short fields": {append(slices.Repeat([]int{40}, 20), 400), 170, 2},
		"only short fields":     {slices.Repeat([]int{55}, 60), 203, 1},
	} {
		t.Run(name, func(t *testing.T) {
			file, tuples := writeFile(t, rowCount, test.paddingSizes...)
			require.Less(t, len(file), rowCount*len(tuples[0])*test.maxSizePercent/100)
			counter := &countingReader{ReaderAt: bytes.NewReader(file)}
			reader, err := Open(counter, int64(len(file)))
			require.NoError(t, err)
			require.Equal(t, 1, counter.readCount)

			for fieldIndex := range uint32(len(test.paddingSizes) + 2) {
				counter.byteCount = 0
				scanned, err := scanFields(reader, fieldIndex)
				require.NoError(t, err)
				var fields [][]byte
				for row, tuple := range tuples {
					fields, _ = keys.SplitTuple(fields[:0], tuple)
					require.True(t, bytes.Equal(keys.AppendField(nil, fields[fieldIndex]), scanned[row]), "field_index=%d row=%d", fieldIndex, row)
				}
				require.LessOrEqual(t, counter.byteCount, rowCount*(2*len(fields[fieldIndex])+maxKeyBytesPerRow), "field_index=%d", fieldIndex)
			}

			counter.readCount, counter.byteCount = 0, 0
			_, err = getTuple(reader, makeKey(rowCount))
			require.NoError(t, err)
			require.LessOrEqual(t, counter.readCount, test.maxRowReadCount)
			require.Less(t, counter.byteCount, 2*maxPackedBlockBytes)
		})
	}
}

func TestGroupColumnsKeepNullsEmptyValuesAndNumbers(t *testing.T) {
	for _, omitsGroupFields := range []bool{false, true} {
		writer, random := Writer{OmitsGroupFields: omitsGroupFields}, rand.NewChaCha8([32]byte{})
		var expected [][]byte
		for row := range 1200 {
			fields := [][]byte{makeKey(row), make([]byte, 900), make([]byte, 3000), make([]byte, 800)}
			for _, field := range fields[1:] {
				_, _ = random.Read(field)
			}
			fields[2] = [][]byte{fields[2], nil, {}, binary.BigEndian.AppendUint64(nil, uint64(row))}[row%4]
			require.NoError(t, writer.Add(makeKey(row), fields))
			expected = append(expected, keys.AppendField(keys.AppendField(keys.AppendField(nil, fields[0]), fields[2]), fields[3]))
		}
		file := writer.Finish()
		reader, err := Open(bytes.NewReader(file), int64(len(file)))
		require.NoError(t, err)
		require.Equal(t, omitsGroupFields, reader.SelectFields([]uint32{0, 2, 3}) == reader)
		scanned, err := scanFields(reader, 0, 2, 3)
		require.NoError(t, err)
		require.Equal(t, expected, scanned)
	}
}

func TestAddRowsWritesTheFileOfAdd(t *testing.T) {
	for _, maxFieldBytes := range []int{1, 40, 3000} {
		var byRow, byBatch Writer
		var batch block.Rows
		for index := range 2000 {
			fields := [][]byte{makeKey(index), bytes.Repeat([]byte{byte(index)}, index*7919%maxFieldBytes), nil}
			require.NoError(t, byRow.Add(makeKey(index), fields))
			if batch.AppendRow(makeKey(index), fields); index%700 == 0 {
				require.NoError(t, byBatch.AddRows(&batch))
				batch.Reset()
			}
		}
		require.NoError(t, byBatch.AddRows(&batch))
		require.True(t, bytes.Equal(byRow.Finish(), byBatch.Finish()), "max_field_bytes=%d", maxFieldBytes)
	}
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
	file, _ := writeFile(t, 5, 200, 50, 150)
	for offset := range file {
		corrupted := slices.Clone(file)
		corrupted[offset] ^= 0x10
		reader, err := Open(bytes.NewReader(corrupted), int64(len(file)))
		if err == nil {
			err = reader.VerifyChecksums()
		}
		require.ErrorIs(t, err, block.ErrCorrupt, "offset=%d", offset)
	}
}

func BenchmarkGet(b *testing.B) {
	file, _ := writeFile(b, 100_000, 8)
	reader, err := Open(bytes.NewReader(file), int64(len(file)))
	require.NoError(b, err)
	for b.Loop() {
		if tuple, _ := getTuple(reader, makeKey(2*rand.IntN(100_000))); tuple == nil {
			b.Fatal("row not found")
		}
	}
}
