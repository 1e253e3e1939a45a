package block

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// makeColumn draws values whose shape selects any of the encodings and any bit width.
func makeColumn(random *rand.Rand, count int) [][]byte {
	width, isVariable, hasNulls := random.IntN(80), random.IntN(3) == 0, random.IntN(3) == 0
	spreadBits, step := random.IntN(65), uint64(random.IntN(3))*random.Uint64()>>random.IntN(64)
	divisor, symbolCount := []int64{0, 0, 1000, -7}[random.IntN(4)], []byte{0, 0, 10, 16, 17}[random.IntN(5)]
	isLeftAligned := random.IntN(2) == 0
	values := make([][]byte, count)
	for row := range values {
		if hasNulls && random.IntN(4) == 0 {
			continue
		}
		value := []byte{}
		for len(value) < width+8 {
			value = binary.BigEndian.AppendUint64(value, uint64(row)*step+random.Uint64()>>(64-spreadBits))
		}
		if divisor != 0 {
			// The last integer follows the one before it, up to an error.
			predictor := binary.BigEndian.Uint64(value[len(value)-8:])
			value = binary.BigEndian.AppendUint64(value, uint64(int64(predictor)/divisor)+random.Uint64N(1000))
		}
		if symbolCount != 0 {
			for offset := range value[:len(value)/2] {
				value[offset] = '0' + value[offset]%symbolCount
			}
			// A rare byte is missing from the sampled alphabet.
			if random.IntN(500) == 0 {
				value[random.IntN(len(value))] = 'z'
			}
		}
		values[row] = value[len(value)-width:]
		if isVariable {
			values[row] = value[len(value)-width-random.IntN(8):]
			if isLeftAligned {
				values[row] = value[:len(values[row])]
			}
		}
	}
	return values
}

func makeRows(random *rand.Rand, rowCount, fieldCount int) (*Rows, [][][]byte) {
	columns := make([][][]byte, 1+fieldCount)
	rows := &Rows{Fields: make([]Vector, fieldCount)}
	for index := range columns {
		columns[index] = makeColumn(random, rowCount)
	}
	for row := range rowCount {
		var fields [][]byte
		for _, column := range columns[1:] {
			fields = append(fields, column[row])
		}
		rows.AppendRow(columns[0][row], fields)
	}
	return rows, columns
}

func getColumns(rows *Rows) [][][]byte {
	var columns [][][]byte
	for _, vector := range append([]Vector{rows.Keys}, rows.Fields...) {
		values := make([][]byte, vector.Len())
		for index := range values {
			values[index] = vector.At(index)
		}
		columns = append(columns, values)
	}
	return columns
}

func TestDecodeReturnsEncodedRows(t *testing.T) {
	var decoded Rows
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		rows, expected := makeRows(random, rapid.IntRange(0, 400).Draw(t, "row_count"), 20)
		encoded := Encode(nil, rows)
		require.NoError(t, Decode(&decoded, encoded))
		require.Equal(t, expected, getColumns(&decoded))

		var layout Layout
		require.NoError(t, layout.Parse(encoded))
		layout.Columns = []Column{layout.Columns[0], layout.Columns[8], layout.Columns[3]}
		require.NoError(t, Decode(&decoded, layout.Append(nil)))
		require.Equal(t, [][][]byte{expected[0], expected[8], expected[3]}, getColumns(&decoded))
	})
}

func TestAppendKeysKeepsEarlierKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var actual Rows
		expected := [][]byte{}
		for range 4 {
			rows, columns := makeRows(random, random.IntN(100), 0)
			require.NoError(t, AppendKeys(&actual.Keys, Encode(nil, rows)))
			from := random.IntN(rows.Len() + 1)
			actual.Keys.AppendRange(&rows.Keys, from, rows.Len())
			expected = slices.Concat(expected, columns[0], columns[0][from:])
			removedCount := random.IntN(len(expected) + 1)
			actual.Keys.RemovePrefix(removedCount)
			expected = append([][]byte{}, expected[removedCount:]...)
			require.Equal(t, expected, getColumns(&actual)[0])
		}
	})
}

func TestEncodedSizeIsNearEntropy(t *testing.T) {
	const rowCount = 512
	random := rand.New(rand.NewPCG(5, 6))
	appendTimeAndID := func(key []byte, timeMask uint64) []byte {
		id := random.Uint64N(1 << 27)
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, (id<<13+random.Uint64N(1<<21))^timeMask), id)
	}
	for name, test := range map[string]struct {
		makeKey     func(row int) []byte
		entropyBits int
	}{
		"id that follows a time":            {func(int) []byte { return appendTimeAndID(nil, 0) }, 48},
		"id that follows a descending time": {func(int) []byte { return appendTimeAndID(nil, 1<<64-1) }, 48},
		"repeated text before integers": {func(row int) []byte {
			return appendTimeAndID(fmt.Appendf(nil, "%d@example.com\x00", row/40), 0)
		}, 48},
		"hexadecimal text": {func(int) []byte { return fmt.Appendf(nil, "%016x-%016x", random.Uint64(), random.Uint64()) }, 128},
	} {
		t.Run(name, func(t *testing.T) {
			var rows Rows
			for row := range rowCount {
				rows.Keys.Append(test.makeKey(row))
			}
			require.Less(t, 8*len(Encode(nil, &rows))/rowCount, test.entropyBits+12)
		})
	}
}

// makeSortedRows returns keys of groupCount groups, each with ascending random integers of spreadBits.
func makeSortedRows(random *rand.Rand, rowCount, groupCount, spreadBits int) *Rows {
	sorted, base := make([][]byte, rowCount), random.Uint64()
	for row := range sorted {
		sorted[row] = binary.BigEndian.AppendUint64([]byte{byte(random.IntN(groupCount)), 0}, base+random.Uint64()>>(64-spreadBits))
	}
	rows := &Rows{}
	for _, key := range slices.SortedFunc(slices.Values(sorted), bytes.Compare) {
		rows.Keys.Append(key)
	}
	return rows
}

func TestDecodeReturnsSortedKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	var decoded Rows
	for range 5000 {
		rows := makeSortedRows(random, 1+random.IntN(400), 1<<random.IntN(8), random.IntN(65))
		require.NoError(t, Decode(&decoded, EncodeSorted(nil, rows)))
		require.Equal(t, rows.Keys.data, decoded.Keys.data)
	}
}

func TestSortedKeysTakeTheEntropyOfTheirGaps(t *testing.T) {
	const rowBits, spreadBits = 9, 40
	for _, groupBits := range []int{0, 4} {
		rows := makeSortedRows(rand.New(rand.NewPCG(1, 2)), 1<<rowBits, 1<<groupBits, spreadBits)
		entropyBits := spreadBits - rowBits + float64(groupBits) + math.Log2E
		require.InDelta(t, entropyBits, float64(8*len(EncodeSorted(nil, rows)))/(1<<rowBits), 1+float64(groupBits)/2)
	}
}

func TestRemoveRowsKeepsOtherRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		rows, expected := makeRows(random, rapid.IntRange(1, 30).Draw(t, "row_count"), 8)
		var positions []uint32
		for row := rows.Len() - 1; row >= 0; row-- {
			if random.IntN(3) == 0 {
				positions = slices.Insert(positions, 0, uint32(row))
				for column := range expected {
					expected[column] = slices.Delete(expected[column], row, row+1)
				}
			}
		}
		rows.RemoveRows(positions)
		require.Equal(t, expected, getColumns(rows))
	})
}

func TestDecodeRejectsEveryBitFlipAndTruncation(t *testing.T) {
	rows, _ := makeRows(rand.New(rand.NewPCG(1, 2)), 20, 3)
	encoded := Encode(nil, rows)
	for bit := range 8 * len(encoded) {
		corrupted := slices.Clone(encoded)
		corrupted[bit/8] ^= 1 << (bit % 8)
		require.ErrorIs(t, Decode(rows, corrupted), ErrCorrupt, "bit %d", bit)
		require.ErrorIs(t, Decode(rows, encoded[:bit/8]), ErrCorrupt, "length %d", bit/8)
	}
}

// FuzzDecodeColumn supplies a matching checksum, so that the input reaches the column decoders.
func FuzzDecodeColumn(f *testing.F) {
	rows, _ := makeRows(rand.New(rand.NewPCG(3, 4)), 140, 30)
	rows.Keys = makeSortedRows(rand.New(rand.NewPCG(3, 4)), 140, 3, 30).Keys
	var seeds Layout
	require.NoError(f, seeds.Parse(EncodeSorted(nil, rows)))
	for _, column := range seeds.Columns {
		f.Add(column.Payload, uint8(seeds.RowCount))
	}
	f.Fuzz(func(t *testing.T, payload []byte, rowCount uint8) {
		layout := Layout{int(rowCount), []Column{{computeChecksum(int(rowCount), payload), payload}}}
		var vector Vector
		if err := DecodeKeys(&vector, layout.Append(nil)); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		require.Len(t, getColumns(&Rows{Keys: vector})[0], int(rowCount))
	})
}

// BenchmarkDecodeColumn decodes one column of a segment's block, as a point read does.
func BenchmarkDecodeColumn(b *testing.B) {
	for name, makeValue := range map[string]func() []byte{
		"integer": func() []byte { return binary.BigEndian.AppendUint64(nil, rand.Uint64N(1e6)) },
		"email": func() []byte {
			return fmt.Appendf(nil, "%s@%s", strconv.FormatUint(rand.Uint64()>>rand.IntN(40), 36), []string{"example.com", "mail.example.org"}[rand.IntN(2)])
		},
		"hash": func() []byte { return fmt.Appendf(nil, "%016x%016x", rand.Uint64(), rand.Uint64()) },
	} {
		b.Run(name, func(b *testing.B) {
			var rows Rows
			for range 512 {
				rows.Keys.Append(makeValue())
			}
			encoded := Encode(nil, &rows)
			for b.Loop() {
				if err := DecodeKeys(&rows.Keys, encoded); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(encoded))/float64(rows.Len()), "bytes/value")
		})
	}
}
