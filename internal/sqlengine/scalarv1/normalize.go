package scalarv1

import (
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/text/unicode/norm"
)

// NormalizeText returns the text whose characters' weights, as the engine defines them, a key holds.
// It has no trailing spaces under PAD SPACE, and ß is ss, but ㎏ is not kg.
func NormalizeText(collation sql.CollationID, text string) string {
	if getExpansions := expansionsByCollation[collation]; getExpansions != nil {
		text = expandText(text, collation.Sorter(), getExpansions())
	}
	if collation.PadAttribute() == "PAD SPACE" {
		return strings.TrimRight(text, " ")
	}
	return text
}

// expansionsByCollation gives the replacements of characters by their weight. Characters that LIKE
// considers equal therefore have the same replacement, and a pattern's prefix is a prefix of the key.
var expansionsByCollation = map[sql.CollationID]func() map[int32]string{
	sql.Collation_utf8mb4_0900_ai_ci:     defineExpansions(sql.Collation_utf8mb4_0900_ai_ci, "ß", "ss", "œ", "oe", "æ", "ae"),
	sql.Collation_utf8mb4_unicode_520_ci: defineExpansions(sql.Collation_utf8mb4_unicode_520_ci, "ß", "ss", "œ", "oe", "æ", "ae"),
	sql.Collation_utf8mb4_unicode_ci:     defineExpansions(sql.Collation_utf8mb4_unicode_ci, "ß", "ss", "œ", "oe"),
	sql.Collation_utf8mb3_unicode_ci:     defineExpansions(sql.Collation_utf8mb3_unicode_ci, "ß", "ss", "œ", "oe"),
}

// expandedCharacters are the blocks whose compatibility decompositions the collations follow: Latin
// digraphs, punctuation, letterlike symbols, number forms and ligatures.
var expandedCharacters = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0xbc, Hi: 0x1f3, Stride: 1}, {Lo: 0x2025, Hi: 0x2189, Stride: 1}, {Lo: 0xfb00, Hi: 0xfb17, Stride: 1},
}}

// defineExpansions is given pairs of a letter and its replacement, which Unicode does not decompose.
func defineExpansions(collation sql.CollationID, letterPairs ...string) func() map[int32]string {
	return sync.OnceValue(func() map[int32]string {
		getWeight, expansions := collation.Sorter(), map[int32]string{}
		// The engine's tables for the older collations give ignorable characters the weight of a space.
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

func expandText(text string, getWeight sql.CollationSorter, expansions map[int32]string) string {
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
