package keycodec

import (
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"rangefill/internal/sqlengine/collation"

	"golang.org/x/text/unicode/norm"
)

// normalizeText returns the text whose characters' weights a key of KEY_ENCODING_V1 holds.
// It has no trailing spaces under PAD SPACE, and ß is ss, but ㎏ is not kg.
func normalizeText(rules *collation.Collation, text string) string {
	if getExpansions := expansionsByCollation[rules.ID]; getExpansions != nil {
		text = expandText(text, rules.GetVersion1Weight, getExpansions())
	}
	if rules.PadWeight != 0 {
		return strings.TrimRight(text, " ")
	}
	return text
}

// expansionsByCollation gives the replacements of characters by their weight. Characters that LIKE
// considers equal therefore have the same replacement, and a pattern's prefix is a prefix of the key.
var expansionsByCollation = map[collation.ID]func() map[uint32]string{
	collation.UTF8MB4Unicode900CI: defineExpansions(collation.UTF8MB4Unicode900CI, "ß", "ss", "œ", "oe", "æ", "ae"),
	collation.UTF8MB4Unicode520CI: defineExpansions(collation.UTF8MB4Unicode520CI, "ß", "ss", "œ", "oe", "æ", "ae"),
	collation.UTF8MB4UnicodeCI:    defineExpansions(collation.UTF8MB4UnicodeCI, "ß", "ss", "œ", "oe"),
	collation.UTF8MB3UnicodeCI:    defineExpansions(collation.UTF8MB3UnicodeCI, "ß", "ss", "œ", "oe"),
}

// expandedCharacters are the blocks whose compatibility decompositions the collations follow: Latin
// digraphs, punctuation, letterlike symbols, number forms and ligatures.
var expandedCharacters = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0xbc, Hi: 0x1f3, Stride: 1}, {Lo: 0x2025, Hi: 0x2189, Stride: 1}, {Lo: 0xfb00, Hi: 0xfb17, Stride: 1},
}}

// defineExpansions is given pairs of a letter and its replacement, which Unicode does not decompose.
func defineExpansions(id collation.ID, letterPairs ...string) func() map[uint32]string {
	return sync.OnceValue(func() map[uint32]string {
		getWeight, expansions := collation.GetCollation(id).GetVersion1Weight, map[uint32]string{}
		// The tables for the older collations give ignorable characters the weight of a space.
		if ignorableWeight := getWeight(0); ignorableWeight != getWeight(' ') {
			expansions[ignorableWeight] = ""
		}
		addExpansion := func(character rune, replacement string) {
			first, _ := utf8.DecodeRuneInString(replacement)
			// An accented letter has the weight of its base letter. A character that is newer than the
			// collation sorts after the ideographs.
			if weight := getWeight(character); utf8.RuneCountInString(replacement) > 1 && getWeight(first) < weight && weight < getWeight('一') {
				expansions[weight] = expandText(replacement, getWeight, expansions)
			}
		}
		for index := 0; index < len(letterPairs); index += 2 {
			addExpansion([]rune(letterPairs[index])[0], letterPairs[index+1])
		}
		for _, block := range expandedCharacters.R16 {
			for character := rune(block.Lo); character <= rune(block.Hi); character++ {
				addExpansion(character, strings.Map(removeMark, norm.NFKD.String(string(character))))
			}
		}
		return expansions
	})
}

func removeMark(character rune) rune {
	if unicode.IsMark(character) {
		return -1
	}
	return character
}

func expandText(text string, getWeight func(rune) uint32, expansions map[uint32]string) string {
	var expanded []byte
	copiedLength := 0
	for offset, character := range text {
		if ' ' <= character && character <= '~' || character == utf8.RuneError {
			continue
		}
		if replacement, isReplaced := expansions[getWeight(character)]; isReplaced {
			expanded = append(append(expanded, text[copiedLength:offset]...), replacement...)
			copiedLength = offset + utf8.RuneLen(character)
		}
	}
	if copiedLength == 0 {
		return text
	}
	return string(expanded) + text[copiedLength:]
}
