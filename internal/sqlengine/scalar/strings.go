package scalar

import (
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"rangefill/internal/sqlengine/sqlerror"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/collation"
)

var stringFunctions = map[string]*definition{
	"length":      defineFunction("b", returnSigned, func(in *invocation) any { return len(in.getText(0)) }),
	"bit_length":  defineFunction("b", returnSigned, func(in *invocation) any { return 8 * len(in.getText(0)) }),
	"char_length": defineFunction("s", returnSigned, func(in *invocation) any { return utf8.RuneCountInString(in.getText(0)) }),
	"concat":      defineFunction("s*s", returnText, func(in *invocation) any { return in.joinTexts(in.values, "") }),
	"concat_ws":   defineFunction("ss*s", returnText, computeSeparatedConcatenation).markLazy(),
	"lower":       defineCaseMapping(unicode.LowerCase),
	"upper":       defineCaseMapping(unicode.UpperCase),
	"left":        defineFunction("si", returnText, func(in *invocation) any { return sliceCharacters(in.getText(0), 0, in.getCount(1)) }),
	"right": defineFunction("si", returnText, func(in *invocation) any {
		return sliceCharacters(in.getText(0), utf8.RuneCountInString(in.getText(0))-in.getCount(1), math.MaxInt)
	}),
	"substring":       defineFunction("si?i", returnText, computeSubstring),
	"substring_index": defineFunction("ssi", returnFirstText, computeSubstringIndex),
	"insert":          defineFunction("siis", returnFirstText, computeInsertion),
	"replace":         defineFunction("sss", returnFirstText, computeReplacement),
	"repeat":          defineFunction("si", returnText, func(in *invocation) any { return in.repeatText(in.getText(0), in.getCount(1)) }),
	"space":           defineFunction("i", returnText, func(in *invocation) any { return in.repeatText(" ", in.getCount(0)) }),
	"lpad":            defineFunction("sis", returnFirstText, computePadding),
	"rpad":            defineFunction("sis", returnFirstText, computePadding),
	"ltrim":           defineFunction("s", returnText, func(in *invocation) any { return strings.TrimLeft(in.getText(0), " ") }),
	"rtrim":           defineFunction("s", returnText, func(in *invocation) any { return strings.TrimRight(in.getText(0), " ") }),
	"trim":            defineTrim("BOTH", strings.CutPrefix, strings.CutSuffix),
	"trim leading":    defineTrim("LEADING", strings.CutPrefix),
	"trim trailing":   defineTrim("TRAILING", strings.CutSuffix),
	"reverse": defineFunction("s", returnText, func(in *invocation) any {
		characters := []rune(in.getText(0))
		slices.Reverse(characters)
		return string(characters)
	}),
	"strcmp": defineFunction("ss", requireStrings, func(in *invocation) any {
		return comparator{domain: kindText, collation: in.shared.collation}.compareValues(&in.evaluation, in.values[0], in.values[1])
	}),
	"instr": defineFunction("ss", useCollationOf(0, returnSigned), func(in *invocation) any { return in.findSubstring(in.getText(0), in.getText(1), 1) }),
	"locate": defineFunction("ss?i", useCollationOf(1, returnSigned), func(in *invocation) any {
		return in.findSubstring(in.getText(1), in.getText(0), selectValue(len(in.values) == 3, in.getCount(2), 1))
	}),
	"find_in_set": defineFunction("ss", returnSigned, computeSetPosition),
	"field":       defineFunction("xx*x", useCollationOf(0, returnSigned), computeFieldPosition).markLazy(),
	"elt": defineFunction("is*s", returnText, func(in *invocation) any {
		if position, _ := in.evaluateArgument(0).(int64); 0 < position && position < int64(len(in.operands)) {
			return in.evaluateArgument(int(position))
		}
		return nil
	}).markLazy(),
	"format":    defineFunction("xi", returnText, computeGroupedNumber),
	"quote":     defineFunction("s", returnText, computeQuotedString).markLazy(),
	"collation": defineFunction("x", returnSystemText, func(in *invocation) any { return getReportedCollation(&in.operands[0]).Name() }).markLazy(),
	"charset":   defineFunction("x", returnSystemText, func(in *invocation) any { return getReportedCollation(&in.operands[0]).CharacterSet().Name() }).markLazy(),
}

var (
	returnFirstText  = useCollationOf(0, returnText)
	returnSystemText = returnDerivation(derivation{sql.Collation_utf8mb3_general_ci, systemCoercibility})
)

// requireStrings is the type of STRCMP, which in MySQL compares other operands as their own types.
func requireStrings(ctx *sql.Context, bound *call) (sql.Type, error) {
	if !areAllKinds(bound.operands, kind.isString) {
		return nil, sqlerror.NewNotSupported("STRCMP of %s and %s; CAST both to CHAR", bound.operands[0].kind, bound.operands[1].kind)
	}
	return returnSigned(ctx, bound)
}

// useCollationOf converts all strings to the collation of one operand.
func useCollationOf(index int, inferType typeRule) typeRule {
	return func(ctx *sql.Context, bound *call) (_ sql.Type, err error) {
		if bound.shared, err = mergeDerivations(ctx, bound.operands[index]); err != nil {
			return nil, err
		}
		return inferType(ctx, bound)
	}
}

func getReportedCollation(described *operand) sql.CollationID {
	return selectValue(described.kind.isString() || described.kind == kindJSON, described.collation, sql.Collation_binary)
}

// measureCharacters returns the length in bytes of up to count leading characters.
func measureCharacters(text string, count int) int {
	for offset := range text {
		if count <= 0 {
			return offset
		}
		count--
	}
	return len(text)
}

func sliceCharacters(text string, start, count int) string {
	text = text[measureCharacters(text, start):]
	return text[:measureCharacters(text, count)]
}

func (in *invocation) joinTexts(values []any, separator string) any {
	texts, byteCount := make([]string, len(values)), -len(separator)
	for index, value := range values {
		texts[index] = value.(string)
		byteCount += len(separator) + len(texts[index])
	}
	if !in.allowsLength(byteCount) {
		return nil
	}
	return strings.Join(texts, separator)
}

func (in *invocation) repeatText(text string, count int) any {
	if !in.allowsLength(len(text) * count) {
		return nil
	}
	return strings.Repeat(text, max(count, 0))
}

func computeSeparatedConcatenation(in *invocation) any {
	separator, isText := in.evaluateArgument(0).(string)
	if !isText {
		return nil
	}
	for index := 1; index < len(in.operands); index++ {
		if value := in.evaluateArgument(index); value != nil {
			in.values = append(in.values, value)
		}
	}
	return in.joinTexts(in.values, separator)
}

func defineCaseMapping(targetCase int) *definition {
	return defineFunction("s", returnText, func(in *invocation) any {
		if in.shared.collation == sql.Collation_binary {
			return in.values[0]
		}
		return strings.Map(func(character rune) rune {
			return collation.MapCase(collation.ID(in.shared.collation), targetCase, character)
		}, in.getText(0))
	})
}

func computeSubstring(in *invocation) any {
	text, position := in.getText(0), in.getCount(1)
	if position < 0 {
		position += utf8.RuneCountInString(text) + 1
	}
	if position <= 0 {
		return ""
	}
	return sliceCharacters(text, position-1, selectValue(len(in.values) == 3, in.getCount(2), math.MaxInt))
}

func computeSubstringIndex(in *invocation) any {
	text, delimiter, count := in.getText(0), in.getText(1), in.getCount(2)
	if delimiter == "" || count == 0 {
		return ""
	}
	if count < 0 {
		// The delimiters are found from the left, which matters if they overlap.
		for range strings.Count(text, delimiter) + count + 1 {
			_, text, _ = strings.Cut(text, delimiter)
		}
		return text
	}
	rest, isFound := text, true
	for ; count > 0 && isFound; count-- {
		_, rest, isFound = strings.Cut(rest, delimiter)
	}
	return text[:len(text)-selectValue(isFound, len(rest)+len(delimiter), 0)]
}

func computeInsertion(in *invocation) any {
	text, start, count := in.getText(0), in.getCount(1)-1, in.getCount(2)
	if start < 0 || start >= utf8.RuneCountInString(text) {
		if 0 <= start && start < len(text) {
			// MySQL compares the position with the length in bytes.
			return in.rejectValue("INSERT at position=%d, after the end of %.64q; use CONCAT", start+1, text)
		}
		return text
	}
	return in.joinTexts([]any{sliceCharacters(text, 0, start), in.values[3], sliceCharacters(text, start+selectValue(count < 0, len(text), count), math.MaxInt)}, "")
}

func computeReplacement(in *invocation) any {
	text, pattern, replacement := in.getText(0), in.getText(1), in.getText(2)
	if pattern == "" {
		return text
	}
	if !in.allowsLength(len(text) + strings.Count(text, pattern)*(len(replacement)-len(pattern))) {
		return nil
	}
	return strings.ReplaceAll(text, pattern, replacement)
}

func computePadding(in *invocation) any {
	text, length, padding := in.getText(0), in.getCount(1), in.getText(2)
	missingCount := length - utf8.RuneCountInString(text)
	switch {
	case length < 0:
		return nil
	case missingCount <= 0:
		return sliceCharacters(text, 0, length)
	case !in.allowsLength(length * int(in.shared.collation.CharacterSet().MaxLength())):
		return nil
	case padding == "":
		return ""
	}
	padding = sliceCharacters(strings.Repeat(padding, missingCount/utf8.RuneCountInString(padding)+1), 0, missingCount)
	return selectValue(in.name == "lpad", padding+text, text+padding)
}

func defineTrim(side string, cuts ...func(text, affix string) (string, bool)) *definition {
	return defineFunction("ss", useCollationOf(1, returnText), func(in *invocation) any {
		affix, text := in.getText(0), in.getText(1)
		for _, cutAffix := range cuts {
			for isFound := affix != ""; isFound; {
				text, isFound = cutAffix(text, affix)
			}
		}
		return text
	}).setSyntax("trim(" + side + " %s FROM %s)")
}

// findSubstring returns a position from 1, or 0. MySQL compares pattern with each substring of as many bytes.
func (in *invocation) findSubstring(text, pattern string, position int) int {
	if position < 1 || position > utf8.RuneCountInString(text)+1 {
		return 0
	}
	if pattern == "" && measureCharacters(text, position-1) != position-1 {
		// MySQL returns a position in bytes.
		in.rejectValue("LOCATE of an empty string from position=%d of %.64q; test for the empty string first", position, text)
	}
	id, characterCount := in.shared.collation, utf8.RuneCountInString(pattern)
	for text = text[measureCharacters(text, position-1):]; ; position++ {
		length := len(pattern)
		if id.CharacterSet().MaxLength() == 1 {
			length = max(measureCharacters(text, characterCount), characterCount)
		}
		if length > len(text) || in.isCancelled() {
			return 0
		}
		// The Unicode collations ignore an incomplete last character.
		for length > 0 && length < len(text) && !utf8.RuneStart(text[length]) && getCollationRules(id).HasExpansions() {
			length--
		}
		if utf8.ValidString(text[:length]) && in.equalsWithoutPadding(id, text[:length], pattern) {
			return position
		}
		text = text[measureCharacters(text, 1):]
	}
}

func (state *evaluation) equalsWithoutPadding(collation sql.CollationID, left, right string) bool {
	// The suffix makes trailing spaces significant.
	return state.compareText(collation, left, right) == 0 && state.compareText(collation, left+",", right+",") == 0
}

// isCancelled ends a search whose time is the product of two lengths.
func (in *invocation) isCancelled() bool {
	in.setError(in.ctx.Err())
	return in.err != nil
}

func computeSetPosition(in *invocation) any {
	if in.getText(0) == "" && in.operands[1].kind == kindSet && in.operands[1].differsInDefinition() {
		// MySQL tests the bit, which the text does not show.
		return in.rejectValue("FIND_IN_SET of the member '' of %s; test its bit with &", in.operands[1].source)
	}
	if in.getText(1) == "" || len(in.getText(1)) < len(in.getText(0)) {
		return 0
	}
	isSought := func(member string) bool { return in.equalsWithoutPadding(in.shared.collation, member, in.getText(0)) }
	// An empty last member matches only an empty string.
	position, members := 0, selectValue(in.getText(0) == "", in.getText(1), strings.TrimSuffix(in.getText(1), ","))
	for member := range strings.SplitSeq(members, ",") {
		if position++; in.isCancelled() {
			break
		} else if !isSought(member) {
			continue
		}
		if set, isSet := in.operands[1].valueType.(sql.SetType); isSet && in.operands[0].isConstant {
			return slices.IndexFunc(set.Values(), isSought) + 1
		}
		return position
	}
	return 0
}

func areAllKinds(operands []operand, matches func(kind) bool) bool {
	return !slices.ContainsFunc(operands, func(described operand) bool { return described.kind != kindNull && !matches(described.kind) })
}

func computeFieldPosition(in *invocation) any {
	rule := comparator{domain: kindDouble, collation: in.shared.collation, comparesBits: true}
	if areAllKinds(in.operands, func(group kind) bool { return !group.isNumber() }) {
		rule.domain = kindText
	} else if areAllKinds(in.operands, kind.isExact) {
		rule.domain = kindDecimal
	}
	subject := in.evaluateArgument(0)
	for index := 1; index < len(in.operands) && subject != nil; index++ {
		if order, isKnown := rule.compareOperands(&in.evaluation, subject, in.evaluateArgument(index), &in.operands[0], &in.operands[index]); isKnown && order == 0 {
			return index
		}
	}
	return 0
}

// computeGroupedNumber is FORMAT.
func computeGroupedNumber(in *invocation) any {
	scale := max(min(in.requireSmallCount(in.getCount(1)), maxScale), 0)
	var number *apd.Decimal
	if argument := &in.operands[0]; argument.kind.isExact() {
		number = in.convertToDecimal(in.values[0], argument)
	} else {
		number = convertDoubleToDecimal(roundDouble(in.convertToDouble(in.values[0], argument), scale, math.RoundToEven))
	}
	text := roundDecimal(number, scale, apd.RoundHalfUp).Text('f')
	if number.Negative && number.IsZero() {
		text = "-" + text
	}
	start := measureSign(text)
	for end := start + countDigits(text[start:]) - 3; end > start; end -= 3 {
		text = text[:end] + "," + text[end:]
	}
	return text
}

var quoteEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\x00", `\0`, "\x1a", `\Z`)

func computeQuotedString(in *invocation) any {
	if text, isText := in.evaluateArgument(0).(string); isText {
		return in.joinTexts([]any{"'", quoteEscaper.Replace(text), "'"}, "")
	}
	return "NULL"
}
