package scalar

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

const (
	// minCancellableJSONBytes is the length from which a text is decoded token by token, which is slower but cancellable.
	minCancellableJSONBytes = 1 << 20
	// maxDecodedDepth is the limit of json.Decoder.Decode.
	maxDecodedDepth = 10000
)

// decodeTokens returns what decoder.Decode would, or the error of ctx. depth is the number of enclosing arrays and objects.
func decodeTokens(ctx context.Context, decoder *json.Decoder, depth int) (element any, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	token, err := decoder.Token()
	if _, isDelimiter := token.(json.Delim); !isDelimiter {
		return token, err
	}
	if depth >= maxDecodedDepth {
		return nil, fmt.Errorf("the depth exceeds %d", maxDecodedDepth)
	}
	if token == json.Delim('[') {
		array := []any{}
		for err == nil && decoder.More() {
			element, err = decodeTokens(ctx, decoder, depth+1)
			array = append(array, element)
		}
		element = array
	} else {
		object := map[string]any{}
		for err == nil && decoder.More() {
			token, err = decoder.Token()
			if key, _ := token.(string); err == nil {
				object[key], err = decodeTokens(ctx, decoder, depth+1)
			}
		}
		element = object
	}
	if err == nil {
		// The decoder checks that this is the matching delimiter.
		_, err = decoder.Token()
	}
	return element, err
}

var errUnpairedSurrogate = codeInvalidJSONText.New(`Invalid JSON text: an escape from \uD800 to \uDFFF is not part of a surrogate pair`)

// hasUnpairedSurrogate takes a JSON text that json.Decoder accepts. That decodes such an escape as U+FFFD.
func hasUnpairedSurrogate(text string) bool {
	expectsLow := false
	for {
		index := strings.IndexByte(text, '\\')
		if index < 0 || expectsLow && index > 0 {
			return expectsLow
		}
		codeUnit, length := uint64(0), len(`\n`)
		if text[index+1] == 'u' {
			length = len(`\u0000`)
			codeUnit, _ = strconv.ParseUint(text[index+2:index+length], 16, 16)
		}
		if expectsLow != (codeUnit&0xFC00 == 0xDC00) {
			return true
		}
		text, expectsLow = text[index+length:], codeUnit&0xFC00 == 0xD800
	}
}
