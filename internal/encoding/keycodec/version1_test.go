package keycodec

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"
	"unicode/utf8"

	"rangefill/internal/sqlengine/collation"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var weightedCollations = []string{"utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci", "utf8mb4_unicode_520_ci", "utf8mb4_general_ci", "utf8mb4_bin"}

// irregularCharacters have several weights, none, those of a space, or those that another one expands to.
var irregularCharacters = []rune("\t\x01  \u00a0kKg㎏sSßeé\u0301가각\u1100\u1161\u11a8😀\U00030001")

func makeTextPart(t require.TestingT, collationName string, format PartFormat) *Part {
	id, err := sql.ParseCollation("", collationName, false)
	require.NoError(t, err)
	format.Collation, format.IsNullable = collation.ID(id), true
	part, err := NewPart(format)
	require.NoError(t, err)
	return part
}

func TestVersion1WeightsMeetTheSearchAssumptions(t *testing.T) {
	for _, name := range append([]string{"utf8mb3_bin", "utf8mb3_general_ci", "utf8mb3_unicode_ci", "latin1_bin", "latin1_swedish_ci",
		"latin1_general_ci", "latin1_general_cs", "ascii_bin", "ascii_general_ci"}, weightedCollations...) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			encoder := makeTextPart(t, name, PartFormat{}).weights
			stored, rules := encoder.version1, encoder.collation
			classes := stored.getClasses()[len(stored.findClasses(0)):]
			for index, class := range classes[1:] {
				if previous := classes[index]; previous.storedWeight >= class.storedWeight {
					t.Errorf("%+v and %+v: expected stored weights to ascend with first weights", previous, class)
				}
			}
			characterSet := sql.CollationID(rules.ID).CharacterSet()
			for character := range rune(utf8.MaxRune + 1) {
				text := string(character) + "."
				if character > 0xffff && characterSet.MaxLength() < 4 {
					break
				} else if _, isEncodable := characterSet.Encoder().EncodeRune([]byte(string(character))); !isEncodable {
					continue
				}
				if normalized := normalizeText(rules, text); rules.CompareTexts(text, normalized) != 0 {
					t.Errorf("%+q is normalized to %+q, expected an equal text", text, normalized)
				}
				if character != ' ' && !rules.HasExpansions() && rules.CompareTexts(string(character), "") == 0 {
					t.Errorf("%U is padding, expected only the space", character)
				}
				scanner := rules.NewScanner(string(character))
				group, equalCount := stored.findClasses(scanner.ReadWeight()), 0
				for _, class := range group {
					if other := string(class.character) + "."; rules.CompareTexts(text, other) == 0 {
						// GetPrefixBounds relies on this.
						if equalCount++; !bytes.Equal(encoder.appendText(nil, text, 99), encoder.appendText(nil, other, 99)) {
							t.Errorf("%+q and %+q are equal, expected equal encodings", text, other)
						}
					}
				}
				if character >= firstUnlistedCharacter && len(group) > 0 && equalCount == 0 {
					t.Errorf("%U has the first weight of %+v, expected it to be in one of these classes", character, group)
				}
			}
		})
	}
}

func TestVersion1IntervalsContainEveryMatchingValue(t *testing.T) {
	texts := rapid.SliceOfN(rapid.StringOfN(rapid.SampledFrom(irregularCharacters), 0, 5, -1), 16, 16)
	for _, name := range weightedCollations {
		rapid.Check(t, func(t *rapid.T) {
			part := makeTextPart(t, name, PartFormat{PrefixLength: rapid.Uint32Range(0, 3).Draw(t, "length"), IsDescending: rapid.Bool().Draw(t, "isDescending")})
			bound := rapid.SampledFrom([]Bound{{AllowsEqual: true}, {AllowsLess: true}, {AllowsGreater: true},
				{AllowsLess: true, AllowsEqual: true}, {AllowsGreater: true, AllowsEqual: true}}).Draw(t, "bound")
			values := texts.Draw(t, "values")
			for _, spelling := range []string{"kg", "㎏", "k\x01g", "각", "가\u11a8", "\u1100\u1161\u11a8"} {
				values = append(values, values[0]+spelling+values[1])
			}
			for _, operand := range values {
				for end := range operand {
					requireWithinPrefixBounds(t, part, part.Append(nil, []byte(operand)), operand[:end])
				}
				intervals := part.SearchIntervals([]byte(operand), bound)
				for _, stored := range values {
					order, key := part.weights.collation.CompareTexts(stored, operand), part.Append(nil, []byte(stored))
					if []bool{bound.AllowsLess, bound.AllowsEqual, bound.AllowsGreater}[order+1] && !slices.ContainsFunc(intervals, func(found Interval) bool {
						return bytes.Equal(key, found.Start) || !found.IsPoint && bytes.Compare(found.Start, key) < 0 && (found.End == nil || bytes.Compare(key, found.End) < 0)
					}) {
						t.Fatalf("stored=%+q with key=%x is outside of the intervals %v of operand=%+q", stored, key, intervals, operand)
					}
				}
			}
		})
	}
}

func TestVersion1LookupExcludesOtherValues(t *testing.T) {
	for _, name := range weightedCollations {
		part := makeTextPart(t, name, PartFormat{})
		intervals := part.SearchIntervals([]byte("pkg 김철수"), Bound{AllowsEqual: true})
		require.True(t, slices.ContainsFunc(intervals, func(found Interval) bool { return found.IsPoint }), name)
		require.Equal(t, part.weights.collation.HasExpansions(), len(intervals) > 1, name)
		for _, other := range []string{"pk", "pkg", "pkh", "pkg a", "pkg 기철수", "pkg 김철", "pkg 김철수a"} {
			key := part.Append(nil, []byte(other))
			for _, found := range intervals {
				require.False(t, bytes.Compare(found.Start, key) <= 0 && bytes.Compare(key, found.End) < 0, "%s: other=%q", name, other)
			}
		}
	}
}

// The expected digest is that of release 22dcf4d.
func TestVersion1EncodesEveryCharacterAsTheRelease(t *testing.T) {
	digest := sha256.New()
	for _, name := range []string{"utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci", "utf8mb4_unicode_520_ci", "utf8mb4_general_ci", "utf8mb4_bin", "utf8mb4_hungarian_ci"} {
		parts := []*Part{makeTextPart(t, name, PartFormat{MaxCharacterCount: uuidLength}), makeTextPart(t, name, PartFormat{PrefixLength: 2})}
		for character := range rune(0x20010) {
			for _, part := range parts {
				digest.Write(part.Append(part.Append(nil, []byte("a"+string(character))), []byte(string(character)+" b ")))
			}
		}
	}
	require.Equal(t, "68cffe485363c4dd7b6b8a5a710f1ccf702b9ba57be85bd334a61f2651751140", hex.EncodeToString(digest.Sum(nil)))
}
