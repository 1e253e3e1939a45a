package block

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindDisorderAgreesWithByteComparison(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		var vector Vector
		value, expected := make([]byte, 1+random.IntN(40)), 0
		for index := range 4 {
			value[random.IntN(len(value))] += byte(random.IntN(3) * 100)
			if vector.Append(value); expected == 0 && index > 0 && bytes.Compare(vector.At(index-1), value) >= 0 {
				expected = index
			}
		}
		require.Equal(t, expected, vector.FindDisorder())
	}
}

func TestRepeatedWideValuesAreStoredOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var rows, decoded Rows
	for range 50 {
		value := binary.BigEndian.AppendUint64(nil, random.Uint64())
		for range 1 + random.IntN(20) {
			rows.Keys.Append(value)
		}
	}
	encoded := Encode(nil, &rows)
	require.Less(t, len(encoded), 50*8+rows.Len()/2)
	require.NoError(t, Decode(&decoded, encoded))
	require.Equal(t, rows.Keys.data, decoded.Keys.data)
}

func TestFindAboveEqualsLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 2000 {
		width, lengthSpread := 1+random.IntN(70), 1+random.IntN(2)
		makeValue := func() []byte {
			value := make([]byte, width+random.IntN(lengthSpread))
			value[random.IntN(width)] = byte(random.IntN(3) * 127)
			return value
		}
		values := make([][]byte, random.IntN(200))
		for index := range values {
			values[index] = makeValue()
		}
		slices.SortFunc(values, bytes.Compare)
		var vector Vector
		for _, value := range values {
			vector.Append(value)
		}
		from, bound := random.IntN(len(values)+1), makeValue()
		expected := from
		for expected < len(values) && bytes.Compare(values[expected], bound) <= 0 {
			expected++
		}
		require.Equal(t, expected, vector.FindAbove(from, bound))
	}
}
