package block

import (
	"bytes"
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
