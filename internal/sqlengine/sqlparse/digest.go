package sqlparse

// The shape of a statement is its text without comments, with ? for each literal and (...) for each list of literals.

import (
	"bytes"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	collapsedList       = "(...)"
	maxPooledShapeBytes = 64 << 10
)

var shapeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// FormatShape returns the shape of a statement whose Digest is not 0.
func (statement *Statement) FormatShape() string {
	source, _ := scanFirstStatement(statement.writtenText, statement.ParserOptions)
	return string(source.appendShape(nil))
}

// computeDigest hashes the shape without its letter case and its optional spaces. The result is not 0.
func (source *source) computeDigest() uint64 {
	buffer := shapeBuffers.Get().(*[]byte)
	shape, length := source.appendShape((*buffer)[:0]), 0
	for index, character := range shape {
		if 'A' <= character && character <= 'Z' {
			character |= 0x20
		}
		if character != ' ' || index+1 < len(shape) && isWordCharacter(shape[length-1]) && isWordCharacter(shape[index+1]) {
			shape[length] = character
			length++
		}
	}
	digest := max(xxh3.Hash(shape[:length]), 1)
	if *buffer = shape; cap(shape) <= maxPooledShapeBytes {
		shapeBuffers.Put(buffer)
	}
	return digest
}

// openList is a parenthesis at offset of a shape. isCollapsible is set while it is a list of values that has only literals.
type openList struct {
	offset        int
	isCollapsible bool
}

func (source *source) appendShape(shape []byte) []byte {
	lists, previous := make([]openList, 1, 16), "("
	for index, current := range source.tokens {
		text, innermost := source.text[current.start:current.end], &lists[len(lists)-1]
		if previous == "," || previous != "(" && text != "," && text != ")" && source.tokens[index-1].end < current.start {
			shape = append(shape, ' ')
		}
		switch {
		case text == "(":
			isCollapsible := previous == "," || previous == "(" || strings.EqualFold(previous, "IN") || strings.EqualFold(previous, "VALUES")
			lists, shape = append(lists, openList{len(shape), isCollapsible}), append(shape, '(')
		case text == ")" && len(lists) > 1:
			shape, lists = closeList(shape, *innermost), lists[:len(lists)-1]
			lists[len(lists)-1].isCollapsible = lists[len(lists)-1].isCollapsible && innermost.isCollapsible
		case text == "," || text == "-" || text == ".":
			shape = append(shape, text...)
		case text == "?" || isDigit(text[0]) || source.isString(index) || isLiteralKeyword(text, previous):
			shape = appendPlaceholder(shape, previous)
		default:
			shape, innermost.isCollapsible = append(shape, text...), innermost.isCollapsible && source.isString(index+1) && isStringPrefix(text)
		}
		previous = text
	}
	return shape
}

func isLiteralKeyword(text, previous string) bool {
	return (len(text) == 4 || len(text) == 5) && (strings.EqualFold(text, "NULL") || strings.EqualFold(text, "TRUE") || strings.EqualFold(text, "FALSE")) &&
		!strings.EqualFold(previous, "IS") && !strings.EqualFold(previous, "NOT")
}

// isStringPrefix accepts a character set introducer, and the letter of a hexadecimal, bit or national literal.
func isStringPrefix(text string) bool {
	return text[0] == '_' || len(text) == 1 && strings.Contains("xXbBnN", text)
}

// appendPlaceholder also removes the sign, the integer part or the prefix of the literal from shape.
func appendPlaceholder(shape []byte, previous string) []byte {
	if previous == "." {
		shape = bytes.TrimRight(shape, "?.")
	} else if isStringPrefix(previous) && shape[len(shape)-1] != ' ' {
		shape = shape[:len(shape)-len(previous)]
	}
	if last := len(shape) - 1; last >= 0 && shape[last] == '-' && expectsOperand(shape[:last]) {
		shape = shape[:last]
	}
	return append(shape, '?')
}

// closeList omits a list that repeats the one before it, such as a further row of VALUES.
func closeList(shape []byte, list openList) []byte {
	if shape = append(shape, ')'); list.isCollapsible {
		shape = append(shape[:list.offset], collapsedList...)
	}
	if preceding, hasComma := bytes.CutSuffix(shape[:list.offset], []byte(", ")); hasComma && bytes.HasSuffix(preceding, shape[list.offset:]) {
		return preceding
	}
	return shape
}
