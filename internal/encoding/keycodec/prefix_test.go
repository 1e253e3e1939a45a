package keycodec

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/rpc/pb"
)

func TestPrefixBoundsContainEveryMatchingValue(t *testing.T) {
	texts := rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom(irregularCharacters), 0, 5), 12, 12)
	for _, collation := range weightedCollations {
		rapid.Check(t, func(t *rapid.T) {
			isUnique, length := rapid.Bool().Draw(t, "isUnique"), rapid.IntRange(1, 3).Draw(t, "length")
			part := makeTextPart(t, collation, PartFormat{Encoding: pb.CurrentKeyEncoding, IsUnique: isUnique, PrefixLength: uint32(length), IsDescending: rapid.Bool().Draw(t, "isDescending")})
			values := texts.Draw(t, "values")
			for _, stored := range values {
				if !part.IsValidField([]byte(string(stored))) {
					require.True(t, strings.ContainsAny(string(stored[:length]), "\x01\u0301"))
					continue
				}
				key := part.Append(nil, []byte(string(stored)))
				for end := range stored {
					requireWithinPrefixBounds(t, part, key, string(stored[:end+1]))
				}
				for _, operand := range values {
					first, last := part.GetBounds([]byte(string(operand)))
					order := part.weights.collation.CompareTexts(string(stored), string(operand))
					if part.format.IsDescending {
						order = -order
					}
					require.False(t, order >= 0 && bytes.Compare(key, first) < 0 || order <= 0 && bytes.Compare(key, last) > 0, "stored=%q operand=%q", stored, operand)
					if isUnique {
						isDuplicate := part.weights.collation.CompareTexts(string(stored[:min(length, len(stored))]), string(operand[:min(length, len(operand))])) == 0
						require.Equal(t, isDuplicate, bytes.Equal(key, part.Append(nil, []byte(string(operand)))))
					}
				}
			}
		})
	}
}

func TestFirstEncodingKeepsItsBytes(t *testing.T) {
	for _, test := range []struct{ collation, text, expected string }{
		{"utf8mb4_0900_ai_ci", "ßa", "017c7c00"}, {"utf8mb4_general_ci", "m x", "015c0200"},
	} {
		part := makeTextPart(t, test.collation, PartFormat{IsUnique: true, Encoding: pb.KeyEncoding_KEY_ENCODING_V1, PrefixLength: 2})
		require.Equal(t, test.expected, hex.EncodeToString(part.Append(nil, []byte(test.text))))
		require.False(t, part.HasExactOrder())
	}
}
