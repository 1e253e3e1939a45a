package scalar

// Statements and defaults follow MySQL's ICU where package regexp reads the same pattern in another way.
// A CHECK or an index does not, because stored rows and entries depend on its values.

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
)

const verticalSpaceMembers = `\n-\r\x{85}\x{2028}\x{2029}`

// regexpTokenPattern finds a quotation, an escape, a POSIX class or a bracket.
var regexpTokenPattern = regexp.MustCompile(`(?s)\\Q.*?(\\E|$)|\\0[0-3][0-7]{2}|\\.|\[:\^?[a-z]+:\]|\[\^?\]?|\]`)

// translateRegexp replaces [:punct:], which in ICU has no symbols, the class \v, and an escape with three octal digits after its 0.
func translateRegexp(source string) string {
	if !strings.Contains(source, "punct:]") && !strings.Contains(source, `\v`) && !strings.Contains(source, `\0`) {
		return source
	}
	return replaceRegexpTokens(source, func(token string, isInBrackets bool) string {
		switch {
		case isInBrackets && strings.HasSuffix(token, "punct:]") && token[0] == '[':
			return selectValue(token[2] == '^', `\P{P}`, `\p{P}`)
		case token == `\v`:
			return selectValue(isInBrackets, verticalSpaceMembers, "["+verticalSpaceMembers+"]")
		case strings.HasPrefix(token, `\0`) && len(token) > 2:
			return `\` + token[2:]
		}
		return token
	})
}

// unicodeClassMembers has the characters of ICU's classes. Those of RE2 have only ASCII.
var unicodeClassMembers = map[string]string{
	`\d`: `\p{Nd}`, `\s`: `\t-\r\x{85}\p{Z}`,
	`\w`: `\x{200C}\x{200D}\x{24B6}-\x{24E9}\x{1F130}-\x{1F149}\x{1F150}-\x{1F169}\x{1F170}-\x{1F189}\p{L}\p{M}\p{Nl}\p{Nd}\p{Pc}`,
}

// translateUnicodeClasses replaces \d, \s and \w, and outside brackets also their complements.
func translateUnicodeClasses(source string) string {
	return replaceRegexpTokens(source, func(token string, isInBrackets bool) string {
		members, isComplement := unicodeClassMembers[strings.ToLower(token)], token != strings.ToLower(token)
		if members == "" || isInBrackets && isComplement {
			return token
		}
		return selectValue(isInBrackets, members, selectValue(isComplement, "[^", "[")+members+"]")
	})
}

func replaceRegexpTokens(source string, replace func(token string, isInBrackets bool) string) string {
	isInBrackets := false
	return regexpTokenPattern.ReplaceAllStringFunc(source, func(token string) string {
		if token[0] != '\\' && !strings.HasPrefix(token, "[:") {
			isInBrackets = token != "]"
		}
		return replace(token, isInBrackets)
	})
}

// repeatsEmptyChoice reports whether an iteration may prefer an empty match to a longer one. ICU then ends a repetition without a maximum, and RE2 does not.
func repeatsEmptyChoice(tree *syntax.Regexp, isRepeated bool) bool {
	if isRepeated && hasEmptyMatch(tree) && (tree.Op == syntax.OpAlternate || tree.Flags&syntax.NonGreedy != 0) {
		return true
	}
	if tree.Op == syntax.OpStar || tree.Op == syntax.OpPlus || tree.Op == syntax.OpRepeat {
		isRepeated = (isRepeated || tree.Op != syntax.OpRepeat || tree.Max < 0) && hasEmptyMatch(tree.Sub[0])
	}
	return slices.ContainsFunc(tree.Sub, func(child *syntax.Regexp) bool { return repeatsEmptyChoice(child, isRepeated) })
}

// listAmbiguousGroups returns the groups in a repetition without a maximum whose iteration may be empty. ICU captures a last, empty iteration, and RE2 does not.
func listAmbiguousGroups(tree *syntax.Regexp, isRepeated bool) (groups []int) {
	if isRepeated && tree.Op == syntax.OpCapture {
		groups = append(groups, tree.Cap)
	}
	isUnbounded := tree.Op == syntax.OpStar || tree.Op == syntax.OpPlus || tree.Op == syntax.OpRepeat && tree.Max < 0
	for _, child := range tree.Sub {
		groups = append(groups, listAmbiguousGroups(child, isRepeated || isUnbounded && hasEmptyMatch(child))...)
	}
	return groups
}

// MayMatchEmptyString is false for an invalid regular expression.
func MayMatchEmptyString(source string) bool {
	pattern, err := compileRegexp(translateRegexp(source))
	return err == nil && pattern.hasEmptyMatch
}

// hasEmptyMatch assumes that every assertion, such as \b, holds.
func hasEmptyMatch(tree *syntax.Regexp) bool {
	switch tree.Op {
	case syntax.OpNoMatch, syntax.OpLiteral, syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return false
	case syntax.OpStar, syntax.OpQuest:
		return true
	case syntax.OpAlternate:
		return slices.ContainsFunc(tree.Sub, hasEmptyMatch)
	default:
		return tree.Op == syntax.OpRepeat && tree.Min == 0 || !slices.ContainsFunc(tree.Sub, func(child *syntax.Regexp) bool { return !hasEmptyMatch(child) })
	}
}

// endsWithLineStart reports whether a match may have no character after a ^ of the match type 'm'.
func endsWithLineStart(tree *syntax.Regexp) bool {
	for _, child := range slices.Backward(tree.Sub) {
		if endsWithLineStart(child) {
			return true
		} else if tree.Op == syntax.OpConcat && !hasEmptyMatch(child) {
			return false
		}
	}
	return tree.Op == syntax.OpBeginLine
}

// maskFinalLineFeed keeps ^ from matching after the LF that ends the text, where ICU starts no line. It replaces that LF
// with a CR, which the rest of the pattern then matches as an LF. defineSearch has rejected text with a CR of its own.
func (search *regexpSearch) maskFinalLineFeed() error {
	tree, err := syntax.Parse(search.pattern.String(), syntax.Perl)
	if err == nil {
		search.text = strings.TrimSuffix(search.text, "\n") + "\r"
		search.pattern.Regexp, err = regexp.Compile(aliasCarriageReturn(tree).String())
	}
	return err
}

// aliasCarriageReturn returns a copy of tree that matches a CR exactly where tree matches an LF.
func aliasCarriageReturn(tree *syntax.Regexp) *syntax.Regexp {
	aliased := *tree
	aliased.Sub = nil
	for _, child := range tree.Sub {
		aliased.Sub = append(aliased.Sub, aliasCarriageReturn(child))
	}
	switch tree.Op {
	case syntax.OpAnyCharNotNL:
		return makeAliasedClass(0, '\n'-1, '\n'+1, utf8.MaxRune)
	case syntax.OpCharClass:
		return makeAliasedClass(tree.Rune...)
	case syntax.OpLiteral:
		aliased.Op = syntax.OpConcat
		for _, character := range tree.Rune {
			literal := &syntax.Regexp{Op: syntax.OpLiteral, Flags: tree.Flags, Rune: []rune{character}}
			aliased.Sub = append(aliased.Sub, selectValue(character == '\n' || character == '\r', makeAliasedClass(character, character), literal))
		}
	}
	return &aliased
}

// makeAliasedClass takes the inclusive bounds of sorted ranges. Its result matches a CR exactly if those contain LF.
func makeAliasedClass(bounds ...rune) *syntax.Regexp {
	class := &syntax.Regexp{Op: syntax.OpCharClass}
	alternatives := []*syntax.Regexp{class}
	for pair := range slices.Chunk(bounds, 2) {
		if pair[0] < '\r' {
			class.Rune = append(class.Rune, pair[0], min(pair[1], '\r'-1))
		}
		if pair[1] > '\r' {
			class.Rune = append(class.Rune, max(pair[0], '\r'+1), pair[1])
		}
		if pair[0] <= '\n' && '\n' <= pair[1] {
			alternatives = append(alternatives, &syntax.Regexp{Op: syntax.OpLiteral, Rune: []rune{'\r'}})
		}
	}
	return &syntax.Regexp{Op: syntax.OpAlternate, Sub: alternatives}
}

// addAdjacentEmptyMatches inserts the empty matches directly after another match, which findMatches omits. It returns at most maxCount.
func (search regexpSearch) addAdjacentEmptyMatches(in *invocation, matches [][]int, maxCount int) (completed [][]int) {
	anchored, err := search.pattern.compileShifted(`\A`)
	in.setError(err)
	for index := 0; index < len(matches) && len(completed) < maxCount && in.err == nil; index++ {
		start, end := matches[index][0], matches[index][1]
		if completed = append(completed, matches[index]); len(completed) == maxCount || start == end || index+1 < len(matches) && matches[index+1][0] == end {
			continue
		}
		_, byteCount := utf8.DecodeLastRuneInString(search.text[:end])
		if anchored.MatchReader(cancellableText{strings.NewReader(search.text[end-byteCount:]), in}) {
			// Every group of an empty match is empty or unset.
			completed = append(completed, slices.Repeat([]int{end}, len(matches[index])))
		}
	}
	return completed
}

func (bound *call) isStatementRegexp() bool {
	return strings.HasPrefix(bound.name, "regexp_") && !bound.operands[1].isInDefinition
}

// hasDialectPattern reports whether a statement's call has a constant pattern that may give another value in a CHECK or an index.
func (bound *call) hasDialectPattern(ctx *sql.Context) bool {
	if !bound.isStatementRegexp() {
		return false
	}
	source, isConstant := evaluateConstant(ctx, &bound.operands[1], className).(string)
	if !isConstant || translateRegexp(source) != source {
		return isConstant
	}
	if last := len(bound.operands) - 1; bound.classes[last] == className {
		if matchType, isConstant := evaluateConstant(ctx, &bound.operands[last], className).(string); !isConstant || strings.Contains(matchType, "m") {
			source = "(?m)" + source
		}
	}
	countsMatches := bound.name == "regexp_replace" || len(bound.operands) >= 4 && evaluateConstant(ctx, &bound.operands[3], className) != "1"
	pattern, err := compileRegexp(source)
	return err == nil && (pattern.hasEmptyMatch && countsMatches || pattern.endsWithLineStart)
}
