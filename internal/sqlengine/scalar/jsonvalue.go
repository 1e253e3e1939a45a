package scalar

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/sqlmemory"
)

// A JSON element is nil, a bool, an int64, a uint64, a float64, an *apd.Decimal, a string, a jsonTemporal, an []any or a map[string]any.

const (
	maxJSONDepth, unlimitedJSONDepth = 100, -1
	// storedDecimalSuffix distinguishes a DECIMAL from a DOUBLE in a stored document.
	storedDecimalSuffix = "E0"
	// These mark a stored integer whose digits alone would be parsed as the other type.
	storedSignedSuffix, storedUnsignedSuffix = "E5", "E6"
)

// ParseJSON returns the document of a JSON text.
func ParseJSON(text []byte) (types.JSONDocument, error) {
	return parseJSON(context.Background(), text, false, maxJSONDepth)
}

// DecodeJSON is the inverse of EncodeJSON.
func DecodeJSON(field []byte) (types.JSONDocument, error) {
	return parseJSON(context.Background(), field, true, unlimitedJSONDepth)
}

// EncodeJSON appends the stored form of a document, which is a JSON text that keeps the types of numbers, dates and times.
func EncodeJSON(ctx context.Context, destination []byte, document sql.JSONWrapper) ([]byte, error) {
	element, err := document.ToInterface(ctx)
	encoded := appendJSON(destination, element, true)
	// The binlog's format cannot hold such a key.
	if len(encoded)-len(destination) > math.MaxUint16 && hasLongJSONKey(element) {
		return nil, codeJSONKeyTooBig.New("The JSON object contains a key name that is too long: expected at most %d bytes", math.MaxUint16)
	}
	return encoded, err
}

func hasLongJSONKey(element any) bool {
	object, _ := element.(map[string]any)
	for key, member := range object {
		if len(key) > math.MaxUint16 || hasLongJSONKey(member) {
			return true
		}
	}
	array, _ := element.([]any)
	return slices.ContainsFunc(array, hasLongJSONKey)
}

func parseJSON(ctx context.Context, text []byte, isStored bool, maxDepth int) (document types.JSONDocument, err error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if !isStored && len(text) >= minCancellableJSONBytes {
		document.Val, err = decodeTokens(ctx, decoder, 0)
	} else {
		err = decoder.Decode(&document.Val)
	}
	if err != nil {
		return document, err
	}
	if offset := decoder.InputOffset(); len(bytes.Trim(text[offset:], " \t\r\n")) > 0 || !isStored && !utf8.Valid(text) {
		return document, fmt.Errorf("invalid UTF-8, or text after the value that ends at offset %d", offset)
	}
	if maxDepth != unlimitedJSONDepth && measureJSON(document.Val, 0).depth > maxDepth+1 {
		return document, fmt.Errorf("the depth exceeds %d", maxDepth)
	}
	if document.Val, err = applyAnnotation(document.Val, text[decoder.InputOffset():]); err == nil {
		document.Val, err = convertJSONNumbers(ctx, document.Val, isStored)
	}
	return document, err
}

func convertJSONNumbers(ctx context.Context, element any, isStored bool) (_ any, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	switch element := element.(type) {
	case map[string]any:
		for key, member := range element {
			if element[key], err = convertJSONNumbers(ctx, member, isStored); err != nil {
				break
			}
		}
	case []any:
		for index := 0; index < len(element) && err == nil; index++ {
			element[index], err = convertJSONNumbers(ctx, element[index], isStored)
		}
	case json.Number:
		if signed, err := element.Int64(); err == nil && signed <= math.MaxUint32 {
			return signed, nil
		}
		if unsigned, err := strconv.ParseUint(string(element), 10, 64); err == nil {
			return unsigned, nil
		}
		if digits, isSigned := strings.CutSuffix(string(element), storedSignedSuffix); isStored && isSigned {
			return strconv.ParseInt(digits, 10, 64)
		}
		if digits, isUnsigned := strings.CutSuffix(string(element), storedUnsignedSuffix); isStored && isUnsigned {
			return strconv.ParseUint(digits, 10, 64)
		}
		if isStored && strings.HasSuffix(string(element), storedDecimalSuffix) {
			return parseDecimal(string(element)), nil
		}
		if temporal, isTemporal := parseStoredTemporal(string(element)); isStored && isTemporal {
			return temporal, nil
		}
		return element.Float64()
	}
	return element, err
}

// listJSONKeys returns the keys of an object in MySQL's order.
func listJSONKeys(object map[string]any) []string {
	return slices.SortedFunc(maps.Keys(object), func(left, right string) int { return cmp.Or(len(left)-len(right), strings.Compare(left, right)) })
}

// listJSONChildren returns the elements of an array or the values of an object.
func listJSONChildren(element any) []any {
	children, _ := element.([]any)
	if object, isObject := element.(map[string]any); isObject {
		for _, key := range listJSONKeys(object) {
			children = append(children, object[key])
		}
	}
	return children
}

func appendJSON(destination []byte, element any, isStored bool) []byte {
	comma, colon := selectValue(isStored, ",", ", "), selectValue(isStored, ":", ": ")
	switch element := element.(type) {
	case nil:
		return append(destination, "null"...)
	case string:
		return appendJSONString(destination, element)
	case jsonTemporal:
		if isStored {
			return element.appendStored(destination)
		}
		return appendJSONString(destination, element.String())
	case float64:
		text := formatDouble(element)
		return append(append(destination, text...), selectValue(strings.ContainsAny(text, ".e"), "", ".0")...)
	case *apd.Decimal:
		return append(element.Append(destination, 'f'), selectValue(isStored, storedDecimalSuffix, "")...)
	case []any:
		destination = append(destination, '[')
		for index, child := range element {
			destination = appendJSON(append(destination, selectValue(index > 0, comma, "")...), child, isStored)
		}
		return append(destination, ']')
	case map[string]any:
		destination = append(destination, '{')
		for index, key := range listJSONKeys(element) {
			destination = appendJSONString(append(destination, selectValue(index > 0, comma, "")...), key)
			destination = appendJSON(append(destination, colon...), element[key], isStored)
		}
		return append(destination, '}')
	}
	return append(fmt.Append(destination, element), selectValue(isStored, getStoredIntegerSuffix(element), "")...)
}

func getStoredIntegerSuffix(element any) string {
	switch element := element.(type) {
	case int64:
		return selectValue(element > math.MaxUint32, storedSignedSuffix, "")
	case uint64:
		return selectValue(element <= math.MaxUint32, storedUnsignedSuffix, "")
	}
	return ""
}

func appendJSONString(destination []byte, text string) []byte {
	destination = append(destination, '"')
	for _, character := range []byte(text) {
		if character >= ' ' && character != '"' && character != '\\' {
			destination = append(destination, character)
		} else if index := strings.IndexByte("\"\\\b\f\n\r\t", character); index >= 0 {
			destination = append(destination, '\\', `"\bfnrt`[index])
		} else {
			destination = fmt.Appendf(destination, `\u%04x`, character)
		}
	}
	return append(destination, '"')
}

func getJSONTypeName(element any) string {
	switch element := element.(type) {
	case nil:
		return "NULL"
	case jsonTemporal:
		return temporalTypeNames[element.valueType]
	case bool:
		return "BOOLEAN"
	case uint64:
		return "UNSIGNED INTEGER"
	case float64:
		return "DOUBLE"
	case *apd.Decimal:
		return "DECIMAL"
	case string:
		return "STRING"
	case []any:
		return "ARRAY"
	case map[string]any:
		return "OBJECT"
	}
	return "INTEGER"
}

// The first byte of a JSON key orders elements of different types.
const (
	jsonEndTag = iota
	jsonNullTag
	jsonNumberTag
	jsonStringTag
	jsonObjectTag
	jsonArrayTag
	jsonFalseTag
	jsonTrueTag
	jsonTemporalTag
)

// appendJSONKey is AppendKey for an element.
func appendJSONKey(destination []byte, element any) []byte {
	switch element := element.(type) {
	case nil:
		return append(destination, jsonNullTag)
	case bool:
		return append(destination, selectValue[byte](element, jsonTrueTag, jsonFalseTag))
	case string:
		return appendStringKey(append(destination, jsonStringTag), element)
	case jsonTemporal:
		return element.appendKey(destination)
	case []any:
		destination = append(destination, jsonArrayTag)
		for _, child := range element {
			destination = appendJSONKey(destination, child)
		}
	case map[string]any:
		destination = binary.BigEndian.AppendUint32(append(destination, jsonObjectTag), uint32(len(element)))
		for _, key := range listJSONKeys(element) {
			destination = appendJSONKey(appendJSONKey(destination, key), element[key])
		}
	default:
		return appendDecimalKey(append(destination, jsonNumberTag), new(evaluation).convertToDecimal(element, nil))
	}
	return append(destination, jsonEndTag)
}

func compareJSON(left, right any) int {
	return bytes.Compare(appendJSONKey(nil, left), appendJSONKey(nil, right))
}

func (state *evaluation) unwrapDocument(document sql.JSONWrapper) any {
	element, err := document.ToInterface(state.ctx)
	state.setError(err)
	return element
}

// readScalarElement returns the element of a document that is converted to a number or a temporal value.
func (state *evaluation) readScalarElement(document sql.JSONWrapper, from *operand) any {
	if from.isChosen {
		// MySQL converts the text of the document instead, with its quotes.
		state.rejectValue("converting the JSON value of %s; use ->> on its operands", from.source)
	}
	return state.unwrapDocument(document)
}

// convertToDocument returns a types.JSONDocument or nil.
func (state *evaluation) convertToDocument(value any, from *operand) any {
	if document, isDocument := value.(sql.JSONWrapper); isDocument {
		return types.JSONDocument{Val: state.unwrapDocument(document)}
	}
	if from.kind.isString() && from.collation == sql.Collation_binary {
		return state.setError(codeBinaryJSON.New("Cannot create a JSON value from a binary string; CONVERT it to utf8mb4"))
	}
	if !from.kind.isString() && from.kind != kindJSON {
		return state.setError(codeInvalidJSONType.New("Invalid data type %s for JSON data; a JSON string or JSON type is required", from.kind))
	}
	text := state.convertToText(value, from)
	var memory sqlmemory.Reservation
	defer memory.ReleaseAll(state.ctx)
	if len(text) >= minCheckedValueBytes {
		if err := memory.AddBytes(state.ctx, estimateParsedBytes(text)); err != nil {
			return state.setError(err)
		}
	}
	document, err := parseJSON(state.ctx, []byte(text), false, maxJSONDepth)
	if err != nil && from.isAssigned && IsRestoringDump(state.ctx) {
		document, err = parseJSON(state.ctx, []byte(text), false, unlimitedJSONDepth)
	}
	if err != nil {
		return state.setError(cmp.Or(state.ctx.Err(), codeInvalidJSONText.New("Invalid JSON text %.64q: %v", text, err)))
	}
	if !from.isInTable && hasUnpairedSurrogate(text) {
		return state.setError(errUnpairedSurrogate)
	}
	// MySQL's parser returns a neighbour of the nearest DOUBLE for some long numbers.
	if _, isDouble := document.Val.(float64); isDouble && parseDecimal(strings.Trim(text, whitespace)).NumDigits() > 17 {
		if state.hasLongNumber = true; !from.defersLongNumber || keepsIndexedValues(state.ctx) {
			return state.rejectLongNumber(text)
		}
	}
	return document
}

func (state *evaluation) rejectLongNumber(number any) any {
	return state.rejectValue("the JSON number %.64q, which has more than 17 digits; CAST the number itself to JSON", fmt.Sprint(number))
}

// convertToJSONValue returns the element for an SQL value.
func (state *evaluation) convertToJSONValue(value any, from *operand) any {
	switch typed := value.(type) {
	case sql.JSONWrapper:
		return state.unwrapDocument(typed)
	case string:
		if from.isChoiceOfDocuments() {
			document, _ := state.convertToDocument(value, from).(types.JSONDocument)
			return document.Val
		}
	case bool:
		// A condition is an integer once it is a column of a derived table, a window or a subquery.
		subquery, isSubquery := from.source.(interface{ ConvertsBooleanToInteger() bool })
		if !from.isColumn && !from.isMaterialized && !from.isCallOf("conversion") && (!isSubquery || !subquery.ConvertsBooleanToInteger()) {
			return value
		}
	case float64:
		return value
	case float32:
		return float64(typed)
	case *apd.Decimal:
		// In MySQL, the difference of equal decimals has no fractional digits.
		if typed.IsZero() && from.isCallOf("-") {
			return new(apd.Decimal)
		}
		return typed
	case time.Time:
		return makeJSONInstant(typed, from)
	case types.Timespan:
		if max(typed, -typed) >= dayLength {
			return state.rejectValue("a TIME of 24 hours or more in a JSON document; CAST it to CHAR")
		}
		return jsonTemporal{temporalTime, int64(typed)}
	}
	if from.collation == sql.Collation_binary || from.kind == kindBit {
		return state.rejectValue("a binary string in a JSON document; use HEX or TO_BASE64")
	}
	if number, isInteger := readInteger(value); isInteger && from.kind.isNumber() {
		return number.makeValue(from.kind != kindSigned)
	}
	return state.convertToText(value, from)
}

// isChoiceOfDocuments reports whether COALESCE, IF or the like has only documents and string parameters, which MySQL then parses.
func (described operand) isChoiceOfDocuments() bool {
	choice, isCall := described.source.(*call)
	return isCall && described.choiceKinds&(1<<kindJSON) != 0 && !slices.ContainsFunc(choice.listOperands(classAny), func(branch operand) bool {
		return branch.kind != kindJSON && branch.kind != kindNull && (branch.kind != kindText || !branch.isParameter())
	})
}

var sortedDocument = defineFunction("x", returnJSON, func(in *invocation) any {
	switch in.unwrapDocument(in.values[0].(sql.JSONWrapper)).(type) {
	case []any, map[string]any:
		return in.rejectValue("sorting by %s, which is a JSON array or object; extract a scalar, or use JSON_LENGTH", in.operands[0].source)
	}
	return in.values[0]
}).setSyntax("%s")

// NewSortValue returns source as a key of ORDER BY. MySQL sorts JSON arrays and objects only by their lengths.
func NewSortValue(ctx *sql.Context, source sql.Expression) sql.Expression {
	if !types.IsJSON(source.Type(ctx)) {
		return source
	}
	return newInternalCall(ctx, "sorted document", sortedDocument, types.JSON, source)
}
