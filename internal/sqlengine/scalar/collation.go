package scalar

import (
	"cmp"
	"encoding/binary"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"golang.org/x/text/unicode/norm"

	"rangefill/internal/sqlengine/sqlerror"
)

const defaultCollation = sql.Collation_utf8mb4_0900_ai_ci

// The values of COERCIBILITY. Of two operands, the one with the lower value decides the collation.
const (
	explicitCoercibility = iota
	conflictCoercibility
	implicitCoercibility
	systemCoercibility
	literalCoercibility
	numericCoercibility
	ignorableCoercibility
)

// derivation is the collation of a value as a string, and its precedence.
type derivation struct {
	collation    sql.CollationID
	coercibility byte
}

// derivedText is the type of text that does not come from a column. It keeps its coercibility
// through derived tables, subqueries and set operations.
type derivedText struct {
	types.StringType
	coercibility byte
}

func (derived derivation) makeType() sql.Type {
	plain := makeStringType(derived.collation)
	if derived.collation == sql.Collation_binary || derived.coercibility <= implicitCoercibility {
		return plain
	}
	return derivedText{plain.(types.StringType), derived.coercibility}
}

// GetColumnType returns valueType with the coercibility of a stored column.
func GetColumnType(valueType sql.Type) sql.Type {
	if derived, isDerived := valueType.(derivedText); isDerived {
		return derived.StringType
	}
	return valueType
}

// rankCharacterSet is higher for a character set to which the other can be converted.
func rankCharacterSet(collation sql.CollationID) int {
	switch collation.CharacterSet() {
	case sql.CharacterSet_binary:
		return 4
	case sql.CharacterSet_utf8mb4:
		return 3
	case sql.CharacterSet_utf8mb3, sql.CharacterSet_utf16, sql.CharacterSet_utf32:
		return 2
	case sql.CharacterSet_ascii:
		return 0
	}
	return 1
}

// mergeDerivations returns the collation of an operation on operands, or error 1267.
func mergeDerivations(ctx *sql.Context, operands ...operand) (derivation, error) {
	merged, conflicting := derivation{defaultCollation, ignorableCoercibility}, sql.Collation_Unspecified
	for _, next := range operands {
		if next.derivation == merged {
			continue
		}
		order := cmp.Or(cmp.Compare(merged.coercibility, next.coercibility), cmp.Compare(rankCharacterSet(next.collation), rankCharacterSet(merged.collation)))
		if order == 0 && next.coercibility != explicitCoercibility && next.collation.CharacterSet() == merged.collation.CharacterSet() {
			order = strings.Count(next.collation.Name(), "_bin") - strings.Count(merged.collation.Name(), "_bin")
		}
		if order > 0 {
			merged, conflicting = next.derivation, sql.Collation_Unspecified
		} else if order == 0 {
			conflicting = next.collation
		}
	}
	if conflicting != sql.Collation_Unspecified {
		return merged, codeCollationMix.New("Illegal mix of collations %s and %s; add a COLLATE clause", merged.collation.Name(), conflicting.Name())
	}
	if merged.coercibility >= numericCoercibility {
		merged = derivation{ctx.GetCollation(), literalCoercibility}
	}
	if merged.collation.Sorter() == nil {
		return merged, sqlerror.NewNotSupported("the collation %s; use %s", merged.collation.Name(), defaultCollation.Name())
	}
	return merged, nil
}

// compareText orders strings by the weights that keys have.
func compareText(collation sql.CollationID, left, right string) int {
	if left == right || collation == sql.Collation_binary || collation == sql.Collation_utf8mb4_0900_bin {
		return strings.Compare(left, right)
	}
	order, leftRest, rightRest := compareWeights(collation, NormalizeText(collation, left), NormalizeText(collation, right))
	if order == 0 && IsPadded(collation) {
		order, _, _ = compareWeights(collation, strings.TrimLeft(leftRest, " ")+" ", strings.TrimLeft(rightRest, " ")+" ")
	}
	return cmp.Or(order, cmp.Compare(len(leftRest), len(rightRest)))
}

// AppendPaddedKey appends bytes that compare as text does if it is followed by unlimited spaces.
// Each space is followed by the order of the next other character relative to a space.
func AppendPaddedKey(key []byte, collation sql.CollationID, text string) []byte {
	getWeight, spaceCount := collation.Sorter(), 0
	spaceWeight := getWeight(' ')
	appendWeight := func(weight int32) []byte { return binary.BigEndian.AppendUint32(key, uint32(weight)^1<<31) }
	for _, character := range NormalizeText(collation, text) {
		weight := getWeight(character)
		if weight == spaceWeight {
			spaceCount++
			continue
		}
		for ; spaceCount > 0; spaceCount-- {
			key = append(appendWeight(spaceWeight), byte(1+cmp.Compare(weight, spaceWeight)))
		}
		key = appendWeight(weight)
	}
	return append(appendWeight(spaceWeight), 1)
}

// DecomposeSymbols expands the characters, such as ㎏, that have several weights in MySQL and one in a key,
// and removes those that have none in MySQL and that of a space in a key.
func DecomposeSymbols(collation sql.CollationID, text string) string {
	if IsPrintableASCII(text) || expansionsByCollation[collation] == nil {
		return text
	}
	if getWeight := collation.Sorter(); IsPadded(collation) {
		text = strings.Map(func(character rune) rune {
			return selectValue(getWeight(character) == getWeight(' ') && !unicode.IsSpace(character), -1, character)
		}, text)
	}
	if norm.NFKC.IsNormalString(text) {
		return text
	}
	return norm.NFKC.String(NormalizeText(collation, text))
}

// compareTextExactly fails if the order depends on weights that keys lack.
func (state *evaluation) compareTextExactly(collation sql.CollationID, left, right string) int {
	order := compareText(collation, left, right)
	if fullLeft, fullRight := DecomposeSymbols(collation, left), DecomposeSymbols(collation, right); (fullLeft != left || fullRight != right) && (compareText(collation, fullLeft, fullRight) == 0) != (order == 0) {
		state.rejectValue("comparing %.64q with %.64q under %s; normalize text to NFKC, or use utf8mb4_0900_bin", left, right, collation.Name())
	}
	return order
}

// CheckKeyOrder fails if MySQL may order two strings in another way than their keys, whose order is keyOrder.
func CheckKeyOrder(ctx *sql.Context, collation sql.CollationID, left, right string, keyOrder int) error {
	state := evaluation{ctx: ctx}
	if state.compareTextExactly(collation, left, right) != keyOrder {
		state.rejectValue("sorting %.64q and %.64q under %s; remove the control characters, or use COLLATE utf8mb4_0900_bin", left, right, collation.Name())
	}
	return state.err
}

// WidenBound returns text such that the keys up to it, or else from it on, include those of all strings
// that are at most, or at least, bound. Under PAD SPACE, "a\t" is less than "a", but its key is greater.
func WidenBound(collation sql.CollationID, bound string, isUpper bool) string {
	if !IsPadded(collation) {
		return bound
	}
	if isUpper {
		return strings.TrimRight(bound, " ") + "!"
	}
	getWeight := collation.Sorter()
	if end := strings.IndexFunc(bound, func(character rune) bool { return getWeight(character) < getWeight(' ') }); end >= 0 {
		return bound[:end]
	}
	return bound
}

// compareWeights returns the order of the first characters that differ, if any, and the strings from there on.
func compareWeights(collation sql.CollationID, left, right string) (order int, leftRest, rightRest string) {
	getWeight := collation.Sorter()
	for left != "" && right != "" {
		leftCharacter, leftSize := utf8.DecodeRuneInString(left)
		rightCharacter, rightSize := utf8.DecodeRuneInString(right)
		if leftCharacter != rightCharacter {
			if order = cmp.Compare(getWeight(leftCharacter), getWeight(rightCharacter)); order != 0 {
				break
			}
		}
		left, right = left[leftSize:], right[rightSize:]
	}
	return order, left, right
}

// listWeights returns one weight for each character.
func listWeights(collation sql.CollationID, text string) []rune {
	weights := []rune(text)
	if collation != sql.Collation_binary {
		getWeight := collation.Sorter()
		for index, character := range weights {
			weights[index] = getWeight(character)
		}
	}
	return weights
}

// encodeText returns the bytes of text in the character set of collation. All text is UTF-8 in memory.
func encodeText(collation sql.CollationID, text string) string {
	switch characterSet := collation.CharacterSet(); characterSet {
	case sql.CharacterSet_utf8mb4, sql.CharacterSet_utf8mb3, sql.CharacterSet_ascii, sql.CharacterSet_binary:
		return text
	default:
		return string(characterSet.Encoder().EncodeReplaceUnknown([]byte(text)))
	}
}

// decodeText is the inverse of encodeText.
func decodeText(collation sql.CollationID, data string) (text string, isValid bool) {
	if characterSet := collation.CharacterSet(); characterSet != sql.CharacterSet_utf8mb4 {
		decoded, isValid := characterSet.Encoder().Decode([]byte(data))
		return string(decoded), isValid
	}
	return data, utf8.ValidString(data)
}

// restrictText replaces the characters that the character set of collation lacks with '?'.
func restrictText(collation sql.CollationID, text string) string {
	characterSet := collation.CharacterSet()
	if characterSet == sql.CharacterSet_utf8mb4 || IsPrintableASCII(text) {
		return text
	}
	return strings.Map(func(character rune) rune {
		_, isKnown := characterSet.Encoder().EncodeRune([]byte(string(character)))
		return selectValue(isKnown, character, '?')
	}, text)
}

// widenBytes makes each byte a character, so that functions on characters also serve binary strings.
func widenBytes(data string) string {
	widened := make([]byte, 0, len(data))
	for index := range len(data) {
		widened = utf8.AppendRune(widened, rune(data[index]))
	}
	return string(widened)
}

func narrowCharacters(text string) []byte {
	data := make([]byte, 0, len(text))
	for _, character := range text {
		data = append(data, byte(character))
	}
	return data
}
