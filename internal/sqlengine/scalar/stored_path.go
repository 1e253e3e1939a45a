package scalar

// These functions read one element of a stored JSON document without decoding the others. They decline whatever EncodeJSON
// would not write, and their callers then evaluate the whole expression.

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
)

// StoredPath is a JSON path that matches at most one element.
type StoredPath jsonPath

// CompileStoredPath returns false unless source is a constant path of member names and of indexes from the start.
func CompileStoredPath(ctx *sql.Context, source sql.Expression) (_ StoredPath, isSimple bool) {
	if _, isConstant := removeIntroducer(source).(constant); !isConstant {
		return nil, false
	}
	value, _ := source.Eval(ctx, nil)
	text, _ := value.(string)
	path, isValid := parseJSONPath(text)
	return StoredPath(path), isValid && !slices.ContainsFunc(path, func(leg pathLeg) bool { return leg.isMultiple || leg.first < 0 })
}

// FindElement returns the stored form of the element at path, or nil if there is none.
func (path StoredPath) FindElement(document []byte) (element []byte, isHandled bool) {
	// element runs to the end of the document until the last leg is done.
	element = document
	for _, leg := range path {
		switch {
		case len(element) == 0 || element[0] <= ' ':
			return nil, false
		case leg.isMember && element[0] == '{':
			element, isHandled = findMember(element, leg.key)
		case !leg.isMember && element[0] == '[':
			element, isHandled = findArrayElement(element, leg.first)
		case !leg.isMember && leg.first == 0:
			continue
		default:
			return nil, true
		}
		if element == nil {
			return nil, isHandled
		}
	}
	length := measureElement(element)
	return element[:length], length > 0
}

// findMember returns object from the value of a member on, or nil.
func findMember(object []byte, key string) (_ []byte, isHandled bool) {
	if bytes.HasPrefix(object, []byte("{}")) {
		return nil, true
	}
	for rest := object; len(rest) > 1 && rest[0] != '}'; {
		nameLength := measureElement(rest[1:])
		if nameLength < 2 || rest[1] != '"' || len(rest) < nameLength+2 || rest[1+nameLength] != ':' || bytes.IndexByte(rest[1:nameLength], '\\') >= 0 {
			return nil, false
		}
		name := rest[2:nameLength]
		if rest = rest[nameLength+2:]; string(name) == key {
			return rest, true
		}
		length := measureElement(rest)
		if length == 0 || length == len(rest) {
			return nil, false
		} else if rest = rest[length:]; rest[0] != ',' {
			return nil, rest[0] == '}'
		}
	}
	return nil, false
}

// findArrayElement returns array from an element on, or nil.
func findArrayElement(array []byte, index int) (_ []byte, isHandled bool) {
	if bytes.HasPrefix(array, []byte("[]")) {
		return nil, true
	}
	rest := array[1:]
	for range index {
		length := measureElement(rest)
		if length == 0 || length == len(rest) {
			return nil, false
		} else if rest[length] != ',' {
			return nil, rest[length] == ']'
		}
		rest = rest[length+1:]
	}
	return rest, true
}

// measureElement returns the length of the element at the start of text, or 0 if it is incomplete or has white space.
func measureElement(text []byte) int {
	depth := 0
	for position := 0; position < len(text); position++ {
		switch character := text[position]; {
		case character == '"':
			if position = findStringEnd(text, position); position < 0 || depth == 0 {
				return position + 1
			}
		case character == '{' || character == '[':
			depth++
		case depth == 0 && (character == ',' || character == '}' || character == ']'):
			return position
		case character == '}' || character == ']':
			if depth--; depth == 0 {
				return position + 1
			}
		case character <= ' ':
			return 0
		}
	}
	return selectValue(depth == 0, len(text), 0)
}

// findStringEnd returns the position of the quote that closes the one at start, or -1.
func findStringEnd(text []byte, start int) int {
	for position := start; ; {
		offset := bytes.IndexByte(text[position+1:], '"')
		if offset < 0 {
			return -1
		}
		position += 1 + offset
		backslashCount := 0
		for text[position-1-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return position
		}
	}
}

// UnquoteStoredElement returns JSON_UNQUOTE of a stored element. The result may alias it, and is not nil.
func UnquoteStoredElement(element []byte) (text []byte, isHandled bool) {
	switch _, isInteger := ParsePlainInteger(element); {
	case isInteger:
		return element, true
	case len(element) >= 2 && element[0] == '"' && bytes.IndexByte(element, '\\') < 0:
		return element[1 : len(element)-1], true
	}
	document, err := DecodeJSON(element)
	if text = appendJSON(nil, document.Val, false); err != nil || text[0] != '"' {
		return text, err == nil
	}
	var unquoted string
	err = json.Unmarshal(text, &unquoted)
	return append([]byte{}, unquoted...), err == nil
}

// ParsePlainInteger accepts at most 18 digits without a leading zero, after an optional minus sign.
func ParsePlainInteger(text []byte) (value int64, isPlain bool) {
	const maxDigitCount = 18
	digits, isNegative := bytes.CutPrefix(text, []byte("-"))
	if len(digits) == 0 || len(digits) > maxDigitCount || digits[0] == '0' && len(text) > 1 {
		return 0, false
	}
	for _, digit := range digits {
		if digit-'0' > 9 {
			return 0, false
		}
		value = 10*value + int64(digit-'0')
	}
	return selectValue(isNegative, -value, value), true
}
