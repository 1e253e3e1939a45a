package keycodec

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/collation"
)

func TestKnownTextHasTheSymbolsOfItsWeights(t *testing.T) {
	characters := rapid.OneOf(rapid.RuneFrom([]rune(" \t\x00aZéßæ\u0301\u00a0\u00ad\u2026\ufdfa中😀")), rapid.Int32Range(0, 0x21000))
	for _, id := range []collation.ID{collation.UTF8MB4Unicode900CI, collation.UTF8MB4UnicodeCI, collation.UTF8MB4Unicode520CI} {
		encoder, knownCount := getWeightEncoder(id, pb.CurrentKeyEncoding), 0
		rapid.Check(t, func(t *rapid.T) {
			for range 50 {
				text, maxWeightCount := rapid.StringOfN(characters, 0, 6, -1).Draw(t, "text"), rapid.SampledFrom([]int{math.MaxInt, 1, 3}).Draw(t, "max_weight_count")
				if actual, isKnown := encoder.appendKnownText([]byte{7}, []byte(text), maxWeightCount); isKnown {
					knownCount++
					require.Equal(t, encoder.appendText([]byte{7}, text, maxWeightCount), actual)
				}
			}
		})
		require.Positive(t, knownCount)
	}
}
