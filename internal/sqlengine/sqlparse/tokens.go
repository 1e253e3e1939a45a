package sqlparse

import (
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// maxExecutedVersion is the greatest number of a /*!NUMBER comment that is executed.
const maxExecutedVersion = 80499

// token is a word, a quoted text or one other character.
type token struct{ start, end int }

// edit replaces a part of a statement's text.
type edit struct {
	token
	replacement string
}

// source is one statement, divided by MySQL's lexical rules. The parser's tokenizer has other rules
// for comments and escapes, and does not tell the positions of tokens.
type source struct {
	text   string
	tokens []token
	edits  []edit
	// hasANSIQuotes is set if double quotes enclose an identifier.
	hasANSIQuotes bool
	// hasContent is set if text has a token or an unclosed comment.
	hasContent bool
	// hintsEnd is the index of the token after those that rewriteIndexHints has read.
	hintsEnd int
}

// wildcardEscapes keeps the backslash of \_ and \% in a string, as MySQL does. The parser drops it,
// which would turn a literal character of a LIKE pattern into a wildcard.
var wildcardEscapes = strings.NewReplacer(`\\`, `\\`, `\_`, `\\_`, `\%`, `\\%`)

// scanFirstStatement splits text at its first semicolon. The edits of the result make the parser see
// the tokens that MySQL sees, and their output needs no further edit.
func scanFirstStatement(text string, options ast.ParserOptions) (first *source, remainder string) {
	return scanToSemicolon(text, options, true)
}

// scanToSemicolon allocates no token and no edit unless recordsTokens is set.
func scanToSemicolon(text string, options ast.ParserOptions, recordsTokens bool) (first *source, remainder string) {
	first = &source{tokens: make([]token, 0, 32), hasANSIQuotes: options.AnsiQuotes}
	position, isInExecutedComment := 0, false
	for position < len(text) && text[position] != ';' {
		rest, length, isToken := text[position:], 1, false
		replaceWith := func(replacement string) {
			if recordsTokens {
				first.edits = append(first.edits, edit{token{position, position + length}, replacement})
			}
		}
		switch character := rest[0]; {
		case character == ' ' || '\t' <= character && character <= '\r':
		case isWordCharacter(character):
			if length, isToken = measureWord(rest), true; isDigit(character) {
				if rewritten := rewriteNumericWord(text[:position], rest[:length]); rewritten != rest[:length] {
					replaceWith(rewritten)
				}
			}
		case character == '`' || character == '"' && options.AnsiQuotes:
			length, isToken = measureQuoted(rest, false), true
		case character == '\'' || character == '"':
			if length, isToken = measureQuoted(rest, true), true; strings.Contains(rest[:length], `\_`) || strings.Contains(rest[:length], `\%`) {
				replaceWith(wildcardEscapes.Replace(rest[:length]))
			}
		case character == '#' || strings.HasPrefix(rest, "--") && (len(rest) == 2 || rest[2] <= ' '):
			length = measureThrough(rest, "\n")
		case strings.HasPrefix(rest, "--") || strings.HasPrefix(rest, "//"):
			isToken = true
			replaceWith(rest[:1] + " ")
		case strings.HasPrefix(rest, "/*"):
			if length = measureExecutedOpening(rest); length > 0 {
				isInExecutedComment = true
				replaceWith(" ")
			} else if length = 2 + measureThrough(rest[2:], "*/"); strings.HasPrefix(rest, "/*!") || strings.HasPrefix(rest, "/*M!") {
				replaceWith(" ")
			}
			first.hasContent = first.hasContent || !isInExecutedComment && !strings.HasSuffix(rest[2:length], "*/")
		case isInExecutedComment && strings.HasPrefix(rest, "*/"):
			length, isInExecutedComment = 2, false
			replaceWith(" ")
		default:
			isToken = true
		}
		if first.hasContent = first.hasContent || isToken; isToken && recordsTokens {
			first.tokens = append(first.tokens, token{position, position + length})
		}
		position += length
	}
	if first.text = text[:position]; isInExecutedComment {
		// The parser reports the comment as unclosed.
		first.hasContent, first.edits = true, append(first.edits, edit{token{position, position}, "\n/*"})
	}
	return first, strings.TrimSpace(strings.TrimPrefix(text[position:], ";"))
}

// measureExecutedOpening returns the length of the /*!NUMBER that starts text, or 0 for a comment that is not executed.
func measureExecutedOpening(text string) int {
	rest, isExecuted := strings.CutPrefix(text, "/*!")
	digitCount := len(rest) - len(strings.TrimLeft(rest, "0123456789"))
	if digitCount < 5 {
		digitCount = 0
	} else if digitCount != 6 {
		digitCount = 5
	}
	if version, _ := strconv.Atoi(rest[:digitCount]); !isExecuted || version > maxExecutedVersion {
		return 0
	}
	return len("/*!") + digitCount
}

// measureQuoted returns the length of the quoted token at the start of text.
func measureQuoted(text string, hasEscapes bool) int {
	for index := 1; index < len(text); index++ {
		if text[index] == text[0] && !strings.HasPrefix(text[index+1:], text[:1]) {
			return index + 1
		}
		if text[index] == text[0] || text[index] == '\\' && hasEscapes {
			index++
		}
	}
	return len(text)
}

// measureThrough returns the length of text through the first delimiter, or all of it.
func measureThrough(text, delimiter string) int {
	if index := strings.Index(text, delimiter); index >= 0 {
		return index + len(delimiter)
	}
	return len(text)
}

// getToken returns "" for an index outside the statement.
func (source *source) getToken(index int) string {
	if index < 0 || index >= len(source.tokens) {
		return ""
	}
	return source.text[source.tokens[index].start:source.tokens[index].end]
}

// getName returns a token without its quotes.
func (source *source) getName(index int) string {
	name := source.getToken(index)
	if len(name) < 2 || isWordCharacter(name[0]) {
		return name
	}
	return strings.ReplaceAll(name[1:len(name)-1], name[:1]+name[:1], name[:1])
}

func (source *source) isString(index int) bool {
	text := source.getToken(index)
	return strings.HasPrefix(text, "'") || strings.HasPrefix(text, `"`) && !source.hasANSIQuotes
}

// matchesAt reports whether the tokens from index on are patterns, which list alternatives such as
// "INDEX|KEY". A word after a dot or an at sign is no keyword.
func (source *source) matchesAt(index int, patterns ...string) bool {
	for offset, pattern := range patterns {
		text, isMatched := source.getToken(index+offset), false
		for alternative := range strings.SplitSeq(pattern, "|") {
			// EqualFold alone takes the name ſet for the keyword SET.
			isMatched = isMatched || len(text) == len(alternative) && strings.EqualFold(text, alternative)
		}
		if !isMatched {
			return false
		}
	}
	return source.getToken(index-1) != "." && source.getToken(index-1) != "@"
}

func (source *source) countMatches(patterns ...string) (count int) {
	for index := range source.tokens {
		if source.matchesAt(index, patterns...) {
			count++
		}
	}
	return count
}

// listOuterTokens returns the indexes of the tokens from start to the parenthesis that closes their list, or to
// the end of the statement. Of nested parentheses it returns only the opening one.
func (source *source) listOuterTokens(start int) (indexes []int) {
	for index, depth := start, 0; index < len(source.tokens) && depth >= 0; index++ {
		if depth == 0 {
			indexes = append(indexes, index)
		}
		switch source.getToken(index) {
		case "(":
			depth++
		case ")":
			depth--
		}
	}
	return indexes
}

func (source *source) hasOperator(operator string) bool {
	return slices.ContainsFunc(source.tokens, func(current token) bool { return strings.HasPrefix(source.text[current.start:], operator) })
}

func (source *source) replaceTokens(index, count int, replacement string) {
	source.edits = append(source.edits, edit{token{source.tokens[index].start, source.tokens[index+count-1].end}, replacement})
}

// applyEdits returns the edited text. An edit inside another has no effect.
func (source *source) applyEdits() string {
	if len(source.edits) == 0 {
		return source.text
	}
	slices.SortStableFunc(source.edits, func(left, right edit) int { return left.start - right.start })
	var edited strings.Builder
	position := 0
	for _, current := range source.edits {
		if current.start >= position {
			edited.WriteString(source.text[position:current.start] + current.replacement)
			position = current.end
		}
	}
	return edited.String() + source.text[position:]
}
