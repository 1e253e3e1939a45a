package rowcodec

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
			index, length := &pb.Index{Encoding: pb.CurrentKeyEncoding, IsUnique: rapid.Bool().Draw(t, "isUnique")}, rapid.IntRange(1, 3).Draw(t, "length")
			part := makeTextPart(t, collation, index, &pb.KeyPart{PrefixLength: uint32(length), IsDescending: rapid.Bool().Draw(t, "isDescending")})
			values := texts.Draw(t, "values")
			for _, stored := range values {
				if part.checkField([]byte(string(stored))) != nil {
					require.True(t, strings.ContainsAny(string(stored[:length]), "\x01\u0301"))
					continue
				}
				key := part.Append(nil, []byte(string(stored)))
				for end := range stored {
					requireWithinPrefixBounds(t, part, key, string(stored[:end+1]))
				}
				for _, operand := range values {
					first, last := part.GetBounds([]byte(string(operand)))
					order := compareValues(t, part.Column, string(stored), string(operand))
					if part.Descriptor.IsDescending {
						order = -order
					}
					require.False(t, order >= 0 && bytes.Compare(key, first) < 0 || order <= 0 && bytes.Compare(key, last) > 0, "stored=%q operand=%q", stored, operand)
					if index.IsUnique {
						isDuplicate := compareValues(t, part.Column, string(stored[:min(length, len(stored))]), string(operand[:min(length, len(operand))])) == 0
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
		part := makeTextPart(t, test.collation, &pb.Index{IsUnique: true, Encoding: pb.KeyEncoding_KEY_ENCODING_V1}, &pb.KeyPart{PrefixLength: 2})
		require.Equal(t, test.expected, hex.EncodeToString(part.Append(nil, []byte(test.text))))
		require.True(t, part.IsOutdated())
	}
}

func TestStoredQualifierOfAnotherTableIsIgnored(t *testing.T) {
	for _, text := range []string{"lower(former.c1)", "cast(d.former.c1 as char(3))", "substr(former.c1, 2)", "trim(former.c1)",
		"case when former.c0 > 1.5 then former.c1 end", "former.c1 collate utf8mb4_bin", "former.c2->>'$.a'"} {
		encoder := makeEncoder(t, makeTable(t, "int", "varchar(9)", "json"), &pb.KeyPart{Expression: text})
		require.NotContains(t, encoder.Parts[0].Descriptor.Expression, "former")
	}
}
