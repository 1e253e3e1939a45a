package scalar

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// pathLeg is one step of a JSON path.
type pathLeg struct {
	// isDescent is **. Otherwise the leg selects members of an object or elements of an array.
	isDescent, isMember bool
	// isMultiple is set for a wildcard or a range.
	isMultiple bool
	key        string
	// first and last are indexes. Negative ones count from the end, where -1 is the last element.
	first, last int
}

type jsonPath []pathLeg

func (path jsonPath) isMultiple() bool {
	return slices.ContainsFunc(path, func(leg pathLeg) bool { return leg.isMultiple })
}

func parseJSONPath(text string) (path jsonPath, isValid bool) {
	rest, isValid := strings.CutPrefix(strings.Trim(text, whitespace), "$")
	for isValid && rest != "" && len(path) <= maxJSONDepth {
		var leg pathLeg
		switch rest = strings.TrimLeft(rest, whitespace); rest[0] {
		case '.':
			leg, rest, isValid = parseMemberLeg(strings.TrimLeft(rest[1:], whitespace))
		case '[':
			leg, rest, isValid = parseArrayLeg(rest[1:])
		default:
			rest, isValid = strings.CutPrefix(rest, "**")
			leg, isValid = pathLeg{isDescent: true, isMultiple: true}, isValid && rest != "" && rest[0] != '*'
		}
		path = append(path, leg)
	}
	return path, isValid && len(path) <= maxJSONDepth
}

func parseMemberLeg(text string) (leg pathLeg, rest string, isValid bool) {
	leg.isMember = true
	if rest, leg.isMultiple = strings.CutPrefix(text, "*"); leg.isMultiple {
		return leg, rest, true
	}
	if strings.HasPrefix(text, `"`) {
		decoder := json.NewDecoder(strings.NewReader(text))
		err := decoder.Decode(&leg.key)
		return leg, text[decoder.InputOffset():], err == nil
	}
	rest = strings.TrimLeftFunc(text, func(character rune) bool {
		return character == '_' || character == '$' || unicode.In(character, unicode.Letter, unicode.Digit, unicode.Mark)
	})
	leg.key = text[:len(text)-len(rest)]
	return leg, rest, leg.key != "" && countDigits(leg.key) == 0
}

func parseArrayLeg(text string) (leg pathLeg, rest string, isValid bool) {
	inner, rest, isClosed := strings.Cut(text, "]")
	if strings.Trim(inner, whitespace) == "*" {
		return pathLeg{isMultiple: true, key: "*", last: -1}, rest, isClosed
	}
	firstText, lastText, isRange := strings.Cut(inner, " to ")
	first, isFirstValid := parseArrayIndex(firstText)
	last, isLastValid := parseArrayIndex(selectValue(isRange, lastText, firstText))
	return pathLeg{isMultiple: isRange, first: first, last: last}, rest, isClosed && isFirstValid && isLastValid && (first <= last || first < 0 != (last < 0))
}

func parseArrayIndex(text string) (index int, isValid bool) {
	text = strings.Trim(text, whitespace)
	if text == "last" {
		return -1, true
	}
	offset, isFromEnd := strings.CutPrefix(strings.ReplaceAll(text, " ", ""), "last-")
	number, err := strconv.ParseUint(selectValue(isFromEnd, offset, text), 10, 32)
	return selectValue(isFromEnd, -1-int(number), int(number)), err == nil
}

func resolveIndex(index, length int) int { return selectValue(index < 0, length+index, index) }

// wrapInArray treats an element that is not an array as an array of one element.
func wrapInArray(element any) []any {
	if array, isArray := element.([]any); isArray {
		return array
	}
	return []any{element}
}

// appendMatches appends the elements at path.
func (path jsonPath) appendMatches(matches []any, element any) []any {
	if len(path) == 0 {
		return append(matches, element)
	}
	leg, rest := path[0], path[1:]
	var children []any
	object, isObject := element.(map[string]any)
	switch _, isArray := element.([]any); {
	case leg.isDescent:
		matches, children, rest = rest.appendMatches(matches, element), listJSONChildren(element), path
	case leg.isMember && leg.isMultiple && isObject:
		children = listJSONChildren(object)
	case leg.isMember:
		if member, exists := object[leg.key]; exists {
			return rest.appendMatches(matches, member)
		}
	case isArray || leg.key != "*":
		array := wrapInArray(element)
		if start, end := max(resolveIndex(leg.first, len(array)), 0), min(resolveIndex(leg.last, len(array))+1, len(array)); start < end {
			children = array[start:end]
		}
	}
	for _, child := range children {
		matches = rest.appendMatches(matches, child)
	}
	return matches
}

// replaceMatch returns a copy of element in which change has replaced the element at path, if there is
// one. The path has no wildcard.
func (path jsonPath) replaceMatch(element any, change func(any) any) any {
	if len(path) == 0 {
		return change(element)
	}
	children := path[:1].appendMatches(nil, element)
	if len(children) == 0 {
		return element
	}
	changed := path[1:].replaceMatch(children[0], change)
	if path[0].isMember {
		return setMember(element.(map[string]any), path[0].key, changed)
	}
	if array, isArray := element.([]any); isArray {
		array = slices.Clone(array)
		array[resolveIndex(path[0].first, len(array))] = changed
		return array
	}
	return changed
}

// setMember returns a changed copy of object.
func setMember(object map[string]any, key string, member any) map[string]any {
	changed := make(map[string]any, len(object)+1)
	maps.Copy(changed, object)
	changed[key] = member
	return changed
}

// indexesNonArray reports whether path, which has one match in element, relies on wrapInArray.
func (path jsonPath) indexesNonArray(element any) bool {
	if len(path) == 0 {
		return false
	}
	_, isArray := element.([]any)
	return !path[0].isMember && !isArray || path[1:].indexesNonArray(path[:1].appendMatches(nil, element)[0])
}
