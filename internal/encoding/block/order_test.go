package block

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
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
