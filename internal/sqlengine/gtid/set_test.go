package gtid

import (
	"fmt"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const maxNumber = 24

var sources = []Source{{UUID: uuid.UUID{15: 1}}, {UUID: uuid.UUID{15: 2}}}

type transaction struct {
	source Source
	number uint64
}

// drawSet parses overlapping intervals in any order.
func drawSet(t *rapid.T) (Set, map[transaction]bool) {
	text, model := "", map[transaction]bool{}
	for range rapid.IntRange(0, 8).Draw(t, "interval_count") {
		source, first := rapid.SampledFrom(sources).Draw(t, "source"), rapid.Uint64Range(1, maxNumber).Draw(t, "first")
		last := rapid.Uint64Range(first, min(first+6, maxNumber)).Draw(t, "last")
		text += fmt.Sprintf(" %s:%d-%d,\n", source.UUID, first, last)
		for number := first; number <= last; number++ {
			model[transaction{source, number}] = true
		}
	}
	set, err := ParseSet(text)
	require.NoError(t, err)
	return set, model
}

func TestSetsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, leftModel := drawSet(t)
		right, rightModel := drawSet(t)
		difference := left.Subtract(right)
		for _, source := range sources {
			firstMissing := uint64(1)
			for leftModel[transaction{source, firstMissing}] {
				firstMissing++
			}
			require.Equal(t, firstMissing, left[source].FindFirstMissing())
			for number := range uint64(maxNumber + 2) {
				require.Equal(t, leftModel[transaction{source, number}] && !rightModel[transaction{source, number}], difference[source].Contains(number))
			}
		}
		parsed, err := ParseSet(difference.String())
		require.NoError(t, err)
		require.Equal(t, difference, parsed)
		encoded := difference.AppendUntagged(nil)
		decoded, err := DecodeSet(encoded)
		require.NoError(t, err)
		require.Equal(t, difference, decoded)
		_, err = DecodeSet(encoded[:rapid.IntRange(1, len(encoded)-1).Draw(t, "length")])
		require.ErrorContains(t, err, "malformed")
	})
}
