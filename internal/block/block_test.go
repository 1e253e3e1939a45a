package block

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// makeColumn draws values whose shape selects any of the encodings and any bit width.
func makeColumn(random *rand.Rand, count int) [][]byte {
	width, isVariable, hasNulls := random.IntN(80), random.IntN(3) == 0, random.IntN(3) == 0
	spreadBits, step := random.IntN(65), uint64(random.IntN(3))*random.Uint64()>>random.IntN(64)
	values := make([][]byte, count)
	for row := range values {
		if hasNulls && random.IntN(4) == 0 {
			continue
		}
		value := []byte{}
		for len(value) < width+8 {
			value = binary.BigEndian.AppendUint64(value, uint64(row)*step+random.Uint64()>>(64-spreadBits))
		}
		values[row] = value[len(value)-width:]
		if isVariable {
			values[row] = value[:width+random.IntN(8)]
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

		projected, err := Project(nil, encoded, []uint32{7, 2})
		require.NoError(t, err)
		require.NoError(t, Decode(&decoded, projected))
		require.Equal(t, [][][]byte{expected[0], expected[8], expected[3]}, getColumns(&decoded))
	})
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
	var seeds Layout
	require.NoError(f, seeds.Parse(Encode(nil, rows)))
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
