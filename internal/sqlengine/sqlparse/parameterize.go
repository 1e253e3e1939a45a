package sqlparse

import (
	"slices"
	"strconv"
	"strings"
)

var (
	writeKeywords = []string{"insert", "replace", "update", "delete"}
	// After these keywords, a number may be a column's position or part of the plan.
	finalKeywords = []string{"group", "having", "order", "limit"}
)

// Parameterize appends text to template with ? in place of its integers and simple strings, and
// returns their values as int64 and string. It leaves the select list, which names the result's
// columns. ok is false unless text is one SELECT, INSERT, REPLACE, UPDATE or DELETE whose tokens mean
// the same in every sql_mode. The template may have a ? where the grammar allows none.
func Parameterize(template []byte, text string) (_ []byte, values []any, ok bool) {
	text = strings.TrimRight(text, "; \t\r\n")
	hasKeyword, isReplacing, isFinal := false, false, false
	for len(text) > 0 {
		length, value := measureToken(text, template)
		if length == 0 {
			return template, nil, false
		}
		token, isQualified := text[:length], len(template) > 0 && template[len(template)-1] == '.'
		isKeyword := func(keyword string) bool { return !isQualified && strings.EqualFold(token, keyword) }
		switch text = text[length:]; {
		case value != nil && isReplacing:
			token, values = "?", append(values, value)
		case strings.HasPrefix(token, "/*") && (isReplacing || isFinal || !hasKeyword):
			// A comment often holds the id of a request.
			token = " "
		case !hasKeyword && token[0] > ' ':
			if hasKeyword, isReplacing = true, slices.ContainsFunc(writeKeywords, isKeyword); !isReplacing && !isKeyword("select") {
				return template, nil, false
			}
		case isKeyword("from"):
			isReplacing = !isFinal
		case slices.ContainsFunc(finalKeywords, isKeyword):
			isReplacing, isFinal = false, true
		}
		template = append(template, token...)
	}
	return template, values, hasKeyword
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func isWordCharacter(character byte) bool {
	return isDigit(character) || 'a' <= character|0x20 && character|0x20 <= 'z' || character == '_' || character == '$' || character >= 0x80
}

func measureWord(text string) (length int) {
	for length < len(text) && isWordCharacter(text[length]) {
		length++
	}
	return length
}

// measureToken returns the length of the token that starts text and follows preceding, and its value
// if it is a literal. The length is 0 for a token that Parameterize does not handle.
func measureToken(text string, preceding []byte) (length int, value any) {
	switch first := text[0]; {
	case isDigit(first) || first == '-' && len(text) > 1 && isDigit(text[1]) && expectsOperand(preceding):
		length = 1 + measureWord(text[1:])
		number, err := strconv.ParseInt(text[:length], 10, 64)
		if err != nil || strings.HasPrefix(text[length:], ".") || len(preceding) > 0 && preceding[len(preceding)-1] == '.' {
			return 0, nil
		}
		return length, number
	case first == '\'':
		// An escape, a doubled quote and a prefix such as X'' are left to the parser.
		content, rest, isClosed := strings.Cut(text[1:], "'")
		if !isClosed || strings.Contains(content, `\`) || strings.HasPrefix(rest, "'") || len(preceding) > 0 && isWordCharacter(preceding[len(preceding)-1]) {
			return 0, nil
		}
		return len(content) + 2, content
	case first == '`':
		if end := strings.IndexByte(text[1:], '`'); end >= 0 {
			return end + 2, nil
		}
	case strings.HasPrefix(text, "/*"):
		if end := strings.Index(text[2:], "*/"); end >= 0 && !strings.ContainsAny(text[2:2+min(end, 2)], "!+") {
			return end + 4, nil
		}
	case first == '_' || strings.HasPrefix(text, "--") || strings.HasPrefix(text, "//"):
		// A character set introducer applies only to a literal.
	case isWordCharacter(first):
		return measureWord(text), nil
	case strings.IndexByte(" \t\r\n(),.*=<>!+-/%&|^~", first) >= 0:
		return 1, nil
	}
	return 0, nil
}

// expectsOperand reports whether a minus sign after preceding is certainly part of a number.
func expectsOperand(preceding []byte) bool {
	for _, character := range slices.Backward(preceding) {
		if character > ' ' {
			return strings.IndexByte("(,=<>", character) >= 0
		}
	}
	return false
}
