package scalar

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"

	"rangefill/internal/sqlengine/sqlerror"
)

var patternFunctions = map[string]*definition{
	"like": {parameters: "ss?n", inferType: returnBoolean, compute: computeLike, format: func(arguments []string) string {
		return "(" + arguments[0] + " LIKE " + strings.Join(arguments[1:], " ESCAPE ") + ")"
	}},
	"regexp_like": defineSearch("ss?n", returnBoolean, func(in *invocation, search regexpSearch) any { return search.hasMatch(in) }),
	"regexp_substr": defineSearch("ss?iin", returnText, func(in *invocation, search regexpSearch) any {
		if match := search.findOccurrence(in, in.getCount(3)); match != nil {
			return search.original[match[0]:match[1]]
		}
		return nil
	}),
	"regexp_instr": defineSearch("ss?iiin", returnSigned, func(in *invocation, search regexpSearch) any {
		if option := in.getCount(4); option != 0 && option != 1 {
			return in.setError(sqlerror.WrongArguments.New("Incorrect arguments to regexp_instr: return_option=%d, expected 0 or 1", option))
		} else if match := search.findOccurrence(in, in.getCount(3)); match != nil {
			return utf8.RuneCountInString(search.skipped+search.text[:match[option]]) + 1
		}
		return 0
	}),
	"regexp_replace": defineSearch("sss?iin", returnText, replaceMatches),
}

// The elements of a LIKE pattern are characters, or one of these.
const (
	anyCharacter rune = -1 - iota
	anySequence
)

func computeLike(in *invocation) any {
	escape := []rune{'\\'}
	if len(in.values) == 3 {
		if escape = []rune(in.getText(2)); len(escape) > 1 || !in.operands[2].isConstant {
			return in.setError(sqlerror.WrongArguments.New("Incorrect arguments to ESCAPE: expected a constant of one character"))
		}
	}
	characters := []rune(in.getText(1))
	pattern := characters[:0]
	for index := 0; index < len(characters); index++ {
		switch character := characters[index]; {
		case character == '%':
			pattern = append(pattern, anySequence)
		case slices.Contains(escape, character) && index+1 < len(characters):
			index++
			pattern = append(pattern, characters[index])
		default:
			pattern = append(pattern, selectValue(character == '_', anyCharacter, character))
		}
	}
	text, rules := []rune(in.getText(0)), getCollationRules(in.shared.collation)
	// After a mismatch, the last % takes one more character.
	patternIndex, retryPatternIndex, retryTextIndex := 0, -1, 0
	for textIndex := 0; textIndex < len(text); {
		switch hasElement := patternIndex < len(pattern); {
		case textIndex%minCheckedValueBytes == minCheckedValueBytes-1 && in.isCancelled():
			return false
		case hasElement && pattern[patternIndex] == anySequence:
			patternIndex++
			retryPatternIndex, retryTextIndex = patternIndex, textIndex
		case hasElement && (pattern[patternIndex] == anyCharacter || rules.MatchCharacters(pattern[patternIndex], text[textIndex])):
			patternIndex, textIndex = patternIndex+1, textIndex+1
		case retryPatternIndex < 0, retryTextIndex%1024 == 1023 && in.isCancelled():
			return false
		default:
			retryTextIndex++
			patternIndex, textIndex = retryPatternIndex, retryTextIndex
		}
	}
	return !slices.ContainsFunc(pattern[patternIndex:], func(element rune) bool { return element != anySequence })
}

// regexpSearch is a pattern and its subject, which is split at the position where the search starts.
type regexpSearch struct {
	pattern       measuredRegexp
	skipped, text string
	// original is the text from which a result is copied. It differs from text after maskFinalLineFeed.
	original string
}

const maxRegexpBytes = 64 << 10

// asciiClassPattern finds the classes that cover all of Unicode in MySQL, and only ASCII in Go.
var asciiClassPattern = regexp.MustCompile(`\\[wWbBdDsS]|\[:`)

// defineSearch takes parameters whose first classInteger is the position and whose last are the flags.
func defineSearch(parameters string, inferType typeRule, compute func(*invocation, regexpSearch) any) *definition {
	return defineFunction(parameters, inferType, func(in *invocation) any {
		text, source, flags := in.getText(0), in.getText(1), selectValue(strings.HasSuffix(in.shared.collation.Name(), "_ci"), "(?i)", "")
		if last := len(in.values) - 1; in.classes[last] == className {
			for _, flag := range in.getText(last) {
				setting, isKnown := map[rune]string{'c': "(?-i)", 'i': "(?i)", 'm': "(?m)", 'n': "(?s)", 'u': ""}[flag]
				if !isKnown {
					return in.setError(sqlerror.WrongArguments.New("Incorrect arguments to %s: match_type=%q", in.name, in.getText(last)))
				}
				flags += setting
			}
		}
		translated := source
		if len(source) <= maxRegexpBytes && !in.operands[1].isInDefinition {
			// Both forms have one meaning on ASCII, so the compiled one is kept.
			if translated = translateRegexp(source); len(text) != utf8.RuneCountInString(text) || in.lastPattern.Regexp != nil && strings.Contains(in.lastPattern.String(), `\p{`) {
				translated = translateUnicodeClasses(translated)
			}
		}
		if !IsPrintableASCII(text) && (len(text) != utf8.RuneCountInString(text) && asciiClassPattern.MatchString(translated) ||
			strings.Contains(text, "\v") && strings.Contains(strings.ToLower(source), `\s`) && !in.operands[0].isInTable ||
			strings.ContainsAny(text, "\r\v\f\u0085\u2028\u2029") && containsMetacharacter(source, ".^$") || strings.HasSuffix(text, "\n") && containsMetacharacter(source, "$")) {
			return in.rejectValue("the regular expression %.64q on text with line terminators or characters outside of ASCII; list the characters in brackets", source)
		}
		if len(source) > maxRegexpBytes {
			return in.rejectValue("a regular expression of %d bytes; use at most %d", len(source), maxRegexpBytes)
		}
		if strings.Contains(source, `-\v`) && !in.operands[1].isInTable {
			// For ICU, such a range ends with the letter v.
			return in.rejectValue(`\v after a hyphen in the regular expression %.64q; write \x0B`, source)
		}
		if in.lastPattern.Regexp == nil || in.lastPattern.String() != flags+translated {
			pattern, err := compileRegexp(flags + translated)
			if err != nil || source == "" || strings.Contains(source, "&&") || hasOtherMeaningInICU(source) {
				return in.rejectValue("the regular expression %.64q; use the syntax of RE2, and at most %d elements with repetitions expanded", source, maxRegexpProgramLength)
			}
			in.lastPattern = pattern
		}
		if in.lastPattern.repeatsEmptyChoice && in.name != "regexp_like" && !in.operands[1].isInTable {
			return in.rejectValue("the regular expression %.64q, which repeats an alternative that may be empty; give the repetition a maximum, as in {1,9}", source)
		}
		offset := 0
		if index := slices.Index(in.classes, classInteger); index >= 0 {
			position := in.getCount(index)
			if position < 1 || position > max(utf8.RuneCountInString(text), 1) || position > 1 && strings.ContainsAny(source, `^\`) {
				return in.rejectValue("%s from position=%d with the pattern %.64q; search a SUBSTRING", strings.ToUpper(in.name), position, source)
			}
			offset = measureCharacters(text, position-1)
		}
		if strings.Contains(flags+source, "(?i") && in.dependsOnFullCaseFolding(flags, translated, text) {
			return in.rejectValue("the regular expression %.64q on %.64q, where one letter equals several; use the match type 'c'", source, text)
		}
		search := regexpSearch{in.lastPattern, text[:offset], text[offset:], text[offset:]}
		if search.pattern.endsWithLineStart && strings.HasSuffix(text, "\n") && !in.operands[1].isInDefinition {
			if err := search.maskFinalLineFeed(); err != nil {
				return in.rejectValue("the regular expression %.64q on text that ends in LF: %v", source, err)
			}
		}
		return compute(in, search)
	})
}

func (search regexpSearch) findOccurrence(in *invocation, occurrence int) []int {
	occurrence = max(in.requireSmallCount(occurrence), 1)
	matches := search.findMatches(in, occurrence)
	if occurrence > 1 && !in.operands[1].isInDefinition && search.pattern.hasEmptyMatch {
		matches = search.addAdjacentEmptyMatches(in, matches, occurrence)
	}
	if len(matches) == occurrence {
		return matches[occurrence-1]
	}
	return nil
}

func replaceMatches(in *invocation, search regexpSearch) any {
	if search.pattern.hasEmptyMatch && in.operands[1].isInTable && search.pattern.MatchString("") {
		return in.rejectValue("REGEXP_REPLACE in a table definition with the pattern %.64q, which matches an empty string; write + for *", in.getText(1))
	}
	result, copiedLength, replacement, occurrence := []byte(search.skipped), 0, in.getText(2), in.requireSmallCount(in.getCount(4))
	maxCount := selectValue(occurrence == 0, math.MaxInt, max(occurrence, 1))
	matches := search.findMatches(in, maxCount)
	if search.pattern.hasEmptyMatch && !in.operands[1].isInTable {
		// MySQL replaces nothing in an empty string.
		matches = selectValue(search.text == "", nil, search.addAdjacentEmptyMatches(in, matches, maxCount))
	}
	for index, match := range matches {
		if occurrence != 0 && index+1 != max(occurrence, 1) {
			continue
		}
		result, copiedLength = append(result, search.original[copiedLength:match[0]]...), match[1]
		for rest := replacement; rest != ""; {
			switch {
			case !in.allowsLength(len(result)):
				return nil
			case rest[0] == '$':
				group, after := readDigits(rest[1:], selectValue(search.pattern.NumSubexp() < 10, 1, 0))
				if len(after) == len(rest)-1 || group > search.pattern.NumSubexp() {
					return in.rejectValue(`the replacement %.64q; write \$ for a dollar sign, and use at most 9 groups`, replacement)
				} else if !in.operands[1].isInTable && slices.Contains(search.pattern.ambiguousGroups, group) {
					return in.rejectValue("$%d with the pattern %.64q, which repeats that group and lets it be empty; write + for * in the group", group, in.getText(1))
				}
				result, rest = append(result, search.original[max(match[2*group], 0):max(match[2*group+1], 0)]...), after
			case rest[0] == '\\':
				result, rest = append(result, rest[1:min(2, len(rest))]...), rest[min(2, len(rest)):]
			default:
				result, rest = append(result, rest[0]), rest[1:]
			}
		}
	}
	return string(result) + search.original[copiedLength:]
}

// hasOtherMeaningInICU reports whether a regular expression has a set operation inside brackets, or a repetition without a minimum.
func hasOtherMeaningInICU(source string) bool {
	isInBrackets := false
	for index := 0; index < len(source); index++ {
		switch rest := source[index:]; {
		case rest[0] == '\\':
			index++
		case isInBrackets && strings.HasPrefix(rest, "[:") && strings.Contains(rest, ":]"):
			index += strings.Index(rest, ":]") + 1
		case isInBrackets && (rest[0] == '[' || strings.HasPrefix(rest, "--")), !isInBrackets && (strings.HasPrefix(rest, "{,") || strings.HasPrefix(rest, "[:") && strings.Contains(rest[2:], ":]")):
			return true
		case rest[0] == '[' || rest[0] == ']':
			isInBrackets = rest[0] == '['
		}
	}
	return false
}

var bracketsPattern, literalLettersPattern = regexp.MustCompile(`\\.|\[[^\]]*\]`), regexp.MustCompile(`\pL[\pL\pM]`)

// containsMetacharacter reports whether one of characters may occur in source unescaped and outside brackets.
func containsMetacharacter(source, characters string) bool {
	// After \Q, a bracket opens no class.
	if !strings.Contains(source, `\Q`) {
		source = bracketsPattern.ReplaceAllString(source, "")
	}
	return strings.ContainsAny(source, characters)
}

// dependsOnFullCaseFolding reports whether the pattern matches only with, or only without, ß as ss and the like.
func (in *invocation) dependsOnFullCaseFolding(flags, source, text string) bool {
	foldedSource, foldedText := in.expandFoldedLetters(source), in.expandFoldedLetters(text)
	// Only literal letters are folded in full.
	if foldedSource == source && foldedText == text || !literalLettersPattern.MatchString(bracketsPattern.ReplaceAllString(foldedSource, " ")) {
		return false
	}
	folded, err := compileRegexp(flags + foldedSource)
	return err == nil && regexpSearch{pattern: folded, text: foldedText}.hasMatch(in) != regexpSearch{pattern: in.lastPattern, text: text}.hasMatch(in)
}

func (in *invocation) expandFoldedLetters(text string) string {
	if len(text) == utf8.RuneCountInString(text) {
		return text
	}
	var expanded strings.Builder
	folder := cases.Fold()
	for _, character := range text {
		if in.isCancelled() {
			return text
		}
		folded := folder.String(string(character))
		expanded.WriteString(selectValue(utf8.RuneCountInString(folded) > 1, folded, string(character)))
	}
	return expanded.String()
}
