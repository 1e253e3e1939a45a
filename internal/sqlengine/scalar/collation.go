package scalar

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/collation"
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

// GetSelectedType returns valueType, the type of the select item source. For a text parameter, the result has the coercibility of a literal.
func GetSelectedType(source sql.Expression, valueType sql.Type) sql.Type {
	if _, isParameter := source.(*Parameter); isParameter && describeType(valueType).kind == kindText {
		return derivation{GetTextCollation(valueType), literalCoercibility}.makeType()
	}
	return valueType
}

// GetColumnType returns valueType with the coercibility and the text of a stored column.
func GetColumnType(valueType sql.Type) sql.Type {
	switch derived := valueType.(type) {
	case derivedText:
		return derived.StringType
	case fixedDouble:
		return derived.NumberType
	case computedYear:
		return types.Year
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

// ViewSession binds the query of a view. GetCollation then returns the collation of the view's creator, which its literals have.
type ViewSession interface {
	// GetReaderCollation returns the collation of the connection within a view, and otherwise sql.Collation_Unspecified.
	GetReaderCollation() sql.CollationID
}

func getReaderCollation(ctx *sql.Context) sql.CollationID {
	if session, isViewSession := ctx.Session.(ViewSession); isViewSession {
		return session.GetReaderCollation()
	}
	return sql.Collation_Unspecified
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
		// JSON_VALUE takes precedence over the utf8mb4_bin of ->> or of a literal. MySQL fails only to compare the two.
		if order == 0 && next.coercibility == literalCoercibility {
			order = selectValue(next.collation == sql.Collation_utf8mb4_0900_bin, 1, selectValue(merged.collation == sql.Collation_utf8mb4_0900_bin, -1, 0))
		}
		if order == 0 && next.coercibility != explicitCoercibility && getReaderCollation(ctx) != sql.Collation_Unspecified {
			// MySQL may fail to read a view that it has created. Here the creator's collation decides.
			order = selectValue(next.collation == ctx.GetCollation(), 1, selectValue(merged.collation == ctx.GetCollation(), -1, 0))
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
		merged = derivation{cmp.Or(getReaderCollation(ctx), ctx.GetCollation()), literalCoercibility}
	}
	if merged.collation.Sorter() == nil {
		return merged, sqlerror.NewNotSupported("the collation %s; use %s", merged.collation.Name(), defaultCollation.Name())
	}
	return merged, nil
}

// mergeResultDerivations is mergeDerivations for an operation in which MySQL tolerates a conflict of columns.
func mergeResultDerivations(ctx *sql.Context, operands ...operand) (derivation, error) {
	merged, err := mergeDerivations(ctx, operands...)
	if err != nil && merged.coercibility == implicitCoercibility && merged.collation.Sorter() != nil {
		err = sqlerror.NewNotSupported("combining text of the collation %s with that of another; add a COLLATE clause", merged.collation.Name())
	}
	return merged, err
}

// GetTextCollation returns the collation of a text type, and otherwise sql.Collation_binary.
func GetTextCollation(valueType sql.Type) sql.CollationID {
	if text, isText := valueType.(sql.StringType); isText && types.IsTextOnly(valueType) {
		return text.Collation()
	}
	return sql.Collation_binary
}

// IsPrintableASCII reports whether text has only the characters from the space to the tilde.
func IsPrintableASCII[Text string | []byte](text Text) bool {
	for index := range len(text) {
		if text[index]-' ' > '~'-' ' {
			return false
		}
	}
	return true
}

// getCollationRules relies on the engine's use of MySQL's collation ids.
func getCollationRules(id sql.CollationID) *collation.Collation {
	return collation.GetCollation(collation.ID(id))
}

func compareText(id sql.CollationID, left, right string) int {
	return getCollationRules(id).CompareTexts(left, right)
}

// compareText sets the error of a statement that is cancelled meanwhile.
func (state *evaluation) compareText(id sql.CollationID, left, right string) int {
	order, err := getCollationRules(id).CompareTextsContext(state.ctx, left, right)
	state.setError(err)
	return order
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

// EncodeMetadata converts a name or a message to character_set_results, with '?' for a character that it lacks.
func EncodeMetadata(characterSet sql.CharacterSetID, text string) string {
	switch {
	case characterSet == sql.CharacterSet_Unspecified || characterSet == sql.CharacterSet_utf8mb4 || characterSet == sql.CharacterSet_binary || IsPrintableASCII(text):
		return text
	case characterSet.Encoder() == nil:
		return restrictText(sql.Collation_ascii_general_ci, text)
	}
	return encodeText(characterSet.DefaultCollation(), restrictText(characterSet.DefaultCollation(), text))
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

// IsEncodable reports whether the character set of collation has every character of text.
func IsEncodable(collation sql.CollationID, text string) bool {
	return collation == sql.Collation_binary || restrictText(collation, text) == text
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
