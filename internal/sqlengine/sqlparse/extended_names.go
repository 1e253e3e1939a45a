package sqlparse

// MySQL accepts $ and U+0080 to U+FFFF in an unquoted identifier, and the parser only in a quoted one.

import (
	"strings"
	"unicode/utf8"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// isExtendedName reports whether the token at index is an unquoted identifier with such a character.
func (source *source) isExtendedName(index int) bool {
	word := source.getToken(index)
	// MySQL reads a word that starts with $ and has another $ as the start of a dollar-quoted text.
	if word == "" || !isWordCharacter(word[0]) || word[0] == '$' && strings.Contains(word[1:], "$") {
		return false
	}
	return strings.ContainsFunc(word, func(character rune) bool { return character == '$' || character >= utf8.RuneSelf }) &&
		utf8.ValidString(word) && !strings.ContainsFunc(word, func(character rune) bool { return character > 0xFFFF })
}

// isInVariableName reports whether the word at index follows an at sign, directly or after words and dots.
func (source *source) isInVariableName(index int) bool {
	const maxPartCount = 8
	for partCount := 1; partCount < maxPartCount && source.getToken(index-1) == "."; partCount++ {
		index -= 2
	}
	return source.getToken(index-1) == "@"
}

// continuesNumber reports whether the word at index may start with the end of a number, as in 1.5ä, 1.e3ä and 1e+5ä.
func (source *source) continuesNumber(index int) bool {
	word, separator, previous := source.getToken(index), source.getToken(index-1), source.getToken(index-2)
	if isDigit(word[0]) {
		return separator == "." || (separator == "+" || separator == "-") && strings.EqualFold(strings.TrimLeft(previous, "0123456789"), "e")
	}
	return word[0]|0x20 == 'e' && separator == "." && strings.Trim(previous, "0123456789") == ""
}

// quoteExtendedNames adds an edit for each extended name, except in the name of a variable and in a number.
func (source *source) quoteExtendedNames() {
	for index, current := range source.tokens {
		if !source.isExtendedName(index) || source.isInVariableName(index) || source.continuesNumber(index) {
			continue
		}
		// Two adjacent backticks would join the identifiers.
		quoted := QuoteIdentifier(source.getToken(index))
		if strings.HasSuffix(source.text[:current.start], "`") {
			quoted = " " + quoted
		}
		if strings.HasPrefix(source.text[current.end:], "`") {
			quoted += " "
		}
		source.replaceTokens(index, 1, quoted)
	}
}

// hasExtendedVariable reports whether the statement has an identifier that quoteExtendedNames leaves in the name of a variable.
func (source *source) hasExtendedVariable() bool {
	for index := range source.tokens {
		if source.isExtendedName(index) && source.isInVariableName(index) {
			return true
		}
	}
	return false
}

// formatWithQuotedNames returns the first statement of text with the edits of quoteExtendedNames and no others.
func formatWithQuotedNames(text string, options ast.ParserOptions) string {
	source, _ := scanFirstStatement(text, options)
	source.edits = nil
	source.quoteExtendedNames()
	return source.applyEdits()
}
