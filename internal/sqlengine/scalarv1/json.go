package scalarv1

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	jsonfunction "github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// maxExactFloatDigits is the length up to which a float64 holds every integer.
const maxExactFloatDigits = 15

func hasLongNumber(text []byte) bool {
	digitCount := 0
	for _, character := range text {
		if digitCount++; character < '0' || character > '9' {
			digitCount = 0
		} else if digitCount > maxExactFloatDigits {
			return true
		}
	}
	return false
}

// ParseJSON returns the engine's value for a JSON text, with 64-bit integers intact. The engine
// itself reads every number as a float64.
func ParseJSON(ctx context.Context, text []byte) (any, error) {
	document, _, err := types.JSON.Convert(ctx, text)
	if err != nil || !hasLongNumber(text) {
		return document, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var value any
	err = decoder.Decode(&value)
	return types.JSONDocument{Val: convertNumbers(value)}, err
}

func convertNumbers(value any) any {
	switch value := value.(type) {
	case map[string]any:
		for key, member := range value {
			value[key] = convertNumbers(member)
		}
	case []any:
		for index, element := range value {
			value[index] = convertNumbers(element)
		}
	case json.Number:
		if signed, err := value.Int64(); err == nil && len(value) > maxExactFloatDigits {
			return signed
		}
		if unsigned, err := strconv.ParseUint(string(value), 10, 64); err == nil && len(value) > maxExactFloatDigits {
			return unsigned
		}
		// The engine's parser has accepted the number.
		approximation, _ := value.Float64()
		return approximation
	}
	return value
}

// documentArgumentCounts is the number of leading arguments that each function parses as JSON.
var documentArgumentCounts = map[string]int{
	"json_array_append": 1, "json_array_insert": 1, "json_extract": 1, "json_insert": 1, "json_pretty": 1, "json_remove": 1,
	"json_replace": 1, "json_set": 1, "json_type": 1, "json_value": 1, "json_contains": 2, "json_overlaps": 2,
	"json_merge": math.MaxInt, "json_merge_patch": math.MaxInt, "json_merge_preserve": math.MaxInt,
}

// wrapJSONArguments wraps in jsonArgument the text that node would parse as JSON.
func wrapJSONArguments(ctx *sql.Context, node sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	documentCount := 0
	if call, isCall := node.(sql.FunctionExpression); isCall {
		documentCount = documentArgumentCounts[call.FunctionName()]
	} else if cast, isCast := node.(*expression.Convert); isCast && types.IsJSON(cast.Type(ctx)) {
		documentCount = 1
	}
	if documentCount == 0 || !node.Resolved() {
		return node, transform.SameTree, nil
	}
	arguments, identity := slices.Clone(node.Children()), transform.SameTree
	_, isContainment := node.(*jsonfunction.JSONContains)
	for index, argument := range arguments[:min(documentCount, len(arguments))] {
		if _, isWrapped := argument.(*jsonArgument); !isWrapped && (isContainment || !types.IsJSON(argument.Type(ctx))) {
			arguments[index], identity = &jsonArgument{argument, isContainment}, transform.NewTree
		}
	}
	if identity == transform.SameTree {
		return node, identity, nil
	}
	node, err := node.WithChildren(ctx, arguments...)
	return node, identity, err
}

// jsonArgument parses a JSON text that has a long number. It leaves other values, and invalid text, to the engine.
type jsonArgument struct {
	sql.Expression
	// isContainment is set for JSON_CONTAINS, which compares only float64 numbers.
	isContainment bool
}

func (argument *jsonArgument) Children() []sql.Expression {
	return []sql.Expression{argument.Expression}
}

func (argument *jsonArgument) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &jsonArgument{children[0], argument.isContainment}, nil
}

func (argument *jsonArgument) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := argument.Expression.Eval(ctx, row)
	if text, isText := value.(string); isText && err == nil && (argument.isContainment || hasLongNumber([]byte(text))) && json.Valid([]byte(text)) {
		value, err = ParseJSON(ctx, []byte(text))
	}
	if document, isDocument := value.(sql.JSONWrapper); isDocument && argument.isContainment && err == nil {
		value, err = document.ToInterface(ctx)
		return types.JSONDocument{Val: tagLongIntegers(value)}, err
	}
	return value, err
}

// integerTag is not valid UTF-8, so it starts no string of a document.
const integerTag = "\xff"

// tagLongIntegers returns a copy of value in which each integer of more than maxExactFloatDigits is a string.
func tagLongIntegers(value any) any {
	switch value := value.(type) {
	case map[string]any:
		members := make(map[string]any, len(value))
		for key, member := range value {
			members[key] = tagLongIntegers(member)
		}
		return members
	case []any:
		elements := make([]any, len(value))
		for index, element := range value {
			elements[index] = tagLongIntegers(element)
		}
		return elements
	case float64:
		if math.Abs(value) >= math.Pow10(maxExactFloatDigits) && value == math.Trunc(value) {
			return integerTag + strconv.FormatFloat(value, 'f', 0, 64)
		}
	case int8, int16, int32, int64, uint8, uint16, uint32, uint64:
		digits := fmt.Sprint(value)
		if hasLongNumber([]byte(digits)) {
			return integerTag + digits
		}
		number, _ := strconv.ParseFloat(digits, 64)
		return number
	}
	return value
}
