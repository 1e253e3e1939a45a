package scalar

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

var returnJSONText = returnDerivation(derivation{sql.Collation_utf8mb4_bin, literalCoercibility})

var jsonFunctions = map[string]*definition{
	"json_array":   defineFunction("*v", returnJSON, buildArray).markLazy(),
	"json_object":  defineFunction("*nv", returnJSON, buildObject).markLazy(),
	"json_extract": defineFunction("jn*n", returnJSON, extractElements),
	"json_quote":   defineFunction("n", returnJSONText, func(in *invocation) any { return in.repeatText(string(appendJSONString(nil, in.getText(0))), 1) }),
	"json_unquote": defineFunction("x", returnJSONText, unquoteElement),
	"json_type":    defineFunction("j", returnJSONText, func(in *invocation) any { return getJSONTypeName(in.getDocument(0)) }),
	"json_depth":   defineFunction("j", returnSigned, func(in *invocation) any { return measureJSON(in.getDocument(0), 0).depth }),
	"json_pretty": defineFunction("j", returnJSONText, func(in *invocation) any {
		if !in.allowsLength(measureJSON(in.getDocument(0), len("  ")).byteCount) {
			return nil
		}
		var indented bytes.Buffer
		in.setError(json.Indent(&indented, appendJSON(nil, in.getDocument(0), false), "", "  "))
		return indented.String()
	}),
	"json_valid": defineFunction("x", returnBoolean, func(in *invocation) any {
		_, err := in.tryParseDocument()
		return err == nil
	}),
	"json_value":  defineFunction("xn", inferJSONValueType, extractScalarText),
	"json_length": defineInspection("j?n", returnSigned, 1, countElements),
	"json_keys":   defineInspection("j?n", returnJSON, 1, listKeysAsArray),
	"json_contains": defineInspection("jj?n", returnBoolean, 2, func(in *invocation, target any) any {
		return in.containsElement(target, in.getDocument(1))
	}),
	"json_contains_path":  defineFunction("jnn*n", returnBoolean, containsPaths),
	"json_overlaps":       defineFunction("jj", returnBoolean, haveCommonElement),
	"json_set":            defineModification(setElement),
	"json_insert":         defineModification(insertElement),
	"json_replace":        defineModification(replaceElement),
	"json_array_append":   defineModification(appendToArray),
	"json_array_insert":   defineModification(insertIntoArray),
	"json_remove":         defineFunction("jn*n", returnJSON, removeElements),
	"json_merge_patch":    defineFunction("jj*j", returnJSON, applyPatches).markLazy(),
	"json_merge_preserve": defineFunction("jj*j", returnJSON, mergeDocuments),
}

// makeDocument returns a types.JSONDocument or nil.
func (in *invocation) makeDocument(element any) any {
	size := measureJSON(element, 0)
	if size.depth > maxJSONDepth+1 {
		return in.setError(codeJSONTooDeep.New("The JSON document exceeds the maximum depth of %d", maxJSONDepth))
	}
	return selectValue[any](in.allowsLength(size.byteCount), types.JSONDocument{Val: element}, nil)
}

// evaluateElement returns a classJSONValue argument, with the JSON null for NULL.
func (in *invocation) evaluateElement(index int) any {
	document, _ := in.evaluateArgument(index).(types.JSONDocument)
	return document.Val
}

// parsePath returns the empty path after an error.
func (in *invocation) parsePath(text string, allowsMultiple bool) jsonPath {
	switch path, isValid := parseJSONPath(text); {
	case !isValid:
		in.setError(codeInvalidJSONPath.New("Invalid JSON path expression %.64q", text))
	case path.isMultiple() && !allowsMultiple:
		in.rejectValue("a wildcard or a range in the path %.64q of %s; apply it to the result of JSON_EXTRACT", text, strings.ToUpper(in.name))
	case strings.Count(text, "**") > 1 || strings.Count(text, "**") > strings.Count(text, "**."):
		in.rejectValue("the JSON path %.64q; use ** once, before a member", text)
	default:
		return path
	}
	return nil
}

func buildArray(in *invocation) any {
	array := make([]any, len(in.operands))
	for index := range array {
		array[index] = in.evaluateElement(index)
	}
	return in.makeDocument(array)
}

func buildObject(in *invocation) any {
	object := map[string]any{}
	for index := 0; index < len(in.operands); index += 2 {
		key, isText := in.evaluateArgument(index).(string)
		if !isText {
			return in.setError(codeJSONNullKey.New("JSON documents may not contain NULL member names"))
		}
		object[key] = in.evaluateElement(index + 1)
	}
	return in.makeDocument(object)
}

func extractElements(in *invocation) any {
	var matches []any
	isMultiple := len(in.values) > 2
	for index := 1; index < len(in.values); index++ {
		path := in.parsePath(in.getText(index), true)
		matches, isMultiple = path.appendMatches(matches, in.getDocument(0)), isMultiple || path.isMultiple()
		if in.isCancelled() {
			return nil
		}
	}
	switch {
	case len(matches) == 0:
		return nil
	case in.hasLongNumber:
		return in.rejectLongNumber(in.getDocument(0))
	case isMultiple:
		return in.makeDocument(matches)
	}
	return types.JSONDocument{Val: matches[0]}
}

func unquoteElement(in *invocation) any {
	text := in.convertToText(in.values[0], &in.operands[0])
	if len(text) >= 2 && text[0] == '"' && text[len(text)-1] == '"' {
		quoted := text
		if err := json.Unmarshal([]byte(quoted), &text); err != nil {
			return in.setError(codeInvalidJSONText.New("Invalid JSON text %.64q: %v", text, err))
		} else if !in.operands[0].isInTable && hasUnpairedSurrogate(quoted) {
			return in.setError(errUnpairedSurrogate)
		}
	}
	return text
}

// defineInspection applies inspect to the element at the optional path in argument pathIndex.
func defineInspection(parameters string, inferType typeRule, pathIndex int, inspect func(in *invocation, target any) any) *definition {
	return defineFunction(parameters, inferType, func(in *invocation) any {
		var path jsonPath
		if pathIndex < len(in.values) {
			path = in.parsePath(in.getText(pathIndex), false)
		}
		if matches := path.appendMatches(nil, in.getDocument(0)); len(matches) > 0 {
			return inspect(in, matches[0])
		}
		return nil
	})
}

// inferJSONValueType keeps implicitCoercibility in a definition, because stored index entries and rows depend on the resulting collations.
func inferJSONValueType(ctx *sql.Context, bound *call) (sql.Type, error) {
	coercibility := selectValue[byte](isDefinition(ctx), implicitCoercibility, literalCoercibility)
	return returnDerivation(derivation{sql.Collation_utf8mb4_0900_bin, coercibility})(ctx, bound)
}

// maxJSONValueLength is the length of the type that JSON_VALUE returns.
const maxJSONValueLength = 512

// tryParseDocument converts the first argument. Only a lack of resources, a cancellation or an unsupported text fails the call.
func (in *invocation) tryParseDocument() (types.JSONDocument, error) {
	parser := evaluation{ctx: in.ctx}
	document, _ := parser.convertToDocument(in.values[0], &in.operands[0]).(types.JSONDocument)
	if errors.Is(parser.err, sqlmemory.ErrExhausted) || in.isCancelled() {
		in.setError(parser.err)
	} else if sqlerror.NotSupported.Matches(parser.err) && !in.operands[0].isInTable {
		// The text may be valid.
		in.setError(parser.err)
	} else if errors.Is(parser.err, errUnpairedSurrogate) {
		// An index on this call holds the value for a valid document.
		in.rejectValue("%s of text with an unpaired surrogate escape; remove that escape", strings.ToUpper(in.name))
	}
	if in.hasLongNumber = parser.hasLongNumber; in.hasLongNumber && keepsIndexedValues(in.ctx) {
		warnOfIndexedValue(in.ctx, longNumberForm)
	}
	return document, parser.err
}

// extractElement returns the element for JSON_VALUE, or nil.
func (in *invocation) extractElement() any {
	document, err := in.tryParseDocument()
	if err != nil && in.hasLongNumber {
		return nil
	} else if err != nil {
		return in.addWarning(codeInvalidJSONText, "%v", err)
	}
	if matches := in.parsePath(in.getText(1), false).appendMatches(nil, document.Val); len(matches) > 0 && in.hasLongNumber {
		return in.rejectLongNumber(in.values[0])
	} else if len(matches) > 0 {
		return matches[0]
	}
	return nil
}

func extractScalarText(in *invocation) any { return in.extractText(maxJSONValueLength) }

// extractText returns NULL for an element of more than maxLength characters.
func (in *invocation) extractText(maxLength int) any {
	target := in.extractElement()
	text, isText := target.(string)
	if temporal, isTemporal := target.(jsonTemporal); isTemporal {
		text = temporal.String()
	} else if !isText {
		text = string(appendJSON(nil, target, false))
	}
	return selectValue[any](target == nil || utf8.RuneCountInString(text) > maxLength, nil, text)
}

func countElements(_ *invocation, target any) any {
	if object, isObject := target.(map[string]any); isObject {
		return len(object)
	}
	return len(wrapInArray(target))
}

func listKeysAsArray(in *invocation, target any) any {
	if len(in.values) > 1 && in.parsePath(in.getText(1), false).indexesNonArray(in.getDocument(0)) {
		return in.rejectValue("JSON_KEYS with the path %.64q, which indexes an element that is no array; apply it to the result of JSON_EXTRACT", in.getText(1))
	}
	object, isObject := target.(map[string]any)
	keys := []any{}
	for _, key := range listJSONKeys(object) {
		keys = append(keys, key)
	}
	return selectValue[any](isObject, types.JSONDocument{Val: keys}, nil)
}

func (in *invocation) containsElement(target, candidate any) bool {
	if in.isCancelled() {
		return false
	}
	switch target := target.(type) {
	case map[string]any:
		members, isObject := candidate.(map[string]any)
		for key, member := range members {
			if existing, exists := target[key]; !exists || !in.containsElement(existing, member) {
				return false
			}
		}
		return isObject
	case []any:
		for _, element := range wrapInArray(candidate) {
			_, isArray := element.([]any)
			if !slices.ContainsFunc(target, func(existing any) bool {
				_, isExistingArray := existing.([]any)
				return (!isArray || isExistingArray) && in.containsElement(existing, element)
			}) {
				return false
			}
		}
		return true
	}
	// The key of a large operand would be encoded again for each element of the other.
	switch candidate.(type) {
	case []any, map[string]any:
		return false
	case string:
		return target == candidate
	}
	_, isString := target.(string)
	return !isString && compareJSON(target, candidate) == 0
}

func containsPaths(in *invocation) any {
	mode, matchCount := strings.ToLower(in.getText(1)), 0
	if mode != "one" && mode != "all" {
		return in.setError(sqlerror.WrongArguments.New("Incorrect arguments to json_contains_path: one_or_all=%.64q", mode))
	}
	for index := 2; index < len(in.values) && !in.isCancelled(); index++ {
		matchCount += min(len(in.parsePath(in.getText(index), true).appendMatches(nil, in.getDocument(0))), 1)
	}
	return matchCount >= selectValue(mode == "one", 1, len(in.values)-2)
}

func haveCommonElement(in *invocation) any {
	leftObject, isLeftObject := in.getDocument(0).(map[string]any)
	if rightObject, isRightObject := in.getDocument(1).(map[string]any); isLeftObject && isRightObject {
		return slices.ContainsFunc(listJSONKeys(leftObject), func(key string) bool {
			member, exists := rightObject[key]
			return exists && compareJSON(leftObject[key], member) == 0
		})
	}
	leftKeys := map[string]bool{}
	for _, element := range wrapInArray(in.getDocument(0)) {
		leftKeys[string(appendJSONKey(nil, element))] = true
	}
	return slices.ContainsFunc(wrapInArray(in.getDocument(1)), func(element any) bool { return leftKeys[string(appendJSONKey(nil, element))] })
}

// defineModification applies modify for each pair of a path and a value. modify returns a changed copy of root.
func defineModification(modify func(in *invocation, root any, path jsonPath, value any) any) *definition {
	return defineFunction("jnv*nv", returnJSON, func(in *invocation) any {
		document, isDocument := in.evaluateArgument(0).(types.JSONDocument)
		for index := 1; index < len(in.operands); index += 2 {
			text, isText := in.evaluateArgument(index).(string)
			if !isDocument || !isText {
				return nil
			}
			document.Val = modify(in, document.Val, in.parsePath(text, false), in.evaluateElement(index+1))
		}
		return in.makeDocument(document.Val)
	}).markLazy()
}

func setElement(in *invocation, root any, path jsonPath, value any) any {
	return selectValue(len(path.appendMatches(nil, root)) > 0, replaceElement, insertElement)(in, root, path, value)
}

func replaceElement(_ *invocation, root any, path jsonPath, value any) any {
	return path.replaceMatch(root, func(any) any { return value })
}

func insertElement(_ *invocation, root any, path jsonPath, value any) any {
	if len(path.appendMatches(nil, root)) > 0 {
		return root
	}
	leg := path[len(path)-1]
	return path[:len(path)-1].replaceMatch(root, func(parent any) any {
		if !leg.isMember {
			return insertAtIndex(wrapInArray(parent), leg.first, value)
		} else if object, isObject := parent.(map[string]any); isObject {
			return setMember(object, leg.key, value)
		}
		return parent
	})
}

func insertAtIndex(array []any, index int, value any) []any {
	return slices.Insert(slices.Clone(array), max(min(resolveIndex(index, len(array)), len(array)), 0), value)
}

func appendToArray(_ *invocation, root any, path jsonPath, value any) any {
	return path.replaceMatch(root, func(target any) any { return append(slices.Clip(wrapInArray(target)), value) })
}

func insertIntoArray(in *invocation, root any, path jsonPath, value any) any {
	if len(path) == 0 || path[len(path)-1].isMember {
		return in.setError(codeInvalidJSONPath.New("A path of json_array_insert does not end in an array index"))
	}
	return path[:len(path)-1].replaceMatch(root, func(parent any) any {
		if array, isArray := parent.([]any); isArray {
			return insertAtIndex(array, path[len(path)-1].first, value)
		}
		return parent
	})
}

func removeElements(in *invocation) any {
	root := in.getDocument(0)
	for index := 1; index < len(in.values) && !in.isCancelled(); index++ {
		path := in.parsePath(in.getText(index), false)
		if len(path) == 0 {
			return in.setError(codeInvalidJSONPath.New("The path expression '$' is not allowed in json_remove"))
		}
		leg := path[len(path)-1]
		root = path[:len(path)-1].replaceMatch(root, func(parent any) any {
			if object, isObject := parent.(map[string]any); isObject && leg.isMember {
				object = maps.Clone(object)
				delete(object, leg.key)
				return object
			}
			array, _ := parent.([]any)
			if position := resolveIndex(leg.first, len(array)); !leg.isMember && 0 <= position && position < len(array) {
				return slices.Delete(slices.Clone(array), position, position+1)
			}
			return parent
		})
	}
	return types.JSONDocument{Val: root}
}

// applyPatches is NULL if an argument is, unless a later patch that is not an object replaces the result.
func applyPatches(in *invocation) any {
	result, isKnown := in.evaluateArgument(0).(types.JSONDocument)
	for index := 1; index < len(in.operands); index++ {
		patch, isDocument := in.evaluateArgument(index).(types.JSONDocument)
		_, isObject := patch.Val.(map[string]any)
		result.Val, isKnown = applyPatch(result.Val, patch.Val), isDocument && (isKnown || !isObject)
	}
	return selectValue[any](isKnown, result, nil)
}

// applyPatch follows RFC 7396.
func applyPatch(target, patch any) any {
	members, isObject := patch.(map[string]any)
	if !isObject {
		return patch
	}
	original, _ := target.(map[string]any)
	result := map[string]any{}
	maps.Copy(result, original)
	for key, member := range members {
		if result[key] = applyPatch(result[key], member); member == nil {
			delete(result, key)
		}
	}
	return result
}

func mergeDocuments(in *invocation) any {
	result := in.getDocument(0)
	for index := 1; index < len(in.values) && !in.isCancelled(); index++ {
		result = mergeElements(result, in.getDocument(index))
	}
	return in.makeDocument(result)
}

func mergeElements(left, right any) any {
	leftObject, isLeftObject := left.(map[string]any)
	rightObject, isRightObject := right.(map[string]any)
	if !isLeftObject || !isRightObject {
		return slices.Concat(wrapInArray(left), wrapInArray(right))
	}
	result := maps.Clone(leftObject)
	for key, member := range rightObject {
		if existing, exists := result[key]; exists {
			member = mergeElements(existing, member)
		}
		result[key] = member
	}
	return result
}
