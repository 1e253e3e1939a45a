package keycodec

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func requireWithinPrefixBounds(t require.TestingT, part *Part, encoding []byte, prefix string) {
	start, end := part.GetPrefixBounds([]byte(prefix))
	require.True(t, bytes.Compare(start, encoding) <= 0 && (end == nil || bytes.Compare(encoding, end) < 0), "prefix=%q", prefix)
}

// makeNearUUIDs returns UUIDs, and texts that differ from them in a few characters or in their length.
func makeNearUUIDs(random *rand.Rand) (texts []string) {
	replacements := []rune("\t -/019:aAfFgßá\u0301")
	for range 40 {
		for _, base := range []string{"00000000-0000-0000-0000-000000000000", "a1000000-0f00-0000-0000-00000000000a", "ffffffff-ffff-ffff-ffff-ffffffffffff"} {
			text := []rune(base)
			for range random.IntN(3) {
				text[random.IntN(uuidLength)] = replacements[random.IntN(len(replacements))]
			}
			texts = append(texts, string(text[:min(random.IntN(3*uuidLength), uuidLength)]))
		}
	}
	return texts
}

func TestUUIDEncodingIsOrderedLikeWeightsAndDecodes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, collation := range []string{"utf8mb4_0900_ai_ci", "utf8mb4_general_ci", "utf8mb4_bin"} {
		for _, isDescending := range []bool{false, true} {
			format := PartFormat{Encoding: pb.CurrentKeyEncoding, IsDescending: isDescending}
			reference := makeTextPart(t, collation, format)
			format.MaxCharacterCount = uuidLength
			part := makeTextPart(t, collation, format)
			table := NewKeyspace(KeyFormat{Parts: []*Part{part}})
			index := NewKeyspace(KeyFormat{Parts: []*Part{part}, Table: table})
			require.Len(t, part.Append(nil, []byte("a1000000-0f00-0000-0000-00000000000a")), 1+uuidEncodingBytes)
			texts := makeNearUUIDs(random)
			for _, text := range texts {
				fields := [][]byte{[]byte(text), []byte(text)}
				decoded, err := index.DecodeParts(nil, index.AppendKey(nil, fields, table.AppendKey(nil, fields[1:], nil)))
				require.NoError(t, err)
				require.Equal(t, fields, decoded)
				encoding := part.Append(nil, fields[1])
				for end := range text + "." {
					requireWithinPrefixBounds(t, part, encoding, text[:end])
				}
				for _, other := range texts {
					expected := bytes.Compare(reference.Append(nil, fields[1]), reference.Append(nil, []byte(other)))
					require.Equal(t, expected, bytes.Compare(encoding, part.Append(nil, []byte(other))), "%q and %q", text, other)
				}
			}
		}
	}
}
