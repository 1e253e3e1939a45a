package sqlnumeric

import (
	"bytes"
	"context"
	"encoding/json"
	"strconv"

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
